package checker

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
)

// Elements of a scenario's faults list.
const (
	// deepReorg changes every duty of epochs 3 and 4 from slot 126 on.
	deepReorg      = "{kind: reorg, slot: 125, offset: 1950ms, depth: 70}"
	upstreamCutOff = "{kind: upstream, mode: cut_off, targets: [0], slot: 125}"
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

		{"skipped slot", "", func(r *syntheticRun) { r.removeRecord(r.findSlotEvent(126)) }, []rule{ruleSlotSkipped, ruleDutyBeforeSlot}},
		{"skipped first slot", "", func(r *syntheticRun) {
			removeRecords(r, func(e *history.Event) bool { return e.Subscriber == 0 && e.Slot == 124 })
		}, []rule{ruleSlotSkipped, ruleNotDelivered, ruleNotFired}},
		{"repeated slot", "", func(r *syntheticRun) { r.records = append(r.records, r.findSlotEvent(131)) }, []rule{ruleSlotRepeated}},
		{"slot 1 ms before its start", "", func(r *syntheticRun) { r.findSlotEvent(126).ReceivedAt = r.getTime(126, -1) }, []rule{ruleSlotEarly}},
		{"late slot marked on_time", "", func(r *syntheticRun) { r.findSlotEvent(126).ReceivedAt += 160 * millisecond }, []rule{ruleSlotStatus}},
		{"slot marked on_time after a pause", "{kind: pause, targets: [0], slot: 126, duration: 1500ms}", func(r *syntheticRun) {
			r.findSlotEvent(126).ReceivedAt = r.getTime(126, 1501)
		}, []rule{ruleSlotStatus}},
		{"pause between encoding and writing a slot event", "{kind: pause, targets: [0], slot: 126, offset: 1001ms, duration: 499ms}", func(r *syntheticRun) {
			r.findSlotEvent(126).ReceivedAt = r.getTime(126, 1501)
		}, nil},
		{"unknown slot status", "", func(r *syntheticRun) { r.findSlotEvent(126).Status = "" }, []rule{ruleSlotStatus}},
		{"dropped subscriber", "", func(r *syntheticRun) {
			removeRecords(r, func(e *history.Event) bool { return e.Subscriber == 0 && e.Slot == 131 })
		}, []rule{ruleStreamEnded, ruleNotFired}},
		{"stored but not delivered", "", func(r *syntheticRun) { r.removeRecord(r.findDutyEvent(0, duty.Attester, 126)) }, []rule{ruleNotDelivered, ruleNotFired}},

		{"delivered twice", "", func(r *syntheticRun) { r.records = append(r.records, r.findDutyEvent(0, duty.Proposer, 126)) }, []rule{ruleFiredTwice}},
		{"stored twice", "", func(r *syntheticRun) { r.records = append(r.records, r.findStored(0, duty.Aggregator, 126)) }, []rule{ruleFiredTwice}},
		{"listed twice", "", func(r *syntheticRun) { r.addEarlierListing(0) }, nil},
		{"stored again after a wipe", "", func(r *syntheticRun) { r.addEarlierListing(millisecond) }, []rule{ruleFiredTwice}},
		{"moved attestation fired again", deepReorg, (*syntheticRun).refireMovedAttestations, []rule{ruleFiredTwice}},
		{"fired 1 ms before due", "", func(r *syntheticRun) { r.shiftFiring(2, duty.Attester, -2*millisecond) }, []rule{ruleFiredEarly}},
		{"fired 1 ms after the slot", "", func(r *syntheticRun) { r.shiftFiring(0, duty.Aggregator, 167*millisecond) }, []rule{ruleFiredAfterDeadline, ruleNotFired}},
		{"delivered as fired after the slot", "", func(r *syntheticRun) {
			r.findDutyEvent(0, duty.Attester, 126).ReceivedAt = r.getTime(127, 60)
		}, []rule{ruleFiredAfterDeadline, ruleNotFired}},
		{"delivered but not stored", "", func(r *syntheticRun) { r.removeRecord(r.findStored(0, duty.SyncMessage, 126)) }, []rule{ruleNotStored}},
		{"delivered but stored as missed", "", func(r *syntheticRun) { r.findStored(0, duty.Attester, 126).Status = duty.Missed }, []rule{ruleNotStored}},
		{"delivered and stored as unconfirmed", "", func(r *syntheticRun) { r.findStored(0, duty.Attester, 126).Status = duty.Unconfirmed }, nil},
		{"wrong definition", "", func(r *syntheticRun) { r.findDutyEvent(0, duty.Attester, 126).Digest++ }, []rule{ruleWrongDefinition}},
		{"missing definitions", "", func(r *syntheticRun) { r.findDutyEvent(0, duty.Attester, 126).Digest = 0 }, []rule{ruleWrongDefinition}},
		{"unknown validator", "", func(r *syntheticRun) {
			event := r.findDutyEvent(0, duty.Attester, 126)
			event.Validators = append(slices.Clone(event.Validators), 1<<63)
		}, []rule{ruleWrongDefinition, ruleNotStored}},
		{"orphaned definition", deepReorg, (*syntheticRun).addOrphanedFiring, []rule{ruleOrphanedDefinition}},
		{"orphaned definition without upstreams", deepReorg + "," + upstreamCutOff, (*syntheticRun).addOrphanedFiring, nil},

		{"query of 50 ms", "", func(r *syntheticRun) { r.addCurrentQuery(126, 0).ReceivedAt = r.getTime(126, 50) }, nil},
		{"query of 51 ms", "", func(r *syntheticRun) { r.addCurrentQuery(126, 0).ReceivedAt = r.getTime(126, 51) }, []rule{ruleQuerySlow}},
		{"query during a stall of the runner", "", func(r *syntheticRun) {
			r.addCurrentQuery(126, 0).ReceivedAt = r.getTime(126, 90)
			r.records = append(r.records, &history.Lateness{At: r.getTime(126, 10), Delay: 40 * millisecond})
		}, nil},
		{"failed query", "", func(r *syntheticRun) { r.addCurrentQuery(126, 0).Error = "refused" }, []rule{ruleQueryFailed}},
		{"failed query to a dead operator", "{kind: kill, targets: [0], slot: 126, duration: 1s}", func(r *syntheticRun) { r.addCurrentQuery(126, 5).Error = "refused" }, nil},
		{"fourth result", "", func(r *syntheticRun) { r.addCurrentQuery(126, 0).Status = "unknown" }, []rule{ruleWrongAnswer}},
		{"guessed not_assigned", "", func(r *syntheticRun) {
			query := findRecord(r, func(q *history.Query) bool { return q.Status == duty.Assigned })
			query.Status, query.Digest = duty.NotAssigned, 0
		}, []rule{ruleWrongAnswer}},
		{"incomplete cluster answer", "", func(r *syntheticRun) {
			findRecord(r, func(q *history.Query) bool { return q.Type == duty.SyncMessage }).IsClusterQuery = true
		}, []rule{ruleWrongAnswer}},
		{"old root 90 ms after a reorg", deepReorg, func(r *syntheticRun) { r.addQuery(r.getTime(126, 40), r.getTime(125, 0)) }, nil},
		{"old root 110 ms after a reorg", deepReorg, func(r *syntheticRun) { r.addQuery(r.getTime(126, 60), r.getTime(125, 0)) }, []rule{ruleStaleAnswer}},
		{"old root inside the lease", deepReorg + "," + upstreamCutOff, func(r *syntheticRun) { r.addQuery(r.getTime(128, 940), r.getTime(125, 0)) }, nil},
		{"old root after the lease", deepReorg + "," + upstreamCutOff, func(r *syntheticRun) { r.addQuery(r.getTime(128, 960), r.getTime(125, 0)) }, []rule{ruleStaleAnswer}},
		{"root of no canonical block", "", func(r *syntheticRun) { r.addCurrentQuery(126, 0).DependentRoot[0]++ }, []rule{ruleStaleAnswer}},
		{"unresolved without cause", "", func(r *syntheticRun) { r.addCurrentQuery(128, 0).Status = duty.Unresolved }, []rule{ruleUnresolvedCause}},
		{"unresolved during a refetch", deepReorg, func(r *syntheticRun) { r.addCurrentQuery(126, 400).Status = duty.Unresolved }, nil},
		{"unresolved after the fetch allowance", deepReorg, func(r *syntheticRun) { r.addCurrentQuery(126, 500).Status = duty.Unresolved }, []rule{ruleUnresolvedCause}},
		{"unresolved without upstreams", upstreamCutOff, func(r *syntheticRun) { r.addCurrentQuery(130, 0).Status = duty.Unresolved }, nil},

		{"exit after 100 ms", "", func(r *syntheticRun) { r.findProcess(history.ProcessExited).At = r.getTime(132, 100) }, nil},
		{"exit after 101 ms", "", func(r *syntheticRun) { r.findProcess(history.ProcessExited).At = r.getTime(132, 101) }, []rule{ruleExitSlow}},
		{"no exit", "", func(r *syntheticRun) { r.removeRecord(r.findProcess(history.ProcessExited)) }, []rule{ruleExitSlow}},
		{"exit code 1", "", func(r *syntheticRun) { r.findProcess(history.ProcessExited).ExitCode = 1 }, []rule{ruleExitCode}},
		{"fired 34 ms after SIGTERM", "", func(r *syntheticRun) {
			r.findProcess(history.ProcessTerminated).At, r.findProcess(history.ProcessExited).At = r.getTime(131, 1800), r.getTime(131, 1850)
		}, []rule{ruleFiredAfterCancel}},

		{"proposal 1 ms before its slot", "", func(r *syntheticRun) { r.shiftFiring(1, duty.Proposer, -2*millisecond) }, []rule{ruleFiredBeforeSlot}},
		{"one operator misses", "", func(r *syntheticRun) { r.removeFirings(duty.SyncContribution, 131, 3) }, []rule{ruleNotFired}},
		{"two operators miss", "", func(r *syntheticRun) { r.removeFirings(duty.Proposer, 124, 2, 3) }, []rule{ruleNotFired, ruleNoQuorum}},
		{"one operator is dead and another misses", "{kind: kill, targets: [2], slot: 124}", func(r *syntheticRun) {
			r.removeFirings(duty.Proposer, 126, 2, 3)
		}, []rule{ruleNotFired, ruleNoQuorum}},

		{"crash", "", func(r *syntheticRun) { r.removeRecord(r.findProcess(history.ProcessTerminated)) }, []rule{ruleCrash}},
		{"fault not applied", "{kind: pause, targets: [0], slot: 126, duration: 1s}", func(r *syntheticRun) {
			removeRecords(r, func(*history.Fault) bool { return true })
		}, []rule{ruleIncompleteHistory}},
		{"store not listed", "", func(r *syntheticRun) {
			removeRecords(r, func(s *history.Stored) bool { return s.Operator == 1 })
			removeRecords(r, func(s *history.StoreRead) bool { return s.Operator == 1 })
		}, []rule{ruleIncompleteHistory}},
		{"no query", "", func(r *syntheticRun) { removeRecords(r, func(*history.Query) bool { return true }) }, []rule{ruleVacuous}},
		{"no cancellation", "", func(r *syntheticRun) { removeRecords(r, func(*history.Process) bool { return true }) }, []rule{ruleVacuous}},
		{"every duty exempt", "{kind: kill, targets: [0, 1, 2, 3], slot: 124}", func(r *syntheticRun) {
			removeRecords(r, func(*history.Event) bool { return true })
		}, []rule{ruleVacuous}},
	} {
		t.Run(test.name, func(t *testing.T) {
			r := generateRun(t, "faults=["+test.faults+"]")
			test.modify(r)
			requireRules(t, r.checkRecords(), test.expected...)
		})
	}
}

