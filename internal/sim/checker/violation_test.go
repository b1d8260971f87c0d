package checker

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/report"
	"bifrost.internal/dutyd/test/require"
)

// Elements of a scenario's faults list.
const (
	// deepReorg changes every duty of epochs 3 and 4 from slot 126 on.
	deepReorg      = "{kind: reorg, slot: 125, offset: 1950ms, depth: 70}"
	upstreamCutOff = "{kind: upstream, mode: cut_off, targets: [0], slot: 125}"
	readError      = "{kind: read_error, targets: [0], slot: 126, duration: 2s}"
	streamStalled  = "{kind: upstream, mode: stream_stalled, targets: [0], slot: 125}"
)

func TestEachViolationIsCaught(t *testing.T) {
	const millisecond = time.Millisecond
	for _, test := range []struct {
		name, faults string
		modify       func(r *syntheticRun)
		expected     []rule
	}{
		{"correct run", "", func(*syntheticRun) {}, nil},
		{"correct run with a reorg", deepReorg, func(*syntheticRun) {}, nil},

		{
			"skipped slot", "", func(r *syntheticRun) {
				r.removeRecord(r.findSlotEvent(126))
			}, []rule{"P1 slot_skipped", "P1 duty_before_slot_event"},
		},
		{"skipped first slot", "", func(r *syntheticRun) {
			removeRecords(r, func(e *history.Event) bool { return e.Subscriber == 0 && e.Slot == 124 })
		}, []rule{"P1 slot_skipped", "P1 stored_not_delivered", "P5 not_fired"}},
		{
			"repeated slot", "", func(r *syntheticRun) {
				r.records = append(r.records, r.findSlotEvent(131))
			}, []rule{"P1 slot_repeated"},
		},
		{
			"slot 1 ms before its start", "", func(r *syntheticRun) {
				r.findSlotEvent(126).ReceivedAt = r.getTime(126, -1)
			}, []rule{"P1 slot_early"},
		},
		{
			"late slot marked on_time", "", func(r *syntheticRun) {
				r.findSlotEvent(126).ReceivedAt += 160 * millisecond
			}, []rule{"P1 slot_status"},
		},
		{"slot marked on_time after a pause", "{kind: pause, targets: [0], slot: 126, duration: 1500ms}",
			func(r *syntheticRun) {
				r.findSlotEvent(126).ReceivedAt = r.getTime(126, 1501)
			}, []rule{"P1 slot_status"}},
		{"pause between encoding and writing a slot event",
			"{kind: pause, targets: [0], slot: 126, offset: 1001ms, duration: 499ms}", func(r *syntheticRun) {
				r.findSlotEvent(126).ReceivedAt = r.getTime(126, 1501)
			}, nil},
		{"unknown slot status", "", func(r *syntheticRun) { r.findSlotEvent(126).Status = "" }, []rule{"P1 slot_status"}},
		{"dropped subscriber", "", func(r *syntheticRun) {
			removeRecords(r, func(e *history.Event) bool { return e.Subscriber == 0 && e.Slot == 131 })
		}, []rule{"P1 stream_ended", "P5 not_fired"}},
		{
			"stored but not delivered", "", func(r *syntheticRun) {
				r.removeRecord(r.findDutyEvent(0, duty.Attester, 126))
			}, []rule{"P1 stored_not_delivered", "P5 not_fired"},
		},
		{
			"gap in a read error", readError, func(r *syntheticRun) {
				r.removeRecord(r.findDutyEvent(0, duty.Attester, 126))
			}, []rule{"P1 stored_not_delivered", "P1 miss_not_reported"},
		},
		{"announced gap in a read error", readError, func(r *syntheticRun) {
			*r.findDutyEvent(0, duty.Attester, 126) = history.Event{
				ReceivedAt: r.getTime(126, 1200), Kind: history.ReadErrorKind,
			}
		}, nil},

		{
			"delivered twice", "", func(r *syntheticRun) {
				r.records = append(r.records, r.findDutyEvent(0, duty.Proposer, 126))
			}, []rule{"P2 fired_twice"},
		},
		{
			"stored twice", "", func(r *syntheticRun) {
				r.records = append(r.records, r.findStored(0, duty.Aggregator, 126))
			}, []rule{"P2 fired_twice"},
		},
		{"listed twice", "", func(r *syntheticRun) { r.addEarlierListing(0) }, nil},
		{
			"stored again after a wipe", "", func(r *syntheticRun) {
				r.addEarlierListing(millisecond)
			}, []rule{"P2 fired_twice"},
		},
		{"moved attestation fired again", deepReorg, (*syntheticRun).refireMovedAttestations, []rule{"P2 fired_twice"}},
		{
			"fired 1 ms before due", "", func(r *syntheticRun) {
				r.shiftFiring(2, duty.Attester, -2*millisecond)
			}, []rule{"P2 fired_before_due"},
		},
		{
			"fired 1 ms after the slot", "", func(r *syntheticRun) {
				r.shiftFiring(0, duty.Aggregator, 167*millisecond)
			}, []rule{"P2 fired_after_deadline", "P5 not_fired"},
		},
		{"delivered as fired after the slot", "", func(r *syntheticRun) {
			r.findDutyEvent(0, duty.Attester, 126).ReceivedAt = r.getTime(127, 60)
		}, []rule{"P2 fired_after_deadline", "P5 not_fired"}},
		{
			"delivered but not stored", "", func(r *syntheticRun) {
				r.removeRecord(r.findStored(0, duty.SyncMessage, 126))
			}, []rule{"P2 delivered_not_stored"},
		},
		{
			"delivered but stored as missed", "", func(r *syntheticRun) {
				r.findStored(0, duty.Attester, 126).Status = duty.Missed
			}, []rule{"P2 delivered_not_stored", "P2 fired_and_missed"},
		},
		{
			"delivered as fired and then as missed", "", func(r *syntheticRun) {
				r.repeatEvent(duty.Missed)
			}, []rule{"P2 fired_and_missed"},
		},
		{
			"delivered as fired and then as unconfirmed", "", func(r *syntheticRun) {
				r.repeatEvent(duty.Unconfirmed)
			}, []rule{"P2 unconfirmed_record"},
		},
		{"unconfirmed on one disk and unknown to the next", "", func(r *syntheticRun) {
			stored := r.findStored(0, duty.Attester, 126)
			later := *stored
			stored.Status, later.Status, later.Reason, later.ReadAt = duty.Unconfirmed, duty.Missed, duty.ReasonHistoryUnknown, later.ReadAt+millisecond
			r.records = append(r.records, &later)
		}, []rule{"P2 unconfirmed_record"}},
		{
			"delivered and stored as unconfirmed", "", func(r *syntheticRun) {
				r.findStored(0, duty.Attester, 126).Status = duty.Unconfirmed
			}, []rule{"P2 unconfirmed_record"},
		},
		{"fired an hour after the slot on the wall clock", "", func(r *syntheticRun) {
			r.findDutyEvent(0, duty.Attester, 126).NodeFiredAt += time.Hour
			r.findStored(0, duty.Attester, 126).NodeFiredAt += time.Hour
		}, []rule{"P2 fired_outside_wall_slot", "P2 fired_after_deadline"}},
		{
			"two values of fired_at", "", func(r *syntheticRun) {
				r.findStored(0, duty.Attester, 126).NodeFiredAt += millisecond
			}, []rule{"P2 content_differs"},
		},
		{"miss of another slot's validators", "", func(r *syntheticRun) {
			r.reportMiss(0, duty.Attester, 127).Validators = r.findDutyEvent(0, duty.Attester, 126).Validators
		}, []rule{"P2 wrong_miss", "P5 not_fired"}},
		{"miss without a report", "{kind: pause, targets: [0], slot: 126, duration: 2s}", func(r *syntheticRun) {
			r.removeFirings(duty.Attester, 126, 0)
		}, []rule{"P1 miss_not_reported"}},
		{
			"wrong definition", "", func(r *syntheticRun) {
				r.findDutyEvent(0, duty.Attester, 126).Digest++
			}, []rule{"P2 wrong_definition"},
		},
		{
			"missing definitions", "", func(r *syntheticRun) {
				r.findDutyEvent(0, duty.Attester, 126).Digest = 0
			}, []rule{"P2 wrong_definition"},
		},
		{"unknown validator", "", func(r *syntheticRun) {
			event := r.findDutyEvent(0, duty.Attester, 126)
			event.Validators = append(slices.Clone(event.Validators), 1<<63)
		}, []rule{"P2 wrong_definition", "P2 delivered_not_stored"}},
		{"orphaned definition", deepReorg, (*syntheticRun).addOrphanedFiring, []rule{"P2 orphaned_definition"}},
		{"orphaned definition without upstreams", deepReorg + "," + upstreamCutOff, func(r *syntheticRun) {
			r.replaceQueries(124, 0)
			r.addOrphanedFiring()
		}, nil},
		{"orphaned definition before a probe can return", deepReorg + "," + streamStalled, func(r *syntheticRun) {
			r.addNotice(r.getTime(126, 0), false)
			r.addOrphanedFiring()
		}, nil},
		{"orphaned definition after an event", deepReorg + "," + streamStalled, func(r *syntheticRun) {
			r.addNotice(r.getTime(126, 700), true)
			r.addOrphanedFiring()
		}, []rule{"P2 orphaned_definition"}},
		{"orphaned definition two requests after a response", deepReorg + "," + streamStalled, func(r *syntheticRun) {
			r.addNotice(r.getTime(126, 0), false)
			r.addFiring(duty.Aggregator, 127, r.getRoot(duty.Aggregator, 127, r.getTime(125, 0)))
		}, []rule{"P2 orphaned_definition"}},
		{"firing of a removed validator", "{kind: remove_validators, targets: [0], slot: 126, validators: [0, 1, 2, 3]}",
			func(r *syntheticRun) {
				removeRecords(r, func(q *history.Query) bool { return q.Operator == 0 })
			}, []rule{"P2 unlisted_validator"}},

		{"query of 50 ms", "", func(r *syntheticRun) { r.addCurrentQuery(126, 0).ReceivedAt = r.getTime(126, 50) }, nil},
		{
			"query of 51 ms", "", func(r *syntheticRun) {
				r.addCurrentQuery(126, 0).ReceivedAt = r.getTime(126, 51)
			}, []rule{"P3 query_slow"},
		},
		{"query during a stall of the runner", "", func(r *syntheticRun) {
			r.addCurrentQuery(126, 0).ReceivedAt = r.getTime(126, 90)
			r.records = append(r.records, &history.Lateness{At: r.getTime(126, 10), Delay: 40 * millisecond})
		}, nil},
		{
			"failed query", "", func(r *syntheticRun) { r.addCurrentQuery(126, 0).Error = "refused" }, []rule{"P3 query_failed"},
		},
		{
			"failed query to a dead operator", "{kind: kill, targets: [0], slot: 126, duration: 1s}", func(r *syntheticRun) {
				r.addCurrentQuery(126, 5).Error = "refused"
			}, nil,
		},
		{
			"fourth result", "", func(r *syntheticRun) {
				r.addCurrentQuery(126, 0).Status = "unknown"
			}, []rule{"P3 wrong_answer"},
		},
		{"guessed not_assigned", "", func(r *syntheticRun) {
			query := findRecord(r, func(q *history.Query) bool { return q.Status == duty.Assigned })
			query.Status, query.Digest = duty.NotAssigned, 0
		}, []rule{"P3 wrong_answer"}},
		{"incomplete cluster answer", "", func(r *syntheticRun) {
			findRecord(r, func(q *history.Query) bool { return q.Type == duty.SyncMessage }).IsClusterQuery = true
		}, []rule{"P3 wrong_answer"}},
		{"incomplete slot answer", "", func(r *syntheticRun) {
			findRecord(r, func(q *history.Query) bool { return q.Type == duty.SyncMessage }).IsSlotQuery = true
		}, []rule{"P3 wrong_answer"}},
		{"complete slot answer", "", func(r *syntheticRun) {
			query := r.addCurrentQuery(126, 0)
			query.IsSlotQuery, query.Status, query.Digest = true, duty.Assigned, r.findDutyEvent(0, duty.Attester, 126).Digest
		}, nil},
		{
			"old root 90 ms after a reorg", deepReorg, func(r *syntheticRun) {
				r.addQuery(r.getTime(126, 40), r.getTime(125, 0))
			}, nil,
		},
		{
			"old root 110 ms after a reorg", deepReorg, func(r *syntheticRun) {
				r.addQuery(r.getTime(126, 60), r.getTime(125, 0))
			}, []rule{"P3 stale_answer"},
		},
		{
			"old root inside the lease", deepReorg + "," + streamStalled, func(r *syntheticRun) {
				r.addQuery(r.getTime(127, 1990), r.getTime(125, 0))
			}, nil,
		},
		{"old root after a response", deepReorg + "," + streamStalled, func(r *syntheticRun) {
			r.addNotice(r.getTime(126, 700), false)
			r.addQuery(r.getTime(126, 701), r.getTime(125, 0))
		}, []rule{"P3 stale_answer"}},
		{"answer at the end of the lease", upstreamCutOff, func(r *syntheticRun) { r.replaceQueries(127, 1090) }, nil},
		{
			"answer without a lease", upstreamCutOff, func(r *syntheticRun) {
				r.replaceQueries(127, 1110)
			}, []rule{"P3 stale_answer"},
		},
		{
			"root of no canonical block", "", func(r *syntheticRun) {
				r.addCurrentQuery(126, 0).DependentRoot[0]++
			}, []rule{"P3 stale_answer"},
		},
		{
			"unresolved without cause", "", func(r *syntheticRun) {
				r.addCurrentQuery(128, 0).Status = duty.Unresolved
			}, []rule{"P3 unresolved_without_cause"},
		},
		{
			"unresolved during a refetch", deepReorg, func(r *syntheticRun) {
				r.addCurrentQuery(126, 400).Status = duty.Unresolved
			}, nil,
		},
		{
			"unresolved after the settling time", deepReorg, func(r *syntheticRun) {
				r.addCurrentQuery(128, 100).Status = duty.Unresolved
			}, []rule{"P3 unresolved_without_cause"},
		},
		{"unresolved without upstreams", upstreamCutOff, func(r *syntheticRun) {
			r.replaceQueries(124, 0)
			r.addCurrentQuery(130, 0).Status = duty.Unresolved
		}, nil},

		{
			"exit after 100 ms", "", func(r *syntheticRun) {
				r.findProcess(history.ProcessExited).At = r.getTime(132, 100)
			}, nil,
		},
		{
			"exit after 101 ms", "", func(r *syntheticRun) {
				r.findProcess(history.ProcessExited).At = r.getTime(132, 101)
			}, []rule{"P4 exit_slow"},
		},
		{
			"no exit", "", func(r *syntheticRun) {
				r.removeRecord(r.findProcess(history.ProcessExited))
			}, []rule{"P4 exit_slow"},
		},
		{
			"exit code 1", "", func(r *syntheticRun) {
				r.findProcess(history.ProcessExited).ExitCode = 1
			}, []rule{"P4 exit_code"},
		},
		{"SIGKILL 1 ms after SIGTERM", "", func(r *syntheticRun) {
			r.findProcess(history.ProcessExited).ExitCode = -1
			r.records = append(r.records, &history.Process{At: r.getTime(132, 1), Action: history.ProcessKilled})
		}, nil},
		{"exit code 1 beside a SIGKILL", "", func(r *syntheticRun) {
			r.findProcess(history.ProcessExited).ExitCode = 1
			r.records = append(r.records, &history.Process{At: r.getTime(132, 1), Action: history.ProcessKilled})
		}, []rule{"P4 exit_code"}},
		{"fired 34 ms after SIGTERM", "", func(r *syntheticRun) {
			r.findProcess(history.ProcessTerminated).At, r.findProcess(history.ProcessExited).At = r.getTime(131,
				1800), r.getTime(131, 1850)
		}, []rule{"P4 fired_after_cancellation"}},

		{
			"proposal 1 ms before its slot", "", func(r *syntheticRun) {
				r.shiftFiring(1, duty.Proposer, -2*millisecond)
			}, []rule{"P5 fired_before_slot"},
		},
		{
			"one operator misses", "", func(r *syntheticRun) {
				r.removeFirings(duty.SyncContribution, 131, 3)
			}, []rule{"P5 not_fired"},
		},
		{
			"two operators miss", "", func(r *syntheticRun) {
				r.removeFirings(duty.Proposer, 124, 2, 3)
			}, []rule{"P5 not_fired", "P5 no_quorum"},
		},
		{"one operator is dead and another misses", "{kind: kill, targets: [2], slot: 124}", func(r *syntheticRun) {
			r.reportMiss(2, duty.Proposer, 126)
			r.removeFirings(duty.Proposer, 126, 3)
		}, []rule{"P5 not_fired", "P5 no_quorum"}},

		{
			"crash", "", func(r *syntheticRun) {
				r.removeRecord(r.findProcess(history.ProcessTerminated))
			}, []rule{"run unexpected_exit"},
		},
		{
			"exit after a start beside this chain", "{kind: kill, targets: [0], slot: 131}", (*syntheticRun).addFailedStart,
			[]rule{"run unexpected_exit"},
		},
		{"exit after a start beside another chain only",
			"{kind: kill, targets: [0], slot: 131}, {kind: upstream, mode: other_chain, targets: [0], slot: 131}",
			(*syntheticRun).addFailedStart, []rule{"run unexpected_exit"}},
		{"fault not applied", "{kind: pause, targets: [0], slot: 126, duration: 1s}", func(r *syntheticRun) {
			removeRecords(r, func(*history.Fault) bool { return true })
		}, []rule{"run incomplete_history"}},
		{"store not listed", "", func(r *syntheticRun) {
			removeRecords(r, func(s *history.Stored) bool { return s.Operator == 1 })
			removeRecords(r, func(s *history.StoreRead) bool { return s.Operator == 1 })
		}, []rule{"run incomplete_history"}},
		{"shard is missing", "", func(r *syntheticRun) {
			removeRecords(r, func(p *history.Process) bool { return p.Operator == 1 })
		}, []rule{"run incomplete_history"}},
		{
			"no query", "", func(r *syntheticRun) {
				removeRecords(r, func(*history.Query) bool { return true })
			}, []rule{"run vacuous"},
		},
		{"no cancellation", "", func(r *syntheticRun) {
			removeRecords(r, func(p *history.Process) bool { return p.Action != history.ProcessStarted })
		}, []rule{"run vacuous"}},
		{"every duty exempt", "{kind: kill, targets: [0, 1, 2, 3], slot: 124}", func(r *syntheticRun) {
			removeRecords(r, func(*history.Event) bool { return true })
		}, []rule{"run vacuous"}},
	} {
		t.Run(test.name, func(t *testing.T) {
			r := generateRun(t, "faults=["+test.faults+"]")
			test.modify(r)
			requireRules(t, r.checkRecords(), test.expected...)
		})
	}
}

