package main

import (
	"github.com/spf13/cobra"

	"bifrost.internal/dutyd/internal/display"
)

func newStatusCommand() *cobra.Command {
	var session clientSession
	command := &cobra.Command{
		Use: "status", Short: "Print readiness, clock, upstreams, duty sets and subscribers", Args: rejectArguments,
	}
	return session.bindCommand(command, func(command *cobra.Command, _ []string) error {
		status, err := session.GetStatus(command.Context())
		return printResult(&session, display.FormatStatus, status, err)
	})
}
