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
	"bifrost.internal/dutyd/internal/sim/report"
)

// figure is a number of one plan that `run` sums and `compare` compares.
type figure struct {
	name     string
	getValue func(*report.Report) int
}

var figures = []figure{
	{"canonical firings", func(r *report.Report) int { return r.Totals.CanonicalFiringCount }},
	{"firings under another root", func(r *report.Report) int { return r.Totals.OtherRootFiringCount }},
	{"stale answers", func(r *report.Report) int { return r.Totals.StaleAnswerCount }},
	{"firings before their slot", func(r *report.Report) int { return r.Totals.EarlyFiringCount }},
	{"firings after their slot", func(r *report.Report) int { return r.Totals.LateFiringCount }},
	{"upstream requests", func(r *report.Report) int { return int(r.UpstreamRequests.TotalCount) }},
	{"plans that failed", func(r *report.Report) int { return min(r.ViolationCount, 1) }},
	{"plans with a wrong firing or answer", func(r *report.Report) int {
		return countPlan(r, "wrong_root", "orphaned_definition", "wrong_definition", "unlisted_validator",
			"stale_answer", "wrong_answer", "fired_without_quorum", "answer_without_quorum")
	}},
	{"plans with a repeat", func(r *report.Report) int {
		return countPlan(r, "fired_twice", "performed_twice", "slot_repeated")
	}},
	{"plans with a lost record", func(r *report.Report) int {
		return countPlan(r, "delivered_not_stored", "stored_not_delivered")
	}},
	{"plans with early firings", func(r *report.Report) int { return min(r.Totals.EarlyFiringCount, 1) }},
	{"plans with late firings", func(r *report.Report) int { return min(r.Totals.LateFiringCount, 1) }},
}

// countPlan returns 1 if the report has a violation of one of rules, and otherwise 0.
func countPlan(r *report.Report, rules ...string) int {
	for _, counts := range r.ViolationCounts {
		if slices.ContainsFunc(rules, func(rule string) bool { return counts[rule] > 0 }) {
			return 1
		}
	}
	return 0
}

// listFigures returns the value of each element of figures. A plan that ended with an error counts only as failed.
func listFigures(outcome *deterministic.Outcome) (values []int) {
	result := cmp.Or(outcome.Report, &report.Report{ViolationCount: 1})
	for _, column := range figures {
		values = append(values, column.getValue(result))
	}
	return values
}

// A totals file is CSV. Its columns are the plan's name, the figures and the plan's failures.
func formatHeader() []string {
	fields := []string{"plan"}
	for _, column := range figures {
		fields = append(fields, column.name)
	}
	return append(fields, "failures")
}

func formatRow(name string, outcome *deterministic.Outcome) []string {
	fields := []string{name}
	for _, value := range listFigures(outcome) {
		fields = append(fields, strconv.Itoa(value))
	}
	return append(fields, strings.Join(outcome.ListFailures(), " "))
}

// readTotalsFile returns the figures of each plan.
func readTotalsFile(path string) (map[string][]int, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	rows, err := csv.NewReader(strings.NewReader(string(content))).ReadAll()
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(rows) == 0 || !slices.Equal(rows[0], formatHeader()) {
		return nil, fmt.Errorf("%s does not start with the header %q", path, strings.Join(formatHeader(), ","))
	}
	plans := map[string][]int{}
	for _, row := range rows[1:] {
		values := make([]int, len(figures))
		for index := range values {
			if values[index], err = strconv.Atoi(row[index+1]); err != nil {
				return nil, fmt.Errorf("%s, plan %s: %w", path, row[0], err)
			}
		}
		plans[row[0]] = values
	}
	return plans, nil
}

func newCompareCommand() *cobra.Command {
	return &cobra.Command{
		Use: "compare BEFORE AFTER", Short: "Compare two files of run --totals-file on the plans that both have",
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, paths []string) error {
			before, err := readTotalsFile(paths[0])
			if err != nil {
				return err
			}
			after, err := readTotalsFile(paths[1])
			if err != nil {
				return err
			}
			writeComparison(command.OutOrStdout(), before, after)
			return nil
		},
	}
}

// writeComparison prints each figure's sums, and the plans in which it rose and fell most.
func writeComparison(output io.Writer, before, after map[string][]int) {
	const listedPlanCount = 4
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(before)), func(name string) bool { return after[name] == nil })
	fmt.Fprintf(output, "%d plans are in both files\n%12s%12s\n", len(names), "before", "after")
	for index, column := range figures {
		getChange := func(name string) int { return after[name][index] - before[name][index] }
		slices.SortStableFunc(names, func(a, b string) int { return cmp.Compare(getChange(a), getChange(b)) })
		var sumBefore, sumAfter int
		var lower, higher []string
		for _, name := range names {
			sumBefore += before[name][index]
			sumAfter += after[name][index]
			if change := getChange(name); change < 0 {
				lower = append(lower, fmt.Sprintf("%s:%+d", name, change))
			} else if change > 0 {
				higher = append(higher, fmt.Sprintf("%s:%+d", name, change))
			}
		}
		slices.Reverse(higher)
		fmt.Fprintf(output, "%12d%12d  %s; lower in %d %v, higher in %d %v\n", sumBefore, sumAfter, column.name,
			len(lower), lower[:min(len(lower), listedPlanCount)], len(higher), higher[:min(len(higher), listedPlanCount)])
	}
}
