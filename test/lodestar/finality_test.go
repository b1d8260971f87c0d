//go:build lodestar

package lodestar

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

const (
	maxDrift = 500 * time.Millisecond

	// From failureSlot on, each duty needs all three remaining operators.
	failureSlot = 16
	// Operator 1 has replicas. One is down across the start of epoch 1, and another from lastReplicaLossSlot on.
	replicaLossSlot, replicaReturnSlot, lastReplicaLossSlot = 28, 36, 70
	// A signer restarts before the quorum of this slot's block, and another after that of the next constant's.
	unfinishedDutySlot, completedDutySlot = 40, 50
	// The chain has no block during the reboot, so the rebooted dutyd finds a head that is 10 s old.
	powerOffSlot, powerOnSlot = 104, 108
	// Epoch 2 is finalized at lastSlot only if epoch 3 is justified, which needs the attestations after the reboot.
	lastSlot, expectedFinalizedEpoch = 4 * slotsPerEpoch, 2
)

// combinerRecord is a line of the combiner's output. Operator is set in shares only.
type combinerRecord struct {
	Kind, Type, Validator string
	Operator              int
	Slot                  int `json:"slot,string"`
}

func TestFourSignersDriveTheChainToFinality(t *testing.T) {
	t.Parallel()
	ctx, startCtx, cancel := newRunContexts(t, lastSlot)
	node := startBeaconNode(t, cancel, gloasEpoch)
	publicKeys := slices.Collect(maps.Values(node.waitForPublicKeys(startCtx, t)))
	validatorsPath := harness.WriteFile(t, t.TempDir(), "validators.txt", strings.Join(publicKeys, "\n"))
	combinerPort := getPort(harness.FindFreeAddress(t))
	command := exec.Command("node", "combiner.js", combinerPort, node.url)
	command.Env = append(os.Environ(), "LODESTAR_PRESET=mainnet")
	combiner := startMonitoredProcess(t, command, cancel)
	combiner.WaitForOutput("combiner is listening")
	var operators []*operator
	for index, clockOffset := range []time.Duration{maxDrift, -maxDrift, maxDrift, -maxDrift} {
		combinerURL := fmt.Sprintf("http://127.0.0.1:%s/%d", combinerPort, index)
		operators = append(operators, startOperator(t, clockOffset, index == 1, combinerURL,
			"--beacon-nodes", node.url, "--validators", validatorsPath))
	}
	firstSlot := 1
	if time.Until(node.genesisTime) < slotDuration { // The host was too slow to start everything before genesis.
		firstSlot = node.getCurrentSlot() + 3
	}

	node.waitForSlot(ctx, t, failureSlot)
	operators[3].powerOff()

	// The replica is killed half a slot later, when its proposal is due.
	node.waitForSlot(ctx, t, replicaLossSlot)
	time.Sleep(2 * maxDrift)
	operators[1].replicas[0].powerOff()
	node.waitForSlot(ctx, t, replicaReturnSlot)
	operators[1].replicas[0].powerOn()

	// Operator 0 fires a proposal 1 s before operator 1, so its share has no quorum yet.
	node.waitForSlot(ctx, t, unfinishedDutySlot)
	combiner.WaitForOutput(fmt.Sprintf(`"operator":0,"type":"proposer","slot":"%d"`, unfinishedDutySlot))
	operators[0].restartSigner()

	// Operator 1's deadline is the slot's end, so its new signer receives the completed proposal as fired again.
	node.waitForSlot(ctx, t, completedDutySlot)
	operators[1].signer.WaitForOutput(fmt.Sprintf("performed attester of slot %d ", completedDutySlot))
	operators[1].restartSigner()

	// From here on, each duty needs the vote of the replica that has returned.
	node.waitForSlot(ctx, t, lastReplicaLossSlot)
	operators[1].replicas[1].powerOff()

	node.waitForSlot(ctx, t, powerOffSlot)
	operators[2].powerOff()
	node.waitForSlot(ctx, t, powerOnSlot)
	operators[2].powerOn()
	lastFencedSlot := int((time.Since(node.genesisTime) + 3*maxDrift) / slotDuration)

	node.waitForSlot(ctx, t, lastSlot+2)
	records := parseCombinerRecords(t, combiner.ReadOutput())
	checkNoRepeats(t, records)
	checkPreferences(t, records)
	blockRoots, attestationCounts := node.fetchBlockRoots(ctx, t), map[int]int{}
	for _, record := range records {
		if record.Kind == "signature" && record.Type == "attester" {
			attestationCounts[record.Slot]++
		}
	}
	var emptySlots []int
	for slot := firstSlot; slot <= lastSlot; slot++ {
		_, hasBlock := blockRoots[slot]
		if !hasBlock {
			emptySlots = append(emptySlots, slot)
		}
		const committeeSize = validatorCount / slotsPerEpoch
		if (slot < powerOffSlot || slot > lastFencedSlot) && (!hasBlock || attestationCounts[slot] != committeeSize) {
			t.Errorf("slot %d: has a block: %t; %d attestations, expected %d",
				slot, hasBlock, attestationCounts[slot], committeeSize)
		}
	}
	finalizedEpoch := node.fetchFinalizedEpoch(ctx, t)
	t.Logf("slots %d to %d: no block in %v; the reboot and its fence cover %d to %d; epoch %d is finalized",
		firstSlot, lastSlot, emptySlots, powerOffSlot, lastFencedSlot, finalizedEpoch)
	if finalizedEpoch != expectedFinalizedEpoch {
		t.Errorf("finalized epoch is %d, expected %d", finalizedEpoch, expectedFinalizedEpoch)
	}
}

func parseCombinerRecords(t *testing.T, output string) (records []combinerRecord) {
	t.Helper()
	for line := range strings.Lines(output) {
		if strings.HasPrefix(line, "{") && strings.HasSuffix(line, "\n") {
			var record combinerRecord
			require.NoError(t, json.Unmarshal([]byte(line), &record))
			records = append(records, record)
		}
	}
	return records
}

// checkNoRepeats requires one signature per duty and one share per duty and operator, where an attestation is
// identified by its epoch. A restarted signer sends a second share for a duty that it may not have completed.
func checkNoRepeats(t *testing.T, records []combinerRecord) {
	t.Helper()
	counts := map[combinerRecord]int{}
	for _, record := range records {
		if record.Type == "proposer_preferences" {
			continue // They are not slashable, and each connection to dutyd announces them again.
		}
		identity, maxCount := record, 1
		if record.Type == "attester" {
			identity.Slot -= record.Slot % slotsPerEpoch
		}
		if record.Kind == "share" && (record.Operator == 0 && record.Slot == unfinishedDutySlot ||
			record.Operator == 1 && record.Slot == completedDutySlot && record.Type != "proposer") {
			maxCount = 2
		}
		if counts[identity]++; counts[identity] > maxCount {
			t.Errorf("%+v occurs %d times, expected at most %d", record, counts[identity], maxCount)
		}
	}
}
