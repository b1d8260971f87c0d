package deterministic

import (
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/report"
)

// Outcome is the result of Run for one scenario.
type Outcome struct {
	Scenario *plan.Scenario
	// Report is nil if Err is set.
	Report *report.Report
	Err    error
}

// ListFailures returns the sorted names of the broken rules, such as "P3/stale_answer", or the name of the assertion
// that ended the run, such as "invariant".
func (o *Outcome) ListFailures() (names []string) {
	if o.Err != nil {
		name, _, _ := strings.Cut(o.Err.Error(), ":")
		return []string{name}
	}
	for promise, counts := range o.Report.ViolationCounts {
		for rule := range counts {
			names = append(names, string(promise)+"/"+rule)
		}
	}
	slices.Sort(names)
	return names
}

// RunBatch runs the scenarios that getScenario returns for 0 to count-1 on all cores, and yields their outcomes in order.
func RunBatch(count int, getScenario func(index int) (*plan.Scenario, error)) func(yield func(int, *Outcome) bool) {
	return func(yield func(int, *Outcome) bool) {
		coreCount := runtime.GOMAXPROCS(0)
		// A chunk bounds both the memory and the work that is wasted if the caller stops early.
		for start, chunkSize := 0, 4*coreCount; start < count; start += chunkSize {
			var group errgroup.Group
			group.SetLimit(coreCount)
			outcomes := make([]Outcome, min(chunkSize, count-start))
			for offset := range outcomes {
				group.Go(func() error {
					outcome := &outcomes[offset]
					if outcome.Scenario, outcome.Err = getScenario(start + offset); outcome.Err == nil {
						outcome.Report, outcome.Err = Run(outcome.Scenario, Options{})
					}
					return nil
				})
			}
			_ = group.Wait() // Errors are in the outcomes.
			for offset := range outcomes {
				if !yield(start+offset, &outcomes[offset]) {
					return
				}
			}
		}
	}
}
