package explain

import (
	"testing"

	"bifrost.internal/dutyd/duty"
)

func TestMostReplicasDecideTheChainOutcome(t *testing.T) {
	included := duty.ChainOutcome{Status: duty.Included, Block: duty.Block{Slot: 1, Root: duty.Root{1}}}
	onFork := duty.ChainOutcome{Status: duty.Included, Block: duty.Block{Slot: 1, Root: duty.Root{2}}}
	orphaned := duty.ChainOutcome{Status: duty.Orphaned, Block: onFork.Block}
	notIncluded := duty.ChainOutcome{Status: duty.NotIncluded, Reason: duty.ReasonOrphansUnknown}
	pruned := duty.ChainOutcome{Status: duty.Unknown, Reason: duty.ReasonStateUnavailable}
	noQuorum := duty.ChainOutcome{Status: duty.Unknown, Reason: duty.ReasonNoQuorum}
	for _, test := range []struct {
		outcomes []duty.ChainOutcome
		expected duty.ChainOutcome
	}{
		{nil, noQuorum},
		{[]duty.ChainOutcome{pruned, pruned}, pruned},
		{[]duty.ChainOutcome{pruned, pruned, included}, included},
		{[]duty.ChainOutcome{onFork, included, included}, included},
		{[]duty.ChainOutcome{onFork, included}, noQuorum},
		{[]duty.ChainOutcome{onFork, notIncluded, pruned}, noQuorum},
		{[]duty.ChainOutcome{onFork, notIncluded, orphaned}, orphaned},
	} {
		if actual := electChainOutcome(test.outcomes, len(test.outcomes)); actual != test.expected {
			t.Errorf("%v elect %v, expected %v", test.outcomes, actual, test.expected)
		}
	}
	if actual := electChainOutcome([]duty.ChainOutcome{onFork}, 3); actual != noQuorum {
		t.Errorf("a duty that one of three replicas names is %v, expected %v", actual, noQuorum)
	}
	if actual := electChainOutcome([]duty.ChainOutcome{included, included}, 3); actual != included {
		t.Errorf("a duty that two of three replicas name is %v, expected %v", actual, included)
	}
}
