package main

import (
	"github.com/spf13/cobra"

	"bifrost.internal/dutyd/internal/display"
	"bifrost.internal/dutyd/internal/inspect"
)

func newDutiesCommand() *cobra.Command {
	var session clientSession
	var cluster string
	command := &cobra.Command{Use: "duties", Short: "Print the duties up to the end of the next epoch, and the next gap without a proposal", Args: rejectArguments}
	addClusterFlag(command.Flags(), &cluster)
	return session.bindCommand(command, func(command *cobra.Command, _ []string) error {
		upcoming, err := inspect.FetchUpcoming(command.Context(), session.Client, cluster)
		return printResult(&session, display.FormatUpcoming, upcoming, err)
	})
}
