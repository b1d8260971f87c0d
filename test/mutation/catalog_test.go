package mutation

import "slices"

// mutant is one planted defect and the checks that must catch it.
type mutant struct {
	name         string
	replacements []replacement
	// simulationTest is scriptsTest, one of its scripts, or a test of package deterministic, that must fail.
	simulationTest string
	// simulationFailure, if set, is the promise and the rule that simulationTest must report, such as P5/not_fired.
	simulationFailure string
	// scenario is a file in testdata on which dutysim must report a violation of rule, given as promise and name.
	scenario, rule string
	// test is a test of package scheduler that must fail.
	test string
	// actorTest is a test of package actor that must fail.
	actorTest string
}

// replacement substitutes modified for original, which must occur exactly once in the file at path.
type replacement struct{ path, original, modified string }

const (
	// seeds runs drawn faults alone.
	seeds = "TestSeeds"
	// scriptsTest is in package core. It has the orders of messages that a node model rarely produces.
	scriptsTest = "TestScripts"
)

const waitForFetch = `
	for {
		snapshot := s.actor.GetSnapshot()
		reason := snapshot.QueryDuties(s.actor.ReadClock().Elapsed, dutyType, slot, "").Reason
		if reason != duty.ReasonFetching && reason != duty.ReasonReorg {
			break
		}
		<-snapshot.Superseded
	}`

func listMutants() []mutant {
	return slices.Concat(listGatewayMutants(),
		listVoteMutants(), listOutcomeMutants(), listPromiseMutants(), listAllowanceMutants())
}

