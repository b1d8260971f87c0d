//go:build linux

package main

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"syscall"
)

// engine is one open store. Only commit is timed.
type engine interface {
	io.Closer
	prepareCommit()
	commitBatch() error
	verifyLastCommit() error
}

type candidate struct {
	name string
	open func(directory string, commitSize, commitCount int) (engine, error)
}

func listCandidates() []candidate {
	return []candidate{
		newByteCandidate("zero-fill+fdatasync (floor)", newFileOpener(zeroFill, 0)),
		{"dutyd store", openShippedStore},
		newByteCandidate("bbolt", openBolt),
		newByteCandidate("tidwall/wal", openWAL),
		newByteCandidate("append+fdatasync", newFileOpener(noPreallocation, 0)),
		newByteCandidate("fallocate+fdatasync", newFileOpener(fallocate, 0)),
		newByteCandidate("zero-fill+evict+fdatasync", newFileOpener(zeroFillUncached, 0)),
		newByteCandidate("zero-fill+O_DSYNC", newFileOpener(zeroFill, syscall.O_DSYNC)),
		newByteCandidate("append+O_DIRECT+fdatasync", newFileOpener(noPreallocation, syscall.O_DIRECT)),
		newByteCandidate("fallocate+O_DIRECT+fdatasync", newFileOpener(fallocate, syscall.O_DIRECT)),
		newByteCandidate("zero-fill+O_DIRECT+fdatasync", newFileOpener(zeroFill, syscall.O_DIRECT)),
		newByteCandidate("zero-fill+O_DIRECT+O_DSYNC", newFileOpener(zeroFill, syscall.O_DIRECT|syscall.O_DSYNC)),
	}
}

// byteEngine is a storage mechanism without a record format.
type byteEngine interface {
	io.Closer
	appendPayload(payload []byte) error
	readLastPayload() ([]byte, error)
}

// randomPayloadEngine commits random bytes, of which the first differ in each commit.
type randomPayloadEngine struct {
	byteEngine
	payload []byte
}

func newByteCandidate(name string, open func(directory string, capacity int) (byteEngine, error)) candidate {
	return candidate{name, func(directory string, commitSize, commitCount int) (engine, error) {
		opened, err := open(directory, commitSize*commitCount)
		payload := make([]byte, commitSize)
		_, _ = rand.Read(payload)
		return &randomPayloadEngine{opened, payload}, err
	}}
}

func (e *randomPayloadEngine) prepareCommit() { copy(e.payload, rand.Text()) }

func (e *randomPayloadEngine) commitBatch() error { return e.appendPayload(e.payload) }

func (e *randomPayloadEngine) verifyLastCommit() error {
	stored, err := e.readLastPayload()
	if err == nil && !bytes.Equal(stored, e.payload) {
		return errors.New("the last commit differs from its payload")
	}
	return err
}
