package handover_test

import (
	"testing"

	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
)

// runKnownBug also runs under the race detector, because a skipped test would not fail.
func runKnownBug(t *testing.T, test func(a, b, c *node)) {
	t.Helper()
	runWithFleet(t, fleetOptions{hasOverlappingCalls: true}, func(_ *testing.T, f *fleet) {
		test(f.nodes[0], f.nodes[1], f.nodes[2])
		f.sleepUntil(nextEpochSlot+4, 0)
		f.collectFirings()
		f.assertComplete(firstCheckedSlot)
	})
}

func TestNewListIsAppliedBeforeTheCommand(t *testing.T) {
	knownbug.ExpectFailure(t, "new-list-precedes-the-handover", "has fired twice")
	runKnownBug(t, func(a, b, _ *node) {
		a.removeFromSource("cluster-1")
		b.addToSource("cluster-1")
		b.pollList()
	})
}

func TestStandbyOfTheOldNodeStillListsTheValidators(t *testing.T) {
	knownbug.ExpectFailure(t, "standby-lists-moved-validators", "has fired twice")
	runKnownBug(t, func(a, b, standby *node) {
		standby.stop()
		standby.source = append(standby.source, a.source...)
		a.moveCluster(a, b, "cluster-1")
		a.stop()
		standby.restartProcess(wipe, "")
	})
}

func TestThirdNodeGetsTheValidatorsOfAPendingRelease(t *testing.T) {
	knownbug.ExpectFailure(t, "third-node-during-a-release", "has fired twice")
	runKnownBug(t, func(a, b, c *node) {
		receipt := getReceipt(a.t, a, b, "cluster-1")
		c.addToSource("cluster-1")
		c.reloadList()
		_, err := b.AcceptValidators(a.t.Context(), receipt)
		require.NoError(a.t, err)
	})
}

func TestCommandIsKilledBetweenItsSteps(t *testing.T) {
	knownbug.ExpectFailure(t, "handover-is-killed", "have not fired")
	runKnownBug(t, func(a, b, _ *node) { getReceipt(a.t, a, b, "cluster-1") })
}

func TestNewNodeRestartsBeforeItsListIsEdited(t *testing.T) {
	knownbug.ExpectFailure(t, "restart-precedes-step-4", "have not fired")
	runKnownBug(t, func(a, b, _ *node) {
		a.removeFromSource("cluster-1")
		_, err := runCommand(a, b, "cluster-1")
		require.NoError(a.t, err)
		b.restartProcess(crash, "")
	})
}
