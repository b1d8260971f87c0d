package daemon

import (
	"fmt"
	"log/slog"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/validatorfile"
)

// validatorLoader reads --validators for the scheduler.
type validatorLoader struct {
	path, release string
	logger        *slog.Logger
}

// loadValidators implements scheduler.ValidatorLoader.
func (l validatorLoader) loadValidators(storedDigest [32]byte) ([]duty.Validator, [32]byte, error) {
	digest := validatorfile.ComputeDigest(l.path, l.release)
	if digest == storedDigest && digest != [32]byte{} {
		l.logger.Info("validators loaded", "path", l.path, "unchanged", true)
		return nil, digest, nil
	}
	validators, err := validatorfile.Load(l.path, l.logger)
	if err != nil {
		return nil, digest, fmt.Errorf("--validators: %w", err)
	}
	if validatorfile.ComputeDigest(l.path, l.release) != digest { // A file was edited meanwhile, so the next start parses it.
		digest = [32]byte{}
	}
	l.logger.Info("validators loaded", "path", l.path, "total", len(validators))
	return validators, digest, nil
}
