package checker

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
)

// requirementScenario covers most of epoch 4 (slots 128 to 159) and the start of epoch 5. With 2 s slots and a request
// bound of 1 s, a set settles in 3 s without faults of upstreams and in 12 s with them. On operator 0's exact clock,
// the window of an attestation is 667 to 1,500 ms into its slot, and that of an aggregation 1,333 to 1,500 ms.
const requirementScenario = `
name: requirements
first_slot: 130
slot_count: 34
warmup: 60s
topology: {validator_count: 64, cluster_count: 1, operator_count: 4}
clocks: {operator_errors: [0s]}
`

// listExemptions formats the slots in which operator 0 need not fire dutyType as ranges, each with its class.
func listExemptions(t *testing.T, dutyType duty.Type, overrides ...string) string {
	r := newSyntheticRun(t, requirementScenario, overrides...)
	r.generateProcesses(func(_ int, record history.Record) {
		if _, isFault := record.(*history.Fault); !isFault {
			r.records = append(r.records, record)
		}
	})
	classes := map[duty.Slot]string{}
	r.checkInMemory(WithFiringObserver(func(firing Firing) {
		if firing.Operator == 0 && firing.Type == dutyType && !firing.IsRequired {
			classes[firing.Slot] = firing.Exemption
		}
	}))
	var ranges []string
	for first, slot := duty.Slot(0), duty.Slot(1); slot <= r.config.GetLastSlot()+1; slot++ {
		if classes[slot] != classes[first] {
			if classes[first] != "" {
				ranges = append(ranges, fmt.Sprintf("%d-%d %s", first, slot-1, classes[first]))
			}
			first = slot
		}
	}
	return strings.Join(ranges, ", ")
}

