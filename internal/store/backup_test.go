package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/internal/store/vfs"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/require"
)

const testOutputDir = "/backup"

// runSlot fires two records that share their rows. The list grows in every seventh slot, and a log lasts eight slots.
func (n *testNode) runSlot(slot duty.Slot) []duty.Event {
	if slot%7 == 1 {
		n.commitState(newState(n.t, 10+int(slot)))
	}
	rows := newRows(slot, 10)
	events := []duty.Event{
		n.fireRecord(newRecord(slot, duty.Attester, rows)), n.fireRecord(newRecord(slot, duty.Aggregator, rows)),
	}
	require.NoError(n.t, n.Maintain(0))
	return events
}

// restoreNode opens files on another host.
func restoreNode(t *testing.T, files memfs.Snapshot) *testNode {
	n := newMemoryNode(t, 2)
	n.disk.KillProcess()
	n.disk.RestoreSnapshot(testRuntimeDir, nil)
	n.disk.RestoreSnapshot(testDataDir, files)
	n.openStore()
	return n
}

func TestBackupOfAStoppedNodeHasTheSameFiles(t *testing.T) {
	n := newMemoryNode(t, 1)
	for slot := range duty.Slot(20) {
		n.runSlot(slot + 1)
	}
	require.NoError(t, n.Close())
	expected := n.disk.TakeSnapshot(testDataDir)
	require.NoError(t, Backup(n.disk, testDataDir, testOutputDir))
	n.disk.LosePower()
	requireEqual(t, "files after a power loss", n.disk.TakeSnapshot(testOutputDir), expected)
}

// The node runs a slot at random reads of the backup.
func TestBackupOfARunningNodeIsAPrefixOfItsHistory(t *testing.T) {
	for seed := range uint64(40) {
		n, random := newMemoryNode(t, seed), rand.New(rand.NewPCG(seed, 0))
		var events []duty.Event
		runNextSlot := func() { events = append(events, n.runSlot(duty.Slot(len(events)/2+1))...) }
		for range 1 + random.IntN(20) {
			runNextSlot()
		}
		earlierCount, isNested := len(events), false
		n.disk.SetHook(func(operation memfs.Operation, _ string) error {
			if operation == memfs.Read && !isNested && random.IntN(6) == 0 && len(events) < 100 {
				isNested = true
				runNextSlot()
				isNested = false
			}
			return nil
		})
		require.NoError(t, Backup(n.disk, testDataDir, testOutputDir))
		n.disk.SetHook(nil)
		restored := restoreNode(t, n.disk.TakeSnapshot(testOutputDir))
		copied, err := restored.loadEvents(0)
		require.NoError(t, err)
		requireEqual(t, "records", copied, events[:max(len(copied), earlierCount)])
		start := restored.loadStart()
		requireEqual(t, "history loss and list", []any{start.HistoryLoss, start.ListOrigin},
			[]any{lossNoMarker, stored.ListLoaded})
		requireEqual(t, "number of sets", len(start.Sets), len(newState(t, 10).Sets))
	}
}

func TestBackupRefusesUnusableDirectories(t *testing.T) {
	n := newMemoryNode(t, 1)
	n.disk.RestoreSnapshot("/other", memfs.Snapshot{"notes.txt": []byte("text")})
	for _, test := range []struct{ dataDir, outputDir, expected string }{
		{"/missing", testOutputDir, "data directory /missing: "},
		{"/other", testOutputDir, "data directory /other: the directory has no store"},
		{testDataDir, testDataDir, "inside the data directory"},
		{testDataDir, testDataDir + "/backup", "inside the data directory"},
		{testDataDir, "/other", "output directory /other: it contains notes.txt, expected an empty or missing directory"},
	} {
		requireErrorText(t, Backup(n.disk, test.dataDir, test.outputDir), test.expected)
	}
	requireEqual(t, "other files", n.disk.TakeSnapshot("/other"), memfs.Snapshot{"notes.txt": []byte("text")})
}

