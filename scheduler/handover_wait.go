package scheduler

import (
	"context"
	"errors"
	"fmt"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/handover/selection"
	"bifrost.internal/dutyd/internal/pacing"
)

const (
	maxListWait      = time.Hour
	listPollInterval = time.Second
)

var (
	errStillListed   = errors.New("its validator list still names")
	errUnreadable    = errors.New("its validator list cannot be read in full")
	errLookupPending = errors.New("the lookup of added validators has not finished")
)

// waitForRelease repeats ensureRelease while the list names the selection or cannot be read, or a lookup is pending.
// It suspends loads, so that no reload removes the validators in the middle of a slot.
func (s *Scheduler) waitForRelease(
	ctx context.Context, request *duty.ReleaseRequest, spec *duty.ChainSpec,
) (*finishedRelease, bool, error) {
	wait := time.Duration(request.WaitSeconds) * time.Second
	if wait > maxListWait {
		return nil, false, fmt.Errorf("the wait for the list is %s, expected at most %s", wait, maxListWait)
	}
	defer s.suspendLoads()()
	if wait > 0 {
		unfinished := duty.ReleaseRequest{Ticket: request.Ticket, Selection: request.Selection}
		s.handovers.unfinished.Store(&unfinishedRelease{unfinished, time.Now().Add(wait + maxListWait)})
	}
	for start := time.Now(); ; {
		release, isRepeated, err := s.ensureRelease(ctx, request, spec)
		waitsForList := (errors.Is(err, errStillListed) || errors.Is(err, errUnreadable)) && time.Since(start) < wait
		waitsForLookup := errors.Is(err, errLookupPending) && time.Since(start) < wait+idleTimeoutSlots*spec.SlotDuration
		if wait == 0 && errors.Is(err, errStillListed) {
			s.handovers.abortUnfinished(request.Ticket)
		}
		if !waitsForList && !waitsForLookup {
			return release, isRepeated, err
		}
		if err := s.waitForNextRead(ctx); err != nil {
			return nil, false, err
		}
	}
}

// finishRelease must be called before a poll applies validators, under loadMutex. If that list lacks the selection of a
// request that has ended while it waited for the list, the removal becomes its release, so that it can be repeated.
func (s *Scheduler) finishRelease(validators []duty.Validator) {
	unfinished := s.handovers.unfinished.Load()
	if unfinished == nil || time.Now().After(unfinished.expiresAt) {
		return
	}
	selected, err := s.selectValidators(unfinished.request.Selection)
	if err != nil || len(s.collectListNames(validators).ListContained(selected)) > 0 {
		return
	}
	s.handovers.unfinished.Store(nil)
	spec, err := s.checkHandoverTicket(unfinished.request.Ticket)
	if err == nil {
		_, _, err = s.ensureRelease(context.Background(), &unfinished.request, spec)
	}
	if err != nil {
		s.config.Logger.Warn("a poll removes the validators of an interrupted handover without a release")
	}
}

// abortUnfinished keeps a later removal from becoming the release of ticket, whose command reports that nothing has
// moved.
func (h *handoverState) abortUnfinished(ticket duty.HandoverTicket) {
	if unfinished := h.unfinished.Load(); unfinished != nil && unfinished.request.Ticket == ticket {
		h.unfinished.CompareAndSwap(unfinished, nil)
	}
}

// suspendLoads holds loadMutex until each of the overlapping callers has called resumeLoads.
func (s *Scheduler) suspendLoads() (resumeLoads func()) {
	h := &s.handovers
	h.suspensionMutex.Lock()
	defer h.suspensionMutex.Unlock()
	if h.suspensionCount == 0 {
		s.loadMutex.Lock()
	}
	h.suspensionCount++
	return func() {
		h.suspensionMutex.Lock()
		defer h.suspensionMutex.Unlock()
		h.suspensionCount--
		if h.suspensionCount == 0 {
			s.loadMutex.Unlock()
		}
	}
}

// loadListWithout returns the names of the list that a start would load, unless that has one of validators. The stored
// names of released validators do not replace this check, because a restored backup would not have them.
func (s *Scheduler) loadListWithout(validators []duty.ValidatorStatus) (selection.Names, error) {
	list, _, err := s.config.LoadValidators([32]byte{})
	if err != nil {
		return selection.Names{}, fmt.Errorf("%w: %w", errUnreadable, err)
	}
	source := s.collectListNames(list)
	if listed := source.ListContained(validators); len(listed) > 0 {
		err = fmt.Errorf("%w %s: remove them from it, and do not reload", errStillListed,
			selection.DescribeValidators(listed))
	}
	return source, err
}

// confirmEdit reads the list again after listPollInterval, and also requires half of the other validators in use. A
// request that waits has no operator's word that the edit is done, and a file that is being written or a signer that is
// loading its keys lacks selected too.
func (s *Scheduler) confirmEdit(ctx context.Context, selected []duty.ValidatorStatus) (selection.Names, error) {
	if err := s.waitForNextRead(ctx); err != nil {
		return selection.Names{}, err
	}
	source, err := s.loadListWithout(selected)
	registry, listedCount := s.actor.GetSnapshot().Registry, 0
	for validator := range pacing.PaceValues(s.pacedContext, registry.ListValidators(0, nil)) {
		if source.Contains(validator) {
			listedCount++
		}
	}
	if otherCount := registry.GetValidatorCount() - len(selected); err == nil && 2*listedCount < otherCount {
		err = fmt.Errorf("%w: it names %d of the %d other validators in use, expected half; "+
			"if that is intended, run the command without a wait", errUnreadable, listedCount, otherCount)
	}
	return source, err
}

func (s *Scheduler) waitForNextRead(ctx context.Context) error {
	select {
	case <-time.After(listPollInterval):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-s.stopped:
		return ErrStopped
	}
}