func TestKnownBugsAreCountedByName(t *testing.T) {
	for bugName, test := range map[string]struct {
		faults string
		modify func(*syntheticRun)
	}{
		"start-exits-on-read-error": {
			"{kind: kill, targets: [0], slot: 131}, {kind: read_error, targets: [0], slot: 131}", (*syntheticRun).addFailedStart,
		},
		"outage-before-prefetch": {"{kind: upstream, mode: hang, targets: [0], slot: 100}", func(r *syntheticRun) {
			removeRecords(r, func(*history.Query) bool { return true })
			r.removeFirings(duty.Aggregator, 130, 0)
		}},
	} {
		r := generateRun(t, "warmup=60s", "faults=["+test.faults+"]")
		test.modify(r)
		if result := r.checkInMemory(); len(result.KnownBugs) != 1 || result.KnownBugs[bugName] == 0 {
			t.Errorf("the known bugs are %v, expected only %s", result.KnownBugs, bugName)
		}
	}
}

func TestStartOnAFullDiskMustNotExit(t *testing.T) {
	r := generateRun(t, "faults=[{kind: kill, targets: [0], slot: 131}, {kind: full_disk, targets: [0], slot: 131}]")
	r.addFailedStart()
	requireRules(t, r.checkRecords(), "run unexpected_exit")
}

