package scheduler

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/capacity"
)

// probeUpstreams returns an error unless a usable upstream serves the attester duty of one of draft's validators
// within a slot. An upstream's state does not show that: its events renew its lease, so a node that has its duties
// sends no request. If draft has a DependentRoot, the duty must be of the epoch of its FirstSlot, and have that root.
func (s *Scheduler) probeUpstreams(ctx context.Context, spec *duty.ChainSpec, draft *duty.HandoverReceipt) error {
	validators := draft.Validators
	position := slices.IndexFunc(validators, func(validator duty.ValidatorStatus) bool { return validator.Index != nil })
	if position < 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, spec.SlotDuration)
	defer cancel()
	view, indices := s.upstreamView.Load(), []duty.ValidatorIndex{*validators[position].Index}
	epoch, expectedRoot := view.status.Epoch, draft.DependentRoot
	if !expectedRoot.IsZero() {
		epoch = spec.EpochOf(draft.FirstSlot)
	}
	results := make(chan error, len(view.pool.clients))
	for index, client := range view.pool.clients {
		go func() {
			err := fmt.Errorf("its state is %s", view.status.Upstreams[index].State)
			if capacity.CanServeDuties(view.status.Upstreams[index]) {
				var root duty.Root
				root, err = client.GetAttesterDuties(ctx, epoch, indices, func(*duty.Definition) error { return nil })
				if err == nil && !expectedRoot.IsZero() && root != expectedRoot {
					err = fmt.Errorf("its attester duties of epoch %d have the dependent root %s, expected the old node's %s",
						epoch, root, expectedRoot)
				}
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
