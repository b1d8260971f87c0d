// Package store keeps the durable duty records of one node.
//
// It starts no goroutine and reads no clock. ReadSlot and GetSize are safe for concurrent use; one goroutine calls
// the other methods.
package store

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"syscall"

	bolt "go.etcd.io/bbolt"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fault"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/vfs"
)

const (
	databaseName  = "records.db"
	formatVersion = 0

	stateBucket      = "state"
	writerBucket     = "writers" // Random process ID to its commit count.
	fenceBucket      = "fences"
	eventBucket      = "events"
	validatorBucket  = "validators"
	definitionBucket = "definitions"
)

// Store is an open, locked data directory.
type Store struct {
	path     string
	lock     io.Closer
	marker   *markerFile
	faults   *fault.Injector
	syncGate vfs.FileSystem
	database atomic.Pointer[bolt.DB]

	position    position
	chain       record.ChainID
	historyLoss string
	needsFence  bool
}

// skippedSync lets the fault injector delay a commit whose sync bbolt issues itself.
type skippedSync struct{ vfs.OS }

func (skippedSync) SyncDirectory(string) error { return nil }

// Init creates an empty store and declares a first start. It refuses a directory that has a store or a marker.
func Init(options Options) error {
	s, err := Open(context.Background(), options)
	if err != nil {
		return err
	}
	defer s.Close()
	if _, err := os.Stat(s.path); err == nil {
		return fmt.Errorf("data directory %s already has a store", options.DataDir)
	}
	if _, err := os.Stat(s.marker.path); err == nil {
		return fmt.Errorf("data directory %s already has the rollback marker %s", options.DataDir, s.marker.path)
	}
	s.needsFence = false
	return s.Commit(record.Commit{})
}

// Open locks the data directory and compares it with the rollback marker. It does not sync.
func Open(ctx context.Context, options Options) (*Store, error) {
	fileSystem := options.newFileSystem(ctx)
	directory, err := fileSystem.ResolvePath(options.DataDir)
	if err != nil {
		return nil, err
	}
	s := &Store{path: filepath.Join(directory, databaseName), faults: options.Faults,
		syncGate: vfs.InjectFaults(ctx, skippedSync{}, options.Faults),
		position: position{storeID: fileSystem.GenerateID(), segmentID: fileSystem.GenerateID()}}
	if s.marker, err = newMarkerFile(fileSystem, directory, &options); err != nil {
		return nil, err
	}
	if err := fileSystem.MakeDirectory(directory); err != nil {
		return nil, err
	}
	if s.lock, err = fileSystem.LockDirectory(directory); err != nil {
		return nil, fmt.Errorf("data directory %s: %w", options.DataDir, err)
	}
	if s.historyLoss, err = s.loadState(options.TrustStore); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.needsFence = s.historyLoss != ""
	return s, nil
}

// catchCorruption converts the panics with which bbolt reports corrupt pages into errors.
func catchCorruption(operation func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if value := recover(); value != nil {
			err = fmt.Errorf("%w: %v", errCorrupt, value)
		}
	}()
	return operation()
}

func (s *Store) openDatabase() error {
	database, err := bolt.Open(s.path, 0o600, nil)
	s.database.Store(database)
	return err
}

func (s *Store) loadState(trustStore bool) (historyLoss string, err error) {
	lastMarker, err := s.marker.readMarker()
	if err != nil {
		return "", err
	}
	if s.GetSize() == 0 {
		return "the data directory has no store: it was wiped or never initialized", nil
	}
	var version, commitCount uint64
	err = catchCorruption(func() error {
		if err := s.openDatabase(); err != nil {
			return err
		}
		return s.database.Load().View(func(tx *bolt.Tx) error {
			d := newDecoder(getBucket(tx, stateBucket).Get([]byte(stateBucket)))
			version, s.position.storeID, s.chain = d.readUvarint(), d.readUvarint(), d.readChain()
			d.readFlags(&s.needsFence)
			if lastMarker != nil {
				commitCount, _ = binary.Uvarint(getBucket(tx, writerBucket).Get(appendUvarints(nil, lastMarker.segmentID)))
			}
			return d.finish()
		})
	})
	switch {
	case version > formatVersion:
		return "", fmt.Errorf("%s has format version %d, expected %d", s.path, version, formatVersion)
	case errors.Is(err, fs.ErrPermission):
		return "", err
	case err != nil:
		return "the store is corrupt: " + err.Error(), errors.Join(s.closeDatabase(), os.Rename(s.path, s.path+".corrupt"))
	case s.needsFence:
		return "an earlier history loss has no durable fence", nil
	case lastMarker != nil && int64(commitCount) < lastMarker.offset:
		return "the store does not reach the rollback marker: it was restored or replaced", nil
	case !trustStore && (lastMarker == nil || !lastMarker.isFromThisBoot):
		return "there is no rollback marker from this boot: the host rebooted or the store was moved", nil
	}
	return "", nil
}

// GetChain returns the chain that the store is bound to, or the zero value.
func (s *Store) GetChain() record.ChainID { return s.chain }

