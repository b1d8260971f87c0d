package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"bifrost.internal/dutyd/internal/display"
	"bifrost.internal/dutyd/scheduler"
)

func newInitCommand() *cobra.Command {
	var config scheduler.Config
	command := &cobra.Command{
		Use:   "init",
		Short: "Declare a first start and create an empty store",
		Long: `Declare a first start and create an empty store, so that "dutyd run" fires at once.

Use it only if no other process has fired this operator's duties in the current epoch, and start the node within two slots.
After a lost disk or a move to a new host, skip it: "dutyd run" then waits until firing is safe.`,
		Args: rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := scheduler.InitStore(config); err != nil {
				return err
			}
			_, err := fmt.Fprintln(display.NewEscapingWriter(command.OutOrStdout()), "created an empty store in", config.DataDir)
			return err
		},
	}
	addStoreFlags(command.Flags(), &config)
	return command
}
