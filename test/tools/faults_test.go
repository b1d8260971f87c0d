//go:build !race

package tools_test

import (
	"slices"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

var beaconFaults = []beacontest.FaultKind{
	beacontest.FaultHang, beacontest.FaultError, beacontest.FaultMinorityFork, beacontest.FaultOptimistic,
	beacontest.FaultOtherChain, beacontest.FaultStreamStalled,
}

// injectFault starts one random fault. One that lasts adds its repair.
func (f *fleet) injectFault() {
	n := chooseValue(f.random, f.nodes...)
	switch f.random.IntN(8) {
	case 0:
		f.logStep("%s goes down", n.host)
		n.stopProcess()
		f.repairs = append(f.repairs, n.startProcess)
	case 1:
		f.logStep("%s reboots", n.host)
		n.stopProcess()
		n.deleteFiles(n.config.RuntimeDir)
		if f.random.IntN(2) == 0 {
			f.logStep("%s has lost its disk", n.host)
			n.deleteFiles(n.config.DataDir)
		}
		n.startProcess()
	case 2:
		fault := chooseValue(f.random, fullDisk, slowDisk)
		f.logStep("%s has the fault %s", n.host, fault)
		n.setDiskFault(fault)
		f.repairs = append(f.repairs, func() { n.setDiskFault(noDiskFault) })
	case 3:
		s := chooseValue(f.random, f.signers...)
		f.logStep("the signer of %s goes down", s.source.host)
		s.stopProcess()
		f.repairs = append(f.repairs, s.startProcess)
	case 4:
		f.removeCluster(chooseValue(f.random, f.nodes[len(f.pair):]...), chooseValue(f.random, clusterIDs...))
	case 5:
		f.injectReorg()
	default:
		index, kind := f.random.IntN(len(n.beacons)), chooseValue(f.random, beaconFaults...)
		f.logStep("beacon node %d of the %d of %s has the fault %s", index, len(n.beacons), n.host, kind)
		require.NoError(f.t, n.beacons[index].AddFault(beacontest.Fault{Kind: kind, Start: f.reference.Now()}))
		f.repairs = append(f.repairs, n.beacons[index].ClearFaults)
	}
}

func (f *fleet) removeCluster(n *node, clusterID string) {
	f.logStep("%s removes cluster %s", n.host, clusterID)
	n.editList(clusterID, false)
	n.reloadList()
	f.repairs = append(f.repairs, func() {
		n.editList(clusterID, true)
		n.reloadList()
	})
}

// injectReorg replaces the attester duties of the current epoch.
func (f *fleet) injectReorg() {
	f.logStep("reorg")
	chain, now := f.reference.GetChain(), f.reference.Now()
	reorg := beacontest.Reorg{At: now, Depth: chain.GetReorgDepth(duty.Attester, chain.GetEpoch(f.getSlot()), now)}
	require.NoError(f.t, f.reference.InjectReorg(reorg))
	for _, n := range f.nodes {
		for _, beacon := range n.beacons {
			require.NoError(f.t, beacon.InjectReorg(reorg))
		}
	}
}

// repairFaults ends the oldest faults, until at most remainingCount last.
func (f *fleet) repairFaults(remainingCount int) {
	for len(f.repairs) > remainingCount {
		f.logStep("the oldest fault ends")
		f.repairs[0]()
		f.repairs = slices.Delete(f.repairs, 0, 1)
	}
}
