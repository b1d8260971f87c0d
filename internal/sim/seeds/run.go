package main

import (
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"bifrost.internal/dutyd/internal/sim/deterministic"
	"bifrost.internal/dutyd/internal/sim/plan"
)

// maxListedPlanCount limits the plans that are named for one failure.
const maxListedPlanCount = 12

func (s *source) newRunCommand() *cobra.Command {
	var firstSeed, seedCount uint64
	var messageCount int
	var stopsAtFailure bool
	var totalsPath string
	command := &cobra.Command{
		Use: "run [PLAN...]", Short: "Run the plans, or a range of seeds, on GOMAXPROCS cores and print totals",
	}
	command.Flags().Uint64Var(&firstSeed, "first", 1, "first seed of the range")
	command.Flags().Uint64Var(&seedCount, "count", 100, "number of seeds in the range")
	command.Flags().IntVar(&messageCount, "messages", 0,
		"number of messages to print per plan and failure (default 3 for named plans)")
	command.Flags().BoolVar(&stopsAtFailure, "fail-fast", false, "stop at the first plan that fails")
	command.Flags().StringVar(&totalsPath, "totals-file", os.DevNull, "file for one CSV row of totals per plan")
	command.RunE = func(command *cobra.Command, names []string) error {
		if len(names) == 0 {
			for offset := range seedCount {
				names = append(names, strconv.FormatUint(firstSeed+offset, 10))
			}
		} else if !command.Flags().Changed("messages") {
			messageCount = 3
		}
		totalsFile, err := os.Create(totalsPath)
		if err != nil {
			return err
		}
		defer totalsFile.Close()
		// WriteAll flushes, so an interrupted run keeps its rows.
		totalsWriter := csv.NewWriter(totalsFile)
		writeErr := totalsWriter.WriteAll([][]string{formatHeader()})
		sums := make([]int, len(figures))
		output, counts, failedPlans := command.OutOrStdout(), map[string]int{}, map[string][]string{}
		deterministic.RunBatch(len(names), func(index int) (*plan.Scenario, error) {
			return s.loadScenario(names[index])
		}, func(index int, outcome *deterministic.Outcome) bool {
			addCounts(counts, outcome)
			writeErr = cmp.Or(writeErr, totalsWriter.WriteAll([][]string{formatRow(names[index], outcome)}))
			for column, value := range listFigures(outcome) {
				sums[column] += value
			}
			for _, failure := range outcome.ListFailures() {
				failedPlans[failure] = append(failedPlans[failure], names[index])
			}
			writeFailures(output, names[index], outcome, messageCount)
			return !stopsAtFailure || len(failedPlans) == 0
		})
		writeTotals(output, counts, failedPlans)
		fmt.Fprintln(output, "totals:")
		for index, column := range figures {
			fmt.Fprintf(output, "%12d  %s\n", sums[index], column.name)
		}
		if writeErr == nil && len(failedPlans) > 0 {
			return fmt.Errorf("%d of %d plans failed", counts["plans that failed"], counts["plans"])
		}
		return writeErr
	}
	return command
}

func writeFailures(output io.Writer, name string, outcome *deterministic.Outcome, limit int) {
	if failures := outcome.ListFailures(); len(failures) > 0 {
		fmt.Fprintf(output, "%s failed: %s\n", name, strings.Join(failures, " "))
	}
	if outcome.Err != nil {
		fmt.Fprintf(output, "%s: %v\n", name, outcome.Err)
		return
	}
	counts := map[string]int{}
	for _, violation := range outcome.Report.Violations {
		if counts[violation.Rule]++; counts[violation.Rule] <= limit {
			fmt.Fprintf(output, "%s: %s/%s: %s, slot %d: %s\n",
				name, violation.Promise, violation.Rule, violation.Operator, violation.Slot, violation.Message)
		}
	}
}

func addCounts(totals map[string]int, outcome *deterministic.Outcome) {
	add := func(prefix string, counts map[string]int) {
		for name, count := range counts {
			totals[prefix+name] += count
		}
	}
	add("", map[string]int{"plans": 1, "plans that failed": min(len(outcome.ListFailures()), 1)})
	if result := outcome.Report; result != nil {
		add("", map[string]int{
			"slots": int(outcome.Scenario.SlotCount), "firings": result.FiringCount,
			"firings required": result.RequiredFiringCount, "avoidable loss": result.AvoidableLossCount,
		})
		add("avoidable loss: ", result.AvoidableLoss)
		add("", map[string]int{
			"plans with a known bug":                     min(len(result.KnownBugs), 1),
			"firings under another root while unsettled": result.UnsettledWrongFiringCount,
		})
		add("", map[string]int{"repeats after an unannounced standby": result.UnannouncedStandbyRepeatCount})
		add("known bug: ", result.KnownBugs)
		if gateway := result.Gateway; gateway != nil {
			add("gateway: ", map[string]int{"performed": gateway.PerformedDutyCount, "required": gateway.RequiredDutyCount})
			add("gateway: lost: ", gateway.LostDuties)
		}
		add("missed: ", result.MissedFirings)
		for promise, counts := range result.ViolationCounts {
			add(fmt.Sprintf("violations: %s/", promise), counts)
		}
	}
}

func writeTotals(output io.Writer, counts map[string]int, failedPlans map[string][]string) {
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		fmt.Fprintf(output, "%12d  %s\n", counts[name], name)
	}
	for _, failure := range slices.Sorted(maps.Keys(failedPlans)) {
		names := failedPlans[failure]
		slices.SortFunc(names, func(a, b string) int {
			return cmp.Or(len(a)-len(b), cmp.Compare(a, b))
		}) // Seeds in numeric order.
		fmt.Fprintf(output, "%s in %d plans: %v\n", failure, len(names), names[:min(len(names), maxListedPlanCount)])
	}
}
