package actor

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/fault"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/require"
)

// newStoppedHost returns a host whose process has proposed in slot 0 and is killed.
func newStoppedHost(t *testing.T) *host {
	h := newHost(t, enableProposals)
	h.script.attesterSlot = 7
	h.runUntil(3 * tick)
	h.killProcess()
	return h
}

func TestDowntimeIsReportedAfterAShortLivedProcess(t *testing.T) {
	for name, run := range map[string]func(*host){
		"stop before the first slot event": func(h *host) {
			h.advanceTo(4 * slotDuration)
			h.startProcess(0)
		},
		"stop before the records are written": func(h *host) {
			h.advanceTo(4*slotDuration + tick)
			h.isBlocked[StateQueue], h.isBlocked[GapQueue] = true, true
			h.runUntil(4*slotDuration + 3*tick)
		},
		"stop after the sets of a later epoch are saved": func(h *host) {
			h.advanceTo(2 * slotsPerEpoch * slotDuration)
			h.epoch, h.now, h.bootedAt = h.epoch+2, 0, h.bootedAt-h.now
			h.startProcess(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newStoppedHost(t)
			epoch := h.epoch
			run(h)
			h.stopProcess()
			h.runUntil(h.now + 2*slotDuration)
			h.epoch = epoch
			var statuses []duty.Status
			for slotIndex := range 4 {
				records, _ := h.actor.archive.ReadSlot(h.getSlot(slotIndex))
				for _, r := range record.SelectType(records, duty.Proposer) {
					statuses = append(statuses, r.Header.Status)
				}
			}
			if expected := []duty.Status{duty.Fired, duty.Missed, duty.Missed, duty.Missed}; !slices.Equal(statuses, expected) {
				t.Fatalf("the proposals are stored as %v, expected %v", statuses, expected)
			}
		})
	}
}

func TestPrunedFiringIsNotReportedAsMissed(t *testing.T) {
	h := newStoppedHost(t)
	h.advanceTo(2 * time.Hour)
	h.isBlocked[StateQueue], h.isBlocked[GapQueue] = true, true
	h.runUntil(h.now + 2*slotDuration)
	h.isBlocked = [QueueCount]bool{}
	h.runTasks()
	if len(h.downtime) == 0 || h.downtime[0].Header.Slot != h.getSlot(1) {
		t.Fatalf("the downtime's records are %q, expected them to start in slot 1", h.describeRecords(h.downtime))
	}
}

func TestInterruptedProposalIsObservedByTheNextProcess(t *testing.T) {
	for expected, stop := range map[string]func(*host){
		"": (*host).killProcess, "1 missed cancelled voided [1]": (*host).stopProcess,
	} {
		h := newHost(t, enableProposals)
		h.script.attesterSlot = 7
		h.runUntil(slotDuration)
		h.interceptCommit = func(task Task) bool { return task.Run() != nil }
		h.runUntil(slotDuration + 2*tick)
		stop(h)
		h.interceptCommit = nil
		h.advanceTo(2*slotDuration + tick)
		h.runUntil(3 * slotDuration)
		if observed := strings.Join(h.describeRecords(h.downtime), ","); observed != expected {
			t.Errorf("ObserveEarlierEvents received %q, expected %q", observed, expected)
		}
		h.assertStored(h.actor.archive.ReadSlot, duty.Proposer, 2, "0 fired [1]", cmp.Or(expected, "1 fired [1]"))
	}
}

func TestDiskFaultAcrossTwoStopsKeepsItsMisses(t *testing.T) {
	h := newHost(t, enableProposals)
	h.script.attesterSlot = 7
	h.runUntil(slotDuration - tick/2)
	h.fillDataDisk()
	for _, slotCount := range []time.Duration{3, 4} {
		h.runUntil(slotCount * slotDuration)
		h.stopProcess()
	}
	h.fileSystem.SetHook(nil)
	h.advanceTo(5*slotDuration + tick)
	h.runUntil(7 * slotDuration)
	const missed = " missed store_error voided [1]"
	h.assertStored(h.actor.archive.ReadSlot, duty.Proposer, 5, "0 fired [1]", "1"+missed, "2"+missed, "3"+missed,
		"4 missed downtime [1]")
}