func TestBackupRefusesAnOutputDirectoryWithASubdirectory(t *testing.T) {
	n, outputDir := newDiskNode(t), t.TempDir()
	require.NoError(t, Backup(vfs.OS{}, n.options.DataDir, filepath.Join(outputDir, "monday")))
	requireErrorText(t, Backup(vfs.OS{}, n.options.DataDir, outputDir), "it contains monday")
}

func TestFailedBackupLeavesNoFiles(t *testing.T) {
	n, writeCount := newMemoryNode(t, 1), 0
	n.runSlot(1)
	n.disk.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Write && strings.HasPrefix(path, testOutputDir) {
			if writeCount++; writeCount > 2 {
				return syscall.ENOSPC
			}
		}
		return nil
	})
	requireErrorText(t, Backup(n.disk, testDataDir, testOutputDir), "no space left")
	requireEqual(t, "number of files", len(n.disk.TakeSnapshot(testOutputDir)), 0)
}

// The lowest bit of every 13th byte is inverted in turn.
func TestBackupOfACorruptStoreIsRetainedAndNamesTheFile(t *testing.T) {
	n := newMemoryNode(t, 1)
	for slot := range duty.Slot(12) {
		n.runSlot(slot + 1)
	}
	n.reopenStore()
	require.NoError(t, n.SaveState(n.loadStart().State).Err) // It deletes the replaced list and set.
	require.NoError(t, n.Close())
	intact := n.disk.TakeSnapshot(testDataDir)
	for name, content := range intact {
		length := len(bytes.TrimRight(content, "\x00"))
		if strings.HasPrefix(name, "manifest.") { // The rest is of a longer, earlier version.
			length = int(codec.NewDecoder(content).ReadUint64())
		}
		for offset := 0; offset < length; offset += 13 {
			files, disk := maps.Clone(intact), memfs.New(1)
			files[name] = slices.Clone(content)
			files[name][offset] ^= 1
			disk.RestoreSnapshot(testDataDir, files)
			err := Backup(disk, testDataDir, testOutputDir)
			if !errors.Is(err, codec.ErrCorrupt) || !strings.Contains(err.Error(), name) {
				t.Fatalf("with byte %d of %s changed, Backup returns %v, expected its corruption", offset, name, err)
			}
			disk.LosePower()
			requireEqual(t, "copied files", disk.TakeSnapshot(testOutputDir), files)
		}
	}
}

func TestBackupOfEachFormatPassesItsVerification(t *testing.T) {
	for _, name := range []string{"format-1", "format-2", "format-3"} {
		require.NoError(t, Backup(vfs.OS{}, "testdata/"+name, t.TempDir()))
	}
}

// takePlainCopy lists the files of snapshots[0], and reads them in a random order and in chunks, while time advances.
func takePlainCopy(snapshots []memfs.Snapshot, random *rand.Rand) memfs.Snapshot {
	names, files := slices.Sorted(maps.Keys(snapshots[0])), memfs.Snapshot{}
	random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	chunkSize := sectorSize << random.IntN(8)
	for _, name := range names {
		for offset := 0; offset < len(snapshots[0][name]); offset += chunkSize {
			content := snapshots[0][name]
			files[name] = append(files[name], content[offset:min(offset+chunkSize, len(content))]...)
			if offset+chunkSize > len(content) {
				break
			}
			next := snapshots[min(random.IntN(2), len(snapshots)-1):]
			if _, exists := next[0][name]; exists { // An open file outlasts its deletion.
				snapshots = next
			}
		}
	}
	return files
}

