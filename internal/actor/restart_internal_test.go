package actor

import (
	"errors"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/require"
)

func enableProposals(h *host) { h.script.proposer = testValidator }

// runUntil runs a process with an exact clock until target.
func (h *host) runUntil(target time.Duration) {
	if h.actor == nil {
		h.startProcess(0)
	}
	h.advanceTo(target)
}

func (h *host) assertNotReadyReason(expectedPrefix string) {
	h.t.Helper()
	reasons := strings.Join(h.actor.GetStatus().NotReadyReasons, "\n")
	if !strings.HasPrefix(reasons, expectedPrefix) || (reasons == "") != (expectedPrefix == "") {
		h.t.Fatalf("the not-ready reasons are %q, expected the prefix %q", reasons, expectedPrefix)
	}
}

func TestRebootCostsNoAttestationOnceTheEpochIsLocked(t *testing.T) {
	h := newHost(t)
	h.script.attesterSlot = 4
	h.runUntil(slotDuration)
	if status := h.actor.GetStatus().Store; !strings.Contains(status.RebootCost, "justified") ||
		!status.RebootSafeUntil.IsZero() {
		t.Fatalf("before the lock, RebootCost is %q and RebootSafeUntil is %s", status.RebootCost, status.RebootSafeUntil)
	}
	h.offerLock(4, 0)
	expected := h.spec.SlotStart(h.getSlot(slotsPerEpoch)).Add(-maxDrift)
	if status := h.actor.GetStatus().Store; status.RebootCost != "" || !status.RebootSafeUntil.Equal(expected) {
		t.Fatalf("RebootCost is %q and RebootSafeUntil is %s, expected none and %s",
			status.RebootCost, status.RebootSafeUntil, expected)
	}
	for slotIndex := range 2 { // The second start has the first one's stored exemption.
		h.rebootHost()
		h.runUntil(time.Duration(slotIndex+2) * slotDuration)
		h.assertNotReadyReason("")
	}
	h.restartProcess()
	h.runUntil(6 * slotDuration)
	h.assertEvents(duty.Attester, "4 fired [1 2]")
}

func TestOverriddenFenceIsNotReportedAtTheEndOfItsEpoch(t *testing.T) {
	h := newHost(t)
	h.runUntil(slotDuration)
	h.offerLock(4, 0)
	h.rebootHost()
	h.runUntil(slotsPerEpoch*slotDuration - tick/2)
	h.assertNotReadyReason("")
}

func TestRebootWithoutALockCostsTheEpoch(t *testing.T) {
	for name, injectFault := range map[string]func(*host){
		"not justified":  func(h *host) { h.script.isJustified = false },
		"incomplete set": func(h *host) { h.script.isIncomplete = true },
		"unverified set": func(h *host) { h.script.waitingSince = 1 },
		"unsaved set":    func(h *host) { h.isBlocked[StateQueue], h.script.attesterSlot = true, 4 },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			h.script.attesterSlot = 3
			h.runUntil(-tick)
			h.script.isJustified = true
			injectFault(h)
			h.runUntil(slotDuration)
			h.rebootHost()
			h.script, h.published = script{attesterSlot: 4}, nil
			h.runUntil(6 * slotDuration)
			h.assertNotReadyReason("history_unknown")
			h.assertEvents(duty.Attester, "4 missed history_unknown [1 2]")
		})
	}
}

func TestAttestationThatMovesAfterTheLockIsMissed(t *testing.T) {
	h := newHost(t)
	h.script.attesterSlot = 3
	h.runUntil(slotDuration)
	h.offerLock(3, 0)
	h.script.attesterSlot = 2
	h.runUntil(4 * slotDuration)
	h.assertEvents(duty.Attester, "2 missed epoch_locked [1 2]")
	h.assertNotReadyReason("epoch_locked")
}

func TestChangedOffsetUnderALockCostsNoAttestation(t *testing.T) {
	h := newHost(t)
	h.runUntil(tick)
	h.offerLock(3, 0)
	h.spec.Offsets[duty.Attester] = tick
	h.restartProcess()
	h.assertNotReadyReason("")
	h.runUntil(4 * slotDuration)
	h.assertEvents(duty.Attester, "3 fired [1 2]")
}

func TestStartAfterALongDowntimeFiresNothingThatWasDue(t *testing.T) {
	for downtime, expected := range map[time.Duration]string{
		tick: "3 fired [1]", takeoverDelay: "3 missed history_unknown [1]",
	} {
		h := newHost(t, enableProposals)
		h.script.attesterSlot = 5
		h.runUntil(3*slotDuration + tick - downtime)
		h.killProcess()
		h.advanceTo(3*slotDuration + tick)
		h.published = nil
		h.runUntil(6 * slotDuration)
		h.assertEvents(duty.Proposer, expected, "4 fired [1]", "5 fired [1]")
		h.assertEvents(duty.Attester, "5 fired [1 2]")
	}
}