func TestDiskFaultThatAlsoBlocksTheMarkerIsAGap(t *testing.T) {
	h := newHost(t, enableProposals)
	h.runUntil(slotDuration - tick/2)
	h.fileSystem.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.Write || operation == memfs.OpenWriter {
			return syscall.ENOSPC
		}
		return nil
	})
	h.runUntil(3 * slotDuration)
	h.stopProcess()
	h.fileSystem.SetHook(nil)
	h.runUntil(6 * slotDuration)
	h.assertStored(h.actor.archive.ReadSlot, duty.Proposer, 3, "0 fired [1]", "1 missed downtime [1]",
		"2 missed downtime [1]")
}

func TestDutyThatAReorgMovesIntoThePastIsNotRecordedAsDowntime(t *testing.T) {
	h := newHost(t)
	h.script.attesterSlot = 7
	h.runUntil(3*slotDuration + 2*tick)
	h.script.attesterSlot = 1
	h.runUntil(5 * slotDuration)
	h.restartProcess()
	h.runUntil(7 * slotDuration)
	h.assertStored(h.actor.archive.ReadSlot, duty.Attester, 7)
}

func TestStopWithinTheCommitLeadReportsTheFencedDuties(t *testing.T) {
	h := newHost(t, func(h *host) { h.commitLead = 2 * tick })
	h.script.attesterSlot = 2
	h.runUntil(tick)
	h.reloadValidators(testValidator, otherValidator, 3)
	h.runUntil(2*slotDuration + 3*tick/2)
	h.stopProcess()
	h.advanceTo(3 * slotDuration)
	h.runUntil(5 * slotDuration)
	h.assertStored(h.actor.archive.ReadSlot, duty.Attester, 3, "2 missed cancelled voided [1 2]", "2 missed downtime [3]")
}

func TestDowntimeAddsOnlyAssignedDutiesToASlotThatWasServed(t *testing.T) {
	for name, test := range map[string]struct {
		change    func(*host)
		proposals []string
	}{
		"addition during the downtime": {
			func(h *host) { h.reloadValidators(testValidator, otherValidator, 3) }, []string{"0 fired [1]"},
		},
		"reorg during the downtime": {
			func(h *host) { h.script.attesterSlot, h.script.proposer = 7, otherValidator },
			[]string{"0 fired [1]", "0 missed downtime [2]"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t, enableProposals)
			h.runUntil(3 * tick)
			h.killProcess()
			h.advanceTo(2*slotDuration + tick)
			test.change(h)
			h.startProcess(0)
			h.restartProcess()
			h.runUntil(5 * slotDuration)
			h.assertStored(h.actor.archive.ReadSlot, duty.Attester, 1, "0 fired [1 2]")
			h.assertStored(h.actor.archive.ReadSlot, duty.Proposer, 1, test.proposals...)
		})
	}
}

func TestHungReadOfTheDowntimeDelaysNoLock(t *testing.T) {
	h := newStoppedHost(t)
	h.advanceTo(2 * slotDuration)
	h.isBlocked[GapQueue] = true
	h.startProcess(0)
	h.isBlocked[GapQueue] = false
	h.now += tick
	h.stepActor(core.Wakeup{})
	readsLog := false
	h.fileSystem.SetHook(func(operation memfs.Operation, path string) error {
		readsLog = readsLog || operation == memfs.Read && strings.HasSuffix(path, ".log")
		return nil
	})
	for !readsLog { // The first task that reads a log never returns.
		task, ok := h.takeTask()
		if !ok {
			t.Fatal("no task has read a log")
		}
		if input := task.Run(); input != nil && !readsLog {
			h.stepActor(input)
		}
		h.isBlocked[task.Queue] = readsLog
	}
	h.runUntil(4 * slotDuration)
	if h.offerLock(6, 0); !h.actor.machine.GetFiringStatus().IsLockConfirmed {
		t.Error("the epoch has no confirmed lock")
	}
	h.actor.Stop()
	for task, ok := h.takeTask(); ok; task, ok = h.takeTask() {
		task.Run()
	}
	h.loadStart() // It fails while the data directory is locked.
}

