package replicamodel

import (
	"flag"
	"strings"
	"testing"
)

var searchesAllDuties = flag.Bool("all-duties", false, "also search the product with three duties and a wipe")

func TestDesigns(t *testing.T) {
	independent, conflicting := []dutyID{dutyA, dutyB}, []dutyID{dutyA, conflictOfA}
	type design struct {
		name     string
		model    model
		expected violation
	}
	designs := []design{
		{"product, two validators", model{rules{}, independent, noWipe}, noViolation},
		{"product, conflicting duties and a wipe", model{rules{}, conflicting, fencedWipe}, noViolation},
		{"product, a wiped replica repeats its vote", model{rules{}, conflicting, repeatingWipe}, noViolation},
		{"product, a restart invalidates votes", model{rules{}, independent, invalidatingRestart}, noViolation},
		{"a wrong clock's changed vote counts", model{rules{}, conflicting, conflictingWipe}, performedTwice},

		{"one vote is enough", model{rules{firesAtFirstVote: true}, conflicting, noWipe}, performedTwice},
		{"a vote has no cluster", model{rules{ignoresCluster: true}, conflicting, noWipe}, performedTwice},
		{"a URL can vote twice", model{rules{ignoresURL: true}, conflicting, repeatingWipe}, performedTwice},
		{"IDs name their process", model{rules{hasProcessIDs: true}, independent, noWipe}, performedTwice},
		{"a slot does not wait", model{rules{endsWithoutWaiting: true}, independent, noWipe}, falseMiss},
		{"the head slot never repeats", model{rules{resumesInHeadSlot: true}, independent, noWipe}, silentLoss},
		{"a rebuilt slot never repeats", model{rules{resumesInRebuiltSlot: true}, independent, noWipe}, silentLoss},
		{"a slot in memory never repeats", model{rules{resumesInMemory: true}, independent, noWipe}, silentLoss},
		{"two histories prove the order", model{rules{trustsTwoHistories: true}, independent, noWipe}, silentLoss},
		{"a partial history proves the order", model{rules{trustsPartialHistory: true}, independent, noWipe}, silentLoss},
		{"three streams prove the order", model{rules{ignoresRebuildOrder: true}, independent, noWipe}, silentLoss},
		{"a cursor changes its rebuild", model{rules{rebuildsForEachEvent: true}, independent, noWipe}, silentLoss},
		{
			"a restarted replica proves the order",
			model{rules{trustsRestartedReplica: true}, independent, invalidatingRestart}, silentLoss,
		},
		{"one agreed duty completes its type", model{rules{trustsAgreedType: true}, independent, noWipe}, silentLoss},
	}
	if *searchesAllDuties {
		all := []dutyID{dutyA, dutyB, conflictOfA}
		designs = append(designs, design{"product, all duties", model{rules{}, all, fencedWipe}, noViolation})
	}
	for _, d := range designs {
		t.Run(d.name, func(t *testing.T) {
			t.Parallel()
			r := d.model.findCounterexample()
			t.Logf("%d states\n%s", r.stateCount, strings.Join(r.trace, "\n"))
			if r.violation != d.expected {
				t.Errorf("the violation is %d, expected %d", r.violation, d.expected)
			}
			for _, id := range d.model.duties {
				if r.violation == noViolation && !r.performed.hasDuty(id) {
					t.Errorf("no path performs duty %d", id)
				}
			}
		})
	}
}
