package store

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/vfs"
	"bifrost.internal/dutyd/test/require"
)

// newVolume returns the directory of a closed store with a key table, three logs and a pending outcome, and its events.
func newVolume(t *testing.T) (directory string, events []duty.Event) {
	n := newDiskNode(t)
	for slot := range duty.Slot(3) {
		n.reopenStore()
		n.loadStart()
		n.commitState(newState(t, 4))
		events = append(events, n.fireSlots(slot, slot)...)
	}
	require.NoError(t, n.Close())
	return n.options.DataDir, events
}

// replaceDirectory has the effect of a mount: the locked directory keeps its files, and the path names another.
func (n *testNode) replaceDirectory(replacement string) (hidden string) {
	hidden = filepath.Join(n.t.TempDir(), "hidden")
	require.NoError(n.t, errors.Join(os.Rename(n.options.DataDir, hidden), os.Rename(replacement, n.options.DataDir)))
	return hidden
}

// fenceOtherWriter requires the next commit to report another process, and records to be refused until a fence.
func fenceOtherWriter(t *testing.T, n *testNode, slot duty.Slot) {
	t.Helper()
	requireErrorText(t, n.Commit(newFenceCommit(slot)), record.ErrOtherWriter.Error())
	requireErrorText(t, n.Commit(newCommit(newRecord(slot, duty.Proposer, newRows(slot, 1)))), errUnfenced.Error())
	require.NoError(t, n.Commit(newFenceCommit(slot)))
}

func readDirectory(t *testing.T, path string) map[string]string {
	entries, err := os.ReadDir(path)
	require.NoError(t, err)
	files := map[string]string{}
	for _, entry := range entries {
		content, err := os.ReadFile(filepath.Join(path, entry.Name()))
		require.NoError(t, err)
		files[entry.Name()] = string(content)
	}
	return files
}

func TestVolumeThatIsMountedLateKeepsItsRecords(t *testing.T) {
	volume, expected := newVolume(t)
	volumeFiles := readDirectory(t, volume)
	n := newDiskNode(t)
	n.fireSlots(4, 5)
	n.replaceDirectory(volume)
	require.NoError(t, n.SaveState(newState(t, 5)).Err)
	requireErrorText(t, n.Commit(newCommit()), errDirectoryChanged.Error())
	requireErrorText(t, n.Maintain(0), errDirectoryChanged.Error())
	requireEqual(t, "volume is unchanged before it is recovered",
		maps.Equal(readDirectory(t, n.options.DataDir), volumeFiles), true)

	fenceOtherWriter(t, n, 5)
	requireEqual(t, "lost records from slots 5 and 6", []bool{n.HasLostRecords(5), n.HasLostRecords(6)},
		[]bool{true, false})
	expected = append(expected, n.fireSlots(6, 6)...)
	n.commitState(newState(t, 6))
	require.NoError(t, n.Maintain(0))
	expected = append(expected, n.fireSlots(7, 7)...)
	if _, err := Open(t.Context(), n.options); !errors.Is(err, vfs.ErrLocked) {
		t.Fatalf("Open = %v, expected ErrLocked", err)
	}
	n.reopenStore()
	events, err := collectEvents(ReadRecords(n.options.DataDir, Filter{}))
	requireErrorText(t, err, ".log: corrupt or missing data") // The volume hides the slots 4 and 5.
	requireEqual(t, "records", events, expected)
	requireSameState(t, n.loadStart().State, newState(t, 6))
	_, hiddenErr := n.loadEvents(5)
	_, laterErr := n.loadEvents(6)
	requireEqual(t, "history loss, and gaps from slots 5 and 6",
		[]any{n.historyLoss, errors.Is(hiddenErr, record.ErrIncompleteHistory), laterErr}, []any{"", true, nil})
}

func TestVolumeOfAnotherChainIsLeftUnchanged(t *testing.T) {
	volume, _ := newVolume(t)
	volumeFiles := readDirectory(t, volume)
	n, commit := newDiskNode(t), record.Commit{Chain: record.ChainID{GenesisUnixSeconds: 5}}
	require.NoError(t, n.Commit(commit))
	n.replaceDirectory(volume)
	for range 2 {
		requireErrorText(t, n.Maintain(100), errDirectoryChanged.Error())
		requireErrorText(t, n.Commit(commit), ErrOtherChain.Error())
		requireErrorText(t, n.SaveState(newState(t, 5)).Err, errNotLocked.Error())
	}
	requireEqual(t, "volume is unchanged", maps.Equal(readDirectory(t, n.options.DataDir), volumeFiles), true)
}

