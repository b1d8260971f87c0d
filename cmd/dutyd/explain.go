package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/display"
	"bifrost.internal/dutyd/internal/settings"
	"bifrost.internal/dutyd/internal/validatorfile"
)

func newExplainCommand() *cobra.Command {
	var session clientSession
	var options duty.ExplainOptions
	command := &cobra.Command{
		Use:   "explain SLOT",
		Short: "Print what became of a slot's duties: their firing, their delivery and their inclusion in the chain",
		Example: `  dutyd explain 16100000 --cluster my-cluster
  dutyd explain 16100000 --validator 1234 --json`,
		Args: func(_ *cobra.Command, arguments []string) error {
			if len(arguments) != 1 {
				return fmt.Errorf("explain has %d arguments, expected SLOT", len(arguments))
			}
			return nil
		},
	}
	addClustersFlag(command.Flags(), &options.Clusters)
	parseValidator := func(text string) (duty.Validator, error) {
		if options.Validator != nil {
			return duty.Validator{}, errors.New("the flag occurs twice, expected one validator; --cluster can repeat")
		}
		return validatorfile.ParseValidator(text)
	}
	command.Flags().Var(settings.NewOptionalValue(&options.Validator, parseValidator), "validator",
		"only the duties of this `VALIDATOR`, an index or a public key")
	return session.bindCommand(command, func(command *cobra.Command, arguments []string) error {
		slot, err := parseText[duty.Slot](arguments[0])
		if err != nil {
			return err
		}
		explanation, err := session.Explain(command.Context(), slot, options)
		return printResult(&session, display.FormatExplanation, explanation, err)
	})
}