func TestFirstStartLongAfterTheInitFiresNothingThatWasDue(t *testing.T) {
	for delay, expected := range map[time.Duration]string{
		tick: "3 fired [1]", takeoverDelay: "3 missed history_unknown [1]",
	} {
		h := newHost(t, enableProposals, func(h *host) { h.skipsFirstStart, h.now = true, 3*slotDuration+tick-delay })
		h.advanceTo(h.now + delay)
		h.runUntil(h.now + 2*tick)
		h.assertEvents(duty.Proposer, expected)
	}
}

func TestIdleProcessKeepsItsMarkerFresh(t *testing.T) {
	h := newHost(t)
	h.script.attesterSlot = 5
	h.runUntil(5*slotDuration + tick)
	h.fileSystem.RestoreSnapshot(runtimeDirectory, nil)
	h.runUntil(5*slotDuration + tick + time.Millisecond)
	h.script.attesterSlot = 6
	h.runUntil(6*slotDuration + tick)
	h.killProcess()
	h.runUntil(7 * slotDuration)
	h.assertEvents(duty.Attester, "6 fired [1 2]")
}

func TestValidatorAddedAcrossARestartIsFenced(t *testing.T) {
	for name, stop := range map[string]func(*host){
		"deleted runtime directory": func(h *host) {
			h.fileSystem.RestoreSnapshot(runtimeDirectory, nil)
			h.runUntil(h.now + slotDuration)
			h.stopProcess()
		},
		"reboot under a lock": func(h *host) {
			h.offerLock(5, 0)
			h.rebootHost()
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			h.script.attesterSlot = 5
			h.runUntil(slotDuration)
			stop(h)
			h.reloadValidators(1, 2, 3)
			h.runUntil(4 * slotDuration)
			h.assertNotReadyReason("history_unknown: added validators are fenced")
			h.runUntil(6 * slotDuration)
			h.assertEvents(duty.Attester, "5 fired [1 2]", "5 missed history_unknown [3]")
		})
	}
}

func TestRemovalCostsNoRestartOnceItIsStored(t *testing.T) {
	h := newHost(t)
	h.script.attesterSlot = 2
	h.runUntil(slotDuration)
	h.reloadValidators(otherValidator)
	h.restartProcess()
	h.runUntil(3 * slotDuration)
	h.assertEvents(duty.Attester, "2 fired [2]")
}

func TestValidatorRemovedDuringTheSyncDoesNotFireAfterTheReloadReturns(t *testing.T) {
	h := newHost(t)
	h.runUntil(tick)
	h.isBlocked[CommitQueue] = true
	h.runUntil(2 * tick)
	var eventsAtReturn []string
	observeReturn := func(duty.ValidatorChanges, error) { eventsAtReturn = h.listEvents(duty.Attester) }
	h.stepActor(Reload{Validators: []duty.Validator{{Index: otherValidator}}, Done: observeReturn})
	h.runTasks()
	h.isBlocked[CommitQueue] = false
	h.runUntil(slotDuration)
	h.assertEvents(duty.Attester, eventsAtReturn...)
	h.assertStored(h.actor.archive.ReadSlot, duty.Attester, 1, "0 fired [1 2]")
}

// Without a clock the reload does not wait for the record, which is committed again before it is delivered.
func TestValidatorRemovedBeforeTheDeliveryDoesNotFire(t *testing.T) {
	h := newHost(t)
	h.runUntil(tick)
	h.isBlocked[CommitQueue] = true
	h.runUntil(2 * tick)
	h.script.isClockUnconfirmed = true
	h.wakeProcess()
	h.reloadValidators(otherValidator)
	h.isBlocked[CommitQueue], h.script.isClockUnconfirmed = false, false
	h.runUntil(slotDuration)
	expected := []string{"0 fired [2]", "0 missed unknown_validator voided [1]"}
	h.assertEvents(duty.Attester, expected...)
	h.assertStored(h.actor.archive.ReadSlot, duty.Attester, 1, expected...)
	h.assertOneContentPerID()
}

func TestPowerLossKeepsEachFiring(t *testing.T) {
	h := newHost(t, enableProposals)
	h.script.attesterSlot = 7
	h.startProcess(0)
	h.isBlocked[BackgroundQueue] = true
	h.runUntil(3*slotDuration + tick)
	h.rebootHost()
	h.startProcess(0)
	h.assertStored(h.actor.archive.ReadSlot, duty.Proposer, 3, "0 fired [1]", "1 fired [1]", "2 fired [1]")
}

