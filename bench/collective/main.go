//go:build linux

// Command collective shows where the time goes in a run of the whole collective, on one machine or many, with one node
// or three replicas per operator. It also compares what each signer received with the chain. See docs/benchmarks.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"bifrost.internal/dutyd/internal/fatal"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/runner"
	"bifrost.internal/dutyd/internal/sim/runner/placement"
)

const usage = `Usage:
  collective run [FLAGS] SCENARIO [KEY=VALUE...]   run one shard, as dutysim run does
  collective report DIRECTORY                      print the tables of the shards' output under DIRECTORY`

func main() {
	switch arguments := os.Args[1:]; {
	case len(arguments) > 1 && arguments[0] == "run":
		fatal.ExitOnError(runShard(arguments[1:]))
	case len(arguments) == 2 && arguments[0] == "report":
		fatal.ExitOnError(printReport(arguments[1]))
	default:
		fmt.Fprintln(os.Stderr, usage)
		os.Exit(2)
	}
}

func runShard(arguments []string) (err error) {
	options := &runner.Options{Progress: os.Stdout, Sharding: &runner.Sharding{}}
	shards, local := &options.Sharding.Shards, []placement.Address{{Host: "127.0.0.1", Port: 10000}}
	flags := flag.NewFlagSet("run", flag.ExitOnError)
	isReplicated := flags.Bool("replicas", false, "run three replicas and a gateway per operator")
	startTime := flags.Int64("start-time", time.Now().Unix()+5, "Unix second at which all shards launch their operators")
	flags.Func("shard", "this shard's `HOST:BASE_PORT` (default 127.0.0.1:10000)", newAddressParser(&local))
	flags.Func("operator-shards", "shards that run nodes (default: this shard)", newAddressParser(&shards.Operators))
	flags.Func("observer-shards", "shards that run gateways and clients", newAddressParser(&shards.Observers))
	flags.Func("upstream-shards", "shards that run beacon nodes", newAddressParser(&shards.Upstreams))
	flags.StringVar(&options.OutputDirectory, "output-dir", "bin/collective", "directory for the history and the samples")
	flags.StringVar(&options.StateDirectory, "state-dir", "bin/collective-state",
		"directory for data directories and logs")
	flags.StringVar(&options.SimulatorPath, "dutysim", "bin/dutysim", "dutysim executable")
	flags.StringVar(&options.DaemonPath, "dutyd", "", "dutyd executable (default: beside dutysim)")
	flags.StringVar(&options.AuthTokenPath, "auth-token-file", "", "file with the daemons' bearer token")
	_ = flags.Parse(arguments) // It exits at an error.
	if flags.NArg() == 0 {
		return fmt.Errorf("SCENARIO is missing\n%s", usage)
	}
	overrides := flags.Args()[1:]
	if len(shards.Operators) > 0 {
		overrides = append(overrides, fmt.Sprint("topology.machine_count=", len(shards.Operators)))
	}
	scenario, err := plan.Load(flags.Arg(0), overrides...)
	if err != nil {
		return err
	}
	for len(shards.Operators) < scenario.Topology.MachineCount {
		shards.Operators = append(shards.Operators, local[0])
	}
	options.Plan, err = expandPlan(scenario, *isReplicated)
	if err != nil {
		return err
	}
	options.Sharding.Local, options.Sharding.LaunchTime = local[0], time.Unix(*startTime, 0)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	samples := &shardSamples{}
	var group errgroup.Group
	group.Go(func() error { return samples.sampleMachine(ctx, options) })
	group.Go(func() error { return samples.scrapeNodes(ctx, options) })
	group.Go(func() error { defer stop(); return runner.Run(ctx, options) })
	if err := group.Wait(); err != nil {
		return err
	}
	if err := samples.readLogs(options); err != nil {
		return err
	}
	return samples.writeFile(filepath.Join(options.GetHistoryDirectory(), samplesFileName))
}

func expandPlan(scenario *plan.Scenario, isReplicated bool) (*plan.Plan, error) {
	expanded, err := plan.Expand(scenario)
	if err == nil && isReplicated {
		expanded.ReplicateOperators()
	}
	return expanded, err
}

func newAddressParser(addresses *[]placement.Address) func(string) error {
	return func(list string) error {
		*addresses = nil
		for text := range strings.SplitSeq(list, ",") {
			address, err := placement.ParseAddress(text)
			if err != nil {
				return err
			}
			*addresses = append(*addresses, address)
		}
		return nil
	}
}