func TestExitBesideAnotherNetworkIsExemptOnlyWithoutAStoredSpec(t *testing.T) {
	for kind, expected := range map[string][]rule{"wipe": nil, "kill": {"run unexpected_exit"}} {
		r := generateRun(t, "daemon.knows_network=true",
			"faults=[{kind: "+kind+", targets: [0], slot: 131}, {kind: upstream, mode: other_chain, targets: [0], slot: 131}]")
		r.addFailedStart()
		requireRules(t, r.checkRecords(), expected...)
	}
}

func TestBudgetPermitsThatMuchAvoidableLoss(t *testing.T) {
	const attesterCount = 640 / 32
	for budget, expected := range map[int][]rule{
		2*attesterCount - 1: {"P5 not_fired", "P5 no_quorum"}, 2 * attesterCount: nil,
	} {
		r := generateRun(t, fmt.Sprint("avoidable_loss_budget=", budget))
		r.removeFirings(duty.Attester, 126, 0, 1)
		result := r.checkRecords()
		requireRules(t, result, expected...)
		if result.AvoidableLossCount != 2*attesterCount || len(result.AvoidableLosses) != 3 {
			t.Errorf("avoidable loss is %d with %d descriptions, expected %d with 3",
				result.AvoidableLossCount, len(result.AvoidableLosses), 2*attesterCount)
		}
	}
}

