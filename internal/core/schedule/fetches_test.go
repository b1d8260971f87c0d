package schedule_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/schedule"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/test/require"
)

const testEpoch = 10

var testSpec = &duty.ChainSpec{
	GenesisTime: time.Unix(0, 0), SlotDuration: 12 * time.Second, SlotsPerEpoch: 32, EpochsPerSyncCommitteePeriod: 256,
	GloasForkEpoch: duty.FarFutureEpoch,
}

// newScheduleWithoutSets returns a schedule whose prefetch is at the end of its window.
func newScheduleWithoutSets(t *testing.T, validatorCount duty.ValidatorIndex) *schedule.Schedule {
	var validators []duty.Validator
	var rows []dutyset.LookupRow
	for index := range validatorCount {
		validators = append(validators, duty.Validator{Index: index})
		rows = append(rows, dutyset.LookupRow{Index: index, PublicKey: duty.PublicKey{1, byte(index), byte(index >> 8)}})
	}
	listed, err := dutyset.NewRegistry(validators)
	require.NoError(t, err)
	s := schedule.New(verifiedChain{}, dutysettest.ApplyLookup(listed, rows), 0.999)
	s.SetEpoch(testSpec, testEpoch, testEpoch)
	return s
}

// measurePrefetchDelay returns how long after offset into the epoch the next attesters are requested, if all sets are
// missing from then on.
func measurePrefetchDelay(s *schedule.Schedule, offset time.Duration) (delay time.Duration) {
	isPrefetch := func(fetch schedule.Fetch) bool {
		return fetch.Request.Endpoint == dutyset.AttesterEndpoint && fetch.Request.Epoch > testEpoch
	}
	for ; ; delay += time.Second {
		now := clock.Reading{
			Estimate: testSpec.EpochStart(testEpoch).Add(offset + delay), Elapsed: clock.Instant(1).Add(delay),
		}
		s.ApplyRootsInUse(now.Elapsed)
		if fetches, _ := s.AppendFetches(nil, &now, 0); slices.ContainsFunc(fetches, isPrefetch) {
			return delay
		}
	}
}

func TestPrefetchOfALongListIsEarlyAndFollowsTheCurrentEpoch(t *testing.T) {
	for _, test := range []struct {
		validatorCount   duty.ValidatorIndex
		offset, expected time.Duration
	}{
		{4, 0, 57 * time.Second}, {640, 0, 17 * time.Second}, {40_000, 0, 12 * time.Second},
		{4, time.Minute, 3 * time.Second}, {40_000, time.Minute, 6 * time.Second},
		{40_000, 377 * time.Second, 3 * time.Second}, {40_000, 381 * time.Second, 2 * time.Second},
	} {
		actual := measurePrefetchDelay(newScheduleWithoutSets(t, test.validatorCount), test.offset)
		if actual != test.expected {
			t.Errorf("%+v: the next attesters are requested after %s", test, actual)
		}
	}
}

// Only the attester endpoint shows a public key that the lookup has wrong.
func TestOnlyASetThatIsNeededAtOnceAndIsNotTheFirstMayReadTheCommittees(t *testing.T) {
	now := clock.Reading{Estimate: testSpec.EpochStart(testEpoch + 1).Add(-time.Minute), Elapsed: clock.Instant(time.Hour)}
	for _, hasOrphanedSet := range []bool{false, true} {
		s, actual := newScheduleWithoutSets(t, 4), map[duty.Epoch]bool{}
		if hasOrphanedSet {
			set, err := dutyset.NewBuilder(testSpec, s.GetRegistry(), dutyset.AttesterEndpoint, testEpoch).BuildSet(duty.Root{2})
			require.NoError(t, err)
			s.AddSet(dutyset.AttesterEndpoint, testEpoch, set, false)
		}
		fetches, _ := s.AppendFetches(nil, &now, 0)
		for _, fetch := range fetches {
			if fetch.Request.Kind == exchange.FetchDuties && fetch.Request.Endpoint == dutyset.AttesterEndpoint {
				actual[fetch.Request.Epoch] = fetch.Request.MayReadCommittees
			}
		}
		if expected := map[duty.Epoch]bool{testEpoch: hasOrphanedSet, testEpoch + 1: false}; !maps.Equal(actual, expected) {
			t.Errorf("MayReadCommittees by epoch is %v, expected %v", actual, expected)
		}
	}
}
