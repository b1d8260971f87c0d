// Package schedule holds the duty sets by endpoint, epoch and dependent root, and the validator registry, and lists
// what must be fetched.
//
// Invariant: a set is in use only while its dependent root is the root in use.
package schedule

import (
	"fmt"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/core/quorum"
	"bifrost.internal/dutyd/internal/dutyset"
)

// maxSetsPerEpoch leaves room for one set beside that in use. A response can overtake the vote on its root, and an
// orphaned root can become canonical again.
const maxSetsPerEpoch = 2

// Chain is what the upstreams have shown about the canonical chain. Its methods have no side effect.
type Chain interface {
	// GetChoice returns the vote on boundary, or nil unless that is the current or the previous epoch's.
	GetChoice(boundary duty.Epoch) *quorum.Choice
	// FindAncestor returns R(boundary) on the branch of descendant, or zero if no event has named both.
	FindAncestor(boundary duty.Epoch, descendant duty.Root) duty.Root
	// GetHeadSlot returns the slot of the canonical head.
	GetHeadSlot() duty.Slot
}

// Schedule holds each endpoint's duties of the previous, the current and the next epoch.
type Schedule struct {
	chain Chain
	// spec is nil until SetEpoch.
	spec   *duty.ChainSpec
	epoch  duty.Epoch
	duties []*epochDuties
	// prefetchPhase is the fraction of each epoch after which this process fetches the next one.
	prefetchPhase float64
	validators    validatorState
}

// epochDuties holds one endpoint's duty sets of one epoch.
type epochDuties struct {
	endpoint dutyset.Endpoint
	epoch    duty.Epoch
	dutytable.Dependency

	// sets is in the order of last use.
	sets []*keyedSet
	// inUse is an element of sets, or nil.
	inUse *keyedSet
	// usableSince is when a set last came into use after none was. It is zero if none has been.
	usableSince clock.Instant
	// missingSince is when the entry was first seen without a set in use. It is zero while one is.
	missingSince clock.Instant
	// lastLeaseEnd is that of inUse in the last vote on its boundary, and lastNextRoot the next boundary's root then.
	lastLeaseEnd clock.Instant
	lastNextRoot duty.Root
}

// keyedSet is a set with the roots under which it is valid.
type keyedSet struct {
	*dutyset.Set
	// isUnkeyed is true while DependentRoot is what the v1 proposer endpoint has named, a later block of the branch.
	isUnkeyed bool
	// descendant is zero, or the next boundary's root on the set's branch. It stands in for a vote on DependentRoot
	// that has ended, and it must be in use too if no event has linked the two.
	descendant duty.Root
}

// New returns a schedule without duties. phase is a random number in [0, 1).
func New(chain Chain, registry *dutyset.Registry, phase float64) *Schedule {
	// The prefetch follows the epoch's first block, and has time for a retry in the first half.
	return &Schedule{chain: chain, prefetchPhase: 0.03 + 0.42*phase, validators: validatorState{registry: registry}}
}

// SetEpoch adds the entries of epoch and of the next one, and drops those before firstEpoch or of another fork schedule.
func (s *Schedule) SetEpoch(spec *duty.ChainSpec, epoch, firstEpoch duty.Epoch) {
	if spec == s.spec && epoch == s.epoch && (len(s.duties) == 0 || s.duties[0].epoch >= firstEpoch) {
		return
	}
	s.spec, s.epoch = spec, epoch
	s.duties = slices.DeleteFunc(s.duties, func(t *epochDuties) bool {
		return t.epoch < firstEpoch || t.Dependency != dutytable.GetDependency(spec, t.endpoint, t.epoch)
	})
	for _, dutyEpoch := range [...]duty.Epoch{epoch, epoch + 1} {
		for endpoint := range dutyset.EndpointCount {
			if d := dutytable.GetDependency(spec, endpoint, dutyEpoch); d.Exists && d.Boundary <= epoch && s.findEpochDuties(endpoint, dutyEpoch) == nil {
				s.duties = append(s.duties, &epochDuties{endpoint: endpoint, epoch: dutyEpoch, Dependency: d})
			}
		}
	}
}

func (s *Schedule) findEpochDuties(endpoint dutyset.Endpoint, epoch duty.Epoch) *epochDuties {
	for _, t := range s.duties {
		if t.endpoint == endpoint && t.epoch == epoch {
			return t
		}
	}
	return nil
}

