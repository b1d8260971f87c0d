package daemon

import (
	"errors"
	"fmt"
	"log/slog"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/validatorfile"
)

// errInvalidList prefixes an error of the list with its flag, and marks it as one that a restart does not fix.
var errInvalidList = errors.New("--validators")

// validatorLoader reads --validators for the scheduler.
type validatorLoader struct {
	getPath func() string
	release string
	logger  *slog.Logger
	// firstDigest yields the digest of the start once, and is then closed.
	firstDigest chan [32]byte
}

// newValidatorLoader starts to hash the list, so that this overlaps with loading the store. At 1,000,000 public keys
// it takes 110 ms.
func newValidatorLoader(getPath func() string, release string, logger *slog.Logger) validatorLoader {
	l := validatorLoader{getPath, release, logger, make(chan [32]byte, 1)}
	go func() {
		defer close(l.firstDigest)
		l.firstDigest <- validatorfile.ComputeDigest(getPath(), release)
	}()
	return l
}

// loadValidators implements scheduler.ValidatorLoader.
func (l validatorLoader) loadValidators(storedDigest [32]byte) ([]duty.Validator, [32]byte, error) {
	path := l.getPath()
	if digest := <-l.firstDigest; digest == storedDigest && digest != [32]byte{} {
		l.logger.Info("validators loaded", "path", path, "unchanged", true)
		return nil, digest, nil
	}
	validators, digest, err := validatorfile.LoadWithDigest(path, l.release, l.logger)
	if isFileSystemFault(err) {
		return nil, [32]byte{}, fmt.Errorf("--validators: %w", err)
	} else if err != nil {
		return nil, [32]byte{}, fmt.Errorf("%w: %w", errInvalidList, err)
	}
	l.logger.Info("validators loaded", "path", path, "total", len(validators))
	return validators, digest, nil
}