// checkPlainCopy requires that files restores with the first earlierCount of events and with no others, and that each
// slot that lacks a record is reported. It returns the number of reports of a partial copy and of damage.
func checkPlainCopy(
	t *testing.T, name string, files memfs.Snapshot, events []duty.Event, earlierCount int,
) (partialCount, damageCount int) {
	restored := restoreNode(t, files)
	var copied []duty.Event
	for event, err := range ReadRecordsFrom(restored.disk, testDataDir, Filter{}) {
		switch {
		case errors.Is(err, ErrPartialCopy):
			partialCount++
		case errors.Is(err, codec.ErrCorrupt):
			damageCount++
		case err != nil:
			t.Fatalf("%s: %v", name, err)
		case !slices.ContainsFunc(events, func(e duty.Event) bool { return e.ID == event.ID }):
			t.Fatalf("%s: the copy has the unknown event %s", name, event.ID)
		default:
			copied = append(copied, event)
		}
	}
	requireEqual(t, name+": earlier records", copied[:min(len(copied), earlierCount)], events[:earlierCount])
	if _, err := restored.loadEvents(0); damageCount == 0 &&
		(restored.historyLoss == lossCorrupt || err != nil && !errors.Is(err, ErrPartialCopy)) {
		t.Fatalf("%s: the history loss is %q, and the error %v", name, restored.historyLoss, err)
	}
	for slot := duty.Slot(1); slot < copied[len(copied)-1].Slot; slot++ {
		records, err := restored.ReadSlot(slot)
		isReported := errors.Is(err, record.ErrNoRecord) || damageCount > 0 && errors.Is(err, codec.ErrCorrupt)
		if !isReported && (err != nil || len(records) != 2) || err != nil && partialCount+damageCount == 0 {
			t.Fatalf("%s: slot %d has %d records and the error %v, expected both or a report", name, slot, len(records), err)
		}
	}
	return partialCount, damageCount
}

// runSlotsWithSnapshots returns the data directory after each of 40 slots, and their events.
func runSlotsWithSnapshots(t *testing.T) (snapshots []memfs.Snapshot, events []duty.Event) {
	n := newMemoryNode(t, 1)
	for slot := range duty.Slot(40) {
		events = append(events, n.runSlot(slot+1)...)
		snapshots = append(snapshots, n.disk.TakeSnapshot(testDataDir))
	}
	return snapshots, events
}

func TestPlainCopyOfARunningNodeHasItsEarlierRecordsInAnyOrder(t *testing.T) {
	snapshots, events := runSlotsWithSnapshots(t)
	partialCount := 0
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		firstIndex := random.IntN(30)
		files := takePlainCopy(snapshots[firstIndex:], random)
		count, _ := checkPlainCopy(t, fmt.Sprint("seed ", seed), files, events, 2*(firstIndex+1))
		partialCount += count
	}
	if partialCount == 0 {
		t.Error("no copy lacks a record, expected some that span a rotation")
	}
}

// listMidWriteCopies returns the copies of a log that is read while a write has reached offset. after is the log after
// that write, and final at a later time. The copy ends with that read, or reads the following sectors later.
func listMidWriteCopies(after, final []byte, offset int) [][]byte {
	return [][]byte{
		slices.Concat(after[:offset], make([]byte, -offset&(pageSize-1))),
		slices.Concat(after[:offset], make([]byte, sectorSize), final[min(offset+sectorSize, len(final)):]),
	}
}

func TestPlainCopyOfALogInMidWriteReportsWhatItLacks(t *testing.T) {
	snapshots, events := runSlotsWithSnapshots(t)
	final, damageCount := snapshots[len(snapshots)-1], 0
	getLength := func(log []byte) int { return len(bytes.TrimRight(log, "\x00")) }
	for index := 1; index < len(snapshots); index++ {
		for name, content := range snapshots[index] {
			offset := (getLength(snapshots[index-1][name])/sectorSize + 1) * sectorSize
			for ; strings.HasSuffix(name, ".log") && offset < getLength(content); offset += sectorSize {
				for _, copied := range listMidWriteCopies(content, final[name], offset) {
					for _, files := range []memfs.Snapshot{maps.Clone(snapshots[index]), maps.Clone(final)} {
						files[name] = copied
						_, count := checkPlainCopy(t, fmt.Sprint(name, " up to ", offset), files, events, 2*index)
						damageCount += count
					}
				}
			}
		}
	}
	if damageCount == 0 {
		t.Error("no copy lacks a record, expected some with a torn frame")
	}
}
