package schedule_test

import (
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/quorum"
	"bifrost.internal/dutyd/internal/core/schedule"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/test/require"
)

// verifiedChain has one verified root for every boundary.
type verifiedChain struct{ schedule.Chain }

func (verifiedChain) GetChoice(duty.Epoch) *quorum.Choice {
	return &quorum.Choice{Root: duty.Root{1}, State: quorum.Verified}
}

func TestSetForASpeculativeLookupStaysOnlyIfItsKeysAreThoseInUse(t *testing.T) {
	const epoch = 10
	spec := &duty.ChainSpec{SlotsPerEpoch: 32, EpochsPerSyncCommitteePeriod: 256, GloasForkEpoch: duty.FarFutureEpoch}
	listed, err := dutyset.NewRegistry([]duty.Validator{{Index: 1}})
	require.NoError(t, err)
	applyLookup := func(key duty.PublicKey) *dutyset.Registry {
		return dutysettest.ApplyLookup(listed, []dutyset.LookupRow{{Index: 1, PublicKey: key}})
	}
	for keyInUse, isRetained := range map[duty.PublicKey]bool{{1}: true, {2}: false} {
		s, speculative := schedule.New(verifiedChain{}, listed, 0), applyLookup(duty.PublicKey{1})
		s.SetEpoch(spec, epoch, epoch)
		s.SetSpeculativeLookup(speculative)
		set, err := dutyset.NewBuilder(spec, speculative, dutyset.AttesterEndpoint, epoch).BuildSet(duty.Root{1})
		require.NoError(t, err)
		s.AddSet(dutyset.AttesterEndpoint, epoch, set, false)
		s.ApplyRootsInUse(1)
		s.ApplyLookup(&exchange.Request{Registry: listed}, applyLookup(keyInUse), epoch, epoch)
		s.ApplyRootsInUse(2)
		if actual := s.FindSet(dutyset.AttesterEndpoint, epoch) != nil; actual != isRetained {
			t.Errorf("with key %s in use, the set is in use: %t, expected %t", keyInUse, actual, isRetained)
		}
	}
}
