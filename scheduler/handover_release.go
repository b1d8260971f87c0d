package scheduler

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/actor"
	"bifrost.internal/dutyd/internal/handover/selection"
	"bifrost.internal/dutyd/internal/pacing"
)

// idleTimeoutSlots bounds the wait for the end of a slot's duties, and for the removal's commit.
const idleTimeoutSlots = 4

var errNoIdleInstant = fmt.Errorf("no instant without outstanding duties came in %d slots; "+
	"the node's store, clock or duties are failing, "+
	"or its commit-lead reaches back to the previous slot's last duty", idleTimeoutSlots)

// ReleaseValidators implements [duty.HandoverNode]. It needs Config.LoadValidators, and applies no other change of that
// list.
func (s *Scheduler) ReleaseValidators(ctx context.Context, request duty.ReleaseRequest) (duty.HandoverReceipt, error) {
	spec, err := s.checkHandoverTicket(request.Ticket)
	if err != nil {
		return duty.HandoverReceipt{}, err
	}
	release, isRepeated, err := s.waitForRelease(ctx, &request, spec)
	if err != nil {
		return duty.HandoverReceipt{}, err
	}
	select {
	case <-release.stored:
	case <-ctx.Done():
		return duty.HandoverReceipt{}, fmt.Errorf("%w: %w", duty.ErrHandoverIncomplete, ctx.Err())
	case <-time.After(idleTimeoutSlots * spec.SlotDuration):
		return duty.HandoverReceipt{}, fmt.Errorf("%w: the removal is not stored: %s", duty.ErrHandoverIncomplete,
			s.getMachineStatus().Store.Error)
	case <-s.stopped:
		return duty.HandoverReceipt{}, ErrStopped
	}
	receipt := release.receipt
	if isRepeated {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if !slices.Contains(s.handovers.releases, release) {
			return duty.HandoverReceipt{}, errors.New("the release has ended while this request waited for the disk")
		}
		// A node that was given the validators by hand can have fired since, but has not attested in the release's
		// epoch.
		receipt.FirstSlot = max(receipt.FirstSlot, spec.SlotAt(s.actor.ReadClock().Latest)+1)
		if spec.EpochOf(receipt.FirstSlot) != spec.EpochOf(release.receipt.FirstSlot) {
			receipt.Unfenced, receipt.DependentRoot = nil, duty.Root{}
		}
		release.lastFirstSlot = receipt.FirstSlot
	}
	return receipt, nil
}