func TestAvoidableLossIsClassedAndDescribed(t *testing.T) {
	r := generateRun(
		t,
		"chain.slot_duration=12s",
		"faults=[{kind: reorg, slot: 125, offset: 11950ms, depth: 70}, {kind: kill, targets: [3], slot: 129, offset: 11800ms, duration: 200ms}]",
	)
	r.shiftFiring(2, duty.Aggregator, 1100*time.Millisecond)
	r.shiftFiring(1, duty.Aggregator, 1098*time.Millisecond)
	r.removeFirings(duty.Proposer, 128, 1)
	r.removeFirings(duty.Proposer, 130, 3)
	r.addFiring(duty.Proposer, 127, r.getRoot(duty.Proposer, 127, r.getTime(125, 0)))
	result := r.checkRecords()
	requireRules(t, result, "P5 not_fired", "P5 fired_late", "P5 wrong_root")
	if expected := map[string]int{"late": 20, "missed": 2, "wrong_root": 1}; !maps.Equal(result.AvoidableLoss, expected) {
		t.Errorf("avoidable loss is %v, expected %v", result.AvoidableLoss, expected)
	}
	loss := result.AvoidableLosses[slices.IndexFunc(result.AvoidableLosses, func(loss report.Violation) bool {
		return loss.Slot == 130
	})]
	for _, expected := range []string{
		"operator-3", "1 proposer duties", "due at +400.000 ms", "required from +500.000 ms", "settled since slot 126",
		"upstream-0 has head 129",
	} {
		if !strings.Contains(loss.Operator+loss.Message, expected) {
			t.Errorf("%+v lacks %q", loss, expected)
		}
	}
}

