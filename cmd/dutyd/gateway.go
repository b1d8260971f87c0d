package main

import (
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"bifrost.internal/dutyd/internal/daemon"
	"bifrost.internal/dutyd/internal/settings"
)

func newGatewayCommand() *cobra.Command {
	var options daemon.GatewayOptions
	command := &cobra.Command{
		Use:   "gateway",
		Short: "Serve one node's HTTP API from three replicas, of which any one can fail",
		Long: `Serve one node's HTTP API from three replicas, of which any one can fail.

A duty fires when the second replica has fired it. The gateway stores nothing, and belongs beside the signer.
"dutyd reload" or SIGHUP reread the tokens and certificates, SIGUSR1 rereads --fault-file,
and SIGTERM or SIGINT stop the gateway.`,
		Example: "  dutyd gateway --replicas http://a:3700,http://b:3700,http://c:3700 --replica-token-files token",
		Args:    rejectArguments,
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			commandLine := options
			options.ReadGatewaySettings = newSettingsReader(command, addGatewayFlags,
				func(next *daemon.GatewayOptions) { *next = commandLine })
			return applySettings(command)
		},
		RunE: func(command *cobra.Command, _ []string) error {
			options.LogOutput = command.ErrOrStderr()
			options.Version = command.Root().Version
			return daemon.RunGateway(command.Context(), options)
		},
	}
	addGatewayFlags(command.Flags(), &options)
	cobra.CheckErr(command.MarkFlagRequired("replicas"))
	return command
}

func addGatewayFlags(flags *pflag.FlagSet, options *daemon.GatewayOptions) {
	flags.SortFlags = false
	flags.Var(settings.NewStringsValue(&options.Gateway.Replicas), "replicas",
		"comma-separated `URLS` of three nodes (required)")
	flags.Var(settings.NewStringsValue(&options.ReplicaTokenFiles), "replica-token-files",
		"comma-separated `FILES` of the replicas' bearer tokens: one for all, or one per URL")
	addCAFlag(flags, &options.CAFile)
	addAPIFlags(flags, &options.Options)
	addMaxDriftFlag(flags, &options.Gateway.MaxDrift)
	addFaultFileFlag(flags, &options.Gateway.FaultFile)
	addLogFlags(flags, &options.Options)
}
