package main

import (
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/runner"
	"bifrost.internal/dutyd/internal/sim/runner/placement"
	"bifrost.internal/dutyd/scenarios"
)

type runFlags struct {
	options   runner.Options
	seed      uint64
	overrides []string

	shard                                          string
	operatorShards, observerShards, upstreamShards []string
	startUnixTime                                  int64
}

func newRunCommand() *cobra.Command {
	values := &runFlags{}
	command := &cobra.Command{
		Use:   "run [SCENARIO]",
		Short: "Run a scenario on real dutyd processes and check the guarantees",
		Long: "Run a scenario on real dutyd processes and check the guarantees.\n\n" +
			"SCENARIO is a YAML file or one of these names (default demo):\n  " + strings.Join(scenarios.ListNames(), "\n  "),
		Example: "  dutysim run chaos --seed 7\n  dutysim run soak --set slot_count=90",
		Args:    cobra.MaximumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return values.runScenario(command, append(arguments, "demo")[0])
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.Uint64Var(&values.seed, "seed", 0,
		"seed of the topology, clocks, chain and random faults (default: the scenario's, else 1)")
	flags.StringArrayVar(&values.overrides, "set", nil,
		"override a scenario key, as `KEY=VALUE` with a YAML value; repeatable")
	flags.StringVar(&values.options.OutputDirectory, "output-dir", "dutysim-output",
		"directory for the history and the reports")
	flags.StringVar(&values.options.StateDirectory, "state-dir", "",
		"directory for data directories and logs (default: state in --output-dir)")
	flags.StringVar(&values.options.DaemonPath, "dutyd", "", "dutyd executable (default: beside dutysim, or else on PATH)")
	flags.StringVar(&values.options.PreviousDaemonPath, "upgrade-from", "",
		"dutyd executable that each operator runs until its first terminate fault")
	flags.StringVar(&values.shard, "shard", "", "run only the shard with this `HOST:BASE_PORT`, without checking")
	flags.StringSliceVar(&values.operatorShards, "operator-shards", nil,
		"shards that run operators, one per machine of the topology")
	flags.StringSliceVar(&values.observerShards, "observer-shards", nil,
		"shards that run subscribers and queries (default: the operator shards)")
	flags.StringSliceVar(&values.upstreamShards, "upstream-shards", nil,
		"shards that run beacon nodes and time servers (default: the observer shards)")
	flags.Int64Var(&values.startUnixTime, "start-time", 0, "Unix second at which all shards launch their operators")
	flags.StringVar(&values.options.AuthTokenPath, "auth-token-file", "",
		"file with the daemons' bearer token; required for non-loopback shards")
	command.MarkFlagsRequiredTogether("shard", "operator-shards", "start-time")
	return command
}

func (f *runFlags) runScenario(command *cobra.Command, source string) (err error) {
	options := &f.options
	options.Progress = command.OutOrStdout()
	options.SimulatorPath, err = os.Executable()
	if err != nil {
		return err
	}
	options.Sharding, err = f.parseSharding()
	if err != nil {
		return err
	}
	options.Plan, err = f.loadPlan(source, command.Flags().Changed("seed"))
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM)
	err = runner.Run(ctx, options)
	stop()
	if err != nil {
		return err
	}
	if options.Sharding != nil {
		fmt.Fprintf(options.Progress, "Wrote %s. Pass the directories of all shards to `dutysim check`.\n",
			options.GetHistoryDirectory())
		return nil
	}
	return checkHistories(options.Progress, []string{options.GetHistoryDirectory()}, options.OutputDirectory)
}

func (f *runFlags) loadPlan(source string, hasSeed bool) (*plan.Plan, error) {
	var overrides []string
	if f.shard != "" {
		overrides = []string{fmt.Sprintf("topology.machine_count=%d", len(f.operatorShards))}
	}
	loaded, err := plan.Load(source, append(overrides, f.overrides...)...)
	if err != nil {
		return nil, err
	}
	if hasSeed {
		loaded.Seed = f.seed
	}
	return plan.Expand(loaded)
}

// parseSharding returns nil for a run on one machine.
func (f *runFlags) parseSharding() (*runner.Sharding, error) {
	if f.shard == "" {
		if len(f.operatorShards)+len(f.observerShards)+len(f.upstreamShards) > 0 {
			return nil, errors.New("--operator-shards, --observer-shards and --upstream-shards require --shard")
		}
		return nil, nil
	}
	var errs []error
	parseAddresses := func(texts ...string) (addresses []placement.Address) {
		for _, text := range texts {
			address, err := placement.ParseAddress(text)
			addresses, errs = append(addresses, address), append(errs, err)
		}
		return addresses
	}
	sharding := &runner.Sharding{
		Local:      parseAddresses(f.shard)[0],
		LaunchTime: time.Unix(f.startUnixTime, 0),
		Shards: placement.Shards{
			Operators: parseAddresses(f.operatorShards...),
			Observers: parseAddresses(f.observerShards...),
			Upstreams: parseAddresses(f.upstreamShards...),
		},
	}
	return sharding, errors.Join(errs...)
}
