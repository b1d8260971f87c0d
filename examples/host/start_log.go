package host

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"bifrost.internal/dutyd/duty"
)

// StartLog keeps a host from starting a duty twice. A new subscription receives the firings of the slot in progress
// again, under the same IDs, so a host that restarts inside a slot needs a durable record of what it has started. A
// gateway sends thousands of events at one instant, so one record covers a type and slot: only the StartLog that has
// written it starts those duties. It identifies a duty by its validator, so the host can also switch between a node and
// a gateway, whose IDs differ. It is safe for concurrent use.
type StartLog struct {
	// directory has one empty file per started type and slot, whose name begins with the slot, and one per dependent
	// root of the epoch's started attestations.
	directory string

	mutex sync.Mutex
	// startedIDs holds the started events of each type and slot whose file this StartLog has written.
	startedIDs map[dutyKey]map[duty.EventID]bool
	// startedValidators holds the validators of those events, and attesters those of the attestations in epoch.
	startedValidators map[dutyKey]validatorSet
	attesters         validatorSet
	epoch             duty.Epoch
	// rootFiles holds the names of the files of epoch's dependent roots. It is true for those of an earlier process.
	rootFiles map[string]bool
}

type validatorSet map[duty.ValidatorIndex]bool

// addAll reports whether none of validators was a member.
func (s validatorSet) addAll(validators []duty.ValidatorIndex) (areNew bool) {
	if slices.ContainsFunc(validators, func(validator duty.ValidatorIndex) bool { return s[validator] }) {
		return false
	}
	for _, validator := range validators {
		s[validator] = true
	}
	return true
}

// OpenStartLog creates directory if it is missing. Each consumer of an event needs its own directory.
func OpenStartLog(directory string) (*StartLog, error) {
	log := &StartLog{directory: directory, startedIDs: map[dutyKey]map[duty.EventID]bool{}}
	log.startedValidators = map[dutyKey]validatorSet{}
	return log, os.MkdirAll(directory, 0o700)
}

// RecordStart reports whether the host may start the duties of a fired event now: no process has started them, and the
// deadline has not passed. The record precedes the duty, so a crash can lose the rest of a type's duties in that slot,
// but never repeats one. A restart and a reorg of the dependent root in one epoch, in either order, lose its remaining
// attestations.
func (l *StartLog) RecordStart(event duty.Event) (mayStart bool, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if _, err := os.Stat(filepath.Join(l.directory, event.ID.String())); err == nil {
		return false, nil // The files of release 0.4.0 are named by ID.
	}
	if event.Type == duty.Attester {
		if isNew, err := l.recordAttestations(&event); !isNew {
			return false, err
		}
	}
	key := dutyKey{event.Type, event.Slot}
	if l.startedIDs[key] == nil {
		if err := l.createRecord(fmt.Sprintf("%d-%s", key.slot, key.dutyType), key.slot); errors.Is(err, fs.ErrExist) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		maps.DeleteFunc(l.startedIDs, func(other dutyKey, _ map[duty.EventID]bool) bool { return other.slot+1 < key.slot })
		maps.DeleteFunc(l.startedValidators, func(other dutyKey, _ validatorSet) bool { return l.startedIDs[other] == nil })
		l.startedIDs[key] = map[duty.EventID]bool{}
		l.startedValidators[key] = validatorSet{}
	}
	isRepeated := l.startedIDs[key][event.ID] || !l.startedValidators[key].addAll(event.Validators)
	l.startedIDs[key][event.ID] = true
	return !isRepeated && isBeforeDeadline(event), nil
}

// recordAttestations reports whether no validator of event has attested in its epoch. Under one dependent root a
// validator has one slot, so an earlier process's attestations need only their root.
func (l *StartLog) recordAttestations(event *duty.Event) (isNew bool, err error) {
	prefix := fmt.Sprintf("epoch-%d-", event.Epoch)
	if l.rootFiles == nil || event.Epoch > l.epoch {
		if err := l.loadRootFiles(prefix); err != nil {
			return false, err
		}
		l.epoch = event.Epoch
		l.attesters = validatorSet{}
	}
	name := prefix + event.DependentRoot.String()
	for other, isOfEarlierProcess := range l.rootFiles {
		if isOfEarlierProcess && other != name {
			return false, nil
		}
	}
	if event.Epoch < l.epoch {
		return false, nil
	}
	if _, exists := l.rootFiles[name]; !exists {
		if err := l.createRecord(name, event.Slot); err != nil && !errors.Is(err, fs.ErrExist) {
			return false, err
		}
		l.rootFiles[name] = false
	}
	return l.attesters.addAll(event.Validators), nil
}

// loadRootFiles sets rootFiles to the files with prefix, and removes those of other epochs.
func (l *StartLog) loadRootFiles(prefix string) error {
	entries, err := os.ReadDir(l.directory)
	if err != nil {
		return err
	}
	l.rootFiles = map[string]bool{}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), prefix) {
			l.rootFiles[entry.Name()] = true
		} else if strings.HasPrefix(entry.Name(), "epoch-") {
			_ = os.Remove(filepath.Join(l.directory, entry.Name())) // A later call removes it otherwise.
		}
	}
	return nil
}

func (l *StartLog) createRecord(name string, slot duty.Slot) error {
	file, err := os.OpenFile(filepath.Join(l.directory, name), os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), l.syncAndPrune(slot))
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
