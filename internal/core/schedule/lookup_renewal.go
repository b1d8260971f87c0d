package schedule

import (
	"math/bits"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/quorum"
	"bifrost.internal/dutyd/internal/dutyset"
)

// lookupRenewal is the state of a lookup that replaces all earlier results, because these can be of another branch.
// They stay in use until it is answered.
type lookupRenewal struct {
	// base stands for the list without lookup results in the request. It is nil while no renewal is needed.
	base *dutyset.Registry
	// minoritySources holds the upstreams that have answered a lookup, and have not been part of a majority since.
	minoritySources quorum.UpstreamSet
	// mismatchSources holds the upstreams whose rows have contradicted the registry's public keys since the last
	// renewal, and answered those that have answered a renewal. Both are of the current epoch.
	mismatchSources, answered quorum.UpstreamSet
}

// RecordKeyMismatch records that a response of upstream has failed with dutyset.ErrKeyMismatch.
func (s *Schedule) RecordKeyMismatch(upstream int) {
	s.validators.renewal.mismatchSources |= 1 << upstream
}

// RecordLookupSource records that upstream has answered the lookup in use.
func (s *Schedule) RecordLookupSource(upstream int) {
	s.validators.renewal.minoritySources |= 1 << upstream
}

// RefetchFromOutvoted requests again what the outvoted upstreams have answered, and renews the lookup if they may have
// answered it, or if the upstreams in votesFor contradict it. These confirm the root of the current epoch's
// attestations.
func (s *Schedule) RefetchFromOutvoted(now clock.Instant, votesFor, outvoted quorum.UpstreamSet) {
	s.removeSyncVotes(outvoted, now)
	v, r := &s.validators, &s.validators.renewal
	if 2*bits.OnesCount32(uint32(votesFor)) > s.upstreamCount {
		r.minoritySources &^= votesFor
	}
	if r.minoritySources&outvoted != 0 {
		r.minoritySources, r.answered, v.hasLookup = 0, 0, false
		s.startRenewal(now)
	}
	// A later upstream's mismatch counts only if the earlier ones do not win the vote against it.
	votesAgainst := r.mismatchSources & votesFor
	isContradicted := votesAgainst != 0 && (votesAgainst == votesFor || isDecisive(votesAgainst, s.upstreamCount))
	if isContradicted && votesFor&^r.answered != 0 {
		s.startRenewal(now)
	}
}

func (s *Schedule) startRenewal(now clock.Instant) {
	if v := &s.validators; v.renewal.base == nil {
		v.renewal.base, v.replacedAt, v.isLookupRestarted = v.registry.DeferClearLookups(), now, false
	}
}

// IsRenewal reports whether base is the registry of the renewal that is needed now.
func (s *Schedule) IsRenewal(base *dutyset.Registry) bool { return base == s.validators.renewal.base }

// ApplyRenewal installs upstream's result of the renewal, as ApplyLookup does, and drops the sets that have other
// public keys. If the mismatch persists, another upstream answers the next renewal.
func (s *Schedule) ApplyRenewal(result *dutyset.Registry, upstream int, epoch, sourceEpoch duty.Epoch) {
	v := &s.validators
	v.registry, v.lookupEpoch, v.sourceEpoch, v.hasLookup, v.recheck = result, epoch, sourceEpoch, true, nil
	v.renewal, v.isRestored = lookupRenewal{answered: v.renewal.answered | 1<<upstream}, false
	s.dropSetsWithOtherKeys()
}
