package mutation

// listVoteMutants disables each rule by which dutyd chooses a dependent root, and the failover.
func listVoteMutants() []mutant {
	const (
		evidence    = "internal/core/chainview/evidence.go"
		servedRoots = "internal/core/chainview/served_roots.go"
		conflicts   = "internal/core/quorum/conflicts.go"
		chainData   = "internal/core/chain_data.go"
		votes       = "internal/core/quorum/votes.go"
		quorum      = "internal/core/quorum/quorum.go"
		cases       = "TestVoteFollowsTheCanonicalRoot"
	)
	newMutant := func(name, simulationTest, path, original, modified string) mutant {
		return mutant{name: name, simulationTest: simulationTest, replacements: []replacement{{path, original, modified}}}
	}
	return []mutant{
		newMutant("only the first upstream serves duties", seeds, "internal/core/tasks.go",
			"canFetch := m.canFetchFrom(upstream, v);", "canFetch := m.canFetchFrom(upstream, v) && upstream == 0;"),
		newMutant("response with another root ends no lease", scriptsTest, evidence, "if isLeased ||",
			"if false && isLeased ||"),
		newMutant("buffered response ends no lease", scriptsTest, chainData,
			"m.views.ApplyBufferedRoot(upstream, boundary, root, sentAt)", ""),
		{
			// Either change alone serves nothing stale: the hedge overrides its probe, and a single probe changes no
			// final root.
			name:           "probe is served although its hedge names another root",
			simulationTest: scriptsTest + "/evidence/hedge_that_answers_during_the_proof_of_the_chain_overrides_its_probe",
			replacements: []replacement{{servedRoots, "isCandidate := isFinal &&", "isCandidate := false &&"}, {
				chainData, "input.attempt = attempt\n", "input.attempt = attempt\n" +
					"for _, h := range m.bufferedInputs { if h.attempt != nil && h.attempt.Kind == attempt.Kind && h.attempt.Epoch == attempt.Epoch { return } }\n",
			}},
		},
		{name: "responses count in the order of arrival", simulationTest: scriptsTest, replacements: []replacement{
			{evidence, "from != fromEvent && observedAt < e.observedAt;", "false;"},
			{servedRoots, "sentAt < e.observedAt && root != e.root", "false"},
		}},
		newMutant("old root votes with a newer header", scriptsTest, "internal/core/chainview/views.go",
			"HeadSlot:       e.headSlot", "HeadSlot: v.head.Slot"),
		newMutant("event is timestamped by its arrival", "TestPlans/old_events_wait_during_a_pause", evidence,
			"observedAt, followsReorg := earliestEnd,", "observedAt, followsReorg := s.now,"),
		newMutant("fallback is probed early", "TestRequestsPerSteadyEpoch", "internal/core/chainview/probes.go",
			"if isLate &&", "if false &&"),
		newMutant("orphaned root is trusted", scriptsTest, evidence, "e.root, s.now.Add(s.GetLeaseDuration())})",
			"e.root, 0})"),
		newMutant("regressed head is trusted", cases, evidence, "v.regressedHead = header.Block",
			"v.regressedHead = duty.Root{}"),
		newMutant("no root is trusted after a return to an older head", scriptsTest, servedRoots,
			"case !isFinal && root == v.regressedHead:", "case !v.regressedHead.IsZero():"),
		newMutant("votes are not counted", seeds, quorum, "count++", "count = 1"),
		newMutant("lagging view wins a tie", scriptsTest, quorum, "isWinnerLagging && !isLagging",
			"isWinnerLagging && false"),
		newMutant("out-of-sync view votes", seeds, votes, "return rankOutOfSync", "return rankCurrent"),
		newMutant("final majority is demoted", "TestPlans/dense_fork_without_blocks", votes,
			"2*count > len(reports)", "false"),
		newMutant("optimistic view votes", cases, votes, "return rankOptimistic", "return rankCurrent"),
		newMutant("provisional root replaces a final one", scriptsTest, quorum, "!isReorged && !replacesOrphan\n",
			"!isReorged && !replacesOrphan && false\n"),
		newMutant("pending view does not vote", seeds, votes, "case hasDefaultVote(r) ||", "case false ||"),
		// A move between final roots ends the other leases by either rule.
		{name: "split ends no other lease", simulationTest: cases, replacements: []replacement{
			{evidence, "other != v && otherEvidence.root == e.root", "false && otherEvidence.root == e.root"},
			{evidence, "other != v && e.root != root", "false && e.root != root"},
		}},
		newMutant("no view conflict", cases, quorum, "case e.hasViewConflict(", "case false && e.hasViewConflict("),
		newMutant("no evidence conflict", scriptsTest, quorum, "case e.hasEvidenceConflict(",
			"case false && e.hasEvidenceConflict("),
		newMutant("no pending conflict", scriptsTest, conflicts, "return hasPendingVote && e.selectWinner",
			"return false && hasPendingVote && e.selectWinner"),
		newMutant("old head is never believed", scriptsTest, servedRoots, "return sentAt >= e.probedRootSince",
			"return false && sentAt >= e.probedRootSince"),
		newMutant("due duty does not wait for the vote", cases, "internal/core/firing/publish.go", "if waitingSince == 0 {",
			"if true {"),
	}
}
