package deterministic

import (
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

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

// RunBatch runs the scenarios that getScenario returns for 0 to count-1 on all cores, and passes each outcome to visit
// as soon as its run ends, one at a time. Once visit returns false, no further run starts.
func RunBatch(
	count int, getScenario func(index int) (*plan.Scenario, error), visit func(index int, outcome *Outcome) bool,
) {
	var group errgroup.Group
	var mutex sync.Mutex
	var isStopped atomic.Bool
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := 0; index < count && !isStopped.Load(); index++ {
		group.Go(func() error {
			var outcome Outcome
			outcome.Scenario, outcome.Err = getScenario(index)
			if outcome.Err == nil {
				outcome.Report, outcome.Err = Run(outcome.Scenario, Options{})
			}
			mutex.Lock()
			defer mutex.Unlock()
			isStopped.CompareAndSwap(false, !visit(index, &outcome))
			return nil
		})
	}
	_ = group.Wait() // Errors are in the outcomes.
}
