package main

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os/signal"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/internal/handover"
	"bifrost.internal/dutyd/internal/settings"
	"bifrost.internal/dutyd/internal/validatorfile"
)

// releaseTimeout covers an old node's waits for the end of a slot's duties and for its disk.
const releaseTimeout = 2 * time.Minute

// handoverNode holds the flags of one node.
type handoverNode struct{ flag, url, tokenFile string }

func (s *handoverNode) addFlags(flags *pflag.FlagSet, node string) {
	flags.StringVar(&s.url, s.flag, "", "`URL` of the "+node+" node")
	flags.StringVar(&s.tokenFile, s.flag+"-token-file", "", "`FILE` that holds the admin token of the "+node+" node")
}

func (s *handoverNode) newClient(caFile string, timeout time.Duration) (*client.Client, error) {
	httpClient, err := newHTTPClient(caFile)
	if err != nil {
		return nil, err
	}
	httpClient.Timeout = timeout
	token, err := settings.ReadToken(s.tokenFile)
	if err != nil {
		return nil, fmt.Errorf("--%s-token-file: %w", s.flag, err)
	}
	node, err := client.New(s.url, client.Options{AuthToken: token, HTTPClient: httpClient})
	if err != nil {
		return nil, fmt.Errorf("--%s: %w", s.flag, err)
	}
	return node, nil
}

func newHandoverCommand() *cobra.Command {
	var move handover.Move
	var session clientSession
	var selectionFile, caFile string
	from, to := handoverNode{flag: "from"}, handoverNode{flag: "to"}
	command := &cobra.Command{
		Use: "handover", Args: rejectArguments,
		Short: "Move validators between two running nodes, without a lost or repeated duty",
		Long: `Move validators between two running nodes, without a lost or repeated duty.

  1. Give the new node's signer the keys, and attach it.
  2. Remove the validators from the old node's list. Do not reload.
  3. Run this command. It waits for the end of a slot's duties. If it fails, run it again.
     After step 2, it completes the move even if it is interrupted.
  4. Add the validators to the new node's list, and reload that node.`,
		Example: "  dutyd handover --from http://old:3700 --to http://new:3700 --cluster alpha",
	}
	flags := command.Flags()
	from.addFlags(flags, "old")
	to.addFlags(flags, "new")
	flags.Var(settings.NewRepeatedValue(&move.Selection.Clusters), "cluster",
		"move the cluster with this `ID`; repeat the flag for several")
	flags.StringVar(&selectionFile, "selection", "",
		"move the validators of the list at `PATH`, in any format of --validators")
	flags.Var(settings.NewDurationValue(&move.Wait, 0), "list-timeout",
		"`DURATION` for which the old node keeps firing and waits for step 2, if it polls its list")
	addCAFlag(flags, &caFile)
	addJSONFlag(flags, &session.isJSON)
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		hasSelection := selectionFile != "" || len(move.Selection.Clusters) > 0
		if from.url == "" || to.url == "" || !hasSelection {
			return errors.New("handover needs --from, --to, and --cluster or --selection")
		}
		if move.Wait < 0 {
			return fmt.Errorf("--list-timeout %s is negative", move.Wait)
		}
		if selectionFile != "" {
			move.Selection.Validators, err = validatorfile.Load(selectionFile,
				slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil)))
			if err != nil {
				return fmt.Errorf("--selection: %w", err)
			}
		}
		oldNode, oldError := from.newClient(caFile, move.Wait+releaseTimeout)
		newNode, newError := to.newClient(caFile, requestTimeout)
		if err := cmp.Or(oldError, newError); err != nil {
			return err
		}
		move.From, move.To, session.output = oldNode, newNode, command.OutOrStdout()
		result, err := runMove(command, &move)
		if response, isResponse := errors.AsType[*client.Error](
			err,
		); isResponse &&
			(response.Code == http.StatusUnauthorized || response.Code == http.StatusForbidden) {
			err = fmt.Errorf("%w; --from-token-file and --to-token-file need admin tokens for all clusters", err)
		}
		if _, isUntrusted := errors.AsType[x509.UnknownAuthorityError](err); isUntrusted {
			err = addRequestErrorHint(err, "")
		}
		return printResult(&session, formatHandover, result, err)
	}
	return command
}

// runMove passes the first signal to move, which finishes what it cannot abort without a loss. A second SIGINT or
// SIGTERM ends the process.
func runMove(command *cobra.Command, move *handover.Move) (handover.Result, error) {
	signal.Ignore(syscall.SIGPIPE) // The same signal can have ended the reader of stderr.
	ctx := command.Context()
	if !signal.Ignored(syscall.SIGHUP) { // nohup ignores it. A closed terminal can send it twice.
		var stopHangups func()
		ctx, stopHangups = signal.NotifyContext(ctx, syscall.SIGHUP)
		defer stopHangups()
	}
	ctx, stopSignals := signal.NotifyContext(ctx, syscall.SIGINT, syscall.SIGTERM)
	defer stopSignals()
	defer context.AfterFunc(ctx, func() {
		stopSignals()
		command.PrintErrln("Interrupted. If the old node's list lacks the validators, the move is completed first. " +
			"Another signal ends this command at once, which can lose duties.")
	})()
	move.ReportStart = func(slotDuration time.Duration) {
		if move.Wait > 0 {
			command.PrintErrf("Waiting up to %s for the old node's list to lack the validators.\n", move.Wait)
		}
		command.PrintErrf("The old node stops after a slot's last duty, which takes up to %s.\n", slotDuration)
	}
	return move.Run(ctx)
}

func formatHandover(result handover.Result) string {
	var text strings.Builder
	fmt.Fprintf(&text, "Moved %d validators. The new node fires them from slot %d.\n", result.ValidatorCount,
		result.FirstSlot)
	if result.LostSlotCount > 0 {
		fmt.Fprintf(&text, "Neither node fired them in the %d slots before it.\n", result.LostSlotCount)
	}
	if result.FencedCount > 0 {
		fmt.Fprintf(&text, "%d of them are fenced, and attest again in the next epoch.\n", result.FencedCount)
	}
	if result.UnlistedCount > 0 {
		fmt.Fprintf(&text,
			"Now add them to its list and reload it. The list lacks %d, which a reload or a restart would remove.\n",
			result.UnlistedCount)
	}
	return text.String()
}
