package store

import (
	"errors"
	"syscall"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/require"
)

// failEachRead calls attempt with its first read failing, then with its second read failing, and so on, until no
// read fails. Each failed read must surface as EIO and as nothing else. verify runs after each attempt, without a
// fault.
func failEachRead(n *testNode, attempt func() error, verify func()) {
	n.t.Helper()
	for failingIndex := 0; ; failingIndex++ {
		readCount := 0
		n.disk.SetHook(func(operation memfs.Operation, _ string) error {
			if operation == memfs.Read {
				if readCount++; readCount == failingIndex+1 {
					return syscall.EIO
				}
			}
			return nil
		})
		err := attempt()
		n.disk.SetHook(nil)
		if readCount <= failingIndex {
			require.NoError(n.t, err)
			requireEqual(n.t, "attempt reads a file", failingIndex > 0, true)
			return
		}
		if !errors.Is(err, syscall.EIO) || errors.Is(err, codec.ErrCorrupt) || errors.Is(err, record.ErrIncompleteHistory) {
			n.t.Fatalf("read %d failed with EIO, and the error is %v", failingIndex, err)
		}
		verify()
	}
}

func TestReadErrorIsNeitherCorruptionNorAWrongRecord(t *testing.T) {
	for name, attempt := range map[string]func(n *testNode) error{
		"Open": func(n *testNode) error {
			require.NoError(n.t, n.Close())
			opened, err := Open(n.t.Context(), n.options)
			if err == nil {
				n.Store = opened
			}
			return err
		},
		"Load":        func(n *testNode) error { _, err := n.Load(n.t.Context()); return err },
		"LoadHistory": func(n *testNode) error { _, err := n.loadEvents(0); return err },
		"ReadSlot":    func(n *testNode) error { _, err := n.ReadSlot(2); return err },
		"ReadRecords": func(n *testNode) error {
			events, err := collectEvents(ReadRecordsFrom(n.disk, testDataDir, Filter{}))
			for _, event := range events {
				requireEqual(n.t, "status", event.Status, duty.Fired)
			}
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newMemoryNode(t, 1)
			n.commitState(newState(t, 2))
			expected := n.fireSlots(1, 3)
			n.reopenStore()
			expected = append(expected, n.fireSlots(4, 5)...)
			n.reopenStore()
			failEachRead(n, func() error { return attempt(n) }, func() {
				if name == "Open" {
					n.openStore()
				}
				n.requireCompleteHistory(expected)
				n.reopenStore()
			})
		})
	}
}
