package store

import (
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"syscall"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/miss"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
)

const damageTestSlotCount = 40

// newStoreWithEachKindOfFile returns a stopped store with several logs and key tables, a cluster list, and a gap in the
// slots 20 and 21. Its newest log has no record.
func newStoreWithEachKindOfFile(t *testing.T) (memfs.Snapshot, *duty.ChainSpec, miss.Coverage) {
	n, spec := newMemoryNode(t, 1), newState(t, 10).Spec
	ranges := []record.TimeRange{
		{Start: spec.SlotStart(1), End: spec.SlotStart(20)}, {Start: spec.SlotStart(22), End: spec.SlotStart(22)},
	}
	for slot := duty.Slot(1); slot < damageTestSlotCount; slot++ {
		if slot != 20 && slot != 21 {
			n.runSlot(slot)
		}
	}
	for endpoint := range dutyset.EndpointCount {
		n.AddAssignment(&miss.Assignment{
			Key:  miss.Key{Endpoint: endpoint, FirstSlot: 20, EndSlot: 22, GapEndSlot: 22},
			Rows: []*record.Rows{newRows(20, 300).StripDefinitions(), nil},
		})
	}
	require.NoError(t, n.SaveAssignments())
	missed := newMissedRecord(damageTestSlotCount-1, duty.Proposer, nil)
	for index := range record.ClusterKey(2 * maxInlineClusters) {
		missed.UnresolvedClusters = append(missed.UnresolvedClusters, index<<50)
	}
	require.NoError(t, n.Commit(record.Commit{
		Outcomes: []record.Record{missed}, CompleteRanges: ranges, CompleteSince: ranges[1].Start,
		UnreportedSince: spec.SlotStart(damageTestSlotCount),
	}))
	n.reopenStore()
	require.NoError(t, n.Commit(newCommit()))
	require.NoError(t, n.Close())
	return n.disk.TakeSnapshot(testDataDir), spec, miss.NewCoverage(spec, ranges)
}

// listDamagedVersions returns content after each kind of damage. A deleted file is nil.
func listDamagedVersions(content []byte) map[string][]byte {
	versions := map[string][]byte{"deleted": nil, "emptied": {}, "zeroed": make([]byte, len(content))}
	for offset := 0; offset < min(len(content), 3*pageSize); offset += sectorSize {
		zeroed, inverted := slices.Clone(content), slices.Clone(content)
		clear(zeroed[offset:min(offset+sectorSize, len(content))])
		inverted[min(offset+10, len(content)-1)] ^= 1
		versions[fmt.Sprint("zeroed sector at ", offset)] = zeroed
		versions[fmt.Sprint("inverted bit after ", offset)] = inverted
		versions[fmt.Sprint("truncated to ", offset)] = content[:offset]
	}
	return versions
}

// storeAnswers holds what `dutyd records` and the replay of each slot return.
type storeAnswers struct {
	events     []duty.Event
	eventsErr  error
	slots      [damageTestSlotCount][]record.Record
	slotErrors [damageTestSlotCount]error
}

func readAnswers(n *testNode, spec *duty.ChainSpec, coverage miss.Coverage) (answers storeAnswers) {
	answers.events, answers.eventsErr = collectEvents(ReadRecordsFrom(n.disk, testDataDir, Filter{}))
	archive := n.NewArchive(miss.Timing{Spec: spec}, coverage)
	for slot := range duty.Slot(damageTestSlotCount) {
		answers.slots[slot], answers.slotErrors[slot] = archive.ReadSlot(slot)
	}
	return answers
}

func TestEachDamageThatChangesAnAnswerIsReported(t *testing.T) {
	intact, spec, coverage := newStoreWithEachKindOfFile(t)
	expected := readAnswers(restoreNode(t, intact), spec, coverage)
	require.NoError(t, errors.Join(append(expected.slotErrors[:], expected.eventsErr)...))
	var newestLog string
	for name := range intact {
		if filepath.Ext(name) == ".log" {
			newestLog = max(newestLog, name)
		}
	}
	changedExtensions := map[string]bool{}
	for name, content := range intact {
		for damage, damaged := range listDamagedVersions(content) {
			if name == newestLog { // Its loss leaves an older store, which only the marker detects.
				continue
			}
			files := maps.Clone(intact)
			if files[name] = damaged; damaged == nil {
				delete(files, name)
			}
			n := restoreNode(t, files)
			actual := readAnswers(n, spec, coverage)
			isNamed := func(err error) bool {
				return err != nil && !errors.Is(err, ErrPartialCopy) && strings.Contains(err.Error(), name)
			}
			isChanged := !reflect.DeepEqual(actual.events, expected.events)
			if isChanged && !isNamed(actual.eventsErr) {
				t.Errorf("%s, %s: ReadRecords has other events and the error %v", name, damage, actual.eventsErr)
			}
			for slot, records := range actual.slots {
				if !reflect.DeepEqual(records, expected.slots[slot]) {
					if isChanged = true; actual.slotErrors[slot] == nil {
						t.Errorf("%s, %s: slot %d has other records and no error", name, damage, slot)
					}
				}
			}
			if err := Backup(n.disk, testDataDir, testOutputDir); isChanged && !isNamed(err) {
				t.Errorf("%s, %s: Backup returns %v, expected an error that names the file", name, damage, err)
			}
			if isChanged {
				changedExtensions[filepath.Ext(name)] = true
			}
		}
	}
	requireEqual(t, "kinds of file whose damage changes an answer", slices.Sorted(maps.Keys(changedExtensions)),
		[]string{".assignments", ".clusters", ".keys", ".log"})
}

