package store

import (
	"context"
	"errors"
	"fmt"
	"os"
	"syscall"
)

var errInsideDataDirectory = errors.New(
	"is inside the data directory, where a restored backup would replace the rollback marker",
)

// CheckPaths returns an error if options names directories that Open would refuse on a working disk too. It changes and
// locks nothing.
func CheckPaths(options Options) error {
	if info, err := os.Stat(options.DataDir); err == nil && !info.IsDir() {
		return fmt.Errorf("data directory %s: %w", options.DataDir, syscall.ENOTDIR)
	}
	_, err := newStore(context.Background(), &options)
	if errors.Is(err, errInsideDataDirectory) || errors.Is(err, syscall.ENOTDIR) {
		return err
	}
	return nil
}
