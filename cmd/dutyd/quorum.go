package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/internal/daemon"
	"bifrost.internal/dutyd/internal/display"
	"bifrost.internal/dutyd/internal/inspect"
	"bifrost.internal/dutyd/internal/settings"
)

func newQuorumCommand() *cobra.Command {
	var session clientSession
	var options inspect.QuorumOptions
	var tokenFile, explicitTokenFile string
	var tokenFiles []string
	var exporter daemon.ExporterOptions
	command := &cobra.Command{
		Use:   "quorum URL...",
		Short: "Print each cluster's margin across several operators, and the recent duties without a quorum",
		Long: `Print each cluster's margin across several operators, and the recent duties without a quorum.

It only reads. The exit status is 1 if a cluster with duties cannot lose another operator.
With --exporter-listen it keeps running, and serves the margins to Prometheus at /metrics.`,
		Example: "  dutyd quorum http://10.0.0.1:3700 http://10.0.0.2:3700 http://10.0.0.3:3700 http://10.0.0.4:3700 --auth-token-files a,b,c,d",
		// The token of the configuration file belongs to this host's daemon, so other operators must not receive it.
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			explicitTokenFile = cmp.Or(tokenFile, os.Getenv(settings.GetVariableName(authTokenFlag)))
			return applySettings(command)
		},
		RunE: func(command *cobra.Command, urls []string) error {
			if options.Threshold < 1 {
				return fmt.Errorf("--threshold is %d, expected at least 1", options.Threshold)
			}
			if len(tokenFiles) == 0 {
				tokenFiles = slices.Repeat([]string{explicitTokenFile}, len(urls))
			}
			targets, err := newTargets(urls, tokenFiles)
			if err != nil {
				return err
			}
			if exporter.ListenAddress != "" {
				exporter.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
				return daemon.RunQuorumExporter(command.Context(), inspect.NewMonitor(targets, options), exporter)
			}
			session.output = command.OutOrStdout()
			quorum, err := inspect.FetchQuorum(command.Context(), targets, options)
			return cmp.Or(printResult(&session, display.FormatQuorum, quorum, err), quorum.CheckMargins())
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.Threshold, "threshold", 3, "`COUNT` of operators that must fire a duty")
	flags.Uint64Var(&options.SlotCount, "slot-count", 32, "`COUNT` of past slots that are checked for duties without a quorum")
	flags.Var(settings.NewDurationValue(&options.Timeout, 3*time.Second), "timeout", "`DURATION` after which an operator that has not answered counts as down")
	flags.Var(settings.NewStringsValue(&tokenFiles), "auth-token-files", "comma-separated token `FILES`, one per URL")
	flags.StringVar(&exporter.ListenAddress, "exporter-listen", "", "`HOST:PORT` at which to serve the margins as metrics")
	flags.StringVar(&exporter.AuthTokenFile, "exporter-token-file", "",
		"`FILE` that holds the bearer token of --exporter-listen; a non-loopback address needs it or --access-file")
	addAccessFlags(flags, &exporter.AccessOptions)
	addAuthTokenFlag(flags, &tokenFile)
	addClusterFlag(flags, &options.Cluster)
	addJSONFlag(flags, &session.isJSON)
	return command
}

func newTargets(urls, tokenFiles []string) (targets []inspect.Target, err error) {
	if len(urls) == 0 {
		return nil, errors.New("quorum has no argument, expected one URL per operator")
	}
	if len(tokenFiles) != len(urls) {
		return nil, fmt.Errorf("--auth-token-files has %d files for %d URLs", len(tokenFiles), len(urls))
	}
	for index, url := range urls {
		target := inspect.Target{URL: strings.TrimRight(url, "/")}
		if slices.ContainsFunc(targets, func(other inspect.Target) bool { return other.URL == target.URL }) {
			return nil, fmt.Errorf("URL %d is repeated, which would count one operator twice", index+1)
		}
		token, err := settings.ReadListedToken(tokenFiles[index])
		if err != nil {
			return nil, fmt.Errorf("token of URL %d: %w", index+1, err)
		}
		if target.Client, err = client.New(url, client.Options{AuthToken: token}); err != nil {
			return nil, fmt.Errorf("URL %d: %w", index+1, err)
		}
		targets = append(targets, target)
	}
	return targets, nil
}
