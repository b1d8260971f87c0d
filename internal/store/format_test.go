package store

import (
	"errors"
	"flag"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/require"
)

const goldenDirectory = "testdata/format-1"

var rewriteGolden = flag.Bool("rewrite", false, "write "+goldenDirectory+", which must not exist")

// writeSampleStore stores every kind of content in several segments, and returns the events in ID order.
func writeSampleStore(n *testNode) (events []duty.Event, fences []record.Fence) {
	fences = slices.Concat(newFenceCommit(1).Fences, newFenceCommit(2, 4, 70000).Fences)
	fences[1].PublicKeys = []duty.PublicKey{{0xaa}}
	require.NoError(n.t, n.Commit(record.Commit{Fences: fences}))
	sharedRows, syncRows := newRows(3, 4), newRows(3, 1)
	syncRows.Definitions[0] = duty.Definition{PublicKey: syncRows.Definitions[0].PublicKey, SyncCommitteeIndices: []duty.SyncCommitteeIndex{5, 511}}
	events = append(events, n.fireRecord(newRecord(3, duty.Attester, sharedRows)), n.fireRecord(newRecord(3, duty.Aggregator, sharedRows)),
		n.fireRecord(newRecord(3, duty.SyncMessage, syncRows)))
	unconfirmed, voided := newRecord(4, duty.Proposer, newRows(4, 1)), newRecord(4, duty.Attester, newRows(4, 2))
	require.NoError(n.t, n.Commit(newCommit(unconfirmed, voided)))
	n.reopenStore()
	voided.Header.Status, voided.Header.Reason, voided.Header.Voided, voided.Header.Late = duty.Missed, duty.ReasonReorg, true, true
	unresolved, missed := newMissedRecord(5, duty.Proposer, nil), newMissedRecord(5, duty.Attester, newRows(5, 4))
	require.NoError(n.t, errors.Join(n.Commit(newCommit()), n.AppendOutcomes([]record.Record{{Header: voided.Header}, unresolved, missed})))
	for _, stored := range []record.Record{unconfirmed, voided, unresolved, missed} {
		events = append(events, convertToEvent(stored.Header, stored.Rows))
	}
	return events, fences
}

func TestStoreOfFormatVersion1OpensWhole(t *testing.T) {
	n := newDiskNode(t)
	expectedEvents, expectedFences := writeSampleStore(n)
	if *rewriteGolden {
		require.NoError(t, os.CopyFS(goldenDirectory, os.DirFS(n.options.DataDir)))
	}
	n.options.DataDir, n.options.TrustStore = t.TempDir(), true
	require.NoError(t, os.CopyFS(n.options.DataDir, os.DirFS(goldenDirectory)))
	n.reopenStore()
	n.requireCompleteHistory(expectedEvents)
	requireEqual(t, "chain", n.GetChain(), newTestChain())
	history, err := n.LoadHistory(record.HistoryRequest{})
	require.NoError(t, err)
	requireEqual(t, "fences", history.Fences, expectedFences)
	events, err := collectEvents(ReadRecords(goldenDirectory, Filter{}))
	require.NoError(t, err)
	requireEqual(t, "ReadRecords", events, expectedEvents)
}

func TestNewerFormatVersionIsRefused(t *testing.T) {
	n := newMemoryNode(t, 1)
	require.NoError(t, n.Close())
	header := appendFrameHeader(nil, &frameHeader{})
	header[len(frameMagic)]++
	n.disk.RestoreSnapshot(testDataDir, memfs.Snapshot{"0000000001.log": appendChecksum(header[:frameHeaderSize-checksumSize], 0)})
	_, err := Open(t.Context(), n.options)
	requireErrorText(t, err, "needs a newer dutyd: its format version is 2")
	_, err = collectEvents(ReadRecordsFrom(n.disk, testDataDir, Filter{}))
	requireErrorText(t, err, "needs a newer dutyd")
}

// FuzzDecodeBlock gives the decoders content with a valid checksum. What they accept must survive a round trip.
func FuzzDecodeBlock(f *testing.F) {
	validatorBlock, definitionBlock := getRowBlocks(newRows(1, 2))
	metadata := frameMetadata{&checkpoint{earlierSegments: []segmentSummary{{number: 1}}}, newFenceCommit(1, 2).Fences,
		[]storedEvent{{header: newRecord(1, duty.Attester, nil).Header}}}
	for _, block := range [][]byte{validatorBlock, definitionBlock, appendMetadata(nil, &metadata)} {
		f.Add(block[:len(block)-checksumSize])
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		block := appendChecksum(slices.Clone(content), 0)
		if metadata, err := decodeMetadata(block); err == nil {
			decoded, err := decodeMetadata(appendMetadata(nil, &metadata))
			require.NoError(t, err)
			requireEqual(t, "metadata", decoded, metadata)
		}
		rows, err := decodeValidatorBlock(block)
		if err != nil {
			rows = newRows(1, 2)
			if rows.Definitions, err = decodeDefinitionBlock(block, rows.Validators); err != nil {
				return
			}
		}
		validatorBlock, definitionBlock := getRowBlocks(rows)
		decoded, err := decodeValidatorBlock(validatorBlock)
		require.NoError(t, err)
		decoded.Definitions, err = decodeDefinitionBlock(definitionBlock, decoded.Validators)
		require.NoError(t, err)
		requireEqual(t, "rows", []any{decoded.Validators, decoded.Clusters, decoded.Definitions}, []any{rows.Validators, rows.Clusters, rows.Definitions})
	})
}

// FuzzOpenSegment checks that no content of a segment prevents a node from starting and committing.
func FuzzOpenSegment(f *testing.F) {
	paths, err := filepath.Glob(filepath.Join(goldenDirectory, "*"))
	require.NoError(f, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(f, err)
		f.Add(content, content)
	}
	f.Fuzz(func(t *testing.T, log, outcomes []byte) {
		disk := memfs.New(1)
		disk.RestoreSnapshot(testDataDir, memfs.Snapshot{"0000000002.log": log, "0000000002.outcomes": outcomes})
		opened, err := Open(t.Context(), Options{DataDir: testDataDir, RuntimeDir: testRuntimeDir, FileSystem: disk})
		if errors.Is(err, ErrNewerFormat) {
			return
		}
		require.NoError(t, err)
		require.NoError(t, opened.Commit(newFenceCommit(1)))
		_, err = opened.LoadHistory(record.HistoryRequest{})
		require.NoError(t, errors.Join(err, opened.Close()))
	})
}
