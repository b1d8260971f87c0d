package scheduler

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/capacity"
)

// probeUpstreams returns an error unless a usable upstream serves the attester duty of one of validators within a slot.
// An upstream's state does not show that: its events renew its lease, so a node that has its duties sends no request.
func (s *Scheduler) probeUpstreams(ctx context.Context, spec *duty.ChainSpec, validators []duty.ValidatorStatus) error {
	position := slices.IndexFunc(validators, func(validator duty.ValidatorStatus) bool { return validator.Index != nil })
	if position < 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, spec.SlotDuration)
	defer cancel()
	view, indices := s.upstreamView.Load(), []duty.ValidatorIndex{*validators[position].Index}
	results := make(chan error, len(view.pool.clients))
	for index, client := range view.pool.clients {
		go func() {
			err := fmt.Errorf("its state is %s", view.status.Upstreams[index].State)
			if capacity.CanServeDuties(view.status.Upstreams[index]) {
				_, err = client.GetAttesterDuties(ctx, view.status.Epoch, indices, func(*duty.Definition) error { return nil })
			}
			if err != nil {
				err = fmt.Errorf("%s: %w", view.pool.names[index], err)
			}
			results <- err
		}()
	}
	var errs []error
	for range view.pool.clients {
		err := <-results
		if err == nil {
			return nil
		}
		errs = append(errs, err)
	}
	return fmt.Errorf("none of its beacon nodes has served a duty within %s: %w", spec.SlotDuration, errors.Join(errs...))
}
