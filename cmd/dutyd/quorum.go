package main

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/internal/daemon"
	"bifrost.internal/dutyd/internal/display"
	"bifrost.internal/dutyd/internal/inspect"
	"bifrost.internal/dutyd/internal/settings"
)

const (
	defaultThreshold = 3
	timeoutFlag      = "timeout"
	// defaultRoundTripTimeout exceeds the round trip between any two continents, and leaves half of 1 s for the report.
	defaultRoundTripTimeout = 500 * time.Millisecond
)

// quorumSettings holds the flags of `dutyd quorum`.
type quorumSettings struct {
	options           inspect.QuorumOptions
	exporter          daemon.ExporterOptions
	tokenFile, caFile string
	tokenFiles        []string
}

// newExporterOptions sends defaultTokenFile to each of urls, unless s has a file for each.
func (s *quorumSettings) newExporterOptions(urls []string, defaultTokenFile string) *daemon.ExporterOptions {
	exporter, tokenFiles := s.exporter, s.tokenFiles
	if len(tokenFiles) == 0 {
		tokenFiles = slices.Repeat([]string{defaultTokenFile}, len(urls))
	}
	exporter.ReadTargets = func() ([]inspect.Target, error) { return newTargets(urls, tokenFiles, s.caFile) }
	return &exporter
}

func newQuorumCommand() *cobra.Command {
	var session clientSession
	var current quorumSettings
	var explicitTokenFile string
	var readSettings func() (*quorumSettings, error)
	command := &cobra.Command{
		Use:   "quorum URL...",
		Short: "Summarize the margins of several operators' clusters, and the recent duties without a quorum",
		Long: `Summarize the margins of several operators' clusters, and the recent duties without a quorum.

An operator counts for a cluster only while a signer receives that cluster's duties from it.
It only reads. The exit status is 1 if a cluster with duties cannot lose another operator.
With --exporter-listen it keeps running, and serves the margins to Prometheus at /metrics.`,
		Example: "  dutyd quorum http://10.0.0.1:3700 http://10.0.0.2:3700 http://10.0.0.3:3700 http://10.0.0.4:3700 --auth-token-files a,b,c,d",
		// The token of the configuration file belongs to this host's daemon, so other operators must not receive it.
		PersistentPreRunE: func(command *cobra.Command, _ []string) error {
			explicitTokenFile = cmp.Or(current.tokenFile, os.Getenv(settings.GetVariableName(authTokenFlag)))
			commandLine := current
			readSettings = newSettingsReader(command, addQuorumFlags, func(next *quorumSettings) { *next = commandLine })
			return applySettings(command)
		},
		RunE: func(command *cobra.Command, urls []string) error {
			if len(urls) == 0 {
				return errors.New("quorum has no argument, expected one URL per operator")
			}
			if strings.Contains(urls[0], ",http") {
				return errors.New("URL 1 contains several URLs; separate them with spaces")
			}
			options, exporter := current.options, current.newExporterOptions(urls, explicitTokenFile)
			targets, err := exporter.ReadTargets()
			if err != nil {
				return err
			}
			if exporter.ListenAddress != "" {
				exporter.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
				exporter.ReadSettings = func() (*daemon.ExporterOptions, error) {
					next, err := readSettings()
					if err != nil {
						return nil, err
					}
					return next.newExporterOptions(urls, explicitTokenFile), nil
				}
				return daemon.RunQuorumExporter(command.Context(), inspect.NewMonitor(targets, options), *exporter)
			}
			session.output = command.OutOrStdout()
			options.RoundTripTimeout = getRoundTripTimeout(command)
			quorum, err := inspect.FetchQuorum(command.Context(), targets, options)
			return cmp.Or(printResult(&session, display.FormatQuorum, quorum, err), quorum.CheckMargins())
		},
	}
	addQuorumFlags(command.Flags(), &current)
	addJSONFlag(command.Flags(), &session.isJSON)
	return command
}

func addQuorumFlags(flags *pflag.FlagSet, target *quorumSettings) {
	options, exporter := &target.options, &target.exporter
	addOperatorFlags(flags, options, &target.tokenFiles)
	flags.Uint64Var(&options.SlotCount, "slot-count", 32,
		"`COUNT` of past slots that are checked for duties without a quorum")
	flags.StringVar(&exporter.ListenAddress, "exporter-listen", "", "`HOST:PORT` at which to serve the margins as metrics")
	flags.StringVar(&exporter.AuthTokenFile, "exporter-token-file", "",
		"`FILE` that holds the bearer token of --exporter-listen; a non-loopback address needs it or --access-file")
	addAccessFlags(flags, &exporter.AccessOptions)
	addAuthTokenFlag(flags, &target.tokenFile)
	addCAFlag(flags, &target.caFile)
	addClustersFlag(flags, &options.Clusters)
}

// addOperatorFlags adds the flags with which a command reads the margins of several operators.
func addOperatorFlags(flags *pflag.FlagSet, options *inspect.QuorumOptions, tokenFiles *[]string) {
	options.Threshold = defaultThreshold
	flags.Var(settings.NewValue(&options.Threshold, strconv.Itoa(defaultThreshold), parseThreshold), "threshold",
		"`COUNT` of operators that must fire a duty")
	flags.Var(settings.NewDurationValue(&options.Timeout, 3*time.Second), timeoutFlag,
		"`DURATION` after which an operator that has not answered counts as down; "+
			"if unset, a single report shows it as unknown after a round trip of "+defaultRoundTripTimeout.String())
	flags.Var(settings.NewStringsValue(tokenFiles), "auth-token-files",
		"comma-separated token `FILES`, one per operator's URL")
}

// getRoundTripTimeout returns inspect.QuorumOptions.RoundTripTimeout for a command that prints one report.
func getRoundTripTimeout(command *cobra.Command) time.Duration {
	if command.Flags().Changed(timeoutFlag) {
		return 0
	}
	return defaultRoundTripTimeout
}

func parseThreshold(text string) (int, error) {
	threshold, err := strconv.Atoi(text)
	if err != nil || threshold < 1 {
		return 0, fmt.Errorf("%.40q is not an integer of at least 1", text)
	}
	return threshold, nil
}

// newTargets reads tokenFiles and caFile.
func newTargets(urls, tokenFiles []string, caFile string) (targets []inspect.Target, err error) {
	httpClient, err := newHTTPClient(caFile)
	if err != nil {
		return nil, err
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
		target.Client, err = client.New(url, client.Options{AuthToken: token, HTTPClient: httpClient})
		if err != nil {
			return nil, fmt.Errorf("URL %d: %w", index+1, err)
		}
		targets = append(targets, target)
	}
	return targets, nil
}
