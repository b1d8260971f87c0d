package main

import "fmt"

type standbyCase struct {
	name           string
	isExpectedSafe bool
	standbyModel
}

func listStandbyCases() (cases []standbyCase) {
	ruleSets := [...]struct {
		name string
		downtimeRules
	}{
		{"release 0.3.0", downtimeRules{}},
		{
			"proposed", downtimeRules{
				locksOnlyAtStop: true, fencesByDueInstant: true, trustsStoredSet: true, blocksEpochWithoutSet: true,
				skipsFirstStartFence: true,
			},
		},
		{
			"amended", downtimeRules{
				fencesByDueInstant: true, trustsStoredSet: true, trustsRecentInit: true, blocksEpochOnRootChange: true,
				requiresVerifiedRoot: true,
			},
		},
		{
			"in use", downtimeRules{
				trustsStoredSet: true, trustsRecentInit: true, permitsOnlyStoredRoot: true, requiresVerifiedRoot: true,
				revocation: revokesDurably, revokesAtStop: true, blocksEpochAfterFence: true, expiresInit: true,
				marksSetOfDowntime: true,
			},
		},
	}
	primaryOnly, both := [2]bool{primary: true}, [2]bool{true, true}
	scenarios := []struct {
		name string
		// isExpectedSafe is in the order of ruleSets.
		isExpectedSafe [len(ruleSets)]bool
		standbyFaults
	}{
		{
			"the manual is followed, any roots, earlier offset", [...]bool{true, true, true, true},
			standbyFaults{rootCount: 3, revertsReorgs: true, firesStoredSet: both, hasEarlierOffset: true},
		},
		{
			"the manual is followed, any roots, a backup", [...]bool{true, true, true, true}, standbyFaults{
				slotCount: 2, rootCount: 2, revertsReorgs: true, firesStoredSet: both, hasEarlierOffset: true, takesBackups: true,
			},
		},
		{"both keep markers, no reorg", [...]bool{true, true, true, true}, standbyFaults{keepsMarker: both, rootCount: 1}},
		{
			"both keep markers, no reorg, a backup", [...]bool{true, true, true, true},
			standbyFaults{keepsMarker: both, rootCount: 1, takesBackups: true},
		},
		{
			"the primary keeps its marker, one reorg", [...]bool{true, true, true, true},
			standbyFaults{keepsMarker: primaryOnly, rootCount: 2},
		},
		{"both keep markers, one reorg", [...]bool{true, true, false, true}, standbyFaults{keepsMarker: both, rootCount: 2}},
		{
			"the primary keeps its marker, two reorgs to new roots", [...]bool{true, false, true, true},
			standbyFaults{keepsMarker: primaryOnly, rootCount: 3},
		},
		{
			"both keep markers, two reorgs to new roots", [...]bool{true, false, false, true},
			standbyFaults{keepsMarker: both, rootCount: 3},
		},
		{
			"the primary keeps its marker, a reverted reorg", [...]bool{true, false, false, false},
			standbyFaults{keepsMarker: primaryOnly, rootCount: 2, revertsReorgs: true},
		},
		{
			"the primary keeps its marker, one reorg, the standby's upstreams are down", [...]bool{true, false, false, false},
			standbyFaults{keepsMarker: primaryOnly, rootCount: 2, firesStoredSet: [2]bool{standby: true}},
		},
		{
			"the primary keeps its marker, one reorg, the primary's upstreams are down", [...]bool{true, false, true, true},
			standbyFaults{keepsMarker: primaryOnly, rootCount: 2, firesStoredSet: primaryOnly},
		},
		{
			"the primary keeps its marker, two reorgs to new roots, the primary's upstreams are down",
			[...]bool{true, false, true, true},
			standbyFaults{keepsMarker: primaryOnly, rootCount: 3, firesStoredSet: primaryOnly},
		},
		{
			"both keep markers, any roots", [...]bool{true, false, false, false},
			standbyFaults{keepsMarker: both, rootCount: 3, revertsReorgs: true, firesStoredSet: both},
		},
		{
			"the primary keeps its marker, earlier offset, no reorg", [...]bool{true, false, false, true},
			standbyFaults{keepsMarker: primaryOnly, rootCount: 1, hasEarlierOffset: true},
		},
		{"the primary keeps its marker, a visible fork", [...]bool{true, false, false, true},
			standbyFaults{keepsMarker: primaryOnly, rootCount: 1, hasFork: true}},
		{"the primary keeps its marker, a visible fork, a backup", [...]bool{true, false, false, true},
			standbyFaults{slotCount: 2, keepsMarker: primaryOnly, rootCount: 1, hasFork: true, takesBackups: true}},
		{"the primary keeps its marker, a fork ends in the downtime", [...]bool{true, false, false, true},
			standbyFaults{keepsMarker: primaryOnly, rootCount: 1, hasFork: true, endsForkInDowntime: true}},
		{"the primary keeps its marker, a hidden fork", [...]bool{true, false, false, false},
			standbyFaults{keepsMarker: primaryOnly, rootCount: 1, hasFork: true, hidesFork: true}},
		{"the manual is followed, a hidden fork", [...]bool{true, true, true, true},
			standbyFaults{rootCount: 1, hasFork: true, hidesFork: true}},
		{"recent init, a visible fork", [...]bool{true, false, false, true},
			standbyFaults{origin: afterRecentInit, rootCount: 1, hasFork: true}},
		{"recent init, another chain", [...]bool{true, false, false, true},
			standbyFaults{origin: afterRecentInit, rootCount: 1, hasFork: true, isForkAnotherChain: true}},
		{"the primary keeps its marker, another chain", [...]bool{true, false, false, true},
			standbyFaults{keepsMarker: primaryOnly, rootCount: 1, hasFork: true, isForkAnotherChain: true}},
		{"old init, no reorg", [...]bool{true, false, true, true}, standbyFaults{origin: afterOldInit, rootCount: 1}},
		{
			"old init, any roots", [...]bool{true, false, true, true},
			standbyFaults{origin: afterOldInit, rootCount: 3, revertsReorgs: true, firesStoredSet: both},
		},
		{
			"recent init, both keep markers, no reorg", [...]bool{true, false, true, true},
			standbyFaults{keepsMarker: both, origin: afterRecentInit, rootCount: 1},
		},
		{
			"expired init, any roots", [...]bool{false, false, false, true},
			standbyFaults{origin: afterExpiredInit, rootCount: 3, revertsReorgs: true, firesStoredSet: both},
		},
		{
			"recent init, one reorg", [...]bool{true, false, false, false}, standbyFaults{origin: afterRecentInit, rootCount: 2},
		},
	}
	for _, scenario := range scenarios {
		if scenario.slotCount == 0 {
			scenario.slotCount = 3
		}
		for index, ruleSet := range ruleSets {
			name := fmt.Sprintf("standby: %s: %s", scenario.name, ruleSet.name)
			cases = append(cases,
				standbyCase{name, scenario.isExpectedSafe[index], standbyModel{ruleSet.downtimeRules, scenario.standbyFaults}})
		}
	}
	addMutant := func(name string, change func(*downtimeRules), faults standbyFaults) {
		mutant := ruleSets[len(ruleSets)-1].downtimeRules
		change(&mutant)
		faults.slotCount, faults.keepsMarker[primary] = 3, true
		cases = append(cases, standbyCase{"standby mutant: " + name, false, standbyModel{mutant, faults}})
	}
	addMutant("no takeover delay", func(r *downtimeRules) {
		r.omitsTakeoverDelay = true
	}, standbyFaults{keepsMarker: both, rootCount: 1})
	addMutant("an unverified set fires", func(r *downtimeRules) {
		r.requiresVerifiedRoot = false
	}, standbyFaults{rootCount: 2, firesStoredSet: primaryOnly})
	addMutant("any root is permitted", func(r *downtimeRules) {
		r.permitsOnlyStoredRoot = false
	}, standbyFaults{rootCount: 3})
	addMutant("a set is stored before the fence", func(r *downtimeRules) {
		r.storesSetBeforeFence = true
	}, standbyFaults{rootCount: 3})
	addMutant("attestations are fenced by due instant", func(r *downtimeRules) {
		r.fencesByDueInstant = true
	}, standbyFaults{rootCount: 1, hasEarlierOffset: true})
	addMutant("an epoch without a stored set is permitted", func(r *downtimeRules) {
		r.blocksEpochAfterFence = false
	}, standbyFaults{keepsMarker: both, rootCount: 2})
	addMutant("a fork at the stop revokes nothing", func(r *downtimeRules) {
		r.revokesAtStop = false
	}, standbyFaults{rootCount: 1, hasFork: true, endsForkInDowntime: true})
	addMutant("a restart forgets a fork", func(r *downtimeRules) {
		r.forgetsForkAtRestart = true
	}, standbyFaults{rootCount: 1, hasFork: true, endsForkInDowntime: true})
	fork := standbyFaults{rootCount: 1, hasFork: true}
	addMutant("a fork revokes nothing", func(r *downtimeRules) { r.revocation = keepsPermittedRoot }, fork)
	addMutant("a revocation is not stored", func(r *downtimeRules) { r.revocation = revokesInMemory }, fork)
	ignoreOtherChain := func(r *downtimeRules) { r.ignoresOtherChain = true }
	fork.isForkAnotherChain = true
	addMutant("another chain revokes nothing", ignoreOtherChain, fork)
	fork.origin = afterRecentInit
	addMutant("another chain revokes nothing after init", ignoreOtherChain, fork)
	return cases
}
