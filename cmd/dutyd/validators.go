package main

import (
	"github.com/spf13/cobra"

	"bifrost.internal/dutyd/internal/display"
	"bifrost.internal/dutyd/internal/inspect"
)

func newValidatorsCommand() *cobra.Command {
	var session clientSession
	var cluster string
	command := &cobra.Command{Use: "validators", Short: "Print each validator's state: active, pending, exited or unknown", Args: rejectArguments}
	addClusterFlag(command.Flags(), &cluster)
	return session.bindCommand(command, func(command *cobra.Command, _ []string) error {
		validators, err := session.ListValidators(command.Context(), cluster)
		if err == nil && cluster != "" && len(validators) == 0 {
			err = inspect.NewUnknownClusterError(cluster)
		}
		return printResult(&session, display.FormatValidators, validators, err)
	})
}