// AddSet adds the response for an endpoint and epoch. isProposerV1 says that it names the root that this endpoint does.
func (s *Schedule) AddSet(endpoint dutyset.Endpoint, epoch duty.Epoch, set *dutyset.Set, isProposerV1 bool) {
	t := s.findEpochDuties(endpoint, epoch)
	if t == nil {
		return
	}
	added := &keyedSet{Set: set, isUnkeyed: isProposerV1 && t.Boundary < epoch}
	s.keySet(t, added)
	registry := s.validators.registry
	s.RecheckValidators(set.ListOmitted(registry))
	if index := slices.IndexFunc(t.sets, func(k *keyedSet) bool { return k.DependentRoot == added.DependentRoot }); index >= 0 {
		// An equal set would only make the firing path prepare its batches again.
		if held := t.sets[index]; held == t.inUse && len(held.ListUncovered(registry)) <= len(set.ListUncovered(registry)) {
			return
		}
		t.sets = slices.Delete(t.sets, index, index+1)
	} else if len(t.sets) == maxSetsPerEpoch {
		t.sets = slices.Delete(t.sets, 0, 1)
	}
	t.sets = append(t.sets, added)
}

// keySet keys a v1 proposer response of epoch e by R(e-1), on which proposers depend after Fulu. It names R(e), the
// head, or R(e-1) itself.
func (s *Schedule) keySet(t *epochDuties, k *keyedSet) {
	own, next := s.chain.GetChoice(t.Boundary), s.chain.GetChoice(t.Boundary+1)
	if !k.isUnkeyed || own == nil {
		return
	}
	root := s.chain.FindAncestor(t.Boundary, k.DependentRoot)
	switch {
	case k.DependentRoot == own.Root:
		root = own.Root
	case root.IsZero() && next != nil && k.DependentRoot == next.Root && own.Supporters&next.Supporters != 0:
		root, k.descendant = own.Root, next.Root
	}
	if !root.IsZero() {
		k.Set, k.isUnkeyed = k.ReplaceDependentRoot(root), false
	}
}

// Update applies the roots in use to each entry.
func (s *Schedule) Update(now clock.Instant) {
	for _, t := range s.duties {
		s.reuseSyncSet(t)
		selected := s.selectSet(t)
		if selected != nil && t.inUse == nil {
			t.usableSince, t.missingSince = now, 0
		} else if selected == nil && t.missingSince == 0 {
			t.missingSince = now
		}
		if t.inUse = selected; selected != nil && selected != t.sets[len(t.sets)-1] {
			slices.Reverse(t.sets)
		}
		if next := s.chain.GetChoice(t.Boundary + 1); selected != nil && next != nil && s.chain.GetChoice(t.Boundary) != nil {
			t.lastLeaseEnd, t.lastNextRoot = s.getLeaseEnd(t), next.Root
		}
	}
}

// selectSet returns the set of t whose root is in use, or nil.
func (s *Schedule) selectSet(t *epochDuties) *keyedSet {
	own, next := s.chain.GetChoice(t.Boundary), s.chain.GetChoice(t.Boundary+1)
	if own == nil && !t.IsRootless {
		return s.confirmPastSet(t, next)
	}
	for _, k := range slices.Backward(t.sets) {
		if s.keySet(t, k); t.IsRootless || (own.CanFire(k.DependentRoot) && (k.descendant.IsZero() || next.CanFire(k.descendant))) {
			return k
		}
	}
	return nil
}

// confirmPastSet keeps the set in use of an epoch whose boundary has no vote any more, unless the next boundary's
// root in use has another ancestor. next can be nil.
func (s *Schedule) confirmPastSet(t *epochDuties, next *quorum.Choice) *keyedSet {
	k := t.inUse
	if k == nil || next == nil || k.descendant == next.Root {
		return k
	}
	if ancestor := s.chain.FindAncestor(t.Boundary, next.Root); ancestor == k.DependentRoot {
		k.descendant = next.Root
	} else if !ancestor.IsZero() {
		return nil
	}
	return k
}

// reuseSyncSet gives t the sync committee that was fetched for the previous epoch of the same period.
// A reused set is not passed on, so a wrong response lasts for at most two epochs.
func (s *Schedule) reuseSyncSet(t *epochDuties) {
	if previous := s.findReusableDuties(t); previous != nil && previous.inUse != nil && previous.inUse.Epoch == previous.epoch {
		t.sets = []*keyedSet{{Set: previous.inUse.Set}}
	}
}

// findReusableDuties returns the previous epoch's duties if t lacks a sync committee and has the same one, or else nil.
func (s *Schedule) findReusableDuties(t *epochDuties) *epochDuties {
	if t.endpoint != dutyset.SyncEndpoint || t.sets != nil || uint64(t.epoch)%s.spec.EpochsPerSyncCommitteePeriod == 0 {
		return nil
	}
	return s.findEpochDuties(t.endpoint, t.epoch-1)
}

// CheckInvariants returns an error if a set is in use under another root than the root in use.
func (s *Schedule) CheckInvariants() error {
	for _, t := range s.duties {
		if choice := s.chain.GetChoice(t.Boundary); t.inUse != nil && !t.IsRootless && choice != nil && !choice.CanFire(t.inUse.DependentRoot) {
			return fmt.Errorf("schedule: the %s set of epoch %d has root %s, but the root in use is %s in state %d",
				t.endpoint, t.epoch, t.inUse.DependentRoot, choice.Root, choice.State)
		}
	}
	return nil
}
