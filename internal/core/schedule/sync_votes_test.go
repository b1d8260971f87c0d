package schedule_test

import (
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/schedule"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/test/require"
)

// The committee of another branch can have the same members and a further one, which only the whole list shows.
func TestSyncCommitteeIsRenewedForAllValidatorsAfterAReorg(t *testing.T) {
	for _, hasReorg := range []bool{false, true} {
		s := newScheduleWithoutSets(t, 4)
		s.ResetUpstreams(1)
		builder := dutyset.NewBuilder(testSpec, s.GetRegistry(), dutyset.SyncEndpoint, testEpoch)
		require.NoError(t, builder.AddDuty(&duty.Definition{
			ValidatorIndex: 1, PublicKey: duty.PublicKey{1, 1}, SyncCommitteeIndices: []duty.SyncCommitteeIndex{0},
		}))
		set, err := builder.BuildSet(duty.Root{})
		require.NoError(t, err)
		set.IsOneResponse = true
		s.AddSyncVote(testEpoch, set, 0, 1)
		s.ElectSyncCommittees(1, 1, 0)
		s.ApplyRootsInUse(1)
		if hasReorg {
			s.ReopenSyncVotes()
		}
		s.SetEpoch(testSpec, testEpoch+1, testEpoch)
		prefetchTime := testSpec.EpochStart(testEpoch + 2).Add(-time.Minute)
		now := clock.Reading{Estimate: prefetchTime, Elapsed: clock.Instant(time.Hour)}
		fetches, _ := s.AppendFetches(nil, &now, 0)
		index := slices.IndexFunc(fetches, func(f schedule.Fetch) bool { return f.Request.Endpoint == dutyset.SyncEndpoint })
		if isWholeList := fetches[index].Request.Committee == nil; isWholeList != hasReorg {
			t.Errorf("hasReorg is %t, but the renewal names all validators: %t", hasReorg, isWholeList)
		}
	}
}