func TestWhichFiringsAreRequired(t *testing.T) {
	const (
		two, three = "upstreams={count: 2, per_operator: 2}", "upstreams={count: 3, per_operator: 3}"
		// reorg changes the duties of epochs 4 and 5.
		reorg       = "{kind: reorg, slot: 140, depth: 70}"
		operator    = "{targets: [0], slot: 140, kind: "
		firstNode   = "{kind: upstream, targets: [0], mode: "
		secondNode  = "{kind: upstream, targets: [1], mode: "
		thirdNode   = "{kind: upstream, targets: [2], mode: "
		fork        = "minority_fork, depth: 70, probability: 1, slot: 135}"
		emptySlots  = "{kind: sparse_blocks, slot: 145, duration: 24s}"
		unjustified = "{kind: unjustified, slot: 64}"
		// dissent is the slot whose deadline can precede the answers to the start of fork.
		dissent = "135-135 unanswered_dissent"
	)
	var indices []string
	for index := range 64 {
		indices = append(indices, fmt.Sprint(index))
	}
	allValidators := "[" + strings.Join(indices, ", ") + "]"
	for _, test := range []struct {
		name, faults, override string
		dutyType               duty.Type
		expected               string
	}{
		{"no fault", "", "", duty.Attester, ""},
		{"reorg", reorg, "", duty.Aggregator, "140-140 unsettled_after_reorg"},
		{"reorg and sync duties", reorg, "", duty.SyncMessage, ""},
		{
			"reorg of a justified checkpoint", reorg, "", duty.Attester,
			"140-140 unsettled_after_reorg, 143-143 moved_after_lock, 145-147 moved_after_lock, 149-149 moved_after_lock, 151-152 moved_after_lock, 154-155 moved_after_lock",
		},
		{"reorg without justification", reorg + "," + unjustified, "", duty.Attester, "140-140 unsettled_after_reorg"},
		{"reorg with a slower request bound", reorg, "request_bound=2s", duty.Aggregator, "140-142 unsettled_after_reorg"},
		{
			"reorg beside a fault", reorg + "," + secondNode + "hang, slot: 130}", two, duty.Aggregator,
			"140-145 unsettled_after_reorg",
		},
		{
			"reorg in an outage", reorg + "," + firstNode + "hang, slot: 139, duration: 14s}", "", duty.Aggregator,
			"140-145 unsettled_after_reorg, 146-151 unsettled_upstream_fault",
		},
		{"outage after the prefetch", firstNode + "hang, slot: 150}", "", duty.Attester, ""},
		{"outage before the prefetch", firstNode + "hang, slot: 135}", "", duty.Attester, "160-163 before_prefetch"},
		{"outage before the boundary", firstNode + "hang, slot: 127}", "", duty.Attester, "160-163 unsettled_upstream_fault"},
		{"failover", firstNode + "hang, slot: 127}", two, duty.Attester, ""},
		{"only upstream on a fork", firstNode + fork, "", duty.Attester, "135-163 unsettled_upstream_fault"},
		{"first of two on a fork", firstNode + fork, two, duty.Attester, "135-163 unsettled_upstream_fault"},
		{"second of two on a fork", secondNode + fork, two, duty.Attester, dissent},
		{"first of three on a fork", firstNode + fork, three, duty.Attester, dissent},
		{"second of three on a fork, third down", secondNode + fork + "," + thirdNode + "hang, slot: 120}", three,
			duty.Attester,
			"135-163 unsettled_upstream_fault"},
		{"two of three down", secondNode + "hang, slot: 120}," + firstNode + "cut_off, slot: 120}", three, duty.Attester, ""},
		{"second of two lags by over an epoch", secondNode + "lagging, delay: 96s, slot: 40}", two, duty.Attester, ""},
		{"third of three catches up", thirdNode + "restarted, depth: 90, slot: 135, duration: 90s}", three, duty.Attester, dissent},
		{"sole upstream lags by five slots", firstNode + "lagging, slot: 100}", "", duty.Attester, ""},
		{"first of two on an optimistic fork", firstNode + "optimistic_fork, depth: 70, slot: 135}", two, duty.Attester, dissent},
		{
			"first of two on a fork that one backend has validated",
			firstNode + fork + "," + firstNode + "optimistic, backend: 1, slot: 135}", two, duty.Attester,
			"135-163 unsettled_upstream_fault",
		},
		{
			"first of two on a fork that each backend flags",
			firstNode + fork + "," + firstNode + "optimistic, backend: 1, slot: 135}," + firstNode +
				"optimistic, backend: 2, slot: 135}", two, duty.Attester, dissent,
		},
		{
			"first of two on another chain", firstNode + "other_chain, slot: 135}", two, duty.Attester,
			"135-140 unsettled_upstream_fault",
		},
		{
			"slow first of two on another chain",
			firstNode + "other_chain, slot: 135}," + firstNode + "slow, delay: 500ms, slot: 100}", two, duty.Attester,
			"135-140 unsettled_upstream_fault",
		},
		{
			"first of two on another chain, without a stream",
			firstNode + "other_chain, slot: 135}," + firstNode + "stream_dropped, slot: 100}", two, duty.Attester,
			"135-140 unsettled_upstream_fault",
		},
		{"reboot beside one wrong Date of three",
			operator + "reboot, duration: 2s}," + secondNode + "wrong_clock, step: 1h, slot: 130}", three, duty.Aggregator,
			"140-140 operator_down, 141-146 clock_fault"},
		{"reboot beside one wrong Date of two",
			operator + "reboot, duration: 2s}," + secondNode + "wrong_clock, step: 1h, slot: 130}", two, duty.Aggregator,
			"140-140 operator_down, 141-146 clock_fault"},
		{"reboot beside a sole slow Date",
			operator + "reboot, duration: 2s}," + firstNode + "wrong_clock, step: -1200ms, slot: 130, duration: 30s}", "",
			duty.Aggregator,
			"140-140 operator_down, 141-150 clock_fault"},
		{"reboot beside one slow Date of two",
			operator + "reboot, duration: 2s}," + secondNode + "wrong_clock, step: -1200ms, slot: 130}", two, duty.Aggregator,
			"140-140 operator_down, 141-146 clock_fault"},
		{"sole slow Date without a reboot", firstNode + "wrong_clock, step: -1200ms, slot: 140}", "", duty.Aggregator, ""},
		{"first of two on another chain, and sync duties", firstNode + "other_chain, slot: 135}", two, duty.SyncMessage, ""},
		{"second of two on another chain", secondNode + "other_chain, slot: 135}", two, duty.Attester, dissent},
		{"first of three on another chain", firstNode + "other_chain, slot: 135}", three, duty.Attester, dissent},
		{
			"fork beside empty slots", secondNode + fork + "," + emptySlots, two, duty.Attester,
			dissent + ", 151-151 interrupted, 152-162 unsettled_upstream_fault",
		},
		{"fork beside a sparse majority", secondNode + fork + "," + emptySlots, three, duty.Attester, dissent},
		{
			"first of two frozen before a reorg", firstNode + "frozen, slot: 120}," + reorg, two, duty.Aggregator,
			"140-145 unsettled_after_reorg",
		},
		{
			"only upstream restarts behind", firstNode + "restarted, depth: 64, slot: 135, duration: 10s}", "", duty.Attester,
			"135-144 unsettled_upstream_fault",
		},
		{"sync committees fail", firstNode + "error, endpoint: sync, slot: 0}", "", duty.Attester, ""},
		{
			"sync committees fail, sync duties", firstNode + "error, endpoint: sync, slot: 0}", "", duty.SyncMessage,
			"130-163 unsettled_upstream_fault",
		},
		{
			"upstream's clock is a minute slow", firstNode + "wrong_clock, step: -1m, slot: 0}", "", duty.Attester,
			"130-131 unsettled_upstream_fault, 160-163 unsettled_upstream_fault",
		},
		{"shallow reorg", "{kind: reorg, slot: 140, depth: 2}", "", duty.Aggregator, ""},
		{"shallow reorg without a head event",
			"{kind: reorg, slot: 140, depth: 2}," + firstNode + "reorg_without_head, slot: 130}", "", duty.Aggregator,
			"140-145 unsettled_upstream_fault"},
		{"shallow reorg in a lossy stream", "{kind: reorg, slot: 140, depth: 2}," + firstNode + "stream_lossy, slot: 130}",
			"", duty.Aggregator,
			"140-145 unsettled_upstream_fault"},
		{
			"shallow reorg in a stalled stream",
			"{kind: reorg, slot: 140, depth: 2}," + firstNode + "stream_stalled, slot: 130}", "", duty.Aggregator, "",
		},
		{"brief flags", firstNode + "brief_optimistic, slot: 100}", "", duty.Attester, ""},

		{"pause", operator + "pause, duration: 2s}", "", duty.Attester, "140-140 operator_paused"},
		{
			"marker deleted in a pause", operator + "pause, duration: 2s}," + operator + "lose_marker, offset: 1s}", "",
			duty.Attester, "140-140 operator_paused, 141-159 history_unknown",
		},
		{
			"marker deleted in a short pause", operator + "pause, duration: 749ms}," + operator + "lose_marker, offset: 1ms}",
			"", duty.Attester, "",
		},
		{
			"marker deleted long before a pause", operator + "pause, offset: 501ms, duration: 1499ms}," + operator + "lose_marker}",
			"", duty.Attester, "140-140 operator_paused",
		},
		{
			"marker deleted after a pause", operator + "pause, duration: 1900ms}," + operator + "lose_marker, offset: 1901ms}",
			"", duty.Attester, "140-140 operator_paused",
		},
		{"restart inside a slot", operator + "kill, duration: 749ms}", "", duty.Attester, ""},
		{
			"restart in which a standby can fire", operator + "kill, duration: 750ms}", "", duty.Attester,
			"140-141 history_unknown",
		},
		{
			"downtime across an epoch's start", "{targets: [0], slot: 159, kind: kill, duration: 2s}", "", duty.Attester,
			"159-159 operator_down, 160-160 history_unknown",
		},
		{"downtime across an epoch's start, in an outage",
			"{targets: [0], slot: 159, kind: kill, duration: 2s}," + firstNode + "hang, slot: 158}",
			"", duty.Attester, "159-159 operator_down, 160-163 history_unknown"},
		{"downtime across an epoch's start and a reorg",
			"{targets: [0], slot: 159, kind: kill, duration: 2s}, {kind: reorg, slot: 159, offset: 1s, depth: 40}",
			"", duty.Attester, "159-159 operator_down, 160-163 history_unknown"},
		{"downtime and a duty that is due later", operator + "kill, duration: 1500ms}", "", duty.Aggregator,
			"140-140 operator_down, 141-141 history_unknown"},
		{"downtime and a duty that is due 7 s later", operator + "kill, duration: 13s}", "chain.slot_duration=12s",
			duty.Aggregator, "140-140 operator_down"},
		{
			"restart 50 ms before the deadline", operator + "kill, offset: 750ms, duration: 700ms}", "", duty.Attester,
			"140-140 operator_down",
		},
		{
			"restart in an outage",
			operator + "kill, offset: 300ms, duration: 700ms}," + firstNode + "hang, slot: 139, duration: 10s}", "",
			duty.Attester, "",
		},
		{"restart that a full disk precedes",
			"{kind: full_disk, targets: [0], slot: 100, duration: 80s}," + operator + "kill, offset: 300ms, duration: 700ms}",
			"", duty.Attester,
			"130-139 disk_fault, 140-141 unsettled_after_start"},
		{
			"restart beside a slow disk, in an outage",
			"{kind: slow_disk, targets: [0], slot: 90, latency: 20ms}," + operator + "kill, offset: 300ms, duration: 700ms}," +
				firstNode + "hang, slot: 139, duration: 10s}", "", duty.Attester, "",
		},
		{"upgrade in an outage", operator + "terminate, duration: 1s}," + firstNode + "hang, slot: 139, duration: 10s}",
			"name=upgrade", duty.Attester,
			"140-141 history_unknown, 142-145 unsettled_after_start, 146-149 unsettled_upstream_fault"},
		{
			"downtime of over a slot", operator + "kill, duration: 4s}", "", duty.Attester,
			"140-141 operator_down, 142-142 history_unknown",
		},
		{
			"reboot after the lock", operator + "reboot, duration: 2s}", "", duty.Attester,
			"140-140 operator_down, 141-141 history_unknown",
		},
		{
			"reboot without justification", operator + "reboot, duration: 2s}," + unjustified, "", duty.Attester,
			"140-140 operator_down, 141-159 history_unknown",
		},
		{
			"reboot without justification, other type", operator + "reboot, duration: 2s}," + unjustified, "", duty.Aggregator,
			"140-140 operator_down, 141-141 history_unknown",
		},
		{"reboot without a new block", operator + "reboot, duration: 2s}, {kind: sparse_blocks, slot: 120, duration: 60s}",
			"", duty.Aggregator,
			"140-140 operator_down, 141-141 history_unknown"},
		{"reboot without a block for an epoch",
			operator + "reboot, duration: 2s}, {kind: sparse_blocks, slot: 90, duration: 120s}", "", duty.Aggregator,
			"140-140 operator_down, 141-141 history_unknown"},
		{
			"restore of a copy with the lock", operator + "restore, duration: 2s, backup_age: 4s}", "", duty.Attester,
			"140-140 operator_down, 141-141 history_unknown",
		},
		{
			"restore of a copy without the lock", operator + "restore, duration: 2s, backup_age: 30s}", "", duty.Attester,
			"140-140 operator_down, 141-159 history_unknown",
		},
		{"wipe", operator + "wipe, duration: 2s}", "", duty.Attester, "140-140 operator_down, 141-159 history_unknown"},
		{
			"wipe, other type", operator + "wipe, duration: 2s}", "", duty.Aggregator,
			"140-140 operator_down, 141-141 history_unknown",
		},
		{"stop 200 ms into a window", operator + "kill, offset: 867ms, duration: 700ms}", "", duty.Attester, ""},
		{"stop 200 ms into a window, in an outage",
			operator + "kill, offset: 867ms, duration: 700ms}," + firstNode + "hang, slot: 135, duration: 20s}", "",
			duty.Attester,
			"140-140 interrupted"},
		{"addition after the lock", operator + "remove_validators, duration: 2s, validators: " + allValidators + "}", "",
			duty.Attester,
			"140-140 validator_unlisted, 141-159 history_unknown"},
		{"addition before true time has reached the cursor",
			"{targets: [0], slot: 135, kind: clock_step, step: 1m, duration: 1s}," + operator +
				"remove_validators, duration: 2s, validators: " + allValidators + "}", "", duty.Attester,
			"135-136 clock_fault, 140-140 validator_unlisted, 141-163 history_unknown"},
		{"stop before a removal is stored",
			"{kind: stalled_disk, targets: [0], slot: 139, duration: 3s}," + operator + "remove_validators, validators: [0]}," +
				operator + "kill, offset: 500ms, duration: 1500ms}", "", duty.Attester,
			"139-139 disk_fault, 140-140 operator_down, 141-141 history_unknown, 155-155 validator_unlisted"},
		{"reboot before a removal is stored",
			"{kind: stalled_disk, targets: [0], slot: 139, duration: 3s}," + operator + "remove_validators, validators: [0]}," +
				operator + "reboot, offset: 500ms, duration: 1500ms}", "", duty.Attester,
			"139-139 disk_fault, 140-140 operator_down, 141-159 history_unknown"},
		{
			"standby", operator + "standby, duration: 20s}", "", duty.Aggregator,
			"140-140 history_unknown, 150-150 history_unknown",
		},
		{"new disk beside another chain",
			operator + "wipe, duration: 2s}," + firstNode + "other_chain, slot: 139, duration: 10s}", "", duty.Aggregator,
			"139-139 unsettled_upstream_fault, 140-140 operator_down, 141-163 chain_unknown"},

		{"pause", operator + "pause, duration: 3s}", "", duty.Attester, "140-140 operator_paused"},
		{"stalled disk", operator + "stalled_disk, duration: 3450ms}", "", duty.Attester, "140-141 disk_fault"},
		{"slow disk", operator + "slow_disk, duration: 2s, latency: 200ms}", "", duty.Attester, ""},
		{
			"slow disk and a short window", operator + "slow_disk, duration: 1700ms, latency: 200ms}", "", duty.Aggregator,
			"140-140 disk_fault",
		},
		{"step within max-drift", operator + "clock_step, duration: 10s, step: 400ms}", "", duty.Aggregator, ""},
		{"step beyond max-drift", operator + "clock_step, duration: 4s, step: 1h}", "", duty.Attester, "140-142 clock_fault"},
		{"no window", "", "chain.gloas_epoch=5", duty.PayloadAttester, "160-163 no_window"},
	} {
		t.Run(test.name, func(t *testing.T) {
			overrides := []string{cmp.Or(test.override, "seed=1"), "faults=[" + test.faults + "]"}
			if actual := listExemptions(t, test.dutyType, overrides...); actual != test.expected {
				t.Errorf("exempt slots are %q, expected %q", actual, test.expected)
			}
		})
	}
}
