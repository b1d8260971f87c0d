package scheduler

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"bifrost.internal/dutyd/duty"
)

var _ duty.Source = (*Scheduler)(nil)

// OpenSubscription is Subscribe for [duty.Source].
func (s *Scheduler) OpenSubscription(ctx context.Context, options SubscribeOptions) (duty.Subscription, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	switch subscription, err := s.Subscribe(options); {
	case err == nil:
		return subscription, nil
	case errors.Is(err, duty.ErrUnavailable):
		return nil, err
	default:
		return nil, fmt.Errorf("%w: %w", duty.ErrRejected, err)
	}
}

// ReadDuty is QueryDuty or QueryDutyByPublicKey for [duty.Source].
func (s *Scheduler) ReadDuty(
	ctx context.Context, dutyType duty.Type, slot duty.Slot, validator duty.Validator,
) (duty.Result, error) {
	if err := cmp.Or(s.checkAvailable(ctx), dutyType.Check()); err != nil {
		return duty.Result{}, err
	}
	return s.queryDuty(dutyType, slot, validator), nil
}

// ReadDuties is QueryClusterDuties for [duty.Source].
func (s *Scheduler) ReadDuties(
	ctx context.Context, dutyType duty.Type, slot duty.Slot, clusterID string,
) (duty.SetResult, error) {
	if err := cmp.Or(s.checkAvailable(ctx), dutyType.Check()); err != nil {
		return duty.SetResult{}, err
	}
	return s.QueryClusterDuties(dutyType, slot, clusterID), nil
}

// ReadStatus is GetStatus for [duty.Source].
func (s *Scheduler) ReadStatus(ctx context.Context) (duty.NodeStatus, error) {
	if err := s.checkAvailable(ctx); err != nil {
		return duty.NodeStatus{}, err
	}
	return s.GetStatus(), nil
}

func (s *Scheduler) checkAvailable(ctx context.Context) error {
	select {
	case <-s.stopped:
		return ErrStopped
	default:
		return ctx.Err()
	}
}
