package display

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"bifrost.internal/dutyd/duty"
)

// maxSeparateDuties is the number of duties up to which each has its own row.
const maxSeparateDuties = 40

// These maps explain a reason once, below the table.
var (
	firingNotes = map[duty.Reason]string{
		duty.ReasonNoRecord: "the validator or, by a reorg, the duty can have come to this node later, or the record is lost",
	}
	chainNotes = map[duty.Reason]string{
		duty.ReasonCandidate:        "the duty fires for every candidate, and no block says who has aggregated",
		duty.ReasonUnresolved:       "the node has not learned which validators have this duty",
		duty.ReasonStateUnavailable: "no beacon node serves a state with this slot's committees; an archive node does",
		duty.ReasonBlockUnavailable: "the beacon nodes lack blocks after this slot, or a reorg happened during the read",
		duty.ReasonUpstreamError:    "no beacon node on the winning branch gave a valid answer within 10 s; see the log",
		duty.ReasonEmptySlot:        "the message needs a block in a slot that has none",
		duty.ReasonOrphansUnknown:   "it may have been in an orphaned block that this process cannot read or has not seen",
		duty.ReasonNoQuorum:         "no replica has answered for this duty, or they disagree",
	}
	deliveryNotes = map[duty.Reason]string{
		duty.ReasonRestart:      "deliveries are kept in memory, and this process started later",
		duty.ReasonPruned:       "newer deliveries have replaced some of this slot's",
		duty.ReasonDisconnected: "a stream began or ended among this slot's events, or has not reached the duty",
	}
)

// FormatExplanation returns one row per duty, or per group of equal outcomes if there are many.
func FormatExplanation(explanation duty.Explanation) string {
	text := fmt.Sprintf("Slot %d began at %s.", explanation.Slot, formatTime(explanation.SlotStart))
	if !explanation.Head.Root.IsZero() {
		text += fmt.Sprintf(" The chain's head is at slot %d.", explanation.Head.Slot)
	}
	if count := explanation.OmittedReplicaCount; count > 0 {
		text += fmt.Sprintf("\nThe answers of %d of the replicas are missing.", count)
	}
	switch {
	case explanation.Incomplete != "":
		text += fmt.Sprintf("\nIts records are incomplete (%s), so there may have been other duties.", explanation.Incomplete)
	case len(explanation.Duties) == 0:
		text += "\nThis node has no record of a duty of the selected validators in it."
	}
	if len(explanation.Duties) == 0 {
		return text + "\n"
	}
	rows := listDutyRows(&explanation)
	if len(explanation.Duties) > maxSeparateDuties {
		rows = listGroupRows(&explanation)
	}
	return text + "\n\n" + formatTable(rows) + formatNotes(explanation.Duties)
}

func listDutyRows(explanation *duty.Explanation) [][]string {
	rows := [][]string{{"TYPE", "VALIDATOR", "CLUSTER", "FIRING", "DELIVERY", "CHAIN"}}
	for _, outcome := range explanation.Duties {
		firing := formatFiring(&outcome)
		if firedAt := outcome.Firing.FiredAt; !firedAt.IsZero() {
			firing += fmt.Sprintf(" at %+.3fs", firedAt.Sub(explanation.SlotStart).Seconds())
		}
		rows = append(rows, []string{
			outcome.Type.String(), formatIndices(listValidator(&outcome)), cmp.Or(outcome.Cluster, "-"),
			firing + formatReplicas(&outcome), formatSubscribers(&outcome.Delivery), formatChain(&outcome.Chain),
		})
	}
	return rows
}

// listGroupRows omits the subscribers' names, because each cluster can have its own.
func listGroupRows(explanation *duty.Explanation) [][]string {
	var groups [][4]string
	validators := map[[4]string][]duty.ValidatorIndex{}
	for _, outcome := range explanation.Duties {
		group := [4]string{
			outcome.Type.String(), formatFiring(&outcome) + formatReplicas(&outcome),
			cmp.Or(formatOutcome(outcome.Delivery.Status, outcome.Delivery.Reason), "-"), formatChain(&outcome.Chain),
		}
		if _, exists := validators[group]; !exists {
			groups = append(groups, group)
		}
		validators[group] = append(validators[group], listValidator(&outcome)...)
	}
	rows := [][]string{{"TYPE", "VALIDATORS", "FIRING", "DELIVERY", "CHAIN"}}
	for _, group := range groups {
		rows = append(rows, []string{group[0], formatIndices(validators[group]), group[1], group[2], group[3]})
	}
	return rows
}

func listValidator(outcome *duty.Outcome) []duty.ValidatorIndex {
	if outcome.Validator == nil {
		return nil
	}
	return []duty.ValidatorIndex{*outcome.Validator}
}

func formatFiring(outcome *duty.Outcome) string {
	if outcome.Firing.Status == duty.Fired && outcome.Firing.Late {
		return "fired late"
	}
	return formatOutcome(outcome.Firing.Status, outcome.Firing.Reason)
}

// formatReplicas names the replicas whose firing differs from the gateway's, or is missed for a reason of their own.
func formatReplicas(outcome *duty.Outcome) (text string) {
	for _, replica := range outcome.Replicas {
		if replica.Status != outcome.Firing.Status || replica.Reason != outcome.Firing.Reason {
			text += fmt.Sprintf("; %s on %s", formatOutcome(replica.Status, replica.Reason), replica.Name)
		}
	}
	return text
}

func formatSubscribers(delivery *duty.DeliveryOutcome) string {
	var parts []string
	var status duty.Status
	if len(delivery.Subscribers) == 0 || delivery.Status == duty.Unknown {
		parts = append(parts, cmp.Or(formatOutcome(delivery.Status, delivery.Reason), "-"))
	}
	for _, subscriber := range delivery.Subscribers {
		if subscriber.Status == status {
			parts[len(parts)-1] += ", " + subscriber.Name
		} else {
			status = subscriber.Status
			parts = append(parts, fmt.Sprintf("%s: %s", status, subscriber.Name))
		}
	}
	if delivery.OmittedCount > 0 {
		parts = append(parts, fmt.Sprintf("%d more", delivery.OmittedCount))
	}
	return strings.Join(parts, "; ")
}

func formatChain(chain *duty.ChainOutcome) string {
	text := formatOutcome(chain.Status, chain.Reason)
	switch chain.Status {
	case duty.Included:
		text += fmt.Sprintf(" in slot %d", chain.Block.Slot)
	case duty.Orphaned:
		text += fmt.Sprintf(" block %s of slot %d", abbreviateRoot(chain.Block.Root), chain.Block.Slot)
	case duty.Pending:
		text += fmt.Sprintf(" until slot %d", chain.LastSlot)
	}
	if chain.Finalized {
		text += ", finalized"
	}
	return text
}

func formatNotes(outcomes []duty.Outcome) string {
	var notes []string
	addNote := func(reason duty.Reason, texts map[duty.Reason]string) {
		if note := string(reason) + ": " + texts[reason] + ".\n"; texts[reason] != "" && !slices.Contains(notes, note) {
			notes = append(notes, note)
		}
	}
	for index := range outcomes {
		addNote(outcomes[index].Firing.Reason, firingNotes)
		addNote(outcomes[index].Delivery.Reason, deliveryNotes)
		addNote(outcomes[index].Chain.Reason, chainNotes)
	}
	if len(notes) == 0 {
		return ""
	}
	return "\n" + strings.Join(notes, "")
}
