package report

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// maxPrintedViolations is the number of violations of one rule that the text summary shows.
const maxPrintedViolations = 3

// FormatSummary returns the verdict and the main figures as text for a terminal.
func (r *Report) FormatSummary() string {
	var text strings.Builder
	fmt.Fprintf(&text, "\n%q, seed %d: %s validators in %s clusters on %s operators, %d slots\n\n",
		r.Scenario, r.Seed, formatCount(r.ValidatorCount), formatCount(r.ClusterCount), formatCount(r.OperatorCount), r.SlotCount)
	r.writeLagTable(&text)
	fmt.Fprintf(&text, "\nduties: %s; without a quorum: %s; exempt: %s\n", formatCount(r.DutyCount), formatCount(r.DutiesWithoutQuorum), formatCounts(r.ExemptDuties))
	if r.AttestationsMovedToPast > 0 {
		fmt.Fprintf(&text, "attestations that a reorg moved to a past slot: %s\n", formatCount(r.AttestationsMovedToPast))
	}
	fmt.Fprintf(&text, "firings missed by one operator: %s; exempt: %s\n\n", formatCount(r.MissedFiringCount), formatCounts(r.ExemptFirings))
	for _, result := range r.listVerdicts() {
		status := "ok"
		if result.ViolationCount > 0 {
			status = "FAIL"
		}
		fmt.Fprintf(&text, "%-4s %-4s %-27s %s\n", status, result.Promise, result.Title, result.Evidence)
	}
	r.writeViolations(&text)
	fmt.Fprintf(&text, "\nviolations: %s\n", formatCount(r.ViolationCount))
	return text.String()
}

func (r *Report) writeLagTable(text *strings.Builder) {
	fmt.Fprintf(text, "%-17s%26s%26s%26s\n%17s%s\n", "lag in ms", "excess", "excess, undisturbed", "quorum", "", strings.Repeat("       p50     p99     max", 3))
	for _, dutyType := range slices.Sorted(maps.Keys(r.ExcessLagMS)) {
		fmt.Fprintf(text, "%-17s", dutyType)
		for _, lag := range []Distribution{r.ExcessLagMS[dutyType], r.UndisturbedExcessLagMS[dutyType], r.QuorumLagMS[dutyType]} {
			fmt.Fprintf(text, "%10s%8s%8s", formatNumber(lag.P50), formatNumber(lag.P99), formatNumber(lag.Max))
		}
		text.WriteByte('\n')
	}
}

func (r *Report) writeViolations(text *strings.Builder) {
	printedCounts := map[string]int{}
	for _, violation := range r.Violations {
		if printedCounts[violation.Rule]++; printedCounts[violation.Rule] == 1 {
			fmt.Fprintf(text, "\n%s %s: %s\n", violation.Promise, violation.Rule, formatCount(r.ViolationCounts[violation.Promise][violation.Rule]))
		}
		if printedCounts[violation.Rule] <= maxPrintedViolations {
			fmt.Fprintf(text, "  slot %d, %s: %s\n", violation.Slot, cmp.Or(violation.Operator, "all operators"), violation.Message)
		}
	}
}

func formatCounts(counts map[string]int) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, name+" "+formatCount(counts[name]))
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}
