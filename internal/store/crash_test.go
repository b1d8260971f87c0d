package store

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/require"
)

var crashSeedCount = flag.Uint64("crash-seeds", 40, "number of seeds of TestRandomCrashesLoseNoDurableRecord")

// simulatedCrash is the panic value that ends a process inside a file system operation.
type simulatedCrash struct{}

// crashModel drives a store as the scheduler does, and knows which commits were acknowledged.
type crashModel struct {
	*testNode
	random *rand.Rand
	slot   duty.Slot
	// acknowledgedSlots holds the slots committed since the last acknowledged global fence, which was at fenceSlot.
	acknowledgedSlots         []duty.Slot
	fenceSlot                 duty.Slot
	needsFence, neverRestores bool
	// isLossPossible is true from a power loss, a restore or a torn marker until the next acknowledged commit.
	isLossPossible bool
	backups        []memfs.Snapshot
	counts         map[string]int
	savedState     stored.State
	// possibleListSizes holds the size of the last acknowledged list, if hasList, and of those attempted since.
	possibleListSizes []int
	hasList           bool
}

// TestRandomCrashesLoseNoDurableRecord checks that a start without a reported loss has every acknowledged commit and
// fence, and that process crashes and failed syncs alone never cause a reported loss.
func TestRandomCrashesLoseNoDurableRecord(t *testing.T) {
	t.Parallel()
	counts := map[string]int{}
	for seed := range *crashSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			m := &crashModel{testNode: newMemoryNode(t, seed), random: rand.New(rand.NewPCG(seed, 1)), counts: counts}
			m.neverRestores = seed%2 == 0
			m.disk.SetHook(m.injectFault)
			for m.slot = 1; m.slot <= 300; m.slot++ {
				if isCrashed := recoverCrash(m.runSlot); isCrashed || m.random.IntN(50) == 0 {
					m.restartProcess()
				}
			}
		})
	}
	t.Log(counts)
}

func (m *crashModel) getFromSlot() duty.Slot {
	return (max(m.slot/testSlotsPerEpoch, 1) - 1) * testSlotsPerEpoch
}

func (m *crashModel) injectFault(operation memfs.Operation, path string) error {
	if operation == memfs.Read {
		return nil
	}
	switch m.random.IntN(100) {
	case 0:
		panic(simulatedCrash{})
	case 1, 2:
		m.isLossPossible = m.isLossPossible || (operation == memfs.Write && path == m.markers.files[0].path)
		return syscall.EIO
	}
	return nil
}

func recoverCrash(run func()) (isCrashed bool) {
	defer func() {
		value := recover()
		if _, isCrashed = value.(simulatedCrash); value != nil && !isCrashed {
			panic(value)
		}
	}()
	run()
	return false
}

func (m *crashModel) runSlot() {
	commit := newCommit(newRecord(m.slot, duty.Attester, newRows(m.slot, 3)))
	if m.needsFence {
		commit.Fences = newFenceCommit(m.slot).Fences
	}
	if m.slot%8 == 1 {
		m.savedState = newState(m.t, 2+m.random.IntN(3))
	}
	result := m.SaveState(m.savedState)
	commit.List = result.ListID
	if commit.List != 0 {
		m.possibleListSizes = append(m.possibleListSizes, result.List.Registry.GetValidatorCount())
	}
	for m.Commit(commit) != nil {
		m.counts["failed commits"]++
	}
	if commit.List != 0 {
		m.possibleListSizes, m.hasList = []int{result.List.Registry.GetValidatorCount()}, true
	}
	if m.needsFence {
		m.hasList = commit.List != 0
		m.acknowledgedSlots, m.fenceSlot = nil, m.slot
	}
	m.acknowledgedSlots, m.needsFence, m.isLossPossible = append(m.acknowledgedSlots, m.slot), false, false
	m.catalog.pending.adoptRecords([]record.Record{newFiredOutcome(commit.Records[0])})
	if m.Maintain(m.getFromSlot()) != nil {
		m.counts["other failures"]++
	}
}

func (m *crashModel) restartProcess() {
	m.disk.KillProcess()
	switch choice := m.random.IntN(8); {
	case choice < 3:
		m.disk.LosePower()
		m.isLossPossible = true
	case choice == 3:
		m.backups = append(m.backups, m.disk.TakeSnapshot(testDataDir))
	case choice == 4 && len(m.backups) > 0 && !m.neverRestores:
		m.disk.RestoreSnapshot(testDataDir, m.backups[m.random.IntN(len(m.backups))])
		m.isLossPossible = true
	}
	for recoverCrash(m.openStore) {
		m.disk.KillProcess()
	}
	start := m.loadStart()
	history, err := m.LoadHistory(record.HistoryRequest{FromSlot: m.getFromSlot()})
	if m.neverRestores {
		require.NoError(m.t, err)
	}
	// The fence after a restore can be durable although its commit never returned. It then covers what the backup
	// lacked.
	count := len(start.Fences)
	if m.needsFence && !m.neverRestores && count > 0 && start.Fences[count-1].DueBefore.After(getSlotStart(m.fenceSlot)) {
		m.fenceSlot = newTestSpec().SlotAt(start.Fences[count-1].DueBefore)
		m.acknowledgedSlots = slices.DeleteFunc(m.acknowledgedSlots, func(slot duty.Slot) bool { return slot < m.fenceSlot })
		m.hasList = false
	}
	m.needsFence = err != nil || m.historyLoss != ""
	m.counts[fmt.Sprintf("starts with loss %.24q", m.historyLoss)]++
	if m.needsFence && !m.isLossPossible {
		m.t.Fatalf("slot %d: a process crash caused history loss %q, error %v", m.slot, m.historyLoss, err)
	}
	// Without restores, acknowledged commits must survive whatever the start reports.
	if !m.needsFence || m.neverRestores {
		m.requireAcknowledgedCommits(history, start.Fences)
		if m.hasList && (start.ListOrigin != stored.ListLoaded ||
			!slices.Contains(m.possibleListSizes, start.List.Registry.GetValidatorCount())) {
			m.t.Fatalf("slot %d: the list has origin %d, expected one with a size in %v",
				m.slot, start.ListOrigin, m.possibleListSizes)
		}
	}
}

func (m *crashModel) requireAcknowledgedCommits(history record.History, fences []record.Fence) {
	for _, slot := range m.acknowledgedSlots {
		if slot < m.getFromSlot() {
			continue
		}
		index := slices.IndexFunc(history.Records, func(r record.Record) bool { return r.Header.Slot == slot })
		if index < 0 {
			m.t.Fatalf("slot %d: the acknowledged commit of slot %d is missing", m.slot, slot)
		}
		requireEqual(m.t, "definitions", history.Records[index].Rows.Definitions, newRows(slot, 3).Definitions)
	}
	hasFence := slices.ContainsFunc(fences, func(fence record.Fence) bool {
		return !fence.DueBefore.Before(getSlotStart(m.fenceSlot))
	}) // A later one replaces it.
	if m.fenceSlot > 0 && m.fenceSlot+testSlotsPerEpoch >= m.getFromSlot() && !hasFence {
		m.t.Fatalf("slot %d: the acknowledged fence of slot %d is missing", m.slot, m.fenceSlot)
	}
}
