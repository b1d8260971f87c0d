package main

import (
	"bufio"
	"errors"
	"io"

	"github.com/spf13/cobra"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/settings"
	"bifrost.internal/dutyd/internal/store"
	"bifrost.internal/dutyd/internal/validatorfile"
)

func newRecordsCommand() *cobra.Command {
	var dataDir string
	var filter store.Filter
	var isText bool
	command := &cobra.Command{
		Use:   "records",
		Short: "Print the stored duty events of a running or stopped node as JSON Lines",
		Example: `  # Why did this cluster miss its block?
  dutyd records --cluster my-cluster --type proposer --slot 16100000 --text`,
		Args: rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			output := bufio.NewWriterSize(command.OutOrStdout(), 64<<10)
			return errors.Join(printRecords(output, dataDir, filter, !isText), output.Flush())
		},
	}
	flags := command.Flags()
	addDataDirFlag(flags, &dataDir)
	flags.Var(settings.NewOptionalValue(&filter.Slot, parseText[duty.Slot]), "slot", "only the events of this `SLOT`")
	flags.Var(settings.NewOptionalValue(&filter.FromSlot, parseText[duty.Slot]), "from-slot",
		"only the events from this `SLOT` on")
	flags.Var(settings.NewOptionalValue(&filter.ToSlot, parseText[duty.Slot]), "to-slot",
		"only the events up to and including this `SLOT`")
	flags.Var(settings.NewOptionalValue(&filter.Epoch, parseText[duty.Epoch]), "epoch", "only the events of this `EPOCH`")
	flags.Var(settings.NewOptionalValue(&filter.Status, store.ParseStatus), "status",
		"only the events with this stored `STATUS`: fired, missed or unconfirmed")
	flags.Var(settings.NewOptionalValue(&filter.Type, duty.ParseType), "type",
		"only duties of this `TYPE`, such as proposer")
	flags.Var(settings.NewOptionalValue(&filter.Validator, validatorfile.ParseValidator), "validator",
		"only the duties of this `VALIDATOR`, an index or a public key")
	addClusterFlag(flags, &filter.Cluster)
	flags.BoolVar(&isText, "text", false, "print text, with times relative to the slot's start")
	return command
}

// printRecords prints every readable record, and returns the errors of the unreadable ones.
func printRecords(output io.Writer, dataDir string, filter store.Filter, isJSON bool) error {
	var errs []error
	for event, err := range store.ReadRecords(dataDir, filter) {
		if err != nil {
			errs = append(errs, err)
		} else if err := printEvent(output, &event, isJSON); err != nil {
			return err
		}
	}
	return errors.Join(errs...)
}
