package mutation

// listGatewayMutants breaks each rule of the gateway. A plan with replicas must then have the named failure.
func listGatewayMutants() []mutant {
	const (
		answers, machine = "internal/replicas/answers.go", "internal/replicas/machine.go"
		tally, log       = "internal/replicas/tally.go", "internal/eventlog/per_validator.go"
		rows             = "internal/replicas/rows.go"
		mergeResults     = "func MergeResults(answers []Answer[duty.Result]) (result duty.Result, isAgreed bool) {"
		hasTwoFirings    = "canFire(earlier, added)"
	)
	newMutant := func(name, failure string, replacements ...replacement) mutant {
		return mutant{
			name: "gateway: " + name, replacements: replacements,
			simulationTest: "TestReplicaPlans", simulationFailure: failure,
		}
	}
	ignoreVoters := replacement{"internal/replicas/doc.go", "v.Index != other.Index && v.ID != other.ID", "true"}
	ignoreCopies := replacement{rows, " && !isSameRecord(&first.Event, &second.Event)", ""}
	oneVote := newMutant("one vote is enough", "P2/fired_without_quorum", ignoreVoters, ignoreCopies,
		replacement{tally, "_, earlier := range t.reports {", "_, earlier := range append(t.reports, added) {"})
	oneVote.scenario, oneVote.rule = "replicas", "P2 fired_without_quorum"
	return []mutant{
		oneVote,
		newMutant("events are counted instead of replicas", "P2/fired_without_quorum", ignoreVoters, ignoreCopies,
			replacement{machine, "counted.hasReport(added)", "false"}),
		newMutant("a vote has no root or definition", "P2/fired_without_quorum",
			replacement{rows, " || first.DependentRoot != second.DependentRoot", ""},
			replacement{rows, "case lacksDefinitions || ", "case true || lacksDefinitions || "}),
		newMutant("IDs name their process", "P2/performed_twice",
			replacement{log, "l.isPerValidator = true", "l.isPerValidator = true\n\tprocessCount++"},
			replacement{log, "uint64(validator) + 1,", "uint64(validator) + 1 + processCount<<32,"},
			replacement{log, "func isSplit(", "var processCount uint64\n\nfunc isSplit("}),
		newMutant("IDs lack the type", "P2/content_differs",
			replacement{log, "Sequence: uint32(dutyType) + 1", "Sequence: uint32(dutyType)/2 + 1"}),
		newMutant("only new votes count", "P5/not_delivered",
			replacement{machine, "counted.hasReport(added)",
				"counted.hasReport(added) || added.isVote() && added.FiredAt.Before(m.startedAt)"}),
		newMutant("a duty needs the third replica", "P5/not_delivered",
			replacement{tally, hasTwoFirings, hasTwoFirings + " && earlier.Index+added.Index > 1"}),
		newMutant("the deadline ignores the drift", "P2/fired_after_deadline",
			replacement{"internal/replicas/inputs.go", "Latest: wall.Add(maxDrift)", "Latest: wall"},
			replacement{"internal/replicas/slot_start.go", "return m.now.GetDeadline(start)", "return start"}),
		newMutant("the clock is read 2 s ahead", "P1/slot_early",
			replacement{"internal/replicas/inputs.go", "reading := clock.Reading{",
				"wall = wall.Add(2 * time.Second)\nreading := clock.Reading{"}),
		newMutant("each row has the first definition", "P2/wrong_definition",
			replacement{log, "rows.Definitions[rowIndex:end:end]", "rows.Definitions[:1]"}),
		newMutant("misses are dropped", "P1/miss_not_reported",
			replacement{machine, "append(m.effects.Publish, remaining...)", "append(m.effects.Publish, remaining[:0]...)"}),
		newMutant("a rebuilt slot ignores expired votes", "P1/stored_not_delivered",
			replacement{tally, "if first.isVote() && ", "if false && first.isVote() && "}),
		newMutant("one replica makes it ready", "P1/ready_without_quorum",
			replacement{"internal/replicas/status.go", "status.Ready = votingCount+fencedCount >= QuorumSize",
				"status.Ready = votingCount+fencedCount > 0"}),
		newMutant("the first answer wins", "P3/answer_without_quorum",
			replacement{answers, mergeResults, mergeResults + "\nif len(answers) > 0 { return answers[0].Value, true }"}),
		newMutant("an answer needs three replicas", "P3/unresolved_without_cause",
			replacement{answers, mergeResults, mergeResults + "\nif len(answers) < Count { answers = nil }"}),
	}
}
