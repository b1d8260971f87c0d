package store

import (
	"errors"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/test/require"
)

func TestOnlyANewFenceWithoutAnExemptionWaivesAGap(t *testing.T) {
	newFence := func(slot duty.Slot, requestedAt time.Duration, exemption record.LockID) record.Commit {
		commit := newFenceCommit(slot)
		commit.Fences[0].Clock, commit.Fences[0].Exemption = record.FenceClock{
			BootID: 1, ClockID: int64(slot), Counter: requestedAt,
		}, exemption
		return commit
	}
	for name, test := range map[string]struct {
		commit       record.Commit
		restarts     bool
		isGapIgnored bool
	}{
		"new fence": {commit: newFence(5, time.Hour, record.LockID{}), restarts: true, isGapIgnored: true},
		"fence with an exemption": {
			commit: newFence(5, time.Hour, record.LockID{Set: record.SetDigest{1}}), restarts: true,
		},
		"inherited fence dated again": {commit: newFence(2, time.Second, record.LockID{}), restarts: true},
		"own fence dated again":       {commit: newFence(2, time.Second, record.LockID{})},
	} {
		t.Run(name, func(t *testing.T) {
			n := newMemoryNode(t, 1)
			require.NoError(t, n.Commit(newFence(1, time.Second, record.LockID{})))
			n.fireSlots(3, 4)
			corruptName := fileID{n.active.segment.Number, logFile}.getName()
			if require.NoError(t, n.Maintain(4)); test.restarts {
				n.reopenStore()
			}
			require.NoError(t, n.Commit(test.commit))
			for range 2 { // The second start reads the waiver from a checkpoint.
				snapshot := n.disk.TakeSnapshot(testDataDir)
				clear(snapshot[corruptName])
				n.disk.RestoreSnapshot(testDataDir, snapshot)
				n.reopenStore()
				_, err := n.loadEvents(0)
				requireEqual(t, "gap is waived", !errors.Is(err, record.ErrIncompleteHistory), test.isGapIgnored)
				require.NoError(t, n.Commit(newCommit()))
			}
		})
	}
}
