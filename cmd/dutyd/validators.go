package main

import (
	"context"

	"github.com/spf13/cobra"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/display"
	"bifrost.internal/dutyd/internal/inspect"
)

func newValidatorsCommand() *cobra.Command {
	var session clientSession
	var clusterIDs []string
	command := &cobra.Command{
		Use: "validators", Short: "Print each validator's state: active, pending, exited or unknown", Args: rejectArguments,
	}
	addClustersFlag(command.Flags(), &clusterIDs)
	return session.bindCommand(command, func(command *cobra.Command, _ []string) error {
		var list display.ValidatorList
		if err := session.visitValidators(command.Context(), clusterIDs, list.AddValidator); err != nil {
			return err
		}
		if session.isJSON {
			return list.WriteJSON(session.output)
		}
		return list.WriteTable(session.output)
	})
}

// visitValidators also returns an error if one of clusterIDs has no validator.
func (s *clientSession) visitValidators(
	ctx context.Context, clusterIDs []string, visit func(*duty.ValidatorStatus),
) error {
	isListed := map[string]bool{}
	err := s.VisitValidators(ctx, client.ValidatorQuery{Clusters: clusterIDs}, func(validator *duty.ValidatorStatus) {
		if len(clusterIDs) > 0 {
			isListed[validator.Cluster] = true
		}
		visit(validator)
	})
	if err != nil {
		return err
	}
	return inspect.CheckClustersAreListed(clusterIDs, func(id string) bool { return isListed[id] })
}
