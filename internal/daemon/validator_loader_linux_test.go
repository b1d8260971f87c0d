package daemon

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"
)

func TestReadErrorDoesNotMarkTheListAsInvalid(t *testing.T) {
	// Address 0 is not mapped, so the first read fails with EIO.
	loader := newValidatorLoader(func() string { return "/proc/self/mem" }, "", slog.New(slog.DiscardHandler))
	if _, _, err := loader.loadValidators([32]byte{}); !errors.Is(err, syscall.EIO) || errors.Is(err, errInvalidList) {
		t.Errorf("loadValidators() = %v, expected EIO without errInvalidList", err)
	}
}
