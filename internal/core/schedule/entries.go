package schedule

import (
	"iter"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/core/quorum"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record/stored"
)

// Entry describes one endpoint's duties of one epoch.
type Entry struct {
	Endpoint dutyset.Endpoint
	Epoch    duty.Epoch
	// Set is the set in use, or nil.
	Set *dutyset.Set
	// Reason says why queries are unresolved. It is empty while Set is verified, which it is until LeaseEnd.
	Reason   duty.Reason
	LeaseEnd clock.Instant
	// UsableSince is when a set last came into use after none was.
	UsableSince clock.Instant
	// Choice is the vote on the dependent root. It is nil if there is no such root, or the vote has ended.
	Choice *quorum.Choice
}

// FindEntry returns the entry of an endpoint and epoch. It is pruned if the schedule lacks that epoch.
func (s *Schedule) FindEntry(endpoint dutyset.Endpoint, epoch duty.Epoch) Entry {
	if duties := s.findEpochDuties(endpoint, epoch); duties != nil {
		return s.getEntry(duties)
	}
	return Entry{Endpoint: endpoint, Epoch: epoch, Reason: duty.ReasonPruned}
}

// FindSet returns the Set of FindEntry without computing the rest.
func (s *Schedule) FindSet(endpoint dutyset.Endpoint, epoch duty.Epoch) *dutyset.Set {
	if duties := s.findEpochDuties(endpoint, epoch); duties != nil && duties.activeSet != nil {
		return duties.activeSet.Set
	}
	return nil
}

// FindChoice returns the Choice of FindEntry without computing the rest.
func (s *Schedule) FindChoice(endpoint dutyset.Endpoint, epoch duty.Epoch) *quorum.Choice {
	if duties := s.findEpochDuties(endpoint, epoch); duties != nil && !duties.IsRootless {
		return s.chain.GetChoice(duties.Boundary)
	}
	return nil
}

// ListEntries yields the entry of each endpoint and epoch.
func (s *Schedule) ListEntries() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for _, duties := range s.duties {
			if !yield(s.getEntry(duties)) {
				return
			}
		}
	}
}

func (s *Schedule) getEntry(duties *epochDuties) Entry {
	entry := Entry{Endpoint: duties.endpoint, Epoch: duties.epoch, UsableSince: duties.usableSince}
	if !duties.IsRootless {
		entry.Choice = s.chain.GetChoice(duties.Boundary)
	}
	switch {
	case duties.activeSet != nil:
		entry.Set, entry.LeaseEnd = duties.activeSet.Set, s.getLeaseEnd(duties)
		if entry.LeaseEnd == 0 {
			entry.Reason = duty.ReasonUnverified
		}
	case duties.epoch < s.epoch:
		entry.Reason = duty.ReasonPruned
	case duties.usableSince != 0:
		entry.Reason = duty.ReasonReorg
	default:
		entry.Reason = duty.ReasonFetching
	}
	return entry
}

// getLeaseEnd returns until when the active set is verified, or zero. A sync committee needs any current view.
func (s *Schedule) getLeaseEnd(duties *epochDuties) clock.Instant {
	boundary := duties.Boundary
	if duties.IsRootless {
		boundary = dutytable.GetPreviousEpoch(s.epoch)
	}
	choice := s.chain.GetChoice(boundary)
	// Once its vote has ended, a set is verified only through a next root that is linked to it. The two roots of one
	// probe can come from different backends, so being in use together is no link.
	if next := s.chain.GetChoice(boundary + 1); choice == nil && next != nil && next.Root == duties.activeSet.descendant {
		choice = next
	}
	if choice == nil || choice.State != quorum.Verified {
		return 0
	}
	return choice.LeaseEnd
}

// AppendStoredSets appends the sets that a restart needs: those of the current and the next epoch. A set under a
// root with an evidence conflict is stored as orphaned, so that a restart uses it only if a new vote elects that root.
func (s *Schedule) AppendStoredSets(sets []stored.Set) []stored.Set {
	for _, duties := range s.duties {
		for _, k := range duties.sets {
			if duties.epoch >= s.epoch && !k.isUnkeyed {
				isInUse := k == duties.activeSet &&
					(duties.IsRootless || s.chain.GetChoice(duties.Boundary).State != quorum.EvidenceConflict)
				isFinal := isInUse && s.isSetFinal(duties)
				sets = append(sets, stored.Set{
					Endpoint: duties.endpoint, Epoch: duties.epoch, Root: k.DependentRoot, IsFinal: isFinal, IsOrphaned: !isInUse,
					Duties: k.Set,
				})
			}
		}
	}
	return sets
}

// isSetFinal reports whether the root of the set in use is final, or for a sync committee, whether the vote has
// confirmed it.
func (s *Schedule) isSetFinal(duties *epochDuties) bool {
	if duties.IsRootless {
		return duties.syncVotes.isConfirmed
	}
	return s.chain.GetChoice(duties.Boundary).IsFinal
}
