package core_test

import (
	"testing"

	"bifrost.internal/dutyd/test/knownbug"
)

// The node observes the same as when a wrong URL replaces a right one, which must not rebind its store.
func TestWrongChainOfAFirstStartEndsWhenTheUpstreamIsCorrected(t *testing.T) {
	knownbug.ExpectFailure(t, "first-start-binds-a-wrong-chain", "node0 other_chain")
	(&host{}).runLines("nodes 1 genesis=2 head=x340", "start", "advance 341+2s", "set 0 genesis=1 head=a340",
		"start stored", "advance 343+2s", "expect-status node0 voting")
}

// A new host has no slot time to compare. Its input is that of a start on a chain whose slots last 24 s.
func TestFrozenHeadDoesNotProveLongerSlotsToANewHost(t *testing.T) {
	knownbug.ExpectFailure(t, "frozen-head-fits-a-wrong-slot-duration", `actual \[341=a287`)
	(&host{}).runLines("nodes 1", "set 0 slot-duration=24s", "set-time 680+2s", "start wiped", "advance 682+2s",
		"expect-fired proposer none")
}

// The input is that of a start on a chain whose slots last 6 s, beside an upstream that is far behind.
func TestOldHeadDoesNotMoveTheSlotOfANewHostAhead(t *testing.T) {
	knownbug.ExpectFailure(t, "old-head-binds-shorter-slots", `actual \[6\d\d=unresolved`)
	(&host{}).runLines("init 1", "set 0 genesis-delay=1s slot-duration=6s", "start wiped",
		"advance 343+0s", "expect-missed proposer none")
}

// The input is that of a postponed change that only the first upstream still announces, under which duties are early.
func TestSecondUpstreamWithoutAChangeOfTheSlotDurationLosesNoDuty(t *testing.T) {
	knownbug.ExpectFailure(t, "second-upstream-misses-shorter-slots", `actual \[352=a319\S*\]`)
	(&host{}).runLines("nodes 2", "set 0 slot-change=11:11s", "start", "import 351 0,1:a", "branch d a351", "reset",
		"import 356 1:d", "expect-fired proposer 352..356=a319")
}

// Until slot 356, the heads are those of a chain with the change, and with blocks that arrive late.
func TestNothingFiresEarlyUnderAPostponedChangeToShorterSlots(t *testing.T) {
	knownbug.ExpectFailure(t, "postponed-shorter-slots-fire-early", `actual \[352=a319\S* 353=a319\S* 354=`)
	(&host{}).runLines("nodes 1", "set 0 slot-change=11:6s", "start", "import 351 0:a", "reset", "import 353 0:a",
		"expect-fired proposer 352..353=a319")
}

// Another network's rows have other keys, and are rejected. Its response without rows equals that for a list without
// a member.
func TestProxyThatMisroutesSyncRequestsSuppliesNoEmptyCommittee(t *testing.T) {
	knownbug.ExpectFailure(t, "misrouted-sync-response", `actual \[not_assigned`)
	(&host{}).runLines("nodes 1 empty-committees", "start", "advance 1s", "expect sync_message 10 unresolved|a")
}

// The responses equal those of a healthy first upstream beside a faulty second one.
func TestWrongSyncCommitteeOfTheFirstUpstreamIsNotUsed(t *testing.T) {
	knownbug.ExpectFailure(t, "rows-are-not-compared", `actual \[assigned  b\]`)
	(&host{}).runLines("nodes 2", "set 0 other-committee", "start", "advance 4s", "expect sync_message 10 unresolved|a")
}

// The pause ends before a step is 500 ms overdue, and the query precedes the event that has arrived meanwhile.
func TestQueryAfterAShortPauseFollowsItsReorg(t *testing.T) {
	knownbug.ExpectFailure(t, "short-pause-delays-a-reorg", `actual \[assigned  a287\]`)
	(&host{}).runLines("init 1", "head 0 a340", "set 0 head=b340", "pause 400ms", "expect attester 10 unresolved|b287")
}
