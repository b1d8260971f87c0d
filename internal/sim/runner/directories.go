package runner

import (
	"fmt"
	"io"
	"os"
	"syscall"
)

// prepareDirectories locks and creates the shard's directories. A first start deletes what an earlier run left in them.
func prepareDirectories(options *Options, isFirstStart bool) (lock io.Closer, err error) {
	if err := os.MkdirAll(options.OutputDirectory, 0o755); err != nil {
		return nil, err
	}
	lockFile, err := os.Create(options.GetHistoryDirectory() + ".lock")
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			lockFile.Close()
		}
	}()
	if err := syscall.Flock(int(lockFile.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return nil, fmt.Errorf("output directory %s is in use by another run: %w", options.OutputDirectory, err)
	}
	for _, directory := range []string{options.GetHistoryDirectory(), options.getStateDirectory()} {
		if isFirstStart {
			if err := os.RemoveAll(directory); err != nil {
				return nil, err
			}
		}
		if err := os.MkdirAll(directory, 0o755); err != nil {
			return nil, err
		}
	}
	return lockFile, nil
}
