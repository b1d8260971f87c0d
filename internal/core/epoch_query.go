package core

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/dutyset"
)

// FindSet returns the verified set of a type and epoch, if it determines the duties of the confirmed validators in
// indices. Otherwise it returns the reason, which is empty if no set is needed.
func (s *Snapshot) FindSet(
	elapsed clock.Instant, dutyType duty.Type, epoch duty.Epoch, indices []duty.ValidatorIndex,
) (*dutyset.Set, duty.Reason) {
	switch {
	case !s.isStarted:
		return nil, duty.ReasonStarting
	case epoch > s.epoch+1: // The first slot of a larger epoch can overflow.
		return nil, duty.ReasonBeyondLookahead
	}
	entry := s.findEntry(elapsed, dutyType, s.Spec.FirstSlot(epoch))
	if entry.set == nil {
		return nil, entry.reason
	}
	isUndetermined := func(index duty.ValidatorIndex) bool {
		isCovered := entry.set.CoversValidator(s.Registry, index)
		return !isCovered || entry.set.MayLackExitedValidator(s.Spec, s.Registry, index)
	}
	isComplete := entry.set.CoversRegistry(s.Registry) && !entry.set.MayLackExitedMember(s.Spec, s.Registry, 0)
	if !isComplete && slices.ContainsFunc(indices, isUndetermined) {
		return nil, duty.ReasonFetching
	}
	return entry.set, ""
}

// GetEpoch returns the last epoch that can have started.
func (s *Snapshot) GetEpoch() duty.Epoch { return s.epoch }

// FindRoot returns R(boundary) while it is verified, and otherwise zero. The boundaries of GetEpoch and of the epoch
// before it have a vote.
func (s *Snapshot) FindRoot(elapsed clock.Instant, boundary duty.Epoch) duty.Root {
	for _, verified := range s.roots {
		if verified.boundary == boundary && elapsed < verified.leaseEnd {
			return verified.root
		}
	}
	return duty.Root{}
}
