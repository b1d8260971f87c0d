package client

import (
	"context"
	"errors"
	"fmt"

	"bifrost.internal/dutyd/duty"
)

var _ duty.Source = (*Client)(nil)

// OpenSubscription is Subscribe for [duty.Source]: ctx bounds only this call.
func (c *Client) OpenSubscription(ctx context.Context, options duty.SubscribeOptions) (duty.Subscription, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	streamCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	stopCancelling := context.AfterFunc(ctx, cancel)
	subscription, err := c.Subscribe(streamCtx, options)
	if stopCancelling() && err == nil {
		return subscription, nil
	}
	cancel()
	return nil, classifyError(ctx, errors.Join(ctx.Err(), err))
}

// ReadDuty is QueryDuty or QueryDutyByPublicKey for [duty.Source].
func (c *Client) ReadDuty(
	ctx context.Context, dutyType duty.Type, slot duty.Slot, validator duty.Validator,
) (duty.Result, error) {
	result, err := c.queryDuty(ctx, dutyType, slot, validator)
	return result, classifyError(ctx, err)
}

// ReadDuties is QueryClusterDuties for [duty.Source].
func (c *Client) ReadDuties(
	ctx context.Context, dutyType duty.Type, slot duty.Slot, clusterID string,
) (duty.SetResult, error) {
	result, err := c.QueryClusterDuties(ctx, dutyType, slot, clusterID)
	return result, classifyError(ctx, err)
}

// ReadStatus is GetStatus for [duty.Source].
func (c *Client) ReadStatus(ctx context.Context) (duty.NodeStatus, error) {
	status, err := c.GetStatus(ctx)
	return status, classifyError(ctx, err)
}

// classifyError returns nil or one of the errors of [duty.Source].
func classifyError(ctx context.Context, err error) error {
	switch {
	case err == nil || errors.Is(err, duty.ErrRejected) || errors.Is(err, duty.ErrUnavailable):
		return err
	case ctx.Err() != nil:
		return ctx.Err()
	default:
		return fmt.Errorf("%w: %w", duty.ErrUnavailable, err)
	}
}
