package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"bifrost.internal/dutyd/internal/store"
	"bifrost.internal/dutyd/internal/store/frame"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// findLaterRecord returns the newest log with a record after its first frame, and the frames before that record.
func (n *node) findLaterRecord() (path string, earlierFrames []byte) {
	paths, err := filepath.Glob(filepath.Join(n.directory, "dutyd-data", "*.log"))
	require.NoError(n.t, err)
	for _, candidate := range paths {
		content, _ := os.ReadFile(candidate) // The node can delete a log without records.
		for offset := int64(0); offset+frame.HeaderSize <= int64(len(content)); {
			header, err := frame.DecodeHeader(content[offset:offset+frame.HeaderSize], offset)
			if err != nil {
				break
			}
			if offset > 0 && !header.Slots.IsEmpty() {
				path, earlierFrames = candidate, content[:offset]
			}
			offset = header.GetEndOffset()
		}
	}
	return path, earlierFrames
}

func TestRecordsFailsForAClosedLogThatEndsAtAFrame(t *testing.T) {
	t.Parallel()
	n := newNodeWithUpstream(t)
	n.runCommand("init")
	runUntilRecordAfter := func(earlierPath string) {
		daemon, _ := n.startDaemon("")
		harness.WaitUntil(t, "a record in a new log", func() bool {
			path, _ := n.findLaterRecord()
			return path > earlierPath
		})
		daemon.Stop(syscall.SIGTERM)
	}
	runUntilRecordAfter("")
	path, content := n.findLaterRecord()
	runUntilRecordAfter(path)
	require.NoError(t, os.WriteFile(path, append(content, make([]byte, 1<<20-len(content))...), 0o600))
	harness.AssertContains(t, n.runFailingCommand("records"), store.ErrPartialCopy.Error())
}
