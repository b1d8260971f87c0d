package main

import (
	"fmt"
	"log/slog"
	"maps"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/daemon"
	"bifrost.internal/dutyd/internal/settings"
	"bifrost.internal/dutyd/scheduler"
)

func newRunCommand() *cobra.Command {
	var options daemon.Options
	command := &cobra.Command{
		Use:   "run",
		Short: "Run the scheduler and its HTTP API",
		Long: `Run the scheduler and its HTTP API.

SIGHUP acts as "dutyd reload", SIGUSR1 rereads --fault-file, and SIGTERM or SIGINT stop the daemon.`,
		Example: "  dutyd run --beacon-nodes http://127.0.0.1:5052 --validators cluster-lock.json",
		Args:    rejectArguments,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			commandLine, offsets := options, maps.Clone(options.Scheduler.DutyOffsets)
			options.ReadSettings = newSettingsReader(command, addRunFlags, func(next *daemon.Options) {
				boundOffsets := next.Scheduler.DutyOffsets // The flag writes to this map.
				maps.Copy(boundOffsets, offsets)
				*next = commandLine
				next.Scheduler.DutyOffsets = boundOffsets
			})
			return applySettings(command)
		},
		RunE: func(command *cobra.Command, _ []string) error {
			options.LogOutput, options.Version = command.ErrOrStderr(), command.Root().Version
			return daemon.Run(command.Context(), options)
		},
	}
	addRunFlags(command.Flags(), &options)
	cobra.CheckErr(command.MarkFlagRequired(beaconNodesFlag))
	cobra.CheckErr(command.MarkFlagRequired("validators"))
	return command
}

func addRunFlags(flags *pflag.FlagSet, options *daemon.Options) {
	flags.SortFlags = false
	flags.Var(settings.NewStringsValue(&options.Scheduler.BeaconNodes), beaconNodesFlag,
		"comma-separated `URLS` of the upstreams, in order of preference (required)")
	addValidatorFlags(flags, &options.ValidatorSource)
	flags.StringVar(&options.BeaconHeadersFile, "beacon-headers-file", "", "YAML `FILE` of request headers per upstream")
	addAPIFlags(flags, options)
	flags.StringVar(&options.BeaconAPIAddress, "beacon-api-listen", "",
		"`HOST:PORT` at which to serve the standard Beacon API to a validator client; the access rules of --listen apply")
	flags.BoolVar(&options.HasBeaconAPIGate, "beacon-api-gate", false,
		"hold that client's requests for blocks, attestation data, aggregates and contributions until their duty has fired")
	addSchedulerFlags(flags, &options.Scheduler)
	addLogFlags(flags, options)
}

func addValidatorFlags(flags *pflag.FlagSet, source *daemon.ValidatorSource) {
	flags.StringVar(&source.ValidatorsPath, "validators", "",
		"`PATH` of a validator list, cluster lock, keyshares or deposit "+
			"data file, or of a directory of them; or the URL of a signer's keys (required)")
	flags.Var(settings.NewIntervalValue(&source.ValidatorsPollInterval), "validators-poll-interval",
		"`DURATION` after which --validators is reread; if unset, 1m for a URL, and files only by a reload")
	flags.StringVar(&source.ValidatorsTokenFile, "validators-token-file", "",
		"`FILE` that holds the bearer token for that URL")
	flags.StringVar(&source.ValidatorsCAFile, "validators-ca-file", "",
		"PEM `FILE` of the CA certificates to trust for that URL; if unset, the system's")
	flags.StringVar(&source.ValidatorsCertFile, "validators-cert-file", "",
		"PEM `FILE` of a client certificate for that URL")
	flags.StringVar(&source.ValidatorsKeyFile, "validators-key-file", "",
		"PEM `FILE` of the client certificate's private key")
}

func addAPIFlags(flags *pflag.FlagSet, options *daemon.Options) {
	flags.StringVar(&options.ListenAddress, listenFlag, defaultListenAddress,
		"`HOST:PORT` of the HTTP API; a non-loopback address needs --auth-token-file or --access-file")
	addAuthTokenFlag(flags, &options.AuthTokenFile)
	addAccessFlags(flags, &options.AccessOptions)
}

func addAccessFlags(flags *pflag.FlagSet, options *daemon.AccessOptions) {
	flags.StringVar(&options.AccessFile, "access-file", "", "YAML `FILE` that lists tokens with their roles and clusters")
	flags.StringVar(&options.TLSCertFile, tlsCertFlag, "",
		"PEM `FILE` of the certificate chain; turns on TLS on every listener")
	flags.StringVar(&options.TLSKeyFile, "tls-key-file", "", "PEM `FILE` of that certificate's private key")
	flags.Var(settings.NewIntervalValue(&options.AccessPollInterval), "access-poll-interval",
		"`DURATION` after which the tokens and certificates are reread; if unset, only a reload does that")
}

func addLogFlags(flags *pflag.FlagSet, options *daemon.Options) {
	flags.Var(settings.NewValue(&options.LogJSON, "text", parseLogFormat), "log-format",
		"`FORMAT` of the logs on stderr: text or json")
	flags.Var(settings.NewValue(&options.LogLevel, "info", parseLogLevel), "log-level",
		"lowest `LEVEL` that is logged: debug, info, warn or error")
}

func addSchedulerFlags(flags *pflag.FlagSet, config *scheduler.Config) {
	config.DutyOffsets = map[duty.Type]time.Duration{}
	flags.StringVar(&config.Network, "network", "",
		"`NAME` of the only chain to use: mainnet, hoodi, sepolia, gnosis or a genesis validators root")
	addStoreFlags(flags, config)
	flags.Var(settings.NewDurationValue(&config.Retention, scheduler.DefaultRetention), "retention",
		"`DURATION` for which records are kept")
	flags.Var(settings.NewValue(&config.CommitLead, "0s", time.ParseDuration), "commit-lead",
		"`DURATION` before its due time at which each batch is saved; for a busy disk")
	addMaxDriftFlag(flags, &config.MaxDrift)
	flags.Var(settings.NewStringsValue(&config.TimeSources), "time-sources",
		"comma-separated `SOURCES` that narrow the clock interval: ntp://HOST[:PORT] or kernel")
	flags.Var(settings.NewOffsetsValue(config.DutyOffsets), "duty-offsets",
		"comma-separated `TYPE=DURATION` pairs that override the chain's offsets into the slot")
	addFaultFileFlag(flags, &config.FaultFile)
}

func parseLogFormat(text string) (isJSON bool, err error) {
	if text != "text" && text != "json" {
		return false, fmt.Errorf("unknown log format %.40q, expected text or json", text)
	}
	return text == "json", nil
}

func parseLogLevel(text string) (level slog.Level, err error) {
	if level.UnmarshalText([]byte(text)) != nil {
		err = fmt.Errorf("unknown log level %.40q, expected debug, info, warn or error", text)
	}
	return level, err
}
