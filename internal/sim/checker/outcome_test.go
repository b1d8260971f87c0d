package checker

import (
	"fmt"
	"testing"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/test/require"
)

// Operator 0 fires the aggregations of a fork. Each letter is an upstream: healthy, on the fork, optimistic on the
// fork, down, lagging by five slots, or behind by eight.
func TestAnotherRootIsWrongUnlessAnOutcomeWouldElectIt(t *testing.T) {
	modes := map[rune]string{
		'f': "minority_fork, depth: 70", 'o': "optimistic_fork, depth: 70", 'd': "cut_off", 'l': "lagging",
		'b': "lagging, delay: 16s",
	}
	for upstreams, isWrong := range map[string]bool{
		"f": false, "fh": false, "df": false, "fl": false, "bf": false, "ffh": false, "fhd": false, "do": false,
		"hf": true, "lf": true, "oh": true, "lo": true, "fhh": true, "dfh": true, "ooh": true, "hffh": true, "dffh": true,
	} {
		t.Run(upstreams, func(t *testing.T) {
			t.Parallel()
			faults, forkIndex := "", 0
			for index, letter := range upstreams {
				if letter != 'h' {
					faults += fmt.Sprintf("{kind: upstream, targets: [%d], slot: 110, mode: %s},", index, modes[letter])
				}
				if letter == 'f' || letter == 'o' {
					forkIndex = index
				}
			}
			count := fmt.Sprintf("upstreams={count: %d, per_operator: %[1]d, same_order: true}", len(upstreams))
			r := generateRun(t, count, "faults=["+faults+"]", "slot_count=3", "warmup=60s")
			node, err := beacontest.NewNode(r.chain, r.plan.NewNodeConfig(forkIndex))
			require.NoError(t, err)
			head := node.GetState(r.getTime(126, 0)).ImportedHead
			r.addFiring(duty.Aggregator, 126, r.chain.GetDependentRoot(duty.Aggregator, 3, head))
			if actual := r.hasViolation("wrong_root"); actual != isWrong {
				t.Errorf("wrong_root is reported: %t, expected %t", actual, isWrong)
			}
		})
	}
}

// The first upstream hangs before a reorg that the second announces. The request bound is 1 s.
func TestOrphanMustNotFireOnceTheSilentUpstreamIsOverdue(t *testing.T) {
	for slot, isReported := range map[duty.Slot]bool{126: false, 127: true} {
		r := generateRun(t, "upstreams={count: 2, per_operator: 2, same_order: true}",
			"faults=[{kind: upstream, mode: hang, targets: [0], slot: 125, offset: 1900ms}, "+deepReorg+"]")
		r.addFiring(duty.Aggregator, slot, r.getRoot(duty.Aggregator, slot, r.getTime(125, 0)))
		if actual := r.hasViolation("orphaned_definition"); actual != isReported {
			t.Errorf("in slot %d, orphaned_definition is reported: %t, expected %t", slot, actual, isReported)
		}
	}
}

func TestSlotsAreRequiredWhateverTheUpstreamsDo(t *testing.T) {
	const (
		wipe     = "{kind: wipe, targets: [0], slot: 115, duration: 1s}, "
		upstream = "{kind: upstream, targets: [0], slot: 114, mode: "
	)
	for faults, isRequired := range map[string]bool{
		upstream + "cut_off}":                     true,
		upstream + "minority_fork}":               true,
		wipe + upstream + "restarted, depth: 64}": true,
		// The chain is unknown.
		wipe + upstream + "cut_off}": false,
		// A clock that is three epochs fast has this input.
		wipe + upstream + "restarted, depth: 96}": false,
		// The head becomes over two epochs old before the process must have seen it.
		"{kind: wipe, targets: [0], slot: 115, duration: 1900ms}, {kind: sparse_blocks, slot: 52}": false,
	} {
		r := generateRun(t, "warmup=60s", "faults=["+faults+"]")
		r.findSlotEvent(129).ReceivedAt = r.getTime(130, 1)
		removeRecords(r, func(e *history.Event) bool { return e.Subscriber == 0 && e.Slot == 131 })
		for _, ruleName := range []string{"slot_withheld", "stream_ended"} {
			if actual := r.hasViolation(ruleName); actual != isRequired {
				t.Errorf("with the faults %s, %s is reported: %t, expected %t", faults, ruleName, actual, isRequired)
			}
		}
	}
}
