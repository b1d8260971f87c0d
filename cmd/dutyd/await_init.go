package main

import (
	"fmt"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"bifrost.internal/dutyd/internal/settings"
	"bifrost.internal/dutyd/internal/store"
	"bifrost.internal/dutyd/scheduler"
)

// storePollInterval also gives "dutyd init" the time to exit before the container in which it runs.
const storePollInterval = 250 * time.Millisecond

func newAwaitInitCommand() *cobra.Command {
	var config scheduler.Config
	var until time.Time
	command := &cobra.Command{
		Use:   "await-init",
		Short: `Wait until a person has run "dutyd init", as a container before "dutyd run"`,
		Long: `Wait until a person has run "dutyd init", as a container before "dutyd run".

It never creates a store, so it is safe at every start. It returns at once if there is one, or if --until is unset or past.`,
		Args: rejectArguments,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGINT, syscall.SIGTERM)
			defer stop()
			options := store.Options{DataDir: config.DataDir, RuntimeDir: config.RuntimeDir}
			if time.Now().Before(until) {
				fmt.Fprintln(command.ErrOrStderr(), `waiting for "dutyd init" until`, until.Format(time.RFC3339))
			}
			for hasStore := false; !hasStore && time.Now().Before(until); {
				var err error
				if hasStore, err = store.HasIdleStore(options); err != nil {
					return err
				}
				select {
				case <-ctx.Done():
					return ctx.Err()
				case <-time.After(storePollInterval):
				}
			}
			return nil
		},
	}
	addStoreFlags(command.Flags(), &config)
	command.Flags().Var(settings.NewValue(&until, "", parseText[time.Time]), "until",
		"`TIME` at which to stop waiting, such as 2027-01-10T12:00:00Z")
	return command
}
