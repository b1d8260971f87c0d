package checker

import (
	"fmt"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/test/require"
)

// Each test has the case that an allowance is for, and the nearest one that must fail.

func TestRecordIsRepeatedOnlyAfterACursorThatTheStoreCanLack(t *testing.T) {
	const stop = ", targets: [0], slot: 131, offset: 1900ms, duration: 50ms}"
	for _, test := range []struct {
		name, fault string
		followsMiss bool
		expected    []rule
	}{
		{"restart", "{kind: kill" + stop, false, []rule{"P2 fired_twice"}},
		{"miss", "", true, []rule{"P2 fired_twice"}},
		{"restart after a miss", "{kind: kill" + stop, true, nil},
		{"standby", "{kind: standby" + stop, false, nil},
	} {
		t.Run(test.name, func(t *testing.T) {
			r := generateRun(t, "faults=["+test.fault+"]")
			if test.followsMiss {
				missed := history.Outcome{Slot: 131, Type: duty.PayloadAttester, Status: duty.Missed}
				r.records = append(r.records,
					&history.Event{ReceivedAt: r.getTime(131, 1890), Kind: duty.DutyEvent, Outcome: missed})
			}
			repeated := *r.findDutyEvent(0, duty.Attester, 131)
			repeated.Status = duty.Expired
			repeated.ReceivedAt = r.getTime(131, 1990)
			r.records = append(r.records, &repeated)
			requireRules(t, r.checkInMemory(), test.expected...)
		})
	}
}

func TestFiringBesideAForkWaitsOnlyForAHealthyUpstream(t *testing.T) {
	for delay, expected := range map[time.Duration][]rule{
		4 * time.Second: nil, 4200 * time.Millisecond: {"P5 fired_late"},
	} {
		r := generateRun(t, "chain.slot_duration=12s", "upstreams={count: 3, per_operator: 3}",
			"faults=[{kind: upstream, mode: minority_fork, targets: [1], slot: 110, depth: 70}]")
		r.shiftFiring(2, duty.Attester, delay)
		requireRules(t, r.checkInMemory(), expected...)
	}
}

func TestRemovalWaitsOnlyForTheRecordThatABlockedDiskHolds(t *testing.T) {
	for _, test := range []struct {
		diskFault string
		querySlot duty.Slot
		isWrong   bool
	}{
		{"stalled_disk, offset: 3s", 130, false},
		{"failing_sync, offset: 3s", 130, false},
		{"stalled_disk, offset: 3s", 131, true},
		{"stalled_disk, offset: 6s", 130, true},
	} {
		r := generateRun(t, "chain.slot_duration=12s", "faults=[{kind: "+test.diskFault+", targets: [0], slot: 130}, "+
			"{kind: remove_validators, targets: [0], slot: 130, offset: 5s, validators: [0]}]")
		removeRecords(r, func(*history.Query) bool { return true })
		// The answer is for validator 0's next attestation, from the list that still has it.
		query, sentAt := r.addCurrentQuery(128, 0), r.getTime(test.querySlot, 9000)
		for query.Slot = 128; query.Status != duty.Assigned; {
			query.Slot++
			*query = *r.newQuery(0, duty.Attester, 0, r.getTime(query.Slot, 0), sentAt)
		}
		query.ScheduledAt, query.SentAt, query.ReceivedAt = sentAt, sentAt, sentAt
		if actual := r.hasViolation("wrong_answer"); actual != test.isWrong {
			t.Errorf("%+v: wrong_answer is reported: %t", test, actual)
		}
	}
}

func TestMissOfADowntimeNeedsNoReportOnceAnotherRootIsInUse(t *testing.T) {
	const kill = "{kind: kill, targets: [0], slot: 125, duration: 4s}"
	const pause = "{kind: pause, targets: [0], slot: 125, duration: 4s}"
	for faults, isRequired := range map[string]bool{
		kill:  true,
		pause: true,
		kill + ", {kind: reorg, slot: 126, offset: 1s, depth: 70}":                             false,
		pause + ", {kind: upstream, mode: minority_fork, targets: [0], slot: 126, offset: 1s}": false,
	} {
		r := generateRun(t, "faults=["+faults+"]")
		r.removeFirings(duty.Attester, 125, 0)
		if actual := r.hasViolation("miss_not_reported"); actual != isRequired {
			t.Errorf("with the faults %s, miss_not_reported is reported: %t, expected %t", faults, actual, isRequired)
		}
	}
}

func TestMissOfAPauseNeedsAReportBesideAnOutvotedFork(t *testing.T) {
	for forkedUpstreams, isRequired := range map[string]bool{"[2]": true, "[1, 2]": false} {
		r := generateRun(t, "chain.slot_duration=12s", "upstreams={count: 3, per_operator: 3, same_order: true}",
			"warmup=10m", "faults=[{kind: pause, targets: [0], slot: 125, duration: 24s}, "+
				"{kind: upstream, mode: minority_fork, depth: 70, slot: 126, offset: 1s, targets: "+forkedUpstreams+"}]")
		r.removeFirings(duty.Attester, 125, 0)
		if actual := r.hasViolation("miss_not_reported"); actual != isRequired {
			t.Errorf("with a fork of the upstreams %s, miss_not_reported is reported: %t, expected %t",
				forkedUpstreams, actual, isRequired)
		}
	}
}

