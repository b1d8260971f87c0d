package actor

import (
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
)

// Each test is the shortest trace to a second attestation if one rule of the fence or the lock is changed.
// test/mutation plants each change and requires that its test fails.

// runTrace requires exactly one attestation of testValidator: a trace that fires none has tested nothing.
func runTrace(t *testing.T, trace func(*host)) {
	t.Helper()
	h := newHost(t)
	h.script.attesterSlot = 1
	trace(h)
	h.assertAttestationCount(testValidator, 1)
}

// startAt runs an unfenced process until ticks, with a clock that is as slow as it may be.
func (h *host) startAt(ticks int) {
	h.startProcess(-1)
	h.advanceTo(convertTicks(ticks))
}

// attestAfterTakeover offers the attestation in the current slot once a process that has just started with a fence may
// fire.
func (h *host) attestAfterTakeover() {
	h.script.attesterSlot = int(h.now / slotDuration)
	h.advanceTo(h.now + takeoverDelay)
	h.setClockError(0)
}

// attestAfterRestore restores backup, and offers the attestation in slot 1.
func (h *host) attestAfterRestore(backup memfs.Snapshot) {
	h.restoreBackup(backup)
	h.startProcess(-1)
	h.attestInSecondSlot()
}

func (h *host) attestInSecondSlot() {
	h.script.attesterSlot = 1
	h.advanceTo(convertTicks(5))
	h.offerAttestation(1)
}

func (h *host) attestInThirdSlot() {
	h.script.attesterSlot = 2
	h.advanceTo(convertTicks(9))
	h.offerAttestation(2)
}

func (h *host) restartProcess() {
	h.killProcess()
	h.startProcess(-1)
}

func hasLockEntry(isConfirmed bool) func(*record.Commit) bool {
	return func(commit *record.Commit) bool {
		return len(commit.Locks) > 0 && commit.Locks[0].IsConfirmed == isConfirmed
	}
}

// runEarlyLockTrace offers a lock before the epoch. A successor on a wiped disk is then not fenced for the epoch.
func runEarlyLockTrace(t *testing.T, startTicks, clockErrorTicks int) {
	runTrace(t, func(h *host) {
		h.startAt(startTicks)
		h.offerLock(2, clockErrorTicks)
		backup := h.takeBackup()
		h.attestAfterRestore(nil)
		h.restoreBackup(backup)
		h.startProcess(-1)
		h.attestInThirdSlot()
	})
}

func TestLockIsNotWrittenInThePreviousEpoch(t *testing.T) { runEarlyLockTrace(t, -3, -1) }

func TestLockIsNotWrittenWhileOnlyTheEstimateIsInItsEpoch(t *testing.T) { runEarlyLockTrace(t, -1, +1) }

func TestLockDoesNotOverrideAStoredFence(t *testing.T) {
	runTrace(t, func(h *host) {
		h.startAt(1)
		h.offerAttestation(0)
		h.restoreBackup(nil)
		h.startProcess(-1)
		h.advanceTo(h.now + takeoverDelay)
		h.offerLock(2, +1)
		h.rebootHost()
		h.startProcess(-1)
		h.attestInThirdSlot()
	})
}

func TestLockIsNotConfirmedOutsideItsEpoch(t *testing.T) {
	for _, isCorrectedByReboot := range []bool{false, true} {
		runTrace(t, func(h *host) {
			h.startAt(0)
			backup := h.loseCommit(hasLockEntry(false), func() { h.offerLock(2, +1) })
			h.startProcess(-1)
			h.advanceTo(convertTicks(1))
			h.offerAttestation(0)
			h.rebootHost()
			h.restoreBackup(backup)
			h.clockError = slowClockError
			h.startProcess(0)
			h.advanceTo(h.now + takeoverDelay)
			if isCorrectedByReboot {
				h.rebootHost()
				h.clockError = 0
				h.startProcess(-1)
			}
			h.setClockError(-1)
			h.attestInThirdSlot()
		})
	}
}

// attestAfterLock locks slotIndex, takes the backup that it returns, and offers the attestation in slot 0 to the next
// process.
func (h *host) attestAfterLock(slotIndex int) memfs.Snapshot {
	h.startAt(1)
	h.offerLock(slotIndex, 0)
	backup := h.takeBackup()
	h.restartProcess()
	h.offerAttestation(0)
	return backup
}

func TestLockBindsAProcessWithACompleteHistory(t *testing.T) {
	runTrace(t, func(h *host) { h.attestAfterRestore(h.attestAfterLock(1)) })
}

func TestLockPermitsNoLaterSlotAfterAFencedOne(t *testing.T) {
	runTrace(t, func(h *host) {
		h.startAt(0)
		h.offerLock(0, +1)
		backup := h.takeBackup()
		h.advanceTo(convertTicks(1))
		h.restoreBackup(backup)
		h.startProcess(-1)
		h.attestInThirdSlot()
	})
}

