//go:build linux

package main

import (
	"fmt"
	"slices"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
)

// notificationDelay is the time after a reorg in which the node may not have received its event.
const notificationDelay = 250 * time.Millisecond

// checkRoot requires root to have been canonical at some time between start and end.
func checkRoot(c *beacontest.Chain, dutyType duty.Type, slot duty.Slot, root duty.Root, start, end time.Time) error {
	epoch := c.GetEpoch(slot)
	expected := c.GetCanonicalRoot(dutyType, epoch, c.GetElapsed(end))
	if root != expected && root != c.GetCanonicalRoot(dutyType, epoch, c.GetElapsed(start)-notificationDelay) {
		return fmt.Errorf("%s duties of slot %d have dependent root %s, expected %s", dutyType, slot, root, expected)
	}
	return nil
}

func isSameDefinition(a, b duty.Definition) bool {
	isSameDuty := a.PublicKey == b.PublicKey && a.ValidatorIndex == b.ValidatorIndex && a.Slot == b.Slot
	isSameCommittee := a.CommitteeIndex == b.CommitteeIndex && a.CommitteeLength == b.CommitteeLength &&
		a.CommitteesAtSlot == b.CommitteesAtSlot
	isSamePosition := a.ValidatorCommitteeIndex == b.ValidatorCommitteeIndex &&
		slices.Equal(a.SyncCommitteeIndices, b.SyncCommitteeIndices)
	return isSameDuty && isSameCommittee && isSamePosition
}

// checkDefinitions requires definitions to be exactly those of validators.
func checkDefinitions(
	c *beacontest.Chain,
	dutyType duty.Type,
	slot duty.Slot,
	root duty.Root,
	validators []duty.ValidatorIndex,
	definitions []duty.Definition,
) error {
	if len(definitions) != len(validators) {
		return fmt.Errorf("slot %d has %d %s definitions, expected %d", slot, len(definitions), dutyType, len(validators))
	}
	duties := c.GetDuties(dutyType, c.GetEpoch(slot), root)
	for rowIndex, index := range validators {
		if expected := duties.GetDefinition(slot, index); !isSameDefinition(definitions[rowIndex], expected) {
			return fmt.Errorf("%s definition is %+v, expected %+v", dutyType, definitions[rowIndex], expected)
		}
	}
	return nil
}

func listAssigned(c *beacontest.Chain, dutyType duty.Type, slot duty.Slot, root duty.Root) []duty.ValidatorIndex {
	return slices.Sorted(c.GetDuties(dutyType, c.GetEpoch(slot), root).GetValidators(slot))
}

// checkResult checks the answer to an attester query that was sent at sentAt. Callers count unresolved answers.
func checkResult(
	c *beacontest.Chain, slot duty.Slot, index duty.ValidatorIndex, result *duty.Result, sentAt time.Time,
) error {
	if result.Status == duty.Unresolved {
		return nil
	}
	expected := duty.Result{Status: duty.NotAssigned}
	if duties := c.GetDuties(duty.Attester, c.GetEpoch(slot), result.DependentRoot); duties.IsAssigned(slot, index) {
		expected = duty.Result{Status: duty.Assigned, Definition: duties.GetDefinition(slot, index)}
	}
	if result.Status != expected.Status || !isSameDefinition(result.Definition, expected.Definition) {
		return fmt.Errorf("validator %d in slot %d has result %+v, expected %+v", index, slot, result, expected)
	}
	return checkRoot(c, duty.Attester, slot, result.DependentRoot, sentAt, time.Now())
}

// checkSetResult is checkResult for all attesters of a slot.
func checkSetResult(c *beacontest.Chain, slot duty.Slot, result *duty.SetResult, sentAt time.Time) error {
	if result.Status == duty.Unresolved {
		return nil
	}
	root := result.DependentRoot
	if err := checkRoot(c, duty.Attester, slot, root, sentAt, time.Now()); err != nil {
		return err
	}
	return checkDefinitions(c, duty.Attester, slot, root, listAssigned(c, duty.Attester, slot, root),
		slices.Collect(result.Definitions.Values()))
}

