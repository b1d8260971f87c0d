package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/miss"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/require"
)

// readGapProposals describes the proposer events of slot 2, in a gap of the slots 2 and 3.
func (n *testNode) readGapProposals() string {
	spec := &duty.ChainSpec{SlotDuration: time.Second, SlotsPerEpoch: testSlotsPerEpoch, EpochsPerSyncCommitteePeriod: 8}
	archive := n.NewArchive(miss.Timing{Spec: spec}, miss.Coverage{Gaps: []miss.Gap{{FirstSlot: 2, EndSlot: 4}}})
	records, err := archive.ReadSlot(2)
	if !errors.Is(err, record.ErrNoRecord) { // The other types have no assignment.
		return fmt.Sprint(err)
	}
	var descriptions []string
	for _, r := range record.SelectType(records, duty.Proposer) {
		descriptions = append(descriptions, fmt.Sprintf("%s %d", r.Header.Reason, r.Rows.Len()))
	}
	return strings.Join(descriptions, ", ")
}

func newProposerAssignment(gapEndSlot duty.Slot) *miss.Assignment {
	key := miss.Key{Endpoint: dutyset.ProposerEndpoint, FirstSlot: 2, EndSlot: 4, GapEndSlot: gapEndSlot}
	return &miss.Assignment{
		Key: key, Root: duty.Root{7}, HistorySlot: 1, Rows: []*record.Rows{newRows(2, 1).StripDefinitions(), nil},
	}
}

func TestAssignmentIsReadableAtOnceAndSavedWhenTheDiskWorks(t *testing.T) {
	n := newMemoryNode(t, 1)
	n.fireSlots(1, 1)
	requireEqual(t, "without an assignment", n.readGapProposals(), "no_record 0")
	n.AddAssignment(newProposerAssignment(5))
	requireEqual(t, "with that of another gap", n.readGapProposals(), "no_record 0")
	n.AddAssignment(newProposerAssignment(4))
	n.failOperation(memfs.Write, syscall.ENOSPC)
	requireErrorText(t, n.SaveAssignments(), "no space")
	requireEqual(t, "on a full disk", n.readGapProposals(), "downtime 1")
	n.disk.SetHook(nil)
	require.NoError(t, n.Maintain(0))
	n.reopenStore()
	n.failOperation(memfs.Read, syscall.EIO)
	if description := n.readGapProposals(); !strings.Contains(description, "input/output error") {
		t.Errorf("a failed read yields %q, expected its error", description)
	}
	n.disk.SetHook(nil)
	requireEqual(t, "after a restart", n.readGapProposals(), "downtime 1")
	require.NoError(t, n.Maintain(assignmentFileSlots))
	requireEqual(t, "files after the retention", n.countFiles(".assignments"), 0)
}

// Each process saves the assignments of a gap of one slot.
func TestCrashLoopAddsNoAssignmentFiles(t *testing.T) {
	const startCount = 50
	n := newMemoryNode(t, 1)
	var expected []*miss.Assignment
	for slot := range duty.Slot(startCount) {
		for endpoint := range dutyset.EndpointCount {
			key := miss.Key{Endpoint: endpoint, FirstSlot: slot, EndSlot: slot + 1, GapEndSlot: slot + 1}
			expected = append(expected, &miss.Assignment{Key: key, Rows: []*record.Rows{newRows(slot, 3).StripDefinitions()}})
			n.AddAssignment(expected[len(expected)-1])
		}
		require.NoError(t, n.SaveAssignments())
		n.disk.LosePower()
		n.openStore()
	}
	requireEqual(t, "number of files", n.countFiles(".assignments"), 1)
	for _, assignment := range expected {
		actual, err := n.catalog.loadAssignment(assignment.Endpoint, assignment.FirstSlot,
			miss.Gap{EndSlot: assignment.EndSlot})
		require.NoError(t, err)
		requireEqual(t, "rows", actual.Rows, assignment.Rows)
	}
}

func TestAssignmentFollowsATornEntryOrAFailedSync(t *testing.T) {
	entrySize := assignmentHeaderSize + len(encodeAssignment(newProposerAssignment(5)))
	for tornLength := range entrySize {
		n := newMemoryNode(t, 1)
		n.fireSlots(1, 1)
		n.AddAssignment(newProposerAssignment(5))
		require.NoError(t, n.SaveAssignments())
		n.disk.KillProcess()
		files, name := n.disk.TakeSnapshot(testDataDir), getAssignmentFile(5).getName()
		files[name] = files[name][:tornLength]
		n.disk.RestoreSnapshot(testDataDir, files)
		n.openStore()
		n.AddAssignment(newProposerAssignment(4))
		n.failOperation(memfs.Sync, syscall.EIO)
		requireErrorText(t, n.SaveAssignments(), "input/output error")
		n.disk.SetHook(nil)
		require.NoError(t, n.SaveAssignments())
		n.reopenStore()
		requireEqual(t, "proposals", n.readGapProposals(), "downtime 1")
		requireEqual(t, "file size", len(n.disk.TakeSnapshot(testDataDir)[name]), entrySize)
	}
}

