// Command handovermodel searches for a repeated duty in moves of one validator between three nodes. See README.md.
package main

import (
	"flag"
	"fmt"
	"os"
	"regexp"
	"strings"
)

type testCase struct {
	name           string
	isExpectedSafe bool
	model
}

func listCases() []testCase {
	// oneMove and boundary cross an epoch's start.
	oneMove := bounds{usedNodeCount: 2, maxTickets: 1, maxFaults: 2, maxEdits: 2, endSlot: slotCount}
	returns := bounds{usedNodeCount: 2, maxTickets: 2, maxFaults: 1, maxEdits: 1, endSlot: secondEpochSlot}
	chains := bounds{usedNodeCount: 3, maxTickets: 3, endSlot: secondEpochSlot}
	faultyChains := bounds{usedNodeCount: 3, maxTickets: 2, maxFaults: 1, startSlot: 1, endSlot: secondEpochSlot}
	boundary := bounds{usedNodeCount: 3, maxTickets: 2, maxEdits: 1, startSlot: 1, endSlot: slotCount}
	proposals := bounds{usedNodeCount: 3, maxTickets: 2, maxFaults: 1, maxEdits: 1, endSlot: 3, checksProposals: true}
	drains := proposals
	drains.maxEdits = 0 // Only the list of the node that has accepted the validator gains it.
	manualStep := proposals
	manualStep.addsDuringHandover = true
	failingSource := bounds{usedNodeCount: 2, maxTickets: 1, maxFaults: 2, maxEdits: 1, endSlot: 3, checksProposals: true}
	failingSource.hasFailingSource = true
	failingAttestations := oneMove
	failingAttestations.maxEdits, failingAttestations.hasFailingSource = 1, true
	staleSource := proposals
	staleSource.hasStaleSource = true
	oldCommand := bounds{usedNodeCount: 3, maxTickets: 1, maxEdits: 1, endSlot: slotCount, checksProposals: true}
	oldCommand.repeatsOldCommand = true
	superseded := bounds{usedNodeCount: 3, maxTickets: 2, maxEdits: 1, endSlot: slotCount, checksProposals: true}
	anyCommand, earlyPoll := superseded, proposals
	superseded.repeatsSupersededCommand, anyCommand.repeatsAnyCommand, earlyPoll.pollsDuringCommand = true, true, true
	earlierPoll := earlyPoll
	earlierPoll.pollsBeforeCommand = true
	newStandbyModel := func(content standbyStore) model {
		standby := drains
		standby.usedNodeCount, standby.maxTickets, standby.standbyStore = 2, 1, content
		return model{bounds: standby}
	}
	return []testCase{
		{"in use: one move, two faults", true, model{bounds: oneMove}},
		{"in use: a move and its return, one fault", true, model{bounds: returns}},
		{"in use: three moves among three nodes", true, model{bounds: chains}},
		{"in use: two moves among three nodes, one fault", true, model{bounds: faultyChains}},
		{"in use: moves across an epoch's start", true, model{bounds: boundary}},
		{"in use: proposals with a commit lead", true, model{bounds: proposals}},
		{"in use: starts without a source, proposals", true, model{bounds: failingSource}},
		{"in use: starts without a source, attestations", true, model{bounds: failingAttestations}},
		{"in use: the source returns its earlier list", true, model{bounds: staleSource}},
		{"in use: an old command is repeated", true, model{bounds: oldCommand}},
		{"in use: a superseded command is repeated", true, model{bounds: superseded}},
		{"in use: a poll names the validator during the command", true, model{bounds: earlyPoll}},

		{"mutant: a ticket outlasts a move onward", false, model{rules{keepsTicketAfterRelease: true}, superseded}},
		{"mutant: a release outlasts a refusal", false, model{rules{keepsReleaseAfterRefusal: true}, superseded}},
		{"mutant: a poll adds what a ticket awaits", false, model{rules{pollsBesideTicket: true}, earlyPoll}},
		{"mutant: the stored list fires after a downtime", false, model{rules{firesStoredList: true}, failingSource}},
		{"mutant: the stored list outlasts its removal", false, model{rules{ignoresRemovalFile: true}, failingSource}},
		{"mutant: a second start confirms the list", false, model{rules{confirmsByRestart: true}, failingSource}},
		{"mutant: a release is not stored", false, model{rules{forgetsRelease: true}, staleSource}},
		{"mutant: a release does not expire", false, model{rules{keepsReleaseForever: true}, oldCommand}},
		{"mutant: a receipt needs no ticket", false, model{rules{acceptsAnyTicket: true}, chains}},
		{"mutant: a ticket is valid twice", false, model{rules{keepsTicket: true}, chains}},
		{"mutant: the old node answers a second ticket", false, model{rules{answersAnyTicket: true}, chains}},
		{"mutant: a receipt does not expire", false, model{rules{acceptsStaleReceipt: true}, proposals}},
		{"mutant: the receipt omits attestations", false, model{rules{omitsRecords: true}, oneMove}},
		{"mutant: the receipt omits proposals", false, model{rules{omitsRecords: true}, proposals}},
		{"mutant: the receipt omits the old node's fences", false, model{rules{omitsFences: true}, oneMove}},
		{"mutant: the receipt omits the old node's lock", false, model{rules{omitsLock: true}, returns}},
		{"mutant: the receipt lists attestations without a root", false, model{rules{permitsAnyRoot: true}, returns}},
		{"mutant: a repeated answer permits the next epoch", false, model{rules{keepsRootInNextEpoch: true}, boundary}},
		{
			"mutant: a repeated answer begins in the cursor's slot",
			false,
			model{rules{repeatsInCursorSlot: true}, proposals},
		},
		{
			"mutant: a release outlasts the validator's return",
			false,
			model{rules{keepsReleaseAfterAddition: true}, oneMove},
		},
		{"mutant: the answer precedes the removal's commit", false, model{rules{answersBeforeCommit: true}, oneMove}},
		{
			"mutant: the list is stored before the receipt's fence",
			false,
			model{rules{storesListWithoutFence: true}, oneMove},
		},
		{
			"mutant: a record that was saved ahead is delivered",
			false,
			model{rules{deliversAheadRecord: true}, proposals},
		},
		{
			"rejected: the old list can still name the validator",
			false,
			model{rules{ignoresSource: true, forgetsRelease: true}, oneMove},
		},
		{"rejected: the old node stores the release instead", false, model{rules{ignoresSource: true}, oneMove}},
		{"rejected: the new node stores the adoption", false, model{rules{storesAdoption: true}, returns}},
		{"rejected: the old node answers, and fires the next slot", false, model{rules{drainSlotCount: 2}, drains}},
		{"not built: the old node answers, and finishes its slot", true, model{rules{drainSlotCount: 1}, drains}},
		{"limit: a manual addition while a receipt is valid", false, model{bounds: manualStep}},
		{"limit: a command is repeated after a move that neither node has seen", false, model{bounds: anyCommand}},
		{"limit: a poll names the validator before the command", false, model{bounds: earlierPoll}},
		{"limit: a standby with its own list and store", false, newStandbyModel(ownStore)},
		{"rejected: the standby starts from a copy of the old node's store", false, newStandbyModel(earlierCopy)},
		{"not built: the standby has each commit of the old node", true, newStandbyModel(synchronousCopy)},
	}
}

func main() {
	pattern := flag.String("run", "", "regular expression that selects cases by name")
	flag.Parse()
	selector, exitCode := regexp.MustCompile(*pattern), 0
	for _, c := range listCases() {
		if !selector.MatchString(c.name) {
			continue
		}
		r := c.findCounterexample()
		if r.trace == nil {
			fmt.Printf("%s\n    safe in %d states\n", c.name, r.stateCount)
		} else {
			fmt.Printf("%s\n    UNSAFE: %s\n", c.name, strings.Join(r.trace, "; "))
		}
		if isSafe := r.trace == nil && r.hasMovedDuty; isSafe != c.isExpectedSafe || r.trace == nil && !isSafe {
			fmt.Printf("    UNEXPECTED: expected safe to be %t, and a firing at the new node\n", c.isExpectedSafe)
			exitCode = 1
		}
	}
	os.Exit(exitCode)
}
