package host

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"bifrost.internal/dutyd/duty"
)

// StartLog keeps a host from starting a duty twice. A new subscription receives the firings of the slot in progress
// again, under the same IDs, so a host that restarts inside a slot needs a durable record of what it has started. A
// gateway sends thousands of events at one instant, so one record covers a type and slot: only the StartLog that has
// written it starts those duties. It is safe for concurrent use.
type StartLog struct {
	// directory has one empty file per started type and slot, whose name begins with the slot.
	directory string

	mutex sync.Mutex
	// startedIDs holds the started events of each type and slot whose file this StartLog has written.
	startedIDs map[dutyKey]map[duty.EventID]bool
}

// OpenStartLog creates directory if it is missing. Each consumer of an event needs its own directory.
func OpenStartLog(directory string) (*StartLog, error) {
	log := &StartLog{directory: directory, startedIDs: map[dutyKey]map[duty.EventID]bool{}}
	return log, os.MkdirAll(directory, 0o700)
}

// RecordStart reports whether the host may start the duties of a fired event now: no process has started them, and the
// deadline has not passed. The record precedes the duty, so a crash can lose the rest of a type's duties in that slot,
// but never repeats one.
func (l *StartLog) RecordStart(event duty.Event) (mayStart bool, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if _, err := os.Stat(filepath.Join(l.directory, event.ID.String())); err == nil {
		return false, nil // The files of release 0.4.0 are named by ID.
	}
	key := dutyKey{event.Type, event.Slot}
	if l.startedIDs[key] == nil {
		if err := l.createRecord(key); errors.Is(err, fs.ErrExist) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		maps.DeleteFunc(l.startedIDs, func(other dutyKey, _ map[duty.EventID]bool) bool { return other.slot+1 < key.slot })
		l.startedIDs[key] = map[duty.EventID]bool{}
	}
	isRepeated := l.startedIDs[key][event.ID]
	l.startedIDs[key][event.ID] = true
	return !isRepeated && isBeforeDeadline(event), nil
}

func (l *StartLog) createRecord(key dutyKey) error {
	path := filepath.Join(l.directory, fmt.Sprintf("%d-%s", key.slot, key.dutyType))
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), l.syncAndPrune(key.slot))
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
		var recordSlot duty.Slot
		slotText, _, _ := strings.Cut(name, "-")
		if recordSlot.UnmarshalText([]byte(slotText)) == nil && recordSlot+1 < slot {
			_ = os.Remove(filepath.Join(l.directory, name)) // A later call removes it otherwise.
		}
	}
	return errors.Join(err, directory.Sync())
}

// isBeforeDeadline must follow every wait between the delivery of a fired event and the start of its duties.
func isBeforeDeadline(event duty.Event) bool { return time.Now().Before(event.Deadline) }
