package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"bifrost.internal/dutyd/internal/display"
	"bifrost.internal/dutyd/internal/inspect"
	"bifrost.internal/dutyd/internal/maintenance"
	"bifrost.internal/dutyd/internal/settings"
)

// maintenanceCommand holds the flags of "dutyd maintenance".
type maintenanceCommand struct {
	session                      clientSession
	config                       maintenance.Config
	waits                        bool
	maxWait                      time.Duration
	maxProposals                 uint16
	operatorURLs, tokenFiles     []string
	gatewayURL, gatewayTokenFile string
}

func newMaintenanceCommand() *cobra.Command {
	var m maintenanceCommand
	command := &cobra.Command{
		Use:   "maintenance --duration DURATION",
		Short: "Print or await the next safe time to restart or reboot this node",
		Long: `Print or await the next time at which this node can stop without a proposal, a fenced epoch or a lost quorum.

It also prints an upper bound of the duties that the stop still costs. It stops nothing itself.
The exit status is 1 if no safe time is known, or if none has come within --max-wait.`,
		Example: `  dutyd maintenance --duration 90s
  dutyd maintenance --duration 2s --restart-only --wait && systemctl restart dutyd`,
		Args: rejectArguments,
	}
	flags := command.Flags()
	flags.Var(settings.NewDurationValue(&m.config.Duration, 0), "duration",
		"longest `DURATION` from the stop until dutyd runs again (required)")
	flags.Lookup("duration").DefValue = ""
	flags.BoolVar(&m.config.IsRestartOnly, "restart-only", false,
		"the host keeps running and runtime-dir is kept; otherwise the plan covers a reboot too")
	flags.BoolVar(&m.waits, "wait", false, "return at that time")
	flags.Var(settings.NewDurationValue(&m.maxWait, time.Hour), "max-wait", "`DURATION` after which --wait fails")
	flags.Uint16Var(&m.maxProposals, "max-proposals", 0,
		"`COUNT` of proposals that the stop may cost; a slot whose proposer is unknown counts as one")
	flags.Var(settings.NewStringsValue(&m.operatorURLs), "operators",
		"comma-separated `URLS` of the other operators of this node's clusters; they can include this one")
	addOperatorFlags(flags, &m.config.QuorumOptions, &m.tokenFiles)
	flags.StringVar(&m.gatewayURL, "gateway", "", "`URL` of the gateway, if this node is a replica")
	flags.StringVar(&m.gatewayTokenFile, "gateway-token-file", "", "`FILE` that holds the bearer token of --gateway")
	return m.session.bindCommand(command, func(command *cobra.Command, _ []string) error {
		if err := m.completeConfig(command); err != nil {
			return err
		}
		return addReleaseHint(m.printPlan(command.Context()))
	})
}

func (m *maintenanceCommand) completeConfig(command *cobra.Command) error {
	config, caFile := &m.config, command.Flag("tls-ca-file").Value.String()
	if config.Duration == 0 || config.Duration > maintenance.MaxDuration {
		return fmt.Errorf("--duration is %s, expected the downtime, such as 90s, of at most %s",
			config.Duration, maintenance.MaxDuration)
	}
	config.Node = m.session.Client
	config.Logger = m.session.options.Logger
	config.MaxProposals = int(m.maxProposals)
	if m.gatewayURL != "" {
		targets, err := newTargets([]string{m.gatewayURL}, []string{m.gatewayTokenFile}, caFile)
		if err != nil {
			return fmt.Errorf("--gateway: %w", err)
		}
		config.Gateway = targets[0].Client
	}
	if len(m.operatorURLs) == 0 {
		return nil
	}
	if len(m.tokenFiles) == 0 { // The token of this node must not reach other operators.
		m.tokenFiles = make([]string, len(m.operatorURLs))
	}
	targets, err := newTargets(m.operatorURLs, m.tokenFiles, caFile)
	if err != nil {
		return fmt.Errorf("--operators: %w", err)
	}
	targets = append(targets, inspect.Target{URL: "this node", Client: m.session.Client})
	config.Operators = targets
	if !m.waits {
		config.QuorumOptions.RoundTripTimeout = getRoundTripTimeout(command)
	}
	return nil
}

func (m *maintenanceCommand) printPlan(ctx context.Context) error {
	if m.waits {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, m.maxWait)
		defer cancel()
	}
	planner, err := maintenance.NewPlanner(ctx, m.config)
	if err != nil {
		return err
	}
	if !m.waits {
		plan, err := planner.FetchPlan(ctx)
		return cmp.Or(printResult(&m.session, display.FormatPlan, plan, err), plan.CheckSafety())
	}
	plan, err := planner.WaitForWindow(ctx)
	if errors.Is(err, context.DeadlineExceeded) && len(plan.Obstacles) > 0 {
		return cmp.Or(printResult(&m.session, display.FormatPlan, plan, nil),
			fmt.Errorf("no safe time to stop has come within --max-wait %s", m.maxWait))
	}
	return printResult(&m.session, display.FormatPlan, plan, err)
}
