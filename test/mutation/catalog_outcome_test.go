package mutation

// listOutcomeMutants breaks the bounds on the outcomes that wait for the disk, and the rule of one outcome per duty.
func listOutcomeMutants() []mutant {
	const background, recovery = "internal/core/firing/background.go", "internal/core/firing/recovery.go"
	return []mutant{
		{
			name: "queued rows are unbounded", actorTest: "TestStalledDiskCostsABoundedBacklog",
			replacements: []replacement{{background, "q.rowCount >= maxQueuedRows", "false"}},
		},
		{
			name: "queued outcomes are unbounded", actorTest: "TestLongStallQueuesABoundedNumberOfOutcomes",
			replacements: []replacement{{background, "len(q.records) < maxQueuedOutcomes", "true"}},
		},
		{
			name:         "recovered firing is also reported as unresolved",
			actorTest:    "TestRestartBeforeTheDeadlineGivesAFiredDutyNoSecondOutcome",
			replacements: []replacement{{"internal/core/firing/misses.go", "assigned, f.history.recovered)", "assigned, nil)"}},
		},
	}
}
