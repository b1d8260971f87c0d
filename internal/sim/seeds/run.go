package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"bifrost.internal/dutyd/internal/sim/deterministic"
	"bifrost.internal/dutyd/internal/sim/plan"
)

// maxListedPlanCount limits the plans that are named for one failure.
const maxListedPlanCount = 12

// totals sums the outcomes of a batch.
type totals struct {
	counts map[string]int
	// failedPlans holds the names of the plans by failure.
	failedPlans map[string][]string
}

func (s *source) newRunCommand() *cobra.Command {
	var firstSeed, seedCount uint64
	var messageCount int
	var stopsAtFailure bool
	command := &cobra.Command{Use: "run [PLAN...]", Short: "Run the plans, or a range of seeds, on GOMAXPROCS cores and print totals"}
	command.Flags().Uint64Var(&firstSeed, "first", 1, "first seed of the range")
	command.Flags().Uint64Var(&seedCount, "count", 100, "number of seeds in the range")
	command.Flags().IntVar(&messageCount, "messages", 0, "number of messages to print per plan and failure (default 3 for named plans)")
	command.Flags().BoolVar(&stopsAtFailure, "fail-fast", false, "stop at the first plan that fails")
	command.RunE = func(command *cobra.Command, names []string) error {
		if len(names) == 0 {
			for offset := range seedCount {
				names = append(names, strconv.FormatUint(firstSeed+offset, 10))
			}
		} else if !command.Flags().Changed("messages") {
			messageCount = 3
		}
		sum := totals{counts: map[string]int{}, failedPlans: map[string][]string{}}
		deterministic.RunBatch(len(names), func(index int) (*plan.Scenario, error) { return s.loadScenario(names[index]) }, func(index int, outcome *deterministic.Outcome) bool {
			writeMessages(command.OutOrStdout(), names[index], outcome, messageCount)
			sum.addOutcome(names[index], outcome)
			return !stopsAtFailure || len(sum.failedPlans) == 0
		})
		if sum.writeTotals(command.OutOrStdout()); len(sum.failedPlans) > 0 {
			return fmt.Errorf("%d of %d plans failed", sum.counts["plans that failed"], sum.counts["plans"])
		}
		return nil
	}
	return command
}

func writeMessages(output io.Writer, name string, outcome *deterministic.Outcome, limit int) {
	if failures := outcome.ListFailures(); len(failures) > 0 {
		fmt.Fprintf(output, "%s failed: %s\n", name, strings.Join(failures, " "))
	}
	if outcome.Err != nil {
		if limit > 0 {
			fmt.Fprintf(output, "%s: %v\n", name, outcome.Err)
		}
		return
	}
	counts := map[string]int{}
	for _, violation := range outcome.Report.Violations {
		if counts[violation.Rule]++; counts[violation.Rule] <= limit {
			fmt.Fprintf(output, "%s: %s/%s: %s, slot %d: %s\n", name, violation.Promise, violation.Rule, violation.Operator, violation.Slot, violation.Message)
		}
	}
}

func (t *totals) addOutcome(name string, outcome *deterministic.Outcome) {
	failures := outcome.ListFailures()
	t.counts["plans"]++
	t.counts["plans that failed"] += min(len(failures), 1)
	for _, failure := range failures {
		t.failedPlans[failure] = append(t.failedPlans[failure], name)
	}
	if result := outcome.Report; result != nil {
		t.counts["slots"] += int(outcome.Scenario.SlotCount)
		t.counts["firings"] += result.FiringCount
		t.counts["firings required"] += result.RequiredFiringCount
		t.counts["avoidable loss"] += result.AvoidableLossCount
		t.addCounts("avoidable loss: ", result.AvoidableLoss)
		t.addCounts("missed: ", result.MissedFirings)
		for promise, counts := range result.ViolationCounts {
			t.addCounts(fmt.Sprintf("violations: %s/", promise), counts)
		}
	}
}

func (t *totals) addCounts(prefix string, counts map[string]int) {
	for name, count := range counts {
		t.counts[prefix+name] += count
	}
}

func (t *totals) writeTotals(output io.Writer) {
	for _, name := range slices.Sorted(maps.Keys(t.counts)) {
		fmt.Fprintf(output, "%12d  %s\n", t.counts[name], name)
	}
	for _, failure := range slices.Sorted(maps.Keys(t.failedPlans)) {
		names := t.failedPlans[failure]
		slices.SortFunc(names, func(a, b string) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) }) // Seeds in numeric order.
		fmt.Fprintf(output, "%s in %d plans: %v\n", failure, len(names), names[:min(len(names), maxListedPlanCount)])
	}
}