func TestFiringThatIsLateByItsSyncIsALoss(t *testing.T) {
	r := generateRun(t, "chain.slot_duration=12s")
	r.findDutyEvent(2, duty.Aggregator, 126).ReceivedAt += 1200 * time.Millisecond
	requireRules(t, r.checkRecords(), "P5 fired_late")
}

func TestRecordUnderAnOverruledRootExemptsNothing(t *testing.T) {
	// The fork has attestations in slot 126 that are canonical in later slots.
	countClasses := func(upstreams string) map[string]int {
		r := generateRun(t, upstreams, "faults=[{kind: upstream, mode: minority_fork, targets: [0], slot: 110, depth: 70}]")
		node, err := beacontest.NewNode(r.chain, r.plan.NewNodeConfig(0))
		require.NoError(t, err)
		r.addFiring(duty.Attester, 124,
			r.chain.GetDependentRoot(duty.Attester, 3, node.GetState(r.getTime(124, 0)).ImportedHead))
		for slot := duty.Slot(125); slot < 128; slot++ {
			r.removeFirings(duty.Attester, slot, 0)
		}
		return r.checkInMemory().MissedFirings
	}
	if classes := countClasses("upstreams={count: 3, per_operator: 3}"); !maps.Equal(classes,
		map[string]int{"avoidable": 60}) {
		t.Errorf("beside a canonical majority the misses are %v, expected 60 avoidable ones", classes)
	}
	if classes := countClasses("upstreams={count: 1}"); classes["avoidable"] > 0 {
		t.Errorf("with the fork as the only upstream the misses are %v, expected no avoidable one", classes)
	}
}

