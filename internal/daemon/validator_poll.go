package daemon

import (
	"cmp"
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

// unconfirmedPollInterval limits the poll interval until the list of the start is settled.
const unconfirmedPollInterval = time.Second

// polledScheduler is the part of scheduler.Scheduler that a poll needs.
type polledScheduler interface {
	GetStatus() duty.NodeStatus
	PollValidators(func() ([]duty.Validator, [32]byte, error)) (duty.ValidatorChanges, error)
}

// getPollDelay returns the time until the next poll, given the configured interval.
func (l *validatorLoader) getPollDelay(interval time.Duration) time.Duration {
	if l.isUnconfirmed.Load() || l.pendingDigest.Load() != nil {
		return min(interval, unconfirmedPollInterval)
	}
	return interval
}

// pollList applies the list if it has changed, and appears to be complete. Until the list of the start is settled, the
// previous poll serves as the first of its two reads.
func (l *validatorLoader) pollList(ctx context.Context, target polledScheduler) error {
	var firstDigest validatorfile.Digest
	pendingDigest := l.pendingDigest.Swap(nil)
	isStarting := pendingDigest != nil || l.isUnconfirmed.Load()
	if pendingDigest != nil {
		firstDigest = *pendingDigest
	}
	if source := l.source.Load(); !isStarting {
		firstDigest = source.readDigest(ctx, l.release)
		if inUse := l.digestInUse.Load(); inUse != nil && *inUse == firstDigest {
			return nil
		}
		select {
		case <-time.After(min(cmp.Or(source.getPollInterval(), maxDebounceDelay), maxDebounceDelay)):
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
		isFiring, countInUse := !l.isUnconfirmed.Load(), target.GetStatus().Validators.Total
		if err := checkCompleteness(source, len(validators), countInUse, isFiring); err != nil {
			return nil, digest, err
		}
		if digest != firstDigest && (isFiring || canBeLoading(source, len(validators), countInUse)) {
			if isStarting {
				l.pendingDigest.Store(&digest)
			}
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

// canBeLoading reports whether a list needs a second read even at a start, because it can be that of a signer which is
// loading its keys. The omitted validators would return with the fence of an addition.
func canBeLoading(source *ValidatorSource, count, countInUse int) bool {
	return source.isURL() && count < countInUse
}
