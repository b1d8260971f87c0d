package handover_test

import (
	"net/http"
	"testing"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
)

// runWithDivergedNode gives the node at nodeIndex its own beacon node, whose fault of kind starts just before
// nextEpochSlot. It calls test when that node's root differs only for the following epoch.
func runWithDivergedNode(t *testing.T, nodeIndex int, kind beacontest.FaultKind, test func(*testing.T, *fleet)) {
	t.Helper()
	var config *beacontest.Config
	options := fleetOptions{configureBeacon: func(shared *beacontest.Config) { config = shared }}
	runWithFleet(t, options, func(t *testing.T, f *fleet) {
		beacon, err := beacontest.New(*config)
		require.NoError(t, err)
		n := f.nodes[nodeIndex]
		n.config.HTTPClient = &http.Client{Transport: beacontest.Transport{"beacon.test": beacon}}
		n.restartProcess(crash, "")
		f.sleepUntil(nextEpochSlot-2, 0)
		require.NoError(t, beacon.AddFault(beacontest.Fault{Kind: kind, Depth: 1, Start: beacon.Now()}))
		f.sleepUntil(nextEpochSlot+10, 0)
		test(t, f)
	})
}

func TestMoveFromANodeWithFrozenUpstreamsIgnoresItsNextRoot(t *testing.T) {
	runWithDivergedNode(t, 0, beacontest.FaultFrozen, func(_ *testing.T, f *fleet) {
		f.moveCluster(f.nodes[0], f.nodes[1], "cluster-1")
		f.sleepUntil(f.getSlot()+3, 0) // The new node has fetched the next epoch.
		f.moveCluster(f.nodes[0], f.nodes[1], "cluster-2")
		f.nodes[1].assertValidatorCount(2 * clusterSize)
	})
}

func TestMoveFromANodeOnAForkSucceeds(t *testing.T) {
	if hasRaceDetector {
		t.Skip("the race detector omits this fleet, so the test cannot fail")
	}
	knownbug.ExpectFailure(t, "move-from-a-fork-is-refused", "have the dependent root")
	runWithDivergedNode(t, 0, beacontest.FaultMinorityFork, func(t *testing.T, f *fleet) {
		f.nodes[0].removeFromSource("cluster-1")
		_, err := runCommand(f.nodes[0], f.nodes[1], "cluster-1")
		require.NoError(t, err)
	})
}

func TestNewNodeWithoutValidatorsIsRefusedForItsNextRoot(t *testing.T) {
	runWithDivergedNode(t, 1, beacontest.FaultMinorityFork, func(t *testing.T, f *fleet) {
		f.nodes[0].removeFromSource("cluster-1")
		_, err := runCommand(f.nodes[0], f.nodes[1], "cluster-1")
		assertErrorContains(t, err, "duties of epoch 12 have the dependent root")
		f.moveCluster(f.nodes[0], f.nodes[2], "cluster-1")
	})
}