// The lock names no offset, so the fence must cover the whole slot.
func TestFenceCoversAnEarlierOffset(t *testing.T) {
	runTrace(t, func(h *host) {
		h.startAt(0)
		h.offerLock(0, +1)
		backup := h.takeBackup()
		h.spec.Offsets[duty.Attester] = 0
		h.restartProcess()
		h.offerAttestation(0)
		h.restoreBackup(backup)
		h.spec.Offsets[duty.Attester] = 2 * tick
		h.startProcess(-1)
		h.attestAfterTakeover()
	})
}

func runLostLockEntryTrace(t *testing.T, isConfirmed bool) {
	runTrace(t, func(h *host) {
		h.startAt(1)
		backup := h.loseCommit(hasLockEntry(isConfirmed), func() { h.offerLock(1, 0) })
		h.startProcess(-1)
		h.offerAttestation(0)
		h.attestAfterRestore(backup)
	})
}

func TestUnconfirmedLockDoesNotOverrideTheFence(t *testing.T) { runLostLockEntryTrace(t, false) }

func TestUnconfirmedLockBinds(t *testing.T) { runLostLockEntryTrace(t, true) }

// The duty fires at the true start of its slot, and the next process has the slowest clock.
func TestLockDoesNotOverrideTheFenceOfDutiesThatWereDue(t *testing.T) {
	runTrace(t, func(h *host) {
		h.spec.Offsets[duty.Attester] = 0
		h.startAt(0)
		h.offerLock(1, +1)
		backup := h.takeBackup()
		h.advanceTo(slotDuration)
		h.restoreBackup(backup)
		h.startProcess(-1)
		h.attestAfterTakeover()
	})
}

// Wrong time sources move the first process's earliest time to its fast wall clock, so it opens the slot one tick
// early.
func TestFenceCoversASlotThatWasOpenedEarly(t *testing.T) {
	runTrace(t, func(h *host) {
		h.spec.Offsets[duty.Attester] = 0
		h.startAt(0)
		h.offerLock(1, +1)
		backup := h.takeBackup()
		h.advanceTo(slotDuration - tick)
		h.setClockError(+2)
		h.assertAttestationCount(testValidator, 1)
		h.restoreBackup(backup)
		h.startProcess(-1)
		h.advanceTo(2 * slotDuration)
	})
}

func TestFenceIsTimestampedAgainByACorrectedClock(t *testing.T) {
	for _, isCorrectedAcrossARestart := range []bool{false, true} {
		runTrace(t, func(h *host) {
			h.startAt(1)
			h.offerAttestation(0)
			h.rebootHost()
			h.restoreBackup(nil)
			h.clockError = slowClockError
			h.startProcess(0)
			if isCorrectedAcrossARestart {
				h.killProcess()
				h.setClockError(-1)
				h.startProcess(-1)
			}
			h.offerAttestation(0)
			h.attestInSecondSlot()
		})
	}
}

func TestRemovalIsRecordedBeforeTheReloadReturns(t *testing.T) {
	runTrace(t, func(h *host) {
		h.startProcess(-1)
		h.isBlocked[StateQueue] = true
		h.reloadValidators(otherValidator)
		h.advanceTo(convertTicks(1))
		h.killProcess()
		h.attestOnPeer()
		h.reloadValidators(testValidator, otherValidator)
		h.startProcess(-1)
		h.offerAttestation(0)
	})
}

func TestAdditionIsStoredWithItsFence(t *testing.T) {
	runTrace(t, func(h *host) {
		h.reloadValidators(otherValidator)
		h.startProcess(-1)
		h.advanceTo(convertTicks(1))
		h.attestOnPeer()
		h.reloadValidators(testValidator, otherValidator)
		h.restartProcess()
		h.offerAttestation(0)
	})
}

// The set was fetched before the removal in the real machine, so it still names the validator.
func TestLockWaitsUntilARemovalIsStored(t *testing.T) {
	runTrace(t, func(h *host) {
		h.startProcess(-1)
		h.script.retainsSets, h.isBlocked[StateQueue] = true, true
		h.reloadValidators(otherValidator)
		h.advanceTo(convertTicks(1))
		h.offerLock(1, 0)
		h.rebootHost()
		h.attestOnPeer()
		h.reloadValidators(testValidator, otherValidator)
		h.startProcess(-1)
		h.attestInSecondSlot()
	})
}

func (h *host) attestOnPeer() { h.addAttestation(testValidator, duty.EventID{Incarnation: 1}) }

func TestMarkerIsWrittenBeforeAFiringIsPublished(t *testing.T) {
	runTrace(t, func(h *host) {
		h.startAt(1)
		backup := h.takeBackup()
		h.killsAtFiring = true
		h.offerAttestation(0)
		h.restoreBackup(backup)
		h.startProcess(-1)
		h.offerAttestation(0)
	})
}

// The runtime directory is on a disk, which loses the marker's last write with the power.
func TestMarkerOfAnEarlierBootDoesNotCount(t *testing.T) {
	runTrace(t, func(h *host) {
		h.startAt(1)
		backup, marker := h.takeBackup(), h.fileSystem.TakeSnapshot(runtimeDirectory)
		h.offerAttestation(0)
		h.rebootHost()
		h.fileSystem.RestoreSnapshot(runtimeDirectory, marker)
		h.restoreBackup(backup)
		h.startProcess(-1)
		h.offerAttestation(0)
	})
}
