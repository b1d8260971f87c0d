package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/validatorfile"
	"bifrost.internal/dutyd/scheduler"
)

// startFetchTimeout is how long a start that has a stored list waits for a URL. Duties must fire 6 s after a start.
const startFetchTimeout = 2 * time.Second

var (
	// errInvalidList prefixes an error of the list with its flag, and marks it as one that a restart does not fix.
	errInvalidList = errors.New("--validators")
	errEmptyList   = errors.New("the list has no validator")
)

// reloadedScheduler is the part of scheduler.Scheduler that a reload needs.
type reloadedScheduler interface {
	ReloadValidatorsFrom(scheduler.ValidatorLoader) (duty.ValidatorChanges, error)
}

// validatorLoader reads --validators for the scheduler.
type validatorLoader struct {
	// source is that of the list in use.
	source  atomic.Pointer[ValidatorSource]
	release string
	logger  *slog.Logger
	// pacedContext paces the reads after the start.
	pacedContext context.Context
	// poller has the outcome of the polls, and of a start that has used the stored list.
	poller *poller
	// getStoredCount must be set before the first load of a node that polls.
	getStoredCount func() (count int, isCurrent bool)
	// firstDigest yields the digest of the start's files once, and is then closed.
	firstDigest chan validatorfile.Digest
	// digestInUse is that of the scheduler's list. It is nil after a load whose outcome the loader does not learn.
	digestInUse atomic.Pointer[validatorfile.Digest]
	// isUnconfirmed is true from a start that fires nothing for lack of a list, until one has been applied.
	isUnconfirmed atomic.Bool
	// pendingDigest is nil, or that of a read since the start which the next poll applies if it reads the same.
	pendingDigest atomic.Pointer[validatorfile.Digest]
}

// newValidatorLoader starts to hash the list, so that this overlaps with loading the store. At 1,000,000 public keys
// it takes 110 ms.
func newValidatorLoader(source *ValidatorSource, release string, polls *poller) *validatorLoader {
	l := &validatorLoader{release: release, logger: polls.logger, poller: polls, pacedContext: context.Background()}
	l.source.Store(source)
	polls.getDelay = l.getPollDelay
	l.firstDigest = make(chan validatorfile.Digest, 1)
	go func() {
		defer close(l.firstDigest)
		var digest validatorfile.Digest
		if !source.isURL() {
			digest = validatorfile.ComputeDigest(context.Background(), source.ValidatorsPath, release)
		}
		l.firstDigest <- digest
	}()
	return l
}

// loadValidators implements scheduler.ValidatorLoader, for the start and for the checks of a handover.
func (l *validatorLoader) loadValidators(
	storedDigest [32]byte,
) (validators []duty.Validator, digest [32]byte, err error) {
	source := l.source.Load()
	digest, isStart := <-l.firstDigest
	if !isStart {
		l.digestInUse.Store(nil)
		validators, digest, err = l.readList(l.pacedContext, source)
		return validators, digest, wrapListError(err)
	}
	validators, digest, err = l.loadAtStart(source, digest, storedDigest)
	if err == nil {
		l.digestInUse.Store(&digest)
	}
	return validators, digest, wrapListError(err)
}

func wrapListError(err error) error {
	if _, isTransient := errors.AsType[transientError](err); isTransient || isFileSystemFault(err) {
		return fmt.Errorf("--validators: %w", err)
	} else if err != nil {
		return fmt.Errorf("%w: %w", errInvalidList, err)
	}
	return nil
}

// loadAtStart returns scheduler.ErrListUnavailable if a later poll can overcome the failure. Only a node without stored
// validators exits for an invalid list or setting.
func (l *validatorLoader) loadAtStart(
	source *ValidatorSource, digest, storedDigest [32]byte,
) ([]duty.Validator, [32]byte, error) {
	if digest == storedDigest && digest != [32]byte{} {
		l.logger.Info("validators loaded", "path", source.getName(), "unchanged", true)
		return nil, digest, nil
	}
	if source.getPollInterval() == 0 {
		return l.readList(context.Background(), source)
	}
	storedCount, isCurrent := l.getStoredCount()
	timeout := startFetchTimeout
	if storedCount == 0 { // Validators that come after the start would be fenced.
		timeout = fetchTimeout
	}
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	validators, digest, err := l.readList(ctx, source)
	if _, isTransient := errors.AsType[transientError](err); err != nil && !isTransient && storedCount == 0 {
		return nil, digest, err
	}
	if err = cmp.Or(err, checkCompleteness(source, len(validators), storedCount, isCurrent)); err != nil {
		l.isUnconfirmed.Store(!isCurrent)
		l.poller.reportOutcome(err)
		return nil, digest, scheduler.ErrListUnavailable
	}
	if canBeLoading(source, len(validators), storedCount) {
		l.isUnconfirmed.Store(!isCurrent)
		l.pendingDigest.Store(&digest)
		return nil, digest, scheduler.ErrListUnavailable
	}
	return validators, digest, nil
}

// reloadList applies the list of source. The polls read source only if that succeeds.
func (l *validatorLoader) reloadList(target reloadedScheduler, source *ValidatorSource) (duty.ValidatorChanges, error) {
	previous := l.source.Load()
	changes, err := target.ReloadValidatorsFrom(func([32]byte) ([]duty.Validator, [32]byte, error) {
		validators, digest, err := l.readList(l.pacedContext, source)
		if err == nil && source.isURL() && len(validators) == 0 {
			err = errEmptyList
		}
		if err == nil { // No poll may read the previous source after this list.
			l.source.Store(source)
			l.digestInUse.Store(&digest)
		}
		return validators, digest, wrapListError(err)
	})
	if err != nil {
		l.source.Store(previous)
		l.digestInUse.Store(nil)
		return changes, err
	}
	l.isUnconfirmed.Store(false)
	return changes, nil
}

func (l *validatorLoader) readList(
	ctx context.Context, source *ValidatorSource,
) ([]duty.Validator, [32]byte, error) {
	validators, digest, err := source.readList(ctx, l.release, l.logger)
	if err != nil {
		return nil, [32]byte{}, err
	}
	l.logger.Info("validators loaded", "path", source.getName(), "total", len(validators))
	return validators, digest, nil
}