func listPromiseMutants() []mutant {
	ignoreStreamCancellation := replacement{
		"scheduler/upstreams_requests.go", "context.WithCancel(d.ctx)\n\td.cancelStream",
		"context.WithTimeout(context.Background(), time.Hour)\n\td.cancelStream",
	}
	keepOrphanedSet := []replacement{
		{
			"internal/core/schedule/schedule.go", "own.CanFire(k.DependentRoot) &&",
			"(own.CanFire(k.DependentRoot) || k == duties.activeSet) &&",
		},
		{
			"internal/core/schedule/schedule.go", "choice != nil && !choice.CanFire(", "false && !choice.CanFire(",
		}, // The invariant would end the process.
	}
	ignoreEarliestBound := replacement{
		"internal/core/firing/step_context.go", "SlotStart(slot).Sub(c.now.Earliest)", "SlotStart(slot).Sub(c.now.Estimate)",
	}
	return []mutant{
		{
			name: "no wait for the earliest bound", simulationTest: seeds,
			replacements: []replacement{ignoreEarliestBound},
			scenario:     "timing", rule: "P1 slot_early",
		},
		{
			name:           "early wake-up counts as the due time",
			simulationTest: seeds,
			replacements: []replacement{
				{
					"internal/core/firing/slots.go",
					"f.getStartDelay(f.cursor.slot) <= 0",
					"f.getStartDelay(f.cursor.slot) <= 3*time.Millisecond",
				},
			},
			test: "TestEarlyWakeupNeitherRepeatsNorSkipsASlot",
		},
		{
			name: "subscriber 100 slots behind is dropped",
			replacements: []replacement{{
				"internal/eventlog/read.go", "if b.position.slot > b.current.headSlot {",
				"if b.position.slot+100 < b.current.headSlot { return ErrClosed } else if b.position.slot > b.current.headSlot {",
			}},
			test: "TestSubscriber150SlotsBehindReceivesEverySlotOnce",
		},
		{
			name: "subscriber 3 slots behind is dropped", simulationTest: seeds,
			replacements: []replacement{{
				"internal/eventlog/read.go", "if b.position.slot > b.current.headSlot {",
				"if b.position.slot > b.current.headSlot || b.position.slot+2 < b.current.headSlot {",
			}},
			scenario: "timing", rule: "P1 stream_ended",
		},
		{
			name: "slots of a downtime are not reported", simulationTest: seeds,
			replacements: []replacement{
				{
					"internal/eventlog/read.go",
					"if b.position.lastID.IsZero() {",
					"if b.position.lastID.IsZero() && b.position.slot < b.current.firstSlot { b.position.slot++; continue } else if b.position.lastID.IsZero() {",
				},
			},
			scenario: "restart", rule: "P1 slot_skipped",
		},
		{
			name: "cursor resumes at the start of its slot", simulationTest: seeds,
			replacements: []replacement{{"internal/eventlog/position.go", ", lastID: options.Cursor,", ","}},
			scenario:     "restart", rule: "P1 slot_repeated",
		},
		{
			name: "late slot is not flagged", simulationTest: seeds,
			replacements: []replacement{{"internal/eventlog/delivery.go", `= duty.Late, ""`, `= duty.OnTime, ""`}},
			scenario:     "timing", rule: "P1 slot_status",
		},

		{
			name:           "attestations are keyed by slot",
			simulationTest: seeds,
			replacements: []replacement{
				{"internal/core/dutytable/dutytable.go", "isUniquePerEpoch: true", "isUniquePerEpoch: false"},
			},
			scenario: "reorg",
			rule:     "P2 fired_twice",
		},
		{
			name: "restart ignores the stored records", simulationTest: seeds,
			replacements: []replacement{{"internal/core/firing/recovery.go", "if r.Rows != nil {", "if false {"}},
			scenario:     "restart", rule: "P2 fired_twice",
		},
		{
			name:           "wiped store is not fenced",
			simulationTest: seeds,
			replacements: []replacement{
				{"internal/core/firing/fences.go", "markRow(rowIndex, excludedByFence)", "markRow(rowIndex, notExcluded)"},
			},
			scenario: "restart",
			rule:     "P2 fired_twice",
		},
		{
			name: "record is published before its sync", simulationTest: seeds,
			replacements: []replacement{{"internal/core/firing/publish.go", "case !f.isDurable(p.commit):", "case false:"}},
			scenario:     "restart", rule: "P2 delivered_not_stored",
		},
		{
			name:           "deadline ignores the clock error",
			simulationTest: seeds,
			replacements: []replacement{
				{"internal/core/firing/step_context.go", "(slot + 1).Sub(c.now.Latest)", "(slot + 1).Sub(c.now.Estimate)"},
			},
			scenario: "timing",
			rule:     "P2 fired_after_deadline",
		},
		{
			name: "orphaned set keeps firing", simulationTest: seeds,
			replacements: append(keepOrphanedSet,
				replacement{"internal/core/firing_schedule.go", "case entry.Choice.CanFire(root):", "case true:"}),
			scenario: "reorg", rule: "P2 orphaned_definition",
		},

		{
			name: "query waits for the fetch",
			replacements: []replacement{
				{
					"scheduler/query.go", "index duty.ValidatorIndex) duty.Result {",
					"index duty.ValidatorIndex) duty.Result {" + waitForFetch,
				},
				{"scheduler/query.go", "clusterID string) duty.SetResult {", "clusterID string) duty.SetResult {" + waitForFetch},
			},
			scenario: "reorg", rule: "P3 query_slow", test: "TestQueriesDoNotWaitForASlowFetch",
		},
		{
			name: "reorg does not invalidate a set", simulationTest: seeds,
			replacements: keepOrphanedSet,
			scenario:     "reorg", rule: "P3 stale_answer",
		},
		{
			name: "response for an orphaned root is installed", simulationTest: seeds,
			replacements: []replacement{
				{
					"internal/core/schedule/schedule.go", "own.CanFire(k.DependentRoot) &&",
					"(own.CanFire(k.DependentRoot) || k.isNew) &&",
				},
				{
					"internal/core/schedule/schedule.go", "set, registry := added.Set,",
					"added.isNew = duties.usableSince != 0\nset, registry := added.Set,",
				},
				{"internal/core/schedule/schedule.go", "type keyedSet struct {", "type keyedSet struct {\nisNew bool"},
				{"internal/core/sets.go", "&& m.isRootKnown(set.DependentRoot) {", "&& false {"},
			},
			test: "TestReorgNeverYieldsAStaleAnswer",
		},
		{
			name:           "lease never expires",
			simulationTest: seeds,
			replacements: []replacement{
				{"internal/core/chainview/views.go", "s.spec.SlotDuration + AnswerTimeout", "time.Hour"},
			},
			scenario: "outage",
			rule:     "P3 stale_answer",
		},
		{
			name: "unresolved duty is answered not_assigned", simulationTest: seeds,
			replacements: []replacement{{
				"internal/core/query.go", "duty.Result{Status: duty.Unresolved, Reason: entry.reason}",
				"duty.Result{Status: duty.NotAssigned}",
			}},
			scenario: "outage", rule: "P3 wrong_answer",
		},

		{
			name:         "stream goroutine ignores cancellation",
			replacements: []replacement{ignoreStreamCancellation},
			test:         "TestCancellationStopsEverythingWithin100Milliseconds",
		},
		{
			name: "shutdown waits for a goroutine that ignores cancellation",
			replacements: []replacement{
				ignoreStreamCancellation, {"scheduler/driver.go", "time.After(joinTimeout)", "time.After(3 * joinTimeout)"},
			},
			scenario: "outage", rule: "P4 exit_slow",
		},
		{
			name: "actor notices cancellation one second late",
			replacements: []replacement{{"scheduler/driver.go", "ctx, cancel := context.WithCancel(ctx)", `parent := ctx
				ctx, cancel := context.WithCancel(context.Background())
				context.AfterFunc(parent, func() { time.AfterFunc(time.Second, cancel) })`}},
			scenario: "restart", rule: "P4 fired_after_cancellation",
		},

		{
			name:         "no wait for the earliest bound",
			replacements: []replacement{ignoreEarliestBound},
			scenario:     "timing", rule: "P5 fired_before_slot",
		},
		{
			name:           "orphaned set is not refetched",
			simulationTest: seeds,
			replacements: []replacement{
				{
					"internal/core/schedule/fetches.go",
					"case duties.epoch < s.epoch ||",
					"case duties.epoch < s.epoch || duties.usableSince != 0 ||",
				},
			},
			scenario: "reorg",
			rule:     "P5 no_quorum",
		},
		{
			name: "unverified set does not fire", simulationTest: seeds,
			replacements: []replacement{{
				"internal/core/firing/publish.go", "!= RootInUse",
				"!= RootInUse || !f.schedule.GetDuties(header.Type, header.Slot).IsVerified",
			}},
			scenario: "outage", rule: "P5 no_quorum",
		},
		{
			name: "intact store is fenced after a restart", simulationTest: seeds,
			replacements: []replacement{{"internal/core/firing/recovery.go", "f.history.isLoaded = true",
				`f.history.isLoaded = true
				if len(result.History.Records) > 0 {
					f.fencer.requestFence(record.Fence{}, f.startedAt, "mutant")
				}`}},
			scenario: "restart", rule: "P5 not_fired",
		},
	}
}
