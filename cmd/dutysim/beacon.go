package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"bifrost.internal/dutyd/beacontest"
)

type beaconOptions struct {
	config          beacontest.Config
	configPath      string
	listenAddress   string
	genesisUnixTime int64
	startSlot       uint32
}

func newBeaconCommand() *cobra.Command {
	options := &beaconOptions{config: beacontest.Config{Chain: beacontest.NewChainConfig(1, time.Time{}, 40_000)}}
	command := &cobra.Command{
		Use:   "beacon",
		Short: "Serve the Beacon API of a simulated chain",
		Example: `  dutysim beacon --slot-duration 2s --latency-p50 150ms --latency-p99 3s
  curl -d '{"depth": 70}' http://127.0.0.1:5052/admin/reorgs`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.serveNode(command) },
	}
	flags := command.Flags()
	flags.StringVar(&options.listenAddress, "listen", "127.0.0.1:5052", "address to listen on; port 0 selects a free port")
	flags.StringVar(&options.configPath, "config", "",
		"JSON file with the node's configuration, reorgs and faults; its keys override flags")
	flags.Int64Var(&options.genesisUnixTime, "genesis-time", 0,
		"genesis in Unix seconds (default: derived from --start-slot)")
	flags.Uint32Var(&options.startSlot, "start-slot", 96, "slot in progress at start")
	command.MarkFlagsMutuallyExclusive("genesis-time", "start-slot")
	addChainFlags(flags, &options.config.Chain)
	addBeaconNodeFlags(flags, &options.config)
	return command
}

func addChainFlags(flags *pflag.FlagSet, config *beacontest.ChainConfig) {
	flags.Uint64Var(&config.Seed, "seed", config.Seed, "seed of the chain's blocks and duties")
	flags.Uint64Var(&config.ValidatorCount, "validator-count", config.ValidatorCount, "number of validators on the chain")
	flags.DurationVar(&config.SlotDuration, "slot-duration", config.SlotDuration, "duration of a slot")
	flags.Uint64Var(&config.SlotsPerEpoch, "slots-per-epoch", config.SlotsPerEpoch, "number of slots in an epoch")
	flags.Uint64Var((*uint64)(&config.AltairEpoch), "altair-epoch", uint64(config.AltairEpoch), "epoch of the Altair fork")
	flags.Uint64Var((*uint64)(&config.FuluEpoch), "fulu-epoch", uint64(config.FuluEpoch), "epoch of the Fulu fork")
	flags.Uint64Var((*uint64)(&config.GloasEpoch), "gloas-epoch", uint64(config.GloasEpoch), "epoch of the Gloas fork")
	flags.Float64Var(&config.EmptySlotProbability, "empty-slot-probability", 0, "probability that a slot has no block")
	flags.Float64Var(&config.LateBlockProbability, "late-block-probability", 0,
		"probability that a block arrives 0.4 to 1.1 slots into its slot")
}

func addBeaconNodeFlags(flags *pflag.FlagSet, config *beacontest.Config) {
	flags.Uint64Var(&config.Seed, "node-seed", 0, "seed of this node's latencies and event losses")
	flags.DurationVar(&config.ClockOffset, "clock-offset", 0, "error of this node's clock")
	flags.Float64Var(&config.ClockRatePPM, "clock-rate-ppm", 0, "rate error of this node's clock")
	flags.DurationVar(&config.LatencyP50, "latency-p50", 0, "median response time")
	flags.DurationVar(&config.LatencyP99, "latency-p99", 0,
		"99th percentile of the log-normal response time (default: constant)")
	flags.Float64Var(&config.Capacity.RequestsPerSecond, "requests-per-second", 0,
		"capacity in requests (default: unlimited)")
	flags.Float64Var(&config.Capacity.RowsPerSecond, "rows-per-second", 0,
		"capacity in requested rows (default: unlimited)")
	flags.IntVar(&config.Capacity.QueueLength, "queue-length", beacontest.DefaultQueueLength,
		"number of requests that can wait for capacity")
	flags.DurationVar(&config.ImportDelay, "import-delay", 0, "time from a block's arrival until it is this node's head")
	flags.BoolVar(&config.ZeroSyncDistance, "zero-sync-distance", false,
		"report a sync distance of 0 while synced, as Teku and Lodestar do")
	flags.BoolVar(&config.V1Only, "v1-only", false, "serve neither the v2 proposer endpoint nor the head_v2 topic")
}

func (o *beaconOptions) createNode() (*beacontest.Node, error) {
	config := o.config
	config.Chain.GenesisTime = time.Unix(o.genesisUnixTime, 0)
	if o.genesisUnixTime == 0 {
		config.Chain.GenesisTime = time.Now().
			Add(-time.Duration(o.startSlot) * config.Chain.SlotDuration).
			Truncate(time.Second)
	}
	config.ClockOrigin = time.Since(config.Chain.GenesisTime)
	if o.configPath != "" {
		file, err := os.Open(o.configPath)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		decoder := json.NewDecoder(file)
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(&config); err != nil {
			return nil, fmt.Errorf("decode %s: %w", o.configPath, err)
		}
	}
	return beacontest.New(config)
}

func (o *beaconOptions) serveNode(command *cobra.Command) error {
	node, err := o.createNode()
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", o.listenAddress)
	if err != nil {
		return err
	}
	server := &http.Server{Handler: node, ReadHeaderTimeout: time.Minute}
	ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, func() { server.Close() })
	fmt.Fprintf(command.OutOrStdout(), "listening on http://%s\n", listener.Addr())
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
