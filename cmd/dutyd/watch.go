package main

import (
	"context"
	"errors"
	"io"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/settings"
)

func newWatchCommand() *cobra.Command {
	var session clientSession
	var options duty.SubscribeOptions
	command := &cobra.Command{
		Use:     "watch",
		Short:   "Print slot and duty events as they happen, resuming across restarts of the daemon",
		Example: "  dutyd watch --types proposer,attester --cluster my-cluster",
		Args:    rejectArguments,
	}
	flags := command.Flags()
	flags.Var(settings.NewOptionalValue(&options.FromSlot, parseText[duty.Slot]), "from-slot",
		"first `SLOT`; if unset, the slot in progress")
	flags.Var(settings.NewOptionalValue(&options.ToSlot, parseText[duty.Slot]), "to-slot", "exit after this `SLOT`")
	flags.Var(settings.NewListValue(func(name string) error {
		dutyType, err := duty.ParseType(name)
		options.Types = append(options.Types, dutyType)
		return err
	}), "types", "only duties of these comma-separated `TYPES`")
	addClustersFlag(flags, &options.Clusters)
	flags.StringVar(&options.Name, "subscriber", duty.ObserverPrefix+"watch",
		"`NAME` in the daemon's status; set it if a signer reads the output, so that \"dutyd quorum\" counts it")
	addMaxDriftFlag(flags, &session.options.MaxDrift)
	return session.bindCommand(command, func(command *cobra.Command, _ []string) error {
		ctx, stop := signal.NotifyContext(command.Context(), syscall.SIGINT, syscall.SIGTERM)
		defer stop()
		context.AfterFunc(ctx, stop) // A second signal ends a process whose stdout is blocked.
		options.OmitDefinitions = !session.isJSON
		if err := session.printEvents(ctx, options); !errors.Is(err, io.EOF) && ctx.Err() == nil {
			return err
		}
		return nil
	})
}

func (s *clientSession) printEvents(ctx context.Context, options duty.SubscribeOptions) error {
	subscription, err := s.Subscribe(ctx, options)
	if err != nil {
		return err
	}
	defer subscription.Close()
	for {
		event, err := subscription.Next(ctx)
		if errors.Is(err, duty.ErrStoreRead) {
			s.options.Logger.Warn("events are unreadable", "error", err)
			continue
		} else if err != nil {
			return err
		}
		if err := printEvent(s.output, &event, s.isJSON); err != nil {
			return err
		}
	}
}