// streamChecker requires one subscription to deliver each slot in order, and each of its duties exactly once.
// No reorg may change the duties of an epoch in progress.
type streamChecker struct {
	chain             *beacontest.Chain
	nextSlot, endSlot duty.Slot
	// isReplay accepts expired events, which have no definitions.
	isReplay bool
	// allowsPartialExpiry accepts a fired event with the first pending duties, if another event has the rest. A gateway
	// reads the clock for each write, so the deadline can pass among the events that mergeEvents combines.
	allowsPartialExpiry bool
	// listExpected returns the sorted validators that the subscription must receive.
	listExpected func(duty.Type, duty.Slot, duty.Root) []duty.ValidatorIndex
	pending      [duty.TypeCount][]duty.ValidatorIndex
}

func newStreamChecker(c *beacontest.Chain, options duty.SubscribeOptions) *streamChecker {
	listExpected := func(dutyType duty.Type, slot duty.Slot, root duty.Root) []duty.ValidatorIndex {
		return listAssigned(c, dutyType, slot, root)
	}
	return &streamChecker{chain: c, nextSlot: *options.FromSlot, endSlot: *options.ToSlot + 1, listExpected: listExpected}
}

func getFinalRoot(c *beacontest.Chain, dutyType duty.Type, slot duty.Slot) duty.Root {
	return c.GetCanonicalRoot(dutyType, c.GetEpoch(slot), c.GetSlotStart(slot))
}

func (s *streamChecker) checkEvent(event *duty.Event) error {
	if event.Kind == duty.SlotEvent {
		return s.openSlot(event.Slot)
	}
	expected, root := s.pending[event.Type], getFinalRoot(s.chain, event.Type, event.Slot)
	s.pending[event.Type] = nil
	if count := len(event.Validators); s.allowsPartialExpiry && event.Status == duty.Fired && count < len(expected) {
		expected, s.pending[event.Type] = expected[:count], expected[count:]
	}
	switch {
	case event.Status != duty.Fired && (event.Status != duty.Expired || !s.isReplay):
		return fmt.Errorf("%s event of slot %d is %s (%s), expected fired",
			event.Type, event.Slot, event.Status, event.Reason)
	case event.Slot+1 != s.nextSlot || event.DependentRoot != root || !slices.Equal(event.Validators, expected):
		return fmt.Errorf(
			"%s event of slot %d with root %s and %d validators differs from the %d pending duties of slot %d with root %s",
			event.Type,
			event.Slot,
			event.DependentRoot,
			len(event.Validators),
			len(expected),
			s.nextSlot-1,
			root,
		)
	case event.Status == duty.Expired:
		return nil
	}
	return checkDefinitions(s.chain, event.Type, event.Slot, root, expected, event.Definitions)
}

func (s *streamChecker) openSlot(slot duty.Slot) error {
	if err := s.checkCompleteBefore(slot); err != nil {
		return err
	}
	s.nextSlot++
	for dutyType := range duty.PayloadAttester {
		s.pending[dutyType] = s.listExpected(dutyType, slot, getFinalRoot(s.chain, dutyType, slot))
	}
	return nil
}

func (s *streamChecker) checkEnd() error { return s.checkCompleteBefore(s.endSlot) }

func (s *streamChecker) checkCompleteBefore(slot duty.Slot) error {
	if slot != s.nextSlot {
		return fmt.Errorf("the stream has reached slot %d, expected %d", slot, s.nextSlot)
	}
	for dutyType, validators := range s.pending {
		if len(validators) > 0 {
			return fmt.Errorf("slot %d has no event for %d %s duties", slot-1, len(validators), duty.Type(dutyType))
		}
	}
	return nil
}