func TestOutcomeBecomesDurableWithoutALaterDuty(t *testing.T) {
	h := newHost(t)
	h.runUntil(2 * slotDuration)
	h.rebootHost()
	h.startProcess(0)
	h.assertStored(h.actor.archive.ReadSlot, duty.Attester, 1, "0 fired [1 2]")
}

func TestRestartBeforeTheDeadlineGivesAFiredDutyNoSecondOutcome(t *testing.T) {
	h := newHost(t)
	h.runUntil(3*tick - time.Millisecond)
	h.killProcess()
	h.script.isIncomplete, h.published = true, nil
	h.runUntil(slotDuration)
	h.assertEvents(duty.Attester, "0 fired [1 2]")
	h.assertAttestationCount(testValidator, 1)
}

func TestDutiesOfADowntimeAreReportedOnce(t *testing.T) {
	for reason, stop := range map[string]func(*host){"downtime": (*host).killProcess, "no_record": (*host).rebootHost} {
		h := newHost(t, enableProposals)
		h.script.attesterSlot = 2
		h.runUntil(3 * tick)
		stop(h)
		h.advanceTo(3 * slotDuration)
		h.isBlocked[StateQueue] = true
		h.runUntil(3*slotDuration + 3*tick)
		expected := []string{"0 fired [1]", "1 missed downtime [1]", "2 missed downtime [1]"}
		attestations := []string{"2 missed downtime [1 2]"}
		if reason == "no_record" {
			expected = []string{"0 fired [1]", "1 missed no_record", "2 missed no_record"}
			attestations = []string{"0 missed no_record", "1 missed no_record", "2 missed no_record"}
		}
		readArchive := func(slot duty.Slot) ([]record.Record, error) {
			records, err := h.actor.archive.ReadSlot(slot)
			// After a reboot, a lost process can have had other validators.
			if isIncomplete := errors.Is(err, record.ErrNoRecord); isIncomplete != (reason == "no_record") {
				t.Errorf("%s: slot %d has the error %v", reason, slot, err)
			} else if isIncomplete {
				err = nil
			}
			return records, err
		}
		h.assertStored(readArchive, duty.Proposer, 3, expected...)
		h.isBlocked[StateQueue] = false
		h.runTasks()
		h.killProcess()
		h.runUntil(5 * slotDuration)
		// Recent proposals are passed again with IsRepublished, because no scrape may have seen their counters.
		observed := slices.DeleteFunc(h.downtime, func(r record.Record) bool {
			return r.IsRepublished || r.Header.Slot >= h.getSlot(3)
		})
		if count := 2 + len(attestations); len(observed) != count {
			t.Errorf("ObserveEarlierEvents received %d records of the first downtime, expected %d", len(observed), count)
		}
		h.assertStored(h.actor.archive.ReadSlot, duty.Proposer, 3, expected...)
		h.assertStored(readArchive, duty.Attester, 3, attestations...)
	}
}

func TestDowntimeUnderAStoredFenceHasAnUnknownHistory(t *testing.T) {
	h := newHost(t, enableProposals)
	h.restoreBackup(nil)
	h.advanceTo(tick)
	h.startProcess(0)
	h.killProcess()
	h.advanceTo(2 * slotDuration)
	h.runUntil(3 * slotDuration)
	h.assertStored(h.actor.archive.ReadSlot, duty.Proposer, 2, "0 missed no_record", "1 missed downtime [1]")
}

func TestStalledDiskCostsABoundedBacklog(t *testing.T) {
	const validatorCount, maxRowCount = 100_000, 400_000
	h := newHost(t, func(h *host) {
		for index := range duty.ValidatorIndex(validatorCount - 2) {
			h.validators = append(h.validators, duty.Validator{Index: index + 3})
		}
	})
	h.runUntil(tick)
	h.isBlocked = [QueueCount]bool{CommitQueue: true, BackgroundQueue: true, StateQueue: true}
	for slotIndex := range slotsPerEpoch { // Each slot misses an attestation of every validator.
		h.script.attesterSlot = slotIndex
		h.runUntil(time.Duration(slotIndex+1) * slotDuration)
	}
	var rowCount int
	h.interceptCommit = func(task Task) bool {
		for _, outcome := range task.Operation.Commit.Outcomes {
			rowCount += outcome.Rows.Len()
		}
		return false
	}
	h.isBlocked = [QueueCount]bool{}
	h.runUntil(h.now + 2*slotDuration)
	if h.assertNotReadyReason(""); rowCount == 0 || rowCount > maxRowCount {
		t.Errorf("the backlog has %d rows, expected 1 to %d", rowCount, maxRowCount)
	}
}