// GetHistoryLoss returns why the history was incomplete at Open, or "" if it was complete.
func (s *Store) GetHistoryLoss() string { return s.historyLoss }

func getBucket(tx *bolt.Tx, name string) *bolt.Bucket { return tx.Bucket([]byte(name)) }

func (s *Store) updateDatabase(isSynced bool, update func(*bolt.Tx) error) error {
	if s.faults.GetSettings().DiskFull {
		return &fs.PathError{Op: "write", Path: s.path, Err: syscall.ENOSPC}
	}
	if s.database.Load() == nil {
		if err := errors.Join(s.openDatabase(), vfs.OS{}.SyncDirectory(filepath.Dir(s.path))); err != nil {
			return err
		}
	}
	database := s.database.Load()
	database.NoSync = !isSynced
	return catchCorruption(func() error {
		return database.Update(func(tx *bolt.Tx) error {
			for _, name := range []string{stateBucket, writerBucket, fenceBucket, eventBucket, validatorBucket, definitionBucket} {
				if _, err := tx.CreateBucketIfNotExists([]byte(name)); err != nil {
					return err
				}
			}
			return update(tx)
		})
	})
}

// Commit makes commit durable, binds the chain and updates the marker.
func (s *Store) Commit(commit record.Commit) error {
	if commit.Chain == (record.ChainID{}) {
		commit.Chain = s.chain
	}
	if s.chain != (record.ChainID{}) && s.chain != commit.Chain {
		return fmt.Errorf("the store is bound to chain %v, not %v", s.chain, commit.Chain)
	}
	needsFence := s.needsFence && !slices.ContainsFunc(commit.Fences, func(fence record.Fence) bool { return fence.IsGlobal() })
	if needsFence && len(commit.Records) > 0 {
		return errors.New("records cannot be committed before the global fence of a history loss")
	}
	s.position.offset++
	err := s.updateDatabase(true, func(tx *bolt.Tx) error {
		state := appendUvarints(appendChain(appendUvarints(nil, formatVersion, s.position.storeID), commit.Chain), packFlags(needsFence))
		err := errors.Join(putRecords(tx, commit.Records),
			getBucket(tx, stateBucket).Put([]byte(stateBucket), appendChecksum(state, 0)),
			getBucket(tx, writerBucket).Put(appendUvarints(nil, s.position.segmentID), appendUvarints(nil, uint64(s.position.offset))))
		if len(commit.Fences) > 0 {
			key := appendUvarints(nil, s.position.segmentID, uint64(s.position.offset))
			err = errors.Join(err, getBucket(tx, fenceBucket).Put(key, appendChecksum(appendFences(nil, commit.Fences), 0)))
		}
		return err
	})
	if err == nil {
		err = s.syncGate.SyncDirectory("")
	}
	if err != nil {
		return fmt.Errorf("commit records: %w", err)
	}
	if s.chain, s.needsFence = commit.Chain, needsFence; needsFence {
		return nil
	}
	return s.marker.writeMarker(s.position)
}

// AppendOutcomes stores final headers without a sync. A record with nil Rows keeps its committed rows.
func (s *Store) AppendOutcomes(outcomes []record.Record) error {
	return s.updateDatabase(false, func(tx *bolt.Tx) error { return putRecords(tx, outcomes) })
}

func encodeKey(id duty.EventID) []byte {
	key := binary.BigEndian.AppendUint64(nil, uint64(id.Slot))
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(key, id.Incarnation), id.Sequence)
}

func decodeKeySlot(key []byte) duty.Slot { return duty.Slot(binary.BigEndian.Uint64(key)) }

func putRecords(tx *bolt.Tx, records []record.Record) (err error) {
	for _, stored := range records {
		key := encodeKey(stored.Header.ID)
		err = errors.Join(err, getBucket(tx, eventBucket).Put(key, appendChecksum(appendEvent(nil, &stored.Header), 0)))
		if stored.Rows != nil {
			validatorBlock, definitionBlock := getRowBlocks(stored.Rows)
			err = errors.Join(err, getBucket(tx, validatorBucket).Put(key, validatorBlock), getBucket(tx, definitionBucket).Put(key, definitionBlock))
		}
	}
	return err
}

// Maintain deletes the records of the slots before pruneBefore.
func (s *Store) Maintain(pruneBefore duty.Slot) error {
	return s.updateDatabase(false, func(tx *bolt.Tx) error {
		for _, name := range []string{eventBucket, validatorBucket, definitionBucket} {
			cursor := getBucket(tx, name).Cursor()
			for key, _ := cursor.First(); key != nil && decodeKeySlot(key) < pruneBefore; key, _ = cursor.First() {
				if err := cursor.Delete(); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// GetSize returns the size of the store's files in bytes.
func (s *Store) GetSize() int64 {
	info, err := os.Stat(s.path)
	if err != nil {
		return 0
	}
	return info.Size()
}

func (s *Store) closeDatabase() error {
	if database := s.database.Swap(nil); database != nil {
		return database.Close()
	}
	return nil
}

// Close releases the files and the lock without a sync.
func (s *Store) Close() error { return errors.Join(s.closeDatabase(), s.lock.Close()) }