func TestCorruptLastCommitIsReportedUnlessItIsTorn(t *testing.T) {
	n := newMemoryNode(t, 1)
	n.fireSlots(1, 2)
	name, length := fileID{n.active.segment.Number, logFile}.getName(), n.active.length
	require.NoError(t, n.Close())
	files := n.disk.TakeSnapshot(testDataDir)
	files[name][length-1] ^= 1
	n.disk.RestoreSnapshot(testDataDir, files)
	_, err := collectEvents(ReadRecordsFrom(n.disk, testDataDir, Filter{}))
	requireErrorText(t, err, name)
	clear(files[name][(length-1)/sectorSize*sectorSize:])
	n.disk.RestoreSnapshot(testDataDir, files)
	_, err = collectEvents(ReadRecordsFrom(n.disk, testDataDir, Filter{}))
	require.NoError(t, err)
}

func TestLastCommitThatIsTornInsideASectorIsNoDamage(t *testing.T) {
	knownbug.ExpectFailure(t, "torn-sector-reads-as-damage", "corrupt or missing data")
	n := newMemoryNode(t, 1)
	n.fireSlots(1, 2)
	name, length := fileID{n.active.segment.Number, logFile}.getName(), n.active.length
	require.NoError(t, n.Close())
	files := n.disk.TakeSnapshot(testDataDir)
	clear(files[name][length-16 : length-1])
	n.disk.RestoreSnapshot(testDataDir, files)
	_, err := collectEvents(ReadRecordsFrom(n.disk, testDataDir, Filter{}))
	require.NoError(t, err)
}

func TestLostAssignmentsStayReportedAfterTheNextOne(t *testing.T) {
	files, _, _ := newStoreWithEachKindOfFile(t)
	name := getAssignmentFile(22).getName()
	delete(files, name)
	n := restoreNode(t, files)
	n.AddAssignment(newProposerAssignment(4))
	require.NoError(t, n.SaveAssignments())
	require.NoError(t, n.Commit(newCommit()))
	requireErrorText(t, Backup(n.disk, testDataDir, testOutputDir), name)
	assignment, err := n.catalog.loadAssignment(dutyset.ProposerEndpoint, 2, miss.Gap{EndSlot: 4})
	require.NoError(t, err)
	requireEqual(t, "new assignment", assignment, newProposerAssignment(4))
}

func TestLogsThatArePrunedDuringADiskFaultAreNoDamage(t *testing.T) {
	files, _, _ := newStoreWithEachKindOfFile(t)
	for _, failing := range []memfs.Operation{memfs.Read, memfs.OpenWriter, memfs.Sync} {
		n := restoreNode(t, files)
		require.NoError(t, n.Commit(newFenceCommit(damageTestSlotCount)))
		logCount := n.countFiles(".log")
		n.failOperationIn(testDataDir, failing, syscall.EIO)
		_ = n.Maintain(17) // The next log cannot be prepared.
		n.disk.SetHook(nil)
		if n.countFiles(".log") >= logCount {
			t.Fatalf("no log is pruned while operation %v fails", failing)
		}
		_, err := collectEvents(ReadRecordsFrom(n.disk, testDataDir, Filter{}))
		require.NoError(t, err)
	}
}

func TestPrunedFilesAreNoDamageBeforeTheNextCommit(t *testing.T) {
	files, _, _ := newStoreWithEachKindOfFile(t)
	for _, pruneBefore := range []duty.Slot{17, assignmentFileSlots} {
		n := restoreNode(t, files)
		require.NoError(t, n.Commit(newFenceCommit(damageTestSlotCount)))
		logCount := n.countFiles(".log")
		require.NoError(t, n.Maintain(pruneBefore))
		n.disk.KillProcess()
		if n.countFiles(".log") >= logCount {
			t.Fatalf("no log before slot %d is pruned", pruneBefore)
		}
		_, err := collectEvents(ReadRecordsFrom(n.disk, testDataDir, Filter{}))
		require.NoError(t, errors.Join(err, Backup(n.disk, testDataDir, testOutputDir)))
		requireEqual(t, "number of prune limits", n.countFiles(".pruned"), 1)
	}
}
