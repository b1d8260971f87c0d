package main

import (
	"github.com/spf13/cobra"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/display"
)

func newReloadCommand() *cobra.Command {
	var session clientSession
	command := &cobra.Command{
		Use: "reload", Args: rejectArguments,
		Short: "Reread the tokens, the certificate, the beacon nodes and the validator list, and print the changes",
	}
	return session.bindCommand(command, func(command *cobra.Command, _ []string) error {
		changes, err := session.Reload(command.Context())
		return printResult(&session, func(changes duty.ValidatorChanges) string {
			return display.FormatChanges(changes) + "Any token and certificate files were reread too.\n"
		}, changes, err)
	})
}
