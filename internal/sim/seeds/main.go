// Command seeds runs, prints, traces and shrinks plans of the deterministic simulation.
package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"bifrost.internal/dutyd/internal/sim/deterministic"
	"bifrost.internal/dutyd/internal/sim/plan"
)

// source selects a scenario by a seed or by the path of a file.
type source struct {
	slotCount uint64
	overrides []string
	// hasWrongClocks adds a large clock step to each operator of a seed.
	hasWrongClocks bool
	hasReplicas    bool
}

// heapBytesPerCore is about five times the live heap of a seed of 1,000 slots. Collecting only at this limit avoids the
// page faults of a heap that shrinks after each run (journal/simulation-speed.md).
const heapBytesPerCore = 192 << 20

func main() {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(heapBytesPerCore * int64(runtime.GOMAXPROCS(0)))
	}
	debug.SetGCPercent(-1)
	var s source
	root := &cobra.Command{
		Use: "seeds", Short: "Run plans in virtual time. A PLAN is a seed or a scenario file.", SilenceUsage: true,
	}
	root.PersistentFlags().Uint64Var(&s.slotCount, "slots", 200, "number of slots of a seed")
	root.PersistentFlags().StringArrayVar(&s.overrides, "set", nil,
		"override a key of the scenario, as in daemon.commit_lead=50ms")
	root.PersistentFlags().BoolVar(&s.hasWrongClocks, "wrong-clocks", false,
		"add a large clock step to each operator of a seed")
	root.PersistentFlags().BoolVar(&s.hasReplicas, "replicas", false,
		"draw a seed's first operator as three replicas and a gateway")
	root.AddCommand(s.newRunCommand(), newCompareCommand())
	root.AddCommand(s.newTraceCommand(), s.newShrinkCommand(), s.newPlanCommand("show", "Print a plan", writeScenario))
	if root.Execute() != nil {
		os.Exit(1)
	}
}

func (s *source) loadScenario(name string) (*plan.Scenario, error) {
	seed, err := strconv.ParseUint(name, 10, 64)
	if err != nil {
		return plan.Load(name, s.overrides...)
	}
	generate := plan.GenerateScenario
	if s.hasReplicas {
		generate = plan.GenerateReplicaScenario
	}
	scenario, err := generate(seed, s.slotCount)
	if err == nil && s.hasWrongClocks {
		scenario, err = plan.AddWrongClocks(scenario)
	}
	if err != nil {
		return nil, err
	}
	return scenario, scenario.ApplyOverrides(s.overrides...)
}

func (s *source) newPlanCommand(name, summary string, run func(io.Writer, *plan.Scenario) error) *cobra.Command {
	return &cobra.Command{Use: name + " PLAN", Short: summary, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			scenario, err := s.loadScenario(arguments[0])
			if err != nil {
				return err
			}
			expanded, err := plan.Expand(scenario)
			if err != nil {
				return err
			}
			output := bufio.NewWriter(command.OutOrStdout())
			return errors.Join(run(output, expanded.GetFixedScenario()), output.Flush())
		}}
}

func writeScenario(output io.Writer, scenario *plan.Scenario) error {
	document, err := scenario.Marshal()
	if err == nil {
		_, err = output.Write(document)
	}
	return err
}

func (s *source) newTraceCommand() *cobra.Command {
	var trace deterministic.Trace
	command := s.newPlanCommand("trace", "Print one operator's inputs and outputs beside the ground truth",
		func(output io.Writer, scenario *plan.Scenario) error {
			trace.Output = output
			_, err := deterministic.Run(scenario, deterministic.Options{Trace: trace})
			return err
		})
	command.Flags().IntVar(&trace.Operator, "operator", 0, "index of the operator")
	command.Flags().Uint64Var((*uint64)(&trace.FirstSlot), "from", 0, "first slot")
	command.Flags().Uint64Var((*uint64)(&trace.LastSlot), "to", 0, "last slot")
	command.Flags().BoolVar(&trace.HasQueries, "queries", false, "also print queries and their answers")
	return command
}

func (s *source) newShrinkCommand() *cobra.Command {
	var failure string
	command := s.newPlanCommand("shrink", "Print a smaller plan with the same failure",
		func(output io.Writer, scenario *plan.Scenario) error {
			outcome := deterministic.Outcome{Scenario: scenario}
			outcome.Report, outcome.Err = deterministic.Run(scenario, deterministic.Options{})
			failures := outcome.ListFailures()
			if len(failures) == 0 || !slices.Contains(failures, cmp.Or(failure, failures[0])) {
				return fmt.Errorf("the plan has the failures %q, expected at least one, and --failure among them", failures)
			}
			failure = cmp.Or(failure, failures[0])
			return writeScenario(output, deterministic.Shrink(deterministic.CropToFailure(&outcome, failure), failure))
		})
	command.Flags().StringVar(&failure, "failure", "", "the failure to keep, such as P5/not_fired (default: the first)")
	return command
}
