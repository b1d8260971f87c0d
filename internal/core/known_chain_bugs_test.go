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

// The first upstream's spec and heads are those of a chain that has postponed the fork and has empty slots.
func TestForkThatTheFirstOfTwoUpstreamsMissesStartsOnTime(t *testing.T) {
	knownbug.ExpectFailure(t, "first-upstream-misses-a-fork", `gloas=18446744073709551615`)
	(&host{}).runLines("nodes 2", "set 1 gloas=11", "start", "import 351 0,1:a", "import 353 1:a",
		"expect-status chain .* gloas=11")
}

// The responses equal those of a healthy first upstream beside a faulty second one.
func TestProxyThatMisroutesEverySyncRequestSuppliesNoCommittee(t *testing.T) {
	knownbug.ExpectFailure(t, "misrouted-sync-response", `actual \[assigned  b\]`)
	(&host{}).runLines("nodes 2", "set 0 other-committee", "start", "advance 4s", "expect sync_message 10 unresolved|a")
}

// The pause ends before a step is 500 ms overdue, and the query precedes the event that has arrived meanwhile.
func TestQueryAfterAShortPauseFollowsItsReorg(t *testing.T) {
	knownbug.ExpectFailure(t, "short-pause-delays-a-reorg", `actual \[assigned  a287\]`)
	(&host{}).runLines("init 1", "head 0 a340", "set 0 head=b340", "pause 400ms", "expect attester 10 unresolved|b287")
}