func TestMissesAndRecoveryAreReported(t *testing.T) {
	r := generateRun(t, "faults=[{kind: pause, targets: [0, 1], slot: 126, duration: 2s}]")
	r.reportMiss(0, duty.Attester, 126)
	r.reportMiss(1, duty.Attester, 126)
	r.reportMiss(0, duty.Proposer, 126)
	r.addCurrentQuery(127, 500).Status = duty.Unresolved
	result := r.checkRecords()
	requireRules(t, result)
	const attesterCount = 640 / 32
	actual := []int{
		result.DutiesWithoutQuorum, result.DutiesWithoutQuorumWithThreeProcesses, result.ExemptDuties["operator_paused"],
		result.MissedFirings["operator_paused"], result.Faults[0].MissedFiringCount,
		result.UnresolvedWhileSettled.UnresolvedCount,
	}
	expected := []int{0, 0, attesterCount, 2*attesterCount + 1, 2*attesterCount + 1, 1}
	if !slices.Equal(actual, expected) {
		t.Errorf("figures are %v, expected %v", actual, expected)
	}

	r = generateRun(t, "faults=[{kind: reboot, targets: [0, 1], slot: 125, offset: 1900ms, duration: 50ms}]")
	r.removeFirings(duty.Proposer, 126, 0, 1)
	r.removeFirings(duty.Attester, 127, 0, 1)
	result = r.checkInMemory()
	// Operator 0's next firing is the aggregation of slot 127, on a clock that is 500 ms slow.
	count, recovery := result.DutiesWithoutQuorumWithThreeProcesses, *result.Faults[0].FullFiringMS
	if count != attesterCount+1 || recovery != 3885 {
		t.Errorf("%d duties lack a quorum and recovery takes %g ms, expected %d and 3885", count, recovery, attesterCount+1)
	}
}

