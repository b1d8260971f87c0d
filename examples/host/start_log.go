package host

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"bifrost.internal/dutyd/duty"
)

// StartLog keeps a host from starting a duty twice. A new subscription receives the firings of the slot in progress
// again, under the same IDs, so a host that restarts inside a slot needs a durable record of the IDs that it has
// started. It is safe for concurrent use.
type StartLog struct {
	// directory has one empty file per started event, named by its ID.
	directory string
}

// OpenStartLog creates directory if it is missing. Each consumer of an event needs its own directory.
func OpenStartLog(directory string) (*StartLog, error) {
	return &StartLog{directory}, os.MkdirAll(directory, 0o700)
}

// RecordStart reports whether the host may start the duties of a fired event now: no process has started them, and the
// deadline has not passed. The record precedes the duty, so a crash can lose a duty but never repeats one.
func (l *StartLog) RecordStart(event duty.Event) (mayStart bool, err error) {
	file, err := os.OpenFile(filepath.Join(l.directory, event.ID.String()), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	if err := errors.Join(file.Sync(), file.Close(), l.syncAndPrune(event.Slot)); err != nil {
		return false, err
	}
	return isBeforeDeadline(event), nil
}

// syncAndPrune makes the directory durable, and removes the records of slots before the one that precedes slot.
func (l *StartLog) syncAndPrune(slot duty.Slot) error {
	directory, err := os.Open(l.directory)
	if err != nil {
		return err
	}
	defer directory.Close()
	names, err := directory.Readdirnames(0)
	for _, name := range names {
		var id duty.EventID
		if id.UnmarshalText([]byte(name)) == nil && id.Slot+1 < slot {
			_ = os.Remove(filepath.Join(l.directory, name)) // A concurrent or later call removes it otherwise.
		}
	}
	return errors.Join(err, directory.Sync())
}

// isBeforeDeadline must follow every wait between the delivery of a fired event and the start of its duties.
func isBeforeDeadline(event duty.Event) bool { return time.Now().Before(event.Deadline) }
