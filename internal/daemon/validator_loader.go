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
)

// startFetchTimeout is how long a start that has a stored list waits for a URL. Duties must fire 6 s after a start.
const startFetchTimeout = 2 * time.Second

var (
	// errInvalidList prefixes an error of the list with its flag, and marks it as one that a restart does not fix.
	errInvalidList = errors.New("--validators")
	errEmptyList   = errors.New("the list has no validator")
)

// validatorLoader reads --validators for the scheduler.
type validatorLoader struct {
	getSource func() *ValidatorSource
	release   string
	logger    *slog.Logger
	// poller has the outcome of the polls, and of a start that has used the stored list.
	poller *poller
	// getStoredCount must be set before the first load of a node that polls.
	getStoredCount func() (count int, isCurrent bool)
	// firstDigest yields the digest of the start's files once, and is then closed.
	firstDigest chan validatorfile.Digest
	// digestInUse is that of the scheduler's list. It is nil after a load whose outcome the loader does not learn.
	digestInUse atomic.Pointer[validatorfile.Digest]
}

// newValidatorLoader starts to hash the list, so that this overlaps with loading the store. At 1,000,000 public keys
// it takes 110 ms.
func newValidatorLoader(getSource func() *ValidatorSource, release string, polls *poller) *validatorLoader {
	l := &validatorLoader{getSource: getSource, release: release, logger: polls.logger, poller: polls}
	l.firstDigest = make(chan validatorfile.Digest, 1)
	go func() {
		defer close(l.firstDigest)
		var digest validatorfile.Digest
		if source := getSource(); !source.isURL() {
			digest = validatorfile.ComputeDigest(source.ValidatorsPath, release)
		}
		l.firstDigest <- digest
	}()
	return l
}

// loadValidators implements scheduler.ValidatorLoader.
func (l *validatorLoader) loadValidators(
	storedDigest [32]byte,
) (validators []duty.Validator, digest [32]byte, err error) {
	source := l.getSource()
	digest, isStart := <-l.firstDigest
	if isStart {
		validators, digest, err = l.loadAtStart(source, digest, storedDigest)
		l.digestInUse.Store(&digest) // Any error ends the process.
	} else {
		l.digestInUse.Store(nil)
		validators, digest, err = l.readList(context.Background(), source, source.isURL())
	}
	if _, isTransient := errors.AsType[transientError](err); isTransient || isFileSystemFault(err) {
		return nil, [32]byte{}, fmt.Errorf("--validators: %w", err)
	} else if err != nil {
		return nil, [32]byte{}, fmt.Errorf("%w: %w", errInvalidList, err)
	}
	return validators, digest, nil
}

// loadAtStart treats the start of a node that polls as a poll: a list that cannot be used leaves the stored one, unless
// that can be outdated.
func (l *validatorLoader) loadAtStart(
	source *ValidatorSource, digest, storedDigest [32]byte,
) ([]duty.Validator, [32]byte, error) {
	hasStoredList := storedDigest != [32]byte{}
	if hasStoredList && digest == storedDigest {
		l.logger.Info("validators loaded", "path", source.getName(), "unchanged", true)
		return nil, digest, nil
	}
	if !hasStoredList || source.getPollInterval() == 0 {
		return l.readList(context.Background(), source, false)
	}
	storedCount, isCurrent := l.getStoredCount()
	if !isCurrent {
		return l.readList(context.Background(), source, false)
	}
	ctx, cancel := context.WithTimeout(context.Background(), startFetchTimeout)
	defer cancel()
	validators, digest, err := l.readList(ctx, source, true)
	if err = cmp.Or(err, checkCompleteness(source, len(validators), storedCount)); err != nil {
		l.poller.reportOutcome(err)
		return nil, storedDigest, nil
	}
	return validators, digest, nil
}

func (l *validatorLoader) readList(
	ctx context.Context, source *ValidatorSource, refusesEmpty bool,
) ([]duty.Validator, [32]byte, error) {
	validators, digest, err := source.readList(ctx, l.release, l.logger)
	if err != nil {
		return nil, [32]byte{}, err
	}
	if refusesEmpty && len(validators) == 0 {
		return nil, [32]byte{}, errEmptyList
	}
	l.logger.Info("validators loaded", "path", source.getName(), "total", len(validators))
	return validators, digest, nil
}
