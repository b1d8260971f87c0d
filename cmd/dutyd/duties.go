package main

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/spf13/cobra"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/display"
)

func newDutiesCommand() *cobra.Command {
	var session clientSession
	var clusterIDs []string
	command := &cobra.Command{
		Use: "duties", Short: "Print the duties up to the end of the next epoch", Args: rejectArguments,
	}
	addClustersFlag(command.Flags(), &clusterIDs)
	return session.bindCommand(command, func(command *cobra.Command, _ []string) error {
		if len(clusterIDs) > 0 { // A cluster that the node does not list would look like one without duties.
			if err := session.visitValidators(command.Context(), clusterIDs, func(*duty.ValidatorStatus) {}); err != nil {
				return err
			}
		}
		upcoming, err := session.GetUpcoming(command.Context(), clusterIDs)
		return printResult(&session, display.FormatUpcoming, upcoming, addReleaseHint(err))
	})
}

// addReleaseHint explains a 404 for a route that release 0.3.0 lacks. It returns other errors unchanged.
func addReleaseHint(err error) error {
	if response, isResponse := errors.AsType[*client.Error](err); isResponse && response.Code == http.StatusNotFound {
		return fmt.Errorf("%w; this command needs a daemon of release 0.4.0 or later", err)
	}
	return err
}