func TestPowerLossInTheWriteOfAnAssignmentIsNoDamage(t *testing.T) {
	for _, writtenLength := range []int{0, assignmentHeaderSize} {
		n := newMemoryNode(t, 1)
		n.fireSlots(1, 1)
		n.AddAssignment(newProposerAssignment(5))
		require.NoError(t, n.SaveAssignments())
		n.disk.KillProcess()
		files, name := n.disk.TakeSnapshot(testDataDir), getAssignmentFile(5).getName()
		entrySize := len(files[name])
		clear(files[name][writtenLength:])
		n.disk.RestoreSnapshot(testDataDir, files)
		n.openStore()
		require.NoError(t, n.catalog.verifyAssignments(getAssignmentFile(5)))
		n.AddAssignment(newProposerAssignment(4))
		require.NoError(t, errors.Join(n.SaveAssignments(), n.Commit(newCommit())))
		n.reopenStore()
		require.NoError(t, n.catalog.verifyAssignments(getAssignmentFile(5)))
		requireEqual(t, "proposals", n.readGapProposals(), "downtime 1")
		requireEqual(t, "file size", len(n.disk.TakeSnapshot(testDataDir)[name]), entrySize)
	}
}

func (n *testNode) countFiles(extension string) (count int) {
	for name := range n.disk.TakeSnapshot(testDataDir) {
		if strings.HasSuffix(name, extension) {
			count++
		}
	}
	return count
}

func TestAssignmentDecodesOnlyIfItIsIntact(t *testing.T) {
	expected := newProposerAssignment(4)
	expected.Rows[1] = newRows(3, 100).StripDefinitions()
	expected.UnresolvedClusters = []record.ClusterKey{0, 1 << 63}
	block := encodeAssignment(expected)
	actual, err := decodeAssignment(expected.Key, block)
	require.NoError(t, err)
	requireEqual(t, "assignment", actual, expected)
	for length := range block {
		if _, err := decodeAssignment(expected.Key, block[:length]); err == nil {
			t.Fatalf("%d of %d bytes decode, expected an error", length, len(block))
		}
	}
}

func TestLongClusterListIsStoredOnceAndPruned(t *testing.T) {
	n := newMemoryNode(t, 1)
	var clusters []record.ClusterKey
	for index := range record.ClusterKey(10 * maxInlineClusters) {
		clusters = append(clusters, index<<50)
	}
	for slot := range duty.Slot(8) {
		missed := newMissedRecord(slot, duty.Attester, nil)
		missed.UnresolvedClusters = clusters
		require.NoError(t, n.Commit(record.Commit{Outcomes: []record.Record{missed}}))
	}
	n.reopenStore()
	requireEqual(t, "files", n.countFiles(clusterListExtension), 1)
	for _, expected := range [][]record.ClusterKey{clusters, nil} {
		records, err := n.ReadSlot(7)
		require.NoError(t, err)
		if actual := records[0].UnresolvedClusters; !slices.Equal(actual, expected) {
			t.Errorf("the record has %d clusters, expected %d", len(actual), len(expected))
		}
		require.NoError(t, n.pruneClusterLists(clusterListSlots))
	}
}

// The second log loses the commit that closed its gap.
func TestCorruptionRemovesOnlyTheAssignmentsOfLostCommits(t *testing.T) {
	n := newMemoryNode(t, 1)
	n.AddAssignment(newProposerAssignment(4))
	require.NoError(t, n.SaveAssignments())
	n.fireSlots(4, 5)
	n.reopenStore()
	require.NoError(t, n.Commit(newCommit()))
	n.AddAssignment(newProposerAssignment(7))
	require.NoError(t, n.SaveAssignments())
	name := fileID{n.active.segment.Number, logFile}.getName()
	n.disk.KillProcess()
	files := n.disk.TakeSnapshot(testDataDir)
	files[name][0] ^= 1
	n.disk.RestoreSnapshot(testDataDir, files)
	n.openStore()
	for gapEndSlot, isExpected := range map[duty.Slot]bool{4: true, 7: false} {
		assignment, err := n.catalog.loadAssignment(dutyset.ProposerEndpoint, 2, miss.Gap{EndSlot: gapEndSlot})
		require.NoError(t, err)
		requireEqual(t, fmt.Sprint("an assignment of the gap before slot ", gapEndSlot, " exists"), assignment != nil,
			isExpected)
	}
}
