// Package schedule holds the duty sets by endpoint, epoch and dependent root, and the validator registry, and lists
// what must be fetched.
//
// Invariant: a set is in use only while its dependent root is the root in use.
package schedule

import (
	"fmt"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/core/quorum"
	"bifrost.internal/dutyd/internal/dutyset"
)

// maxSetsPerEpoch leaves room for one set beside that in use. A response can overtake the vote on its root, and an
// orphaned root can become canonical again.
const maxSetsPerEpoch = 2

// The prefetch follows the epoch's first block, and leaves time for a retry in the epoch's first half.
const minPrefetchPhase, maxPrefetchPhase = 0.03, 0.45

// maxPrefetchWindow is the time over which processes spread their prefetches. An outage that starts inside it can cost
// the next epoch. 900 processes then use half of an upstream that serves 120 requests/s
// (journal/bugs/late-prefetch.md).
const maxPrefetchWindow = 45 * time.Second

// maxSpreadListLength is the longest list that uses the whole window. Fewer processes of a longer one share an
// upstream, and each has more to lose, so its window shrinks in proportion.
const maxSpreadListLength = 64

// Chain is what the upstreams have shown about the canonical chain. Its methods have no side effect.
type Chain interface {
	// GetChoice returns the vote on boundary, or nil unless that is the current or the previous epoch's.
	GetChoice(boundary duty.Epoch) *quorum.Choice
	// FindAncestor returns R(boundary) on the branch of descendant, or zero if nothing has linked the two.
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
	// prefetchPhase is the fraction of the prefetch window after which this process fetches the next one.
	prefetchPhase float64
	validators    validatorState
	upstreamCount int
}

// epochDuties holds one endpoint's duty sets of one epoch.
type epochDuties struct {
	endpoint dutyset.Endpoint
	epoch    duty.Epoch
	dutytable.Dependency

	// sets is in the order of last use.
	sets []*keyedSet
	// activeSet is an element of sets, or nil.
	activeSet *keyedSet
	// syncVotes is nil for the endpoints that name a root.
	syncVotes *syncVotes
	// rowVotes is empty for a sync committee.
	rowVotes rowVotes
	// usableSince is when a set last came into use after none was. It is zero if none has been.
	usableSince clock.Instant
	// missingSince is when the entry was first seen without a set in use, and with a confirmed validator to request
	// it for. It is zero while a set is in use.
	missingSince clock.Instant
}

// keyedSet is a set with the roots under which it is valid.
type keyedSet struct {
	*dutyset.Set
	// isUnkeyed is true while DependentRoot is what the v1 proposer endpoint has reported, a later block of the branch.
	isUnkeyed bool
	// descendant is zero, or the next boundary's root on the set's branch. It stands in for a vote on DependentRoot
	// that has ended.
	descendant duty.Root
	// isUnconfirmed is true while the upstreams outside voters can outvote the rows. They are asked for sample, unless it
	// is nil.
	isUnconfirmed bool
	voters        quorum.UpstreamSet
	sample        []duty.ValidatorIndex
}

// New returns a schedule without duties. phase is a random number in [0, 1).
func New(chain Chain, registry *dutyset.Registry, phase float64) *Schedule {
	return &Schedule{chain: chain, prefetchPhase: phase, validators: validatorState{registry: registry}}
}

// ResetUpstreams forgets what each upstream has answered, and sets their number.
func (s *Schedule) ResetUpstreams(upstreamCount int) {
	s.upstreamCount, s.validators.renewal = upstreamCount, lookupRenewal{base: s.validators.renewal.base}
	for _, duties := range s.duties {
		duties.rowVotes = rowVotes{}
		for _, k := range duties.sets {
			k.voters = 0
		}
		if v := duties.syncVotes; v != nil {
			v.sets, v.votedAt = nil, 0
			v.isUndecidable = false
			v.soleVoter = quorum.AllUpstreams
		}
	}
}

// SetEpoch adds the entries of epoch and of the next one, and drops those before firstEpoch or of another fork
// schedule.
func (s *Schedule) SetEpoch(spec *duty.ChainSpec, epoch, firstEpoch duty.Epoch) {
	if spec == s.spec && epoch == s.epoch && (len(s.duties) == 0 || s.duties[0].epoch >= firstEpoch) {
		return
	}
	if r := &s.validators.renewal; epoch != s.epoch {
		r.mismatchSources, r.answered = 0, 0
	}
	s.spec, s.epoch = spec, epoch
	s.duties = slices.DeleteFunc(s.duties, func(duties *epochDuties) bool {
		return duties.epoch < firstEpoch || duties.Dependency != dutytable.GetDependency(spec, duties.endpoint, duties.epoch)
	})
	for _, dutyEpoch := range [...]duty.Epoch{epoch, epoch + 1} {
		for endpoint := range dutyset.EndpointCount {
			d := dutytable.GetDependency(spec, endpoint, dutyEpoch)
			if d.Exists && d.Boundary <= epoch && s.findEpochDuties(endpoint, dutyEpoch) == nil {
				s.duties = append(s.duties,
					&epochDuties{endpoint: endpoint, epoch: dutyEpoch, Dependency: d, syncVotes: newSyncVotes(endpoint)})
			}
		}
	}
}

func (s *Schedule) findEpochDuties(endpoint dutyset.Endpoint, epoch duty.Epoch) *epochDuties {
	for _, duties := range s.duties {
		if duties.endpoint == endpoint && duties.epoch == epoch {
			return duties
		}
	}
	return nil
}