func TestFilesThatAreCopiedIntoARunningStoreAreNotDeleted(t *testing.T) {
	volume, expected := newVolume(t)
	n := &testNode{t: t, options: Options{DataDir: t.TempDir(), RuntimeDir: t.TempDir()}}
	n.openStore()
	defer func() { require.NoError(t, n.Close()) }()
	require.NoError(t,
		errors.Join(os.Remove(filepath.Join(volume, "lock")), n.Commit(newFenceCommit(4)),
			os.CopyFS(n.options.DataDir, os.DirFS(volume))))
	n.commitState(newState(t, 5))
	requireErrorText(t, n.Maintain(0), "exists")
	fenceOtherWriter(t, n, 4)
	expected = append(expected, n.fireSlots(5, 5)...)
	n.commitState(newState(t, 6))
	events, err := collectEvents(ReadRecords(n.options.DataDir, Filter{}))
	require.NoError(t, err)
	requireEqual(t, "records", events, expected)
}

func TestCommitsResumeInADirectoryThatHasReturned(t *testing.T) {
	n := newDiskNode(t)
	expected := n.fireSlots(1, 2)
	// A dangling symbolic link keeps even root from creating the directory.
	link := filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink("missing", link))
	moved := n.replaceDirectory(link)
	requireErrorText(t, n.Maintain(0), errDirectoryChanged.Error())
	for range 2 {
		requireErrorText(t, n.Commit(newCommit()), "data directory")
	}
	n.replaceDirectory(moved)
	expected = slices.Concat(expected, n.fireSlots(3, 3))
	requireEqual(t, "has lost records", n.HasLostRecords(0), false)
	n.reopenStore()
	n.requireCompleteHistory(expected)
}

func TestHolderOfTheLockCausesAFenceAlsoIfItsStoreIsGone(t *testing.T) {
	n := newDiskNode(t)
	require.NoError(t, errors.Join(n.Commit(newCommit()), os.RemoveAll(n.options.DataDir)))
	other, err := Open(t.Context(), n.options)
	require.NoError(t, err)
	requireErrorText(t, n.Maintain(0), errDirectoryChanged.Error())
	requireErrorText(t, n.Commit(newCommit()), vfs.ErrLocked.Error())
	require.NoError(t, errors.Join(other.Close(), os.RemoveAll(n.options.DataDir)))
	fenceOtherWriter(t, n, 1)
}

func TestNewTargetOfASymbolicLinkIsAdopted(t *testing.T) {
	n := newDiskNode(t)
	target, copied, link := n.options.DataDir, t.TempDir(), filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(target, link))
	n.options.DataDir = link
	n.reopenStore()
	expected := n.fireSlots(1, 2)
	require.NoError(t,
		errors.Join(os.CopyFS(copied, os.DirFS(target)), os.Remove(link), os.Symlink(copied, link), os.RemoveAll(target)))
	requireErrorText(t, n.Maintain(0), errDirectoryChanged.Error())
	expected = append(expected, n.fireSlots(3, 3)...)
	events, err := collectEvents(ReadRecords(copied, Filter{}))
	require.NoError(t, err)
	requireEqual(t, "records", events, expected)
}

func TestLaterRecordsDoNotReferToADeletedKeyTable(t *testing.T) {
	n := newDiskNode(t)
	n.commitState(newState(t, 4))
	paths, err := filepath.Glob(filepath.Join(n.options.DataDir, "*"+keyTableExtension))
	require.NoError(t, errors.Join(err, os.Remove(paths[0])))
	_ = n.Maintain(0)
	expected := n.fireSlots(1, 1)
	n.commitState(newState(t, 4))
	expected = append(expected, n.fireSlots(2, 2)...)
	require.NoError(t, n.Maintain(0))
	events, err := collectEvents(ReadRecords(n.options.DataDir, Filter{}))
	require.NoError(t, err)
	requireEqual(t, "records", events, expected)
}

func TestMarkerIsNotRefreshedWhileTheDirectoryIsChanged(t *testing.T) {
	n := newDiskNode(t)
	require.NoError(t, errors.Join(n.Commit(newCommit()), os.RemoveAll(n.options.DataDir)))
	requireErrorText(t, n.Maintain(0), errDirectoryChanged.Error())
	expected := readDirectory(t, n.options.RuntimeDir)
	require.NoError(t, n.RefreshMarker(time.Hour))
	requireEqual(t, "runtime directory", readDirectory(t, n.options.RuntimeDir), expected)
}