func TestLongStallQueuesABoundedNumberOfOutcomes(t *testing.T) {
	const slotCount, maxOutcomeCount = 6000, 5000
	h := newHost(t)
	h.script.isIncomplete = true
	h.runUntil(tick)
	h.isBlocked = [QueueCount]bool{CommitQueue: true, BackgroundQueue: true, StateQueue: true}
	h.runUntil(slotCount * slotDuration) // Each slot has unresolved duties.
	var outcomeCount int
	h.interceptCommit = func(task Task) bool {
		outcomeCount = max(outcomeCount, len(task.Operation.Commit.Outcomes))
		return false
	}
	h.isBlocked = [QueueCount]bool{}
	h.runUntil(h.now + 2*slotDuration)
	if h.assertNotReadyReason(""); outcomeCount == 0 || outcomeCount > maxOutcomeCount {
		t.Errorf("a commit has %d outcomes, expected 1 to %d", outcomeCount, maxOutcomeCount)
	}
}

func TestFailedReadOfTheHistoryIsRepeatedWithoutAFence(t *testing.T) {
	h := newHost(t, enableProposals)
	h.script.attesterSlot = 1
	h.runUntil(tick + tick/2)
	h.killProcess()
	var isStateLoaded bool
	h.fileSystem.SetHook(func(operation memfs.Operation, path string) error {
		isStateLoaded = isStateLoaded || strings.HasSuffix(path, ".set")
		if isStateLoaded && operation == memfs.Read && strings.HasSuffix(path, ".log") {
			return syscall.EIO
		}
		return nil
	})
	h.startProcess(0)
	h.assertNotReadyReason("store_error")
	h.fileSystem.SetHook(nil)
	h.runUntil(2 * slotDuration)
	h.assertEvents(duty.Attester, "1 fired [1 2]")
}

func TestFailedSyncIsRepeatedInsideTheWindow(t *testing.T) {
	h := newHost(t)
	h.runUntil(tick)
	h.fileSystem.SetHook(func(operation memfs.Operation, _ string) error {
		if operation == memfs.Sync && h.now < 2*tick+150*time.Millisecond {
			return syscall.EIO
		}
		return nil
	})
	h.runUntil(slotDuration)
	h.assertEvents(duty.Attester, "0 fired [1 2]")
}

func TestDowntimeIsRecordedOnceTheDiskHasSpace(t *testing.T) {
	h := newHost(t, enableProposals)
	h.runUntil(3 * tick)
	h.killProcess()
	h.advanceTo(3 * slotDuration)
	h.fileSystem.SetHook(func(operation memfs.Operation, path string) error {
		if operation == memfs.Write && strings.HasPrefix(path, dataDirectory) && h.now < 4*slotDuration {
			return syscall.ENOSPC
		}
		return nil
	})
	h.runUntil(6 * slotDuration)
	h.assertStored(h.actor.archive.ReadSlot, duty.Proposer, 3, "0 fired [1]", "1 missed downtime [1]",
		"2 missed downtime [1]")
	if len(h.downtime) != 2 {
		t.Errorf("ObserveEarlierEvents received %d records, expected 2", len(h.downtime))
	}
}

func TestStatusNamesAWipedStore(t *testing.T) {
	h := newHost(t)
	h.restoreBackup(nil)
	h.runUntil(-2 * tick)
	h.assertNotReadyReason("history_unknown: the data directory")
}

func TestStoredFenceOfAShorterSlotDurationEndsWithItsEpoch(t *testing.T) {
	h := newHost(t)
	h.script.attesterSlot = 2
	h.startProcess(0)
	require.NoError(t,
		h.actor.store.Commit(record.Commit{Fences: []record.Fence{{DueBefore: h.Now().Wall, LastEpoch: 2 * h.epoch}}}))
	h.killProcess()
	h.runUntil(3 * slotDuration)
	h.assertEvents(duty.Attester, "2 fired [1 2]")
}

func TestRecordOfAnotherSlotDurationIsNotResumed(t *testing.T) {
	h := newHost(t)
	h.runUntil(tick)
	h.isBlocked[BackgroundQueue] = true // The record has no stored outcome.
	h.runUntil(2*tick + time.Millisecond)
	h.killProcess()
	h.spec.SlotDuration, h.published = 2*slotDuration, nil
	h.runUntil(2 * slotDuration)
	h.assertEvents(duty.Attester)
}
