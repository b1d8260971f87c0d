package scheduler_test

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

func TestFilteredQueryIsTheUnionOfItsClusters(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.startScheduler()
		time.Sleep(2 * slotDuration)
		// The counts lie on both sides of the one from which a query reads the slot's rows instead of each cluster.
		for _, clusterCount := range []int{2, 5, 60, 200} {
			var clusterIDs []string
			for index := range clusterCount {
				clusterIDs = append(clusterIDs, fmt.Sprint("cluster-", index*7%250))
			}
			if clusterCount != 60 {
				slices.Sort(clusterIDs)
			}
			for slot := startSlot; slot < boundarySlot; slot++ {
				for _, dutyType := range defaultTypes {
					whole := f.scheduler.QueryDuties(dutyType, slot)
					expected := slices.DeleteFunc(slices.Collect(whole.Definitions.Values()), func(d duty.Definition) bool {
						return !slices.Contains(clusterIDs, fmt.Sprint("cluster-", d.ValidatorIndex/4))
					})
					actual := f.scheduler.QueryFilteredDuties(dutyType, slot, clusterIDs)
					hasRows := slices.EqualFunc(slices.Collect(actual.Definitions.Values()), expected,
						func(a, b duty.Definition) bool { return a.Equal(&b) })
					hasStatus := actual.Status == map[bool]duty.Status{true: duty.Assigned, false: duty.NotAssigned}[len(expected) > 0]
					if !hasRows || !hasStatus || actual.DependentRoot != whole.DependentRoot {
						t.Fatalf("%d clusters have %+v as %s of slot %d, expected %v", clusterCount, actual, dutyType, slot, expected)
					}
				}
			}
		}
		unlisted := f.scheduler.QueryFilteredDuties(duty.Proposer, startSlot+3, []string{"", "absent", "unknown"})
		if unlisted.Reason != duty.ReasonUnknownValidator {
			t.Errorf("clusters that are not listed have %+v", unlisted)
		}
	})
}

func TestFilteredQueryAnswersAlikeForAForeignAndAnUnlistedValidator(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.startScheduler()
		for range 200 { // These steps cover the start, the lookup and the first fetches.
			query := func(index duty.ValidatorIndex) duty.Result {
				return f.scheduler.QueryFilteredDuty(duty.Attester, startSlot, duty.Validator{Index: index}, []string{"cluster-0"})
			}
			time.Sleep(5*time.Millisecond + time.Nanosecond)
			if foreign, unlisted := query(4), query(9999); !reflect.DeepEqual(foreign, unlisted) {
				t.Fatalf("another cluster's validator has %+v, and an unlisted one %+v", foreign, unlisted)
			}
			if own := query(3); own.Reason == duty.ReasonUnknownValidator {
				t.Fatal("the cluster's own validator is unknown")
			}
		}
	})
}

func TestEventIDsOfAClusterDoNotDependOnOtherClusters(t *testing.T) {
	var sequences [2][]uint32
	for index, validatorCount := range []int{4, 640} {
		runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
			f.config.Validators = listValidators(validatorCount)
			f.startScheduler()
			subscription, err := f.scheduler.Subscribe(duty.SubscribeOptions{
				Cluster: "cluster-0", FromSlot: new(boundarySlot), ToSlot: new(boundarySlot + 31),
			})
			require.NoError(t, err)
			defer subscription.Close()
			for event, err := subscription.Next(t.Context()); err == nil; event, err = subscription.Next(t.Context()) {
				sequences[index] = append(sequences[index], event.ID.Sequence)
			}
		})
	}
	if !slices.Equal(sequences[0], sequences[1]) {
		t.Errorf("the sequence numbers are %v alone, and %v beside other clusters", sequences[0], sequences[1])
	}
}
