package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/validatorfile"
)

// maxDebounceDelay separates the two reads that must agree on a changed list. One read can see a file that is being
// written, a directory in mid-swap, or a signer that is loading its keys.
const maxDebounceDelay = time.Second

// unconfirmedPollInterval limits the poll interval while nothing fires for lack of a list.
const unconfirmedPollInterval = time.Second

// polledScheduler is the part of scheduler.Scheduler that a poll needs.
type polledScheduler interface {
	GetStatus() duty.NodeStatus
	PollValidators(func() ([]duty.Validator, [32]byte, error)) (duty.ValidatorChanges, error)
}

// getPollDelay returns the time until the next poll, given the configured interval.
func (l *validatorLoader) getPollDelay(interval time.Duration) time.Duration {
	if l.isUnconfirmed.Load() {
		return min(interval, unconfirmedPollInterval)
	}
	return interval
}

// pollList applies the list if it has changed, and appears to be complete. While nothing fires for lack of a list, it
// reads once, as the start has.
func (l *validatorLoader) pollList(ctx context.Context, target polledScheduler) error {
	isConfirmed := !l.isUnconfirmed.Load()
	var firstDigest validatorfile.Digest
	if source := l.source.Load(); isConfirmed {
		firstDigest = source.readDigest(ctx, l.release)
		if inUse := l.digestInUse.Load(); inUse != nil && *inUse == firstDigest {
			return nil
		}
		select {
		case <-time.After(min(source.getPollInterval(), maxDebounceDelay)):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	defer startReload()()
	isAccepted := false
	changes, err := target.PollValidators(func() ([]duty.Validator, [32]byte, error) {
		// A reload can have changed the source meanwhile. The failure of a poll is logged once, and not each warning.
		source := l.source.Load()
		validators, digest, err := source.readList(ctx, l.release, slog.New(slog.DiscardHandler))
		if err != nil {
			return nil, digest, err
		}
		isFiring := isConfirmed || !l.isUnconfirmed.Load()
		if err := checkCompleteness(source, len(validators), target.GetStatus().Validators.Total, isFiring); err != nil {
			return nil, digest, err
		}
		if isFiring && digest != firstDigest {
			return nil, digest, errors.New("the list has changed between two reads")
		}
		isAccepted = true
		l.digestInUse.Store(&digest)
		return validators, digest, nil
	})
	if err != nil && isAccepted {
		l.digestInUse.Store(nil)
	} else if isAccepted {
		l.isUnconfirmed.Store(false)
		l.logger.Info("validators polled", "total", target.GetStatus().Validators.Total,
			"added", len(changes.Added), "removed", len(changes.Removed))
	}
	return err
}

// checkCompleteness refuses an empty list, and a signer's list that has lost over half of its keys. A file that shrinks
// is applied: its validators can have moved to another node, where they would fire too. Unless isFiring, a refusal
// would stop the listed validators too, so only a URL's empty list is refused.
func checkCompleteness(source *ValidatorSource, count, countInUse int, isFiring bool) error {
	switch {
	case count == 0 && countInUse > 0 && (isFiring || source.isURL()):
		return errEmptyList
	case isFiring && source.isURL() && 2*count < countInUse:
		return fmt.Errorf(`the list has %d validators, under half of the %d in use; "dutyd reload" applies it`,
			count, countInUse)
	}
	return nil
}