func TestDeletedTargetOfASymbolicLinkIsCreated(t *testing.T) {
	n := newDiskNode(t)
	target, link := n.options.DataDir, filepath.Join(t.TempDir(), "link")
	require.NoError(t, os.Symlink(target, link))
	n.options.DataDir = link
	n.reopenStore()
	require.NoError(t, os.RemoveAll(target))
	expected := n.fireSlots(1, 1)
	events, err := collectEvents(ReadRecords(target, Filter{}))
	require.NoError(t, err)
	requireEqual(t, "records", events, expected)
}

func TestEpochLockOfAnotherProcessCausesAFence(t *testing.T) {
	other, commit := newDiskNode(t), newCommit()
	commit.Locks = []record.Lock{{LockID: record.LockID{Epoch: 1}, IsConfirmed: true}}
	require.NoError(t, other.Commit(commit))
	require.NoError(t, other.Close())
	n := newDiskNode(t)
	n.fireSlots(4, 4)
	n.replaceDirectory(other.options.DataDir)
	requireErrorText(t, n.Maintain(0), errDirectoryChanged.Error())
	fenceOtherWriter(t, n, 5)
}

func TestFormerDirectoryDoesNotReachTheMarkerAfterAnotherProcessHasFired(t *testing.T) {
	n := newDiskNode(t)
	n.fireSlots(4, 4)
	former := n.replaceDirectory(t.TempDir())
	other, err := Open(t.Context(), n.options)
	require.NoError(t, err)
	require.NoError(t,
		errors.Join(other.Commit(newFenceCommit(4)), other.Commit(newCommit(newRecord(5, duty.Attester, newRows(5, 1))))))
	requireErrorText(t, n.Commit(newCommit()), errDirectoryChanged.Error())
	requireErrorText(t, n.Commit(newCommit()), vfs.ErrLocked.Error())
	require.NoError(t, other.Close())
	n.replaceDirectory(former)
	n.reopenStore()
	requireEqual(t, "history loss", n.historyLoss, lossNoMarker)
}

func TestProcessThatHasUsedThePathDuringAPauseCausesAFence(t *testing.T) {
	const pausedAt, resumedAt = time.Hour, time.Hour + minTakeoverGap
	for name, resume := range map[string]func(*testing.T, *testNode){
		"commit": func(t *testing.T, n *testNode) {
			requireErrorText(t, n.Commit(record.Commit{Uptime: resumedAt}), errDirectoryChanged.Error())
		},
		"maintenance and refresh": func(t *testing.T, n *testNode) {
			require.NoError(t, errors.Join(n.Maintain(0), n.RefreshMarker(resumedAt)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			n := newDiskNode(t)
			n.fireSlots(4, 4)
			require.NoError(t, n.RefreshMarker(pausedAt))
			former := n.replaceDirectory(t.TempDir())
			other, err := Open(t.Context(), n.options)
			require.NoError(t, err)
			require.NoError(t, errors.Join(other.Commit(newFenceCommit(4)), other.Close()))
			n.replaceDirectory(former)
			resume(t, n)
			fenceOtherWriter(t, n, 5)
			require.NoError(t, n.Commit(record.Commit{Uptime: resumedAt + time.Minute}))
		})
	}
}

func TestMarkerThatIsDeletedDuringAPauseCausesAFence(t *testing.T) {
	const pausedAt, resumedAt = time.Hour, time.Hour + minTakeoverGap
	n := newDiskNode(t)
	n.fireSlots(4, 4)
	require.NoError(t, n.RefreshMarker(pausedAt))
	former := n.replaceDirectory(t.TempDir())
	other, err := Open(t.Context(), n.options)
	require.NoError(t, err)
	require.NoError(t, errors.Join(other.Commit(newFenceCommit(4)), other.Close()))
	n.replaceDirectory(former)
	for name := range readDirectory(t, n.options.RuntimeDir) {
		require.NoError(t, os.Remove(filepath.Join(n.options.RuntimeDir, name)))
	}
	require.NoError(t, n.Maintain(0))
	requireErrorText(t, n.Commit(record.Commit{Uptime: resumedAt}), errDirectoryChanged.Error())
	fenceOtherWriter(t, n, 5)
}