func TestFullDiskThatAlsoHoldsTheMarkerIsAGap(t *testing.T) {
	faultPath := filepath.Join(t.TempDir(), "faults.json")
	require.NoError(t, os.WriteFile(faultPath, []byte(`{}`), 0o600))
	faults, err := fault.Load(faultPath)
	require.NoError(t, err)
	h := newHost(t, enableProposals, func(h *host) { h.options.Faults = faults })
	h.runUntil(slotDuration - tick/2)
	require.NoError(t, errors.Join(os.WriteFile(faultPath, []byte(`{"disk_full": true}`), 0o600), faults.Reload()))
	h.runUntil(3 * slotDuration)
	h.stopProcess()
	h.options.Faults = nil
	for _, slotCount := range []time.Duration{4, 7} {
		h.advanceTo(slotCount * slotDuration)
		h.runUntil((slotCount + 2) * slotDuration)
		h.killProcess()
	}
	h.startProcess(0)
	h.assertStored(h.actor.archive.ReadSlot, duty.Proposer, 7, "0 fired [1]", "1 missed downtime [1]",
		"2 missed downtime [1]",
		"3 missed downtime [1]", "4 missed history_unknown [1]", "5 fired [1]", "6 missed downtime [1]")
}

func (h *host) describeRecords(records []record.Record) (descriptions []string) {
	for _, r := range records {
		descriptions = append(descriptions, h.describeRecord(r))
	}
	return descriptions
}

func TestValidatorThatIsAddedAfterADeadlineHasNoMissInThatSlot(t *testing.T) {
	h := newHost(t)
	h.script.attesterSlot, h.script.proposer = 7, 3
	h.runUntil(2 * slotDuration)
	h.reloadValidators(testValidator, otherValidator, 3)
	h.restartProcess()
	h.runUntil(5 * slotDuration)
	h.assertStored(h.actor.archive.ReadSlot, duty.Proposer, 2)
}

func TestSecondStartReportsTheDowntimeWithTheListOfTheStop(t *testing.T) {
	for _, removes := range []bool{false, true} {
		for _, isStored := range []bool{true, false} {
			expected := "2 missed downtime [1 2]"
			if removes && !isStored { // No process has the list of the stop any more.
				expected = "2 missed no_record"
			}
			h := newHost(t)
			h.script.attesterSlot = 2
			h.runUntil(slotDuration)
			h.stopProcess()
			if removes {
				h.reloadValidators(otherValidator)
			}
			h.advanceTo(4 * slotDuration)
			h.isBlocked[GapQueue] = !isStored
			h.runUntil(5 * slotDuration)
			h.killProcess()
			h.runUntil(7 * slotDuration)
			records, _ := h.actor.archive.ReadSlot(h.getSlot(2))
			actual := h.describeRecords(record.SelectType(records, duty.Attester))
			if !slices.Equal(actual, []string{expected}) {
				t.Errorf("removes %t: the attester records are %q, expected %q", removes, actual, expected)
			}
		}
	}
}

func TestFailingWritesOfTheDutySetsAreAStoreError(t *testing.T) {
	h := newHost(t, enableProposals)
	h.runUntil(slotDuration)
	h.fileSystem.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.OpenWriter && strings.HasSuffix(path, ".set") {
			return syscall.ENOSPC
		}
		return nil
	})
	h.script.attesterSlot = 6
	for _, isFailing := range []bool{true, false} {
		h.runUntil(h.now + slotDuration)
		h.assertNotReadyReason("")
		if message := h.actor.GetStatus().Store.Error; strings.Contains(message, "no space") != isFailing {
			t.Errorf("the store's error is %q, expected one only while writes fail: %t", message, isFailing)
		}
		h.fileSystem.SetHook(nil)
	}
}

func TestMissesOfADiskFaultAreNotObservedAgainAfterARestart(t *testing.T) {
	for _, faultStart := range []time.Duration{slotDuration, slotDuration + 3*tick/2} {
		h := newHost(t, enableProposals)
		h.script.attesterSlot = 1
		h.runUntil(faultStart)
		h.fillDataDisk()
		h.runUntil(2 * slotDuration)
		h.stopProcess()
		h.fileSystem.SetHook(nil)
		h.runUntil(4 * slotDuration)
		if observed := h.describeRecords(h.downtime); len(observed) > 0 {
			t.Errorf("ObserveEarlierEvents received %q, expected none of the misses that were published", observed)
		}
		h.assertStored(h.actor.archive.ReadSlot, duty.Attester, 2, h.listEvents(duty.Attester)...)
	}
}
