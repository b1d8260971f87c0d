//go:build linux

package main

import (
	"encoding/binary"
	"path/filepath"
	"slices"

	"github.com/tidwall/wal"
	bolt "go.etcd.io/bbolt"
)

// boltEngine stores each commit as one value.
type boltEngine struct {
	*bolt.DB
	commitCount uint64
}

const boltBucket = "commits"

func openBolt(directory string, _ int) (byteEngine, error) {
	database, err := bolt.Open(filepath.Join(directory, "records.db"), 0o600, nil)
	return &boltEngine{DB: database}, err
}

func (e *boltEngine) appendPayload(payload []byte) error {
	e.commitCount++
	return e.Update(func(tx *bolt.Tx) error {
		bucket, err := tx.CreateBucketIfNotExists([]byte(boltBucket))
		if err != nil {
			return err
		}
		return bucket.Put(binary.BigEndian.AppendUint64(nil, e.commitCount), payload)
	})
}

func (e *boltEngine) readLastPayload() (payload []byte, err error) {
	err = e.View(func(tx *bolt.Tx) error {
		_, value := tx.Bucket([]byte(boltBucket)).Cursor().Last()
		payload = slices.Clone(value)
		return nil
	})
	return payload, err
}

// walEngine is github.com/tidwall/wal with its default options.
type walEngine struct {
	*wal.Log
	commitCount uint64
}

func openWAL(directory string, _ int) (byteEngine, error) {
	log, err := wal.Open(directory, nil)
	return &walEngine{Log: log}, err
}

func (e *walEngine) appendPayload(payload []byte) error {
	e.commitCount++
	return e.Write(e.commitCount, payload)
}

func (e *walEngine) readLastPayload() ([]byte, error) { return e.Read(e.commitCount) }