func TestMinorityForkExplainsUnresolvedForOneFetch(t *testing.T) {
	for milliseconds, expected := range map[time.Duration][]rule{490: nil, 510: {ruleUnresolvedCause}} {
		r := generateRun(t, "upstreams={count: 3, per_operator: 3}", "faults=[{kind: upstream, mode: minority_fork, targets: [0], slot: 126}]")
		r.addCurrentQuery(126, milliseconds).Status = duty.Unresolved
		requireRules(t, r.checkRecords(), expected...)
	}
}

func TestChainSwitchExplainsUnresolvedOnlyDuringAReconnection(t *testing.T) {
	for earlierFault, expected := range map[string][]rule{
		"kind: upstream_down, slot: 124":          {ruleUnresolvedCause},
		"kind: upstream_down, slot: 125":          nil,
		"kind: upstream, mode: frozen, slot: 125": {ruleUnresolvedCause},
	} {
		r := generateRun(t, "upstreams={count: 3, per_operator: 3}", fmt.Sprintf(
			"faults=[{%s, targets: [0], duration: 1s}, {kind: upstream, mode: other_chain, targets: [0], slot: 126}]", earlierFault))
		r.addCurrentQuery(126, 100).Status = duty.Unresolved
		requireRules(t, r.checkRecords(), expected...)
	}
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