// reportMiss replaces a firing by the report of its miss.
func (r *syntheticRun) reportMiss(operator int, dutyType duty.Type, slot duty.Slot) *history.Event {
	r.removeRecord(r.findStored(operator, dutyType, slot))
	event := r.findDutyEvent(operator, dutyType, slot)
	event.Status, event.Reason = duty.Missed, duty.ReasonDeadline
	return event
}

func TestRecordThatWasSavedAheadCanBeUnconfirmed(t *testing.T) {
	r := generateRun(t, "daemon.commit_lead=10ms")
	r.findStored(0, duty.Attester, 126).Status = duty.Unconfirmed
	r.repeatEvent(duty.Unconfirmed)
	requireRules(t, r.checkRecords())
}

func (r *syntheticRun) addFailedStart() {
	r.records = append(r.records, &history.Process{At: r.getTime(131, 100), Action: history.ProcessStarted},
		&history.Process{At: r.getTime(131, 200), Action: history.ProcessExited, ExitCode: 1})
}

// repeatEvent delivers a firing of operator 0 again, with another status.
func (r *syntheticRun) repeatEvent(status duty.Status) {
	event := *r.findDutyEvent(0, duty.Attester, 131)
	event.Status, event.Digest, event.ReceivedAt = status, 0, event.ReceivedAt+time.Millisecond
	r.records = append(r.records, &event)
}

// replaceQueries leaves one query, with the canonical answer.
func (r *syntheticRun) replaceQueries(slot duty.Slot, milliseconds time.Duration) {
	removeRecords(r, func(*history.Query) bool { return true })
	r.addCurrentQuery(slot, milliseconds)
}

// addNotice tells operator 0 the canonical root of the duties of epoch 3.
func (r *syntheticRun) addNotice(at time.Duration, isEvent bool) {
	r.records = append(r.records,
		&history.Notice{ReceivedAt: at, Boundary: 2, Root: r.getRoot(duty.Attester, 126, at), IsEvent: isEvent})
}

// addEarlierListing adds a listing that has one of operator 0's records, fired shift later.
func (r *syntheticRun) addEarlierListing(shift time.Duration) {
	stored := *r.findStored(0, duty.Attester, 126)
	stored.ReadAt, stored.NodeFiredAt = r.getTime(127, 0), stored.NodeFiredAt+shift
	r.records = append(r.records, &stored)
}

// addFiring makes operator 0 fire those duties under root that it has not fired in slot.
func (r *syntheticRun) addFiring(dutyType duty.Type, slot duty.Slot, root duty.Root) {
	original := r.findDutyEvent(0, dutyType, slot)
	event := *original
	event.DependentRoot, event.Validators, event.Digest = root, nil, 0
	for validator := range r.chain.GetDuties(dutyType, r.chain.GetEpoch(slot), root).GetValidators(slot) {
		if !slices.Contains(original.Validators, validator) {
			event.Validators = append(event.Validators, validator)
			event.Digest += r.computeDigest(dutyType, slot, root, validator)
		}
	}
	r.records = append(r.records, &event, &history.Stored{ReadAt: r.config.GetEndTime(), Outcome: event.Outcome})
}

func (r *syntheticRun) addOrphanedFiring() {
	r.addFiring(duty.Aggregator, 126, r.getRoot(duty.Aggregator, 126, r.getTime(125, 0)))
}

func (r *syntheticRun) refireMovedAttestations() {
	for _, slot := range []duty.Slot{126, 127} {
		r.addFiring(duty.Attester, slot, r.getRoot(duty.Attester, slot, r.getTime(slot, 0)))
	}
}