// ensureRelease returns the release of the request's ticket, and performs it unless an earlier call has.
func (s *Scheduler) ensureRelease(
	ctx context.Context, request *duty.ReleaseRequest, spec *duty.ChainSpec,
) (_ *finishedRelease, isRepeated bool, _ error) {
	h := &s.handovers
	select {
	case h.releaseSemaphore <- struct{}{}:
		defer func() { <-h.releaseSemaphore }()
	case <-ctx.Done():
		return nil, false, ctx.Err()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if release, err := s.findPendingRelease(request, spec); release != nil || err != nil {
		return release, true, err
	}
	if err := selection.CheckRequest(request.Selection); err != nil {
		return nil, false, err
	}
	selected, err := s.selectValidators(request.Selection)
	if errors.Is(err, errLookupPending) {
		return nil, false, err
	} else if err != nil {
		return nil, false, s.refuseSelection(request, spec, err)
	}
	source, err := s.loadListWithout(selected)
	if err == nil && request.WaitSeconds > 0 {
		source, err = s.confirmEdit(ctx, selected)
	}
	if err != nil {
		return nil, false, err
	}
	released, err := s.removeValidators(ctx, selected, idleTimeoutSlots*spec.SlotDuration)
	if err != nil {
		return nil, false, err
	}
	release := &finishedRelease{stored: released.Stored, receipt: duty.HandoverReceipt{
		Ticket: request.Ticket, Validators: selected, EndSlot: released.EndSlot, FirstSlot: released.FirstSlot,
		Unfenced: released.Unfenced, DependentRoot: released.Root,
	}}
	h.unfinished.Store(nil)
	release.selection, release.lastFirstSlot = request.Selection, released.FirstSlot
	h.releases = appendBounded(h.releases, release)
	s.updateUnlistedCount(source, nil)
	names := selection.CollectNames(slices.Values(selected))
	h.accepted = slices.DeleteFunc(h.accepted, names.Contains)
	h.revokeTickets(names)
	s.config.Logger.Info("validators released for a handover", "count", len(selected), "end_slot", released.EndSlot)
	return release, false, nil
}

// findPendingRelease returns the earlier release that request repeats, or nil if request needs a new one. A release
// answers only its own ticket and selection, for one epoch's duration, and while that selection has no validator in use.
func (s *Scheduler) findPendingRelease(request *duty.ReleaseRequest, spec *duty.ChainSpec) (*finishedRelease, error) {
	h, now := &s.handovers, s.actor.ReadClock()
	// The new node compares a receipt with its upper bound on the time, which is never below this node's lower bound.
	oldestValidSlot := spec.SlotAt(now.Earliest)
	h.releases = slices.DeleteFunc(h.releases, func(r *finishedRelease) bool {
		return r.lastFirstSlot < oldestValidSlot && r.isExpired(spec, now.Latest)
	})
	index := slices.IndexFunc(h.releases, func(r *finishedRelease) bool { return r.receipt.Ticket == request.Ticket })
	if index < 0 {
		return nil, nil
	}
	release := h.releases[index]
	inUse, _ := selection.SelectValidators(s.listInUse(0), request.Selection)
	isSameSelection := slices.Equal(request.Clusters, release.selection.Clusters) &&
		slices.Equal(request.Validators, release.selection.Validators)
	switch {
	case isSameSelection && len(inUse) == 0 && !release.isExpired(spec, now.Latest):
		// A failed read does not matter, because neither a poll nor a start adds the validators again.
		if _, err := s.loadListWithout(release.receipt.Validators); errors.Is(err, errStillListed) {
			return nil, err
		}
		return release, nil
	case release.lastFirstSlot >= oldestValidSlot:
		return nil, fmt.Errorf("an earlier release for this ticket has expired or has another selection, "+
			"and its receipt is valid until slot %d has ended", release.lastFirstSlot)
	case len(inUse) > 0:
		h.releases = slices.Delete(h.releases, index, index+1)
	}
	return nil, nil
}

func (r *finishedRelease) isExpired(spec *duty.ChainSpec, now time.Time) bool {
	return spec.SlotAt(now) >= r.receipt.EndSlot+duty.Slot(spec.SlotsPerEpoch)
}

func (s *Scheduler) selectValidators(request duty.Selection) ([]duty.ValidatorStatus, error) {
	registry := s.actor.GetSnapshot().Registry
	if registry.IsLookupPending() { // Until then, an index and a public key can name one validator.
		return nil, errLookupPending
	}
	return selection.SelectValidators(
		pacing.PaceValues(s.pacedContext, registry.ListValidators(s.getMachineStatus().Epoch, nil)), request)
}

// removeValidators builds the next list before it waits for an idle instant, so that the removal follows that at once.
func (s *Scheduler) removeValidators(
	ctx context.Context, validators []duty.ValidatorStatus, idleTimeout time.Duration,
) (released actor.Released, err error) {
	entries := s.listEntries(selection.CollectNames(slices.Values(validators)), false)
	remaining, err := s.actor.PrepareList(pacing.WithGate(ctx, s.YieldToFirings), entries)
	if err != nil {
		return released, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, idleTimeout, errNoIdleInstant)
	defer cancel()
	registry := s.actor.GetSnapshot().Registry
	var indices []duty.ValidatorIndex
	for _, validator := range validators {
		if index, isConfirmed := registry.FindIndex(selection.GetName(validator)); isConfirmed {
			indices = append(indices, index)
		}
	}
	type result struct {
		released actor.Released
		err      error
	}
	results := make(chan result, 1)
	release := actor.Release{
		Context:   ctx,
		Moved:     registry.SelectValidators(indices),
		Names:     selection.ListNames(validators),
		Remaining: remaining,
		Done:      func(released actor.Released, err error) { results <- result{released, err} },
	}
	select {
	case s.inputs <- release:
	case <-s.stopped:
	}
	select {
	case r := <-results:
		return r.released, r.err
	case <-s.stopped:
		return released, ErrStopped
	}
}