// Each operator asks for the payload attestation of its first validator in slot 150, before and inside that epoch.
func TestOnlyAnEmptyPayloadCommitteeMayWaitForItsEpoch(t *testing.T) {
	const operatorCount = 40
	countViolations := func(committeeSize int, querySlot duty.Slot) int {
		r := generateRun(t, "slot_count=32", "first_slot=120", "chain.gloas_epoch=0", "request_bound=100ms", "clocks={}",
			fmt.Sprint("chain.payload_committee_size=", committeeSize),
			fmt.Sprintf("topology={validator_count: 640, cluster_count: 24, operator_count: %d}", operatorCount))
		for index, operator := range r.plan.Operators {
			validator, sentAt := r.plan.Clusters[operator.Clusters[0]].FirstValidator, r.getTime(querySlot, 0)
			query := r.newQuery(index, duty.PayloadAttester, validator, sentAt, sentAt)
			query.Slot = 150
			query.Status = duty.Unresolved
			r.records = append(r.records, query)
		}
		return r.checkInMemory().ViolationCounts["P3"]["unresolved_without_cause"]
	}
	fewSeats, allSeats, inEpoch := countViolations(1, 126), countViolations(20, 126), countViolations(1, 140)
	if fewSeats == 0 || fewSeats == operatorCount || min(allSeats, inEpoch) != operatorCount {
		t.Errorf("%d answers fail with few seats, %d with a seat for all and %d inside the epoch, expected some and twice %d",
			fewSeats, allSeats, inEpoch, operatorCount)
	}
}

func TestLateReorgEventExplainsAnUnresolvedAnswerForThreeRequests(t *testing.T) {
	for age, expected := range map[time.Duration][]rule{
		time.Second: nil, 2 * time.Second: {"P3 unresolved_without_cause"},
	} {
		r := generateRun(t, "request_bound=500ms")
		r.records = append(r.records, &history.Notice{ReceivedAt: r.getTime(128, 0) - age, IsEvent: true})
		r.addCurrentQuery(128, 0).Status = duty.Unresolved
		requireRules(t, r.checkInMemory(), expected...)
	}
}

func TestUndeliveredRecordIsFiredOnlyInAListingBeforeItsAbort(t *testing.T) {
	for _, isListedAgain := range []bool{false, true} {
		r := generateRun(t, "faults=[{kind: stalled_disk, targets: [0], slot: 126, duration: 3s}]")
		r.addEarlierListing(0)
		r.removeRecord(r.findDutyEvent(0, duty.Attester, 126))
		if !isListedAgain {
			r.removeRecord(r.findStored(0, duty.Attester, 126))
		}
		// The checker reads the listings in the order of their times.
		last := len(r.records) - 1
		r.records = append(r.records[last:], r.records[:last]...)
		if actual := r.hasViolation("stored_not_delivered"); actual != isListedAgain {
			t.Errorf("with a later listing: %t, stored_not_delivered is reported: %t", isListedAgain, actual)
		}
	}
}

func TestDeliveryAfterTheSlotCountsAsALateFiring(t *testing.T) {
	r := generateRun(t)
	r.findDutyEvent(0, duty.Proposer, 126).ReceivedAt = r.getTime(127, 1)
	if count := r.checkInMemory().Totals.LateFiringCount; count != 1 {
		t.Errorf("%d firings count as late, expected 1", count)
	}
}

func TestFiringAfterSIGTERMIsAViolationOnAWrongClockToo(t *testing.T) {
	r := generateRun(t, "faults=[{kind: clock_step, targets: [0], slot: 131, step: -100ms}]")
	r.findProcess(history.ProcessTerminated).At = r.getTime(131, 1900)
	r.findProcess(history.ProcessExited).At = r.getTime(131, 1950)
	for _, dutyType := range []duty.Type{
		duty.Proposer, duty.Attester, duty.Aggregator, duty.SyncMessage, duty.SyncContribution,
	} {
		r.findDutyEvent(0, dutyType, 131).ReceivedAt += 100 * time.Millisecond
	}
	requireRules(t, r.checkInMemory(), "P4 fired_after_cancellation")
}

func TestRepeatAfterAStandbyIsGivenUpOnlyUnderARootThatThePrimaryHasNotReceived(t *testing.T) {
	for _, hasReceivedRoot := range []bool{false, true} {
		r := generateRun(t, "slot_count=30", "faults=[{kind: standby, targets: [0], slot: 127, duration: 6s}, "+
			"{kind: upstream, mode: minority_fork, targets: [0], slot: 127, depth: 70, backend: 2}]")
		node, err := beacontest.NewNode(r.chain, r.plan.NewNodeConfig(0))
		require.NoError(t, err)
		heads := node.GetState(r.getTime(129, 0)).Heads
		fork := r.chain.GetDependentRoot(duty.Attester, 4, heads[len(heads)-1])
		r.addFiring(duty.Attester, 129, fork)
		r.addNotice(r.getTime(130, 10), false)
		if hasReceivedRoot {
			r.records = append(r.records, &history.Notice{ReceivedAt: r.getTime(130, 10), Boundary: 3, Root: fork})
		}
		// Some of the fork's attesters have attested in slot 128, which is a repeat of the standby itself.
		r.removeFirings(duty.Attester, 128, 0)
		if actual := r.hasViolation("fired_twice"); actual != hasReceivedRoot {
			t.Errorf("with a receipt of the root: %t, fired_twice is reported: %t", hasReceivedRoot, actual)
		}
	}
}
