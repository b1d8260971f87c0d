//go:build linux

// Command bench measures dutyd through its library, HTTP API, event stream and CLI, and checks every answer against
// the simulated chain. Each case runs in processes of its own. See docs/benchmarks.md.
package main

import (
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"regexp"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"bifrost.internal/dutyd/internal/fatal"
)

// smokeDivisor divides validator counts and request rates in smoke mode.
const smokeDivisor = 50

type options struct {
	casePattern   *regexp.Regexp
	parallelCount int
	isSmoke       bool
	isBusyHost    bool
	template      instance
}

func main() {
	log.SetFlags(0)
	if role := os.Getenv(roleVariable); role != "" {
		runRole(role)
		return
	}
	o := options{casePattern: regexp.MustCompile("")}
	flag.TextVar(o.casePattern, "cases", o.casePattern, "regular `expression` that selects cases by name")
	flag.IntVar(&o.parallelCount, "parallel", runtime.NumCPU(), "number of instances that run side by side")
	flag.BoolVar(&o.isSmoke, "smoke", false, "run each case once, briefly and at 1/50 of its size")
	flag.IntVar(&o.template.SlotCount, "slots", 128, "number of measured slots; use whole epochs of 32 for CPU figures")
	flag.StringVar(&o.template.Binary, "dutyd", "bin/dutyd", "`path` of the daemon")
	flag.StringVar(&o.template.Directory, "directory", os.TempDir(), "`path` of a directory on the disk to measure")
	flag.StringVar(&o.template.NodeCPUs, "node-cpus", "",
		"`list` of processors to which taskset pins each daemon and floor; use it with one case at a time")
	flag.StringVar(&o.template.PhasePattern, "phases", "",
		"regular `expression` that selects the phases of the peak, overload and beacon-load cases, or a survey's commands")
	flag.BoolVar(&o.isBusyHost, "busy-host", false,
		"run only the host cases, which have 12 s slots and load this machine's disk, memory and processors")
	flag.DurationVar(&o.template.CommitLead, "commit-lead", 0, "the daemon's --commit-lead in the host cases")
	flag.StringVar(&o.template.NeighborCgroup, "neighbor-cgroup", "",
		"`path` of an existing cgroup for the load of the host cases")
	flag.Parse()
	o.template.ProcessorCount = nodeProcessorCount
	o.template.Divisor = 1
	if o.isSmoke {
		o.template.Divisor, o.template.SlotCount = smokeDivisor, minSlotCount
	}
	if o.template.SlotCount < minSlotCount {
		log.Fatalf("-slots is %d, the minimum is %d", o.template.SlotCount, minSlotCount)
	}
	results := &sampleSet{}
	err := o.runSelectedCases(results)
	if err == nil && len(results.series) == 0 {
		log.Fatalf("-cases %q selects no case", o.casePattern)
	}
	fatal.ExitOnError(errors.Join(results.printTable(os.Stdout), err))
}

func (o *options) runSelectedCases(results *sampleSet) error {
	if o.isBusyHost {
		return o.runCases(listBusyHostCases(), o.getExclusiveParallelCount(), results)
	}
	// Burst cases saturate the disk, so they do not run beside the cases that measure firings.
	return errors.Join(o.runCases(listSteadyCases(), o.parallelCount, results),
		o.runCases(listBurstCases(), o.parallelCount, results),
		o.runCases(slices.Concat(listExclusiveCases(), listFetchCases()), o.getExclusiveParallelCount(), results))
}

// getExclusiveParallelCount lets the cases of a smoke run, which measures nothing, run side by side.
func (o *options) getExclusiveParallelCount() int {
	if o.isSmoke {
		return o.parallelCount
	}
	return 1
}

// runCases runs all instances of the selected cases, and returns the errors of those that failed.
func (o *options) runCases(cases []benchmarkCase, parallelCount int, results *sampleSet) error {
	var instances []instance
	for _, c := range cases {
		for index := range c.instanceCount {
			if o.casePattern.MatchString(c.name) && (index == 0 || !o.isSmoke) {
				next := o.template
				next.CaseName, next.ValidatorCount = c.name, max(meanClusterSize, c.validatorCount/next.Divisor)
				instances = append(instances, next)
			}
		}
	}
	var group errgroup.Group
	group.SetLimit(max(1, parallelCount))
	errs := make([]error, len(instances))
	for index, next := range instances {
		next.Index, next.Phase = index, (firingSpacing * time.Duration(index) / time.Duration(len(instances))).Truncate(
			time.Millisecond,
		)
		group.Go(func() error {
			errs[index] = runWorker(next, results)
			return nil
		})
	}
	return errors.Join(group.Wait(), errors.Join(errs...))
}

func runWorker(i instance, results *sampleSet) error {
	i.Directory = fatal.RequireValue(os.MkdirTemp(i.Directory, "dutyd-bench-"))
	defer os.RemoveAll(i.Directory)
	if err := results.collectSamples(i.CaseName+"\t", workerRole, i); err != nil {
		return fmt.Errorf("case %s: %w", i.CaseName, err)
	}
	return nil
}
