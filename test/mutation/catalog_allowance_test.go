package mutation

// listAllowanceMutants returns defects that an exemption of the checker once hid. journal/checker-allowances.md has
// each.
func listAllowanceMutants() []mutant {
	newMutant := func(name, simulationTest, path, original, modified string) mutant {
		return mutant{name: name, simulationTest: simulationTest, replacements: []replacement{{path, original, modified}}}
	}
	return []mutant{
		newMutant("attestation of a standby is repeated after a reorg",
			"TestPlans/standby_attests_under_a_root_that_the_primary_never_sees",
			"internal/core/firing/fences.go", " && fence.FirstSlot >= f.spec.FirstSlot(fence.LastEpoch)", ""),
		newMutant("fence of moved attestations starts before the downtime",
			"TestPlans/set_is_orphaned_long_before_a_downtime",
			"internal/core/firing/standby.go", "replaced.ListValidators(standby.FirstSlot, endSlot)",
			"replaced.ListValidators(0, endSlot)"),
		newMutant("marker is trusted for three slots", "TestPlans/standby_lasts_just_over_two_slots",
			"internal/core/firing/unconfirmed_list.go", "OpenedUptime) < takeoverDelay", "OpenedUptime) < 36*time.Second"),
		newMutant("last upstream selects the chain", "TestPlans/second_upstream_is_on_another_chain_at_the_first_start",
			"internal/core/identity/selection.go", "e.leader, e.genesisCount = findPlurality(",
			"slices.Reverse(votes)\ne.leader, e.genesisCount = findPlurality("),
		newMutant("added validator is answered not_assigned", "TestPlans/queries_follow_an_addition",
			"internal/core/query.go", "isConfirmed && !entry.set.CoversValidator(s.Registry, index):", "false:"),
		newMutant("late record is voided", "TestSeeds",
			"internal/core/firing/publish.go", "!= RootInUse:", "!= RootInUse || header.Late:"),
		newMutant("lock bars an attestation that has not moved", "TestSeeds",
			"internal/core/firing/locks.go", "if l.set != nil {",
			"if l.set != nil && (set == nil || l.set.DependentRoot == set.DependentRoot) {"),
		newMutant("lock bars an attestation that has moved to a later slot", "TestSeeds", "internal/core/firing/locks.go",
			"f.findFirstUnfencedSlot(slot)", "slot"),
		newMutant("failing upstream leaves queries unresolved", "TestSeeds",
			"internal/core/snapshot.go", "case !isRunning:",
			"case !isRunning || len(m.upstreams) > 1 && m.votes[0].election.Reports[1].IsFailing:"),
	}
}
