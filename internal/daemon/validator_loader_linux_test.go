package daemon

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"
)

func TestReadErrorDoesNotMarkTheListAsInvalid(t *testing.T) {
	// Address 0 is not mapped, so the first read fails with EIO.
	source := &ValidatorSource{ValidatorsPath: "/proc/self/mem"}
	loader := newValidatorLoader(source, "", &poller{logger: slog.New(slog.DiscardHandler)})
	if _, _, err := loader.loadValidators([32]byte{}); !errors.Is(err, syscall.EIO) || errors.Is(err, errInvalidList) {
		t.Errorf("loadValidators() = %v, expected EIO without errInvalidList", err)
	}
}
