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

const maxPrintedFaults = 12

// FormatSummary returns the verdict and the main figures as text for a terminal.
func (r *Report) FormatSummary() string {
	var text strings.Builder
	fmt.Fprintf(&text, "\n%q, seed %d: %s validators in %s clusters on %s operators, %d slots\n\n",
		r.Scenario, r.Seed, formatCount(r.ValidatorCount), formatCount(r.ClusterCount), formatCount(r.OperatorCount), r.SlotCount)
	fmt.Fprintf(&text, "avoidable loss: %s of %s required firings (budget %s): %s\n",
		formatCount(r.AvoidableLossCount), formatCount(r.RequiredFiringCount), formatCount(r.AvoidableLossBudget), formatCounts(r.AvoidableLoss))
	fmt.Fprintf(&text, "missed firings: %s\n", formatCounts(r.MissedFirings))
	fmt.Fprintf(&text, "duties without a quorum although three processes ran: %s of %s\n", formatCount(r.DutiesWithoutQuorumWithThreeProcesses), formatCount(r.DutyCount))
	fmt.Fprintf(&text, "duties without a quorum: avoidable %s; exempt: %s\n", formatCount(r.DutiesWithoutQuorum), formatCounts(r.ExemptDuties))
	fmt.Fprintf(&text, "firings under another root while unsettled: %s; attestations moved to a past slot: %s\n", formatCount(r.UnsettledWrongFiringCount), formatCount(r.AttestationsMovedToPast))
	fmt.Fprintf(&text, "unresolved while settled: %s of %s queries, about %s s per operator\n\n",
		formatCount(r.UnresolvedWhileSettled.UnresolvedCount), formatCount(r.UnresolvedWhileSettled.QueryCount), formatNumber(r.UnresolvedWhileSettled.SecondsPerOperator))
	r.writeFaultTable(&text)
	r.writeLagTable(&text)
	text.WriteByte('\n')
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

// writeFaultTable lists the faults with the slowest recoveries.
func (r *Report) writeFaultTable(text *strings.Builder) {
	if len(r.Faults) == 0 {
		return
	}
	faults := slices.Clone(r.Faults)
	slices.SortStableFunc(faults, func(a, b Fault) int {
		return cmp.Compare(*cmp.Or(b.FullFiringMS, new(-1.0)), *cmp.Or(a.FullFiringMS, new(-1.0)))
	})
	fmt.Fprintf(text, "%22s%10s%10s  fault\n", "end to full firing, ms", "missed", "end, s")
	for _, fault := range faults[:min(len(faults), maxPrintedFaults)] {
		recovery := "not reached"
		if fault.FullFiringMS != nil {
			recovery = formatNumber(*fault.FullFiringMS)
		}
		fmt.Fprintf(text, "%22s%10s%10s  %s\n", recovery, formatCount(fault.MissedFiringCount), formatNumber(fault.EndS), fault.Description)
	}
	if len(faults) > maxPrintedFaults {
		fmt.Fprintf(text, "%44s%d more in %s\n", "", len(faults)-maxPrintedFaults, JSONFileName)
	}
	text.WriteByte('\n')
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
