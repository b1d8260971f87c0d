package store

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"math"
	"os"
	"path/filepath"
	"slices"

	bolt "go.etcd.io/bbolt"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

func viewDatabase(database *bolt.DB, view func(*bolt.Tx) error) error {
	if database == nil {
		return nil
	}
	return catchCorruption(func() error {
		return database.View(func(tx *bolt.Tx) error {
			if getBucket(tx, eventBucket) == nil {
				return nil
			}
			return view(tx)
		})
	})
}

func visitRecords(tx *bolt.Tx, first, last, definitionsFrom duty.Slot, visit func(record.Record) bool) error {
	cursor := getBucket(tx, eventBucket).Cursor()
	for key, value := cursor.Seek(encodeKey(duty.EventID{Slot: first})); key != nil && decodeKeySlot(key) <= last; key, value = cursor.Next() {
		var stored record.Record
		d := newDecoder(value)
		d.readEvent(&stored.Header)
		err := d.finish()
		if block := getBucket(tx, validatorBucket).Get(key); err == nil && block != nil {
			if stored.Rows, err = decodeValidatorBlock(block); err == nil && stored.Header.Slot >= definitionsFrom {
				stored.Rows.Definitions, err = decodeDefinitionBlock(getBucket(tx, definitionBucket).Get(key), stored.Rows.Validators)
			}
		}
		if err != nil || !visit(stored) {
			return err
		}
	}
	return nil
}

func (s *Store) collectRecords(first, last, definitionsFrom duty.Slot) (records []record.Record, err error) {
	err = viewDatabase(s.database.Load(), func(tx *bolt.Tx) error {
		return visitRecords(tx, first, last, definitionsFrom, func(stored record.Record) bool {
			records = append(records, stored)
			return true
		})
	})
	slices.SortFunc(records, func(a, b record.Record) int { return a.Header.ID.Compare(b.Header.ID) })
	return records, err
}

// ReadSlot returns the records of slot in ID order, without definitions.
func (s *Store) ReadSlot(slot duty.Slot) ([]record.Record, error) {
	return s.collectRecords(slot, slot, math.MaxUint64)
}

// LoadHistory returns what earlier processes stored. After an error the history is incomplete.
func (s *Store) LoadHistory(request record.HistoryRequest) (history record.History, err error) {
	history.Records, err = s.collectRecords(request.FromSlot, math.MaxUint64, request.DefinitionsFromSlot)
	err = errors.Join(err, viewDatabase(s.database.Load(), func(tx *bolt.Tx) error {
		return getBucket(tx, fenceBucket).ForEach(func(_, value []byte) error {
			d := newDecoder(value)
			history.Fences = append(history.Fences, d.readFences()...)
			return d.finish()
		})
	}))
	history.Fences = slices.DeleteFunc(history.Fences, func(fence record.Fence) bool { return fence.LastEpoch+1 < request.FromEpoch })
	return history, err
}

// ReadRecords iterates over the duty events in dataDir that match filter, with their definitions.
// It reads a copy of the database, because a running node holds bbolt's exclusive lock.
func ReadRecords(dataDir string, filter Filter) iter.Seq2[duty.Event, error] {
	return func(yield func(duty.Event, error) bool) {
		err := viewCopy(filepath.Join(dataDir, databaseName), func(tx *bolt.Tx) error {
			return visitRecords(tx, 0, math.MaxUint64, 0, func(stored record.Record) bool {
				event, isSelected := filter.selectRows(stored)
				return !isSelected || !filter.matchesHeader(&event) || yield(event, nil)
			})
		})
		if err != nil {
			yield(duty.Event{}, fmt.Errorf("read the store in %s: %w", dataDir, err))
		}
	}
}

func viewCopy(path string, view func(*bolt.Tx) error) error {
	source, err := os.Open(path)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.CreateTemp("", "dutyd-records-")
	if err != nil {
		return err
	}
	defer os.Remove(target.Name())
	_, err = io.Copy(target, source)
	if err := errors.Join(err, target.Close()); err != nil {
		return err
	}
	database, err := bolt.Open(target.Name(), 0o600, &bolt.Options{ReadOnly: true})
	if err != nil {
		return err
	}
	defer database.Close()
	return viewDatabase(database, view)
}