// AddSet adds a set that needs no vote. isProposerV1 says that it names the root that this endpoint does.
func (s *Schedule) AddSet(endpoint dutyset.Endpoint, epoch duty.Epoch, set *dutyset.Set, isProposerV1 bool) {
	if duties := s.findEpochDuties(endpoint, epoch); duties != nil {
		s.addKeyedSet(duties, &keyedSet{Set: set, isUnkeyed: isProposerV1 && duties.Boundary < epoch})
		duties.rowVotes = rowVotes{}
	}
}

// addKeyedSet returns the set that duties then has under the root of added, or nil if added has other public keys.
func (s *Schedule) addKeyedSet(duties *epochDuties, added *keyedSet) *keyedSet {
	set, registry := added.Set, s.validators.registry
	if set.HasKeyMismatch(registry) {
		return nil
	}
	s.keySet(duties, added)
	s.RecheckValidators(set.ListOmitted(registry))
	s.addRecheck(set.ListUnconfirmed(), false)
	index := slices.IndexFunc(duties.sets, func(k *keyedSet) bool { return k.DependentRoot == added.DependentRoot })
	if index >= 0 {
		// An equal set would only make the firing path prepare its batches again.
		existing := duties.sets[index]
		if existing == duties.activeSet && len(existing.ListUncovered(registry)) <= len(set.ListUncovered(registry)) {
			return existing
		}
		duties.sets = slices.Delete(duties.sets, index, index+1)
	} else if len(duties.sets) == maxSetsPerEpoch {
		duties.sets = slices.Delete(duties.sets, 0, 1)
	}
	duties.sets = append(duties.sets, added)
	return added
}

// keySet keys a v1 proposer response of epoch e by R(e-1), on which proposers depend after Fulu. It names R(e), the
// head, or R(e-1) itself.
func (s *Schedule) keySet(duties *epochDuties, k *keyedSet) {
	if !k.isUnkeyed || s.chain.GetChoice(duties.Boundary) == nil {
		return
	}
	if root := s.chain.FindAncestor(duties.Boundary, k.DependentRoot); !root.IsZero() {
		k.Set, k.isUnkeyed = k.ReplaceDependentRoot(root), false
	}
}

// ApplyRootsInUse applies the roots in use to each entry.
func (s *Schedule) ApplyRootsInUse(now clock.Instant) {
	s.endSpeculation()
	for _, duties := range s.duties {
		s.reuseSyncSet(duties)
		for _, k := range duties.sets {
			s.keySet(duties, k)
		}
		selected := s.selectSet(duties)
		if selected != nil && duties.activeSet == nil {
			duties.usableSince, duties.missingSince = now, 0
		} else if selected == nil && duties.missingSince == 0 && len(s.validators.registry.GetIndices()) > 0 {
			duties.missingSince = now
		}
		duties.activeSet = selected
		if selected != nil && selected != duties.sets[len(duties.sets)-1] {
			slices.Reverse(duties.sets)
		}
	}
}

// selectSet returns the set whose root is in use, or nil.
func (s *Schedule) selectSet(duties *epochDuties) *keyedSet {
	own, next := s.chain.GetChoice(duties.Boundary), s.chain.GetChoice(duties.Boundary+1)
	if own == nil && !duties.IsRootless {
		return s.confirmPastSet(duties, next)
	}
	for _, k := range slices.Backward(duties.sets) {
		if duties.IsRootless || (own.CanFire(k.DependentRoot) && !k.isUnkeyed) {
			return k
		}
	}
	return nil
}

// confirmPastSet keeps the set in use of an epoch whose boundary has no vote any more, unless the next boundary's
// root in use has another ancestor. next can be nil.
func (s *Schedule) confirmPastSet(duties *epochDuties, next *quorum.Choice) *keyedSet {
	k := duties.activeSet
	if k == nil || next == nil || k.descendant == next.Root {
		return k
	}
	if ancestor := s.chain.FindAncestor(duties.Boundary, next.Root); ancestor == k.DependentRoot {
		k.descendant = next.Root
	} else if !ancestor.IsZero() {
		return nil
	}
	return k
}

// reuseSyncSet gives duties the sync committee that was fetched for the previous epoch of the same period.
// A reused set is not passed on, so a wrong response lasts for at most two epochs.
func (s *Schedule) reuseSyncSet(duties *epochDuties) {
	previous := s.findReusableDuties(duties)
	if previous != nil && previous.activeSet != nil && previous.activeSet.Epoch == previous.epoch {
		duties.sets, duties.syncVotes = []*keyedSet{{Set: previous.activeSet.Set}}, previous.syncVotes
	}
}

// findReusableDuties returns the previous epoch's duties if duties lacks a sync committee and has the same one, or else
// nil.
func (s *Schedule) findReusableDuties(duties *epochDuties) *epochDuties {
	if duties.endpoint != dutyset.SyncEndpoint || duties.sets != nil ||
		uint64(duties.epoch)%s.spec.EpochsPerSyncCommitteePeriod == 0 {
		return nil
	}
	return s.findEpochDuties(duties.endpoint, duties.epoch-1)
}

// CheckInvariants returns an error if a set is in use under another root than the root in use.
func (s *Schedule) CheckInvariants() error {
	for _, duties := range s.duties {
		choice := s.chain.GetChoice(duties.Boundary)
		if duties.activeSet != nil && !duties.IsRootless && choice != nil && !choice.CanFire(duties.activeSet.DependentRoot) {
			return fmt.Errorf("schedule: the %s set of epoch %d has root %s, but the root in use is %s in state %d",
				duties.endpoint, duties.epoch, duties.activeSet.DependentRoot, choice.Root, choice.State)
		}
	}
	return nil
}
