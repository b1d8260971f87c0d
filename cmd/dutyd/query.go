package main

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/display"
	"bifrost.internal/dutyd/internal/validatorfile"
)

func newQueryCommand() *cobra.Command {
	var session clientSession
	var clusterIDs []string
	command := &cobra.Command{
		Use:   "query TYPE SLOT [VALIDATOR]",
		Short: "Print a slot's duties of one type: assigned, not_assigned or unresolved",
		Long: `Print a slot's duties of one type: assigned, not_assigned or unresolved.

TYPE is proposer, attester, aggregator, sync_message, sync_contribution or payload_attester.
VALIDATOR is an index or a public key.`,
		Example: "  dutyd query attester 16100000 --cluster my-cluster\n  dutyd query proposer 16100000 1234",
		Args: func(_ *cobra.Command, arguments []string) error {
			if len(arguments) < 2 || len(arguments) > 3 {
				return fmt.Errorf("query has %d arguments, expected TYPE SLOT [VALIDATOR]", len(arguments))
			}
			return nil
		},
	}
	addClustersFlag(command.Flags(), &clusterIDs)
	return session.bindCommand(command, func(command *cobra.Command, arguments []string) error {
		dutyType, typeErr := duty.ParseType(arguments[0])
		slot, slotErr := parseText[duty.Slot](arguments[1])
		switch err := errors.Join(typeErr, slotErr); {
		case err != nil:
			return err
		case len(arguments) == 2:
			result, err := session.ReadFilteredDuties(command.Context(), dutyType, slot, clusterIDs)
			return printResult(&session, display.FormatSetResult, result, err)
		case len(clusterIDs) > 0:
			return errors.New("query takes either VALIDATOR or --cluster")
		default:
			return session.printDuty(command.Context(), dutyType, slot, arguments[2])
		}
	})
}

func (s *clientSession) printDuty(ctx context.Context, dutyType duty.Type, slot duty.Slot, validatorName string) error {
	validator, err := validatorfile.ParseValidator(validatorName)
	if err != nil {
		return err
	}
	result, err := s.ReadDuty(ctx, dutyType, slot, validator)
	return printResult(s, display.FormatResult, result, err)
}
