package scheduler

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"testing"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/firing"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/test/require"
)

// newExitingRegistry confirms count validators, of which validator n exits in epoch n.
func newExitingRegistry(t *testing.T, count duty.ValidatorIndex) *dutyset.Registry {
	var validators []duty.Validator
	var rows []dutyset.LookupRow
	for index := range count {
		validators = append(validators, duty.Validator{Index: index})
		rows = append(rows,
			dutyset.LookupRow{Index: index, PublicKey: beacontest.GetPublicKey(index), ExitEpoch: duty.Epoch(index)})
	}
	registry, err := dutyset.NewRegistry(validators)
	require.NoError(t, err)
	return dutysettest.ApplyLookup(registry, rows)
}

func TestCachedCoverageFollowsTheListTheEpochAndEachFence(t *testing.T) {
	newFence := func(validators ...duty.Validator) firing.FenceStatus {
		return firing.FenceStatus{Names: record.NewFence(validators), IsGlobal: len(validators) == 0}
	}
	byKey := duty.Validator{PublicKey: beacontest.GetPublicKey(2)}
	long, short := newExitingRegistry(t, 10), newExitingRegistry(t, 3)
	first := newFence(duty.Validator{Index: 2}, duty.Validator{Index: 5})
	var cache coverageCache
	var digests []string
	for number, step := range []struct {
		registry                 *dutyset.Registry
		epoch                    duty.Epoch
		fences                   []firing.FenceStatus
		activeCount, fencedCount int
	}{
		{long, 0, nil, 9, 0},
		{long, 0, []firing.FenceStatus{first}, 9, 2},
		{long, 1, []firing.FenceStatus{first}, 8, 2},
		{long, 1, []firing.FenceStatus{newFence(duty.Validator{Index: 2}, duty.Validator{Index: 50})}, 8, 1},
		{long, 1, []firing.FenceStatus{first, newFence(byKey)}, 8, 2},
		{long, 1, []firing.FenceStatus{first, newFence()}, 8, 10},
		{short, 1, []firing.FenceStatus{first, newFence()}, 1, 3},
		{short, 1, []firing.FenceStatus{newFence(byKey)}, 1, 1},
		{short, 1, nil, 1, 0},
	} {
		cache.fences.Store(&step.fences)
		covered := cache.getCoverage(step.registry, step.epoch)
		if counts := covered.counts; counts.Active != step.activeCount || counts.Fenced != step.fencedCount {
			t.Errorf("step %d has the counts %+v, expected %d active and %d fenced",
				number, counts, step.activeCount, step.fencedCount)
		}
		digests = append(digests, covered.fencedDigest)
		if expected := computeListDigest(step.registry); covered.listDigest != expected {
			t.Errorf("step %d has the digest %s, expected %s", number, covered.listDigest, expected)
		}
	}
	// Steps 1 and 4 fence validators 2 and 5, and step 3 only validator 2.
	other := computeSetDigest([]duty.ValidatorIndex{3, 4})
	if digests[0] != "" || digests[1] != digests[4] || digests[1] == digests[3] || digests[1] == other {
		t.Errorf("the digests of the fenced validators are %q beside %s, expected equal ones for equal sets", digests, other)
	}
}

// Replicas of different releases compare the digest.
func TestListDigestIsThatOfEachRowInOrder(t *testing.T) {
	hash := sha256.New()
	for index := range uint64(3000) {
		require.NoError(t, binary.Write(hash, binary.BigEndian, [2]uint64{index, 0}))
	}
	actual, expected := computeListDigest(newExitingRegistry(t, 3000)), hex.EncodeToString(hash.Sum(nil)[:8])
	if actual != expected {
		t.Errorf("the digest is %s, expected %s", actual, expected)
	}
}
