package actor

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
)

// In each test, the second process has the inputs of a case in which it must fire. journal/indistinguishable-restarts.md
// has the pairs.

const repeatedAttestation = `validator 1 has 2 attestations`

// switchFileSystem kills the process, moves the host to next, and returns the former file system with its marker.
func (h *host) switchFileSystem(next *memfs.FileSystem) (former *memfs.FileSystem) {
	h.killProcess()
	former = h.fileSystem
	h.fileSystem = next
	h.options.FileSystem = next
	return former
}

// assertSingleProposal requires at most one fired proposal in the slot.
func (h *host) assertSingleProposal(slotIndex int) {
	h.t.Helper()
	count := 0
	for _, p := range h.published {
		isProposal := p.Header.Kind == duty.DutyEvent && p.Header.Type == duty.Proposer
		if isProposal && p.Header.Slot == h.getSlot(slotIndex) && p.Header.Status == duty.Fired {
			count++
		}
	}
	if count > 1 {
		h.t.Fatalf("slot %d has %d proposals, expected at most 1", slotIndex, count)
	}
}

func TestTwoDataDirectoriesAttestOnce(t *testing.T) {
	knownbug.ExpectFailure(t, "two-nodes-with-the-same-keys", `the nodes have 2 attestations`)
	count := 0
	for range 2 {
		h := newHost(t)
		h.script.attesterSlot = 2
		h.runUntil(3 * slotDuration)
		count += len(h.attestations[testValidator])
	}
	if count != 1 {
		t.Errorf("the nodes have %d attestations, expected 1", count)
	}
}

func TestStandbyUnderAnUnseenRootIsNotRepeated(t *testing.T) {
	knownbug.ExpectFailure(t, "standby-under-an-unseen-root", repeatedAttestation)
	h := newHost(t, func(h *host) { h.now = -4 * slotDuration })
	h.script.attesterSlot = 5
	h.runUntil(-2 * slotDuration)
	primary := h.switchFileSystem(memfs.New(2))
	h.script.attesterSlot = 1
	h.runUntil(2 * slotDuration)
	h.switchFileSystem(primary)
	h.script.attesterSlot = 5
	h.runUntil(6 * slotDuration)
	h.assertAttestationCount(testValidator, 1)
}

// switchToInitializedStandby initializes a standby at the epoch's start. The primary attests in attesterSlot, and
// a reorg moves that duty before the standby's first start in the next slot.
func switchToInitializedStandby(t *testing.T, attesterSlot int) {
	h := newHost(t)
	standby := memfs.New(2)
	options := h.options
	options.FileSystem = standby
	require.NoError(t, InitStore(options, h))
	h.script.attesterSlot = attesterSlot
	h.runUntil(time.Duration(attesterSlot+1) * slotDuration)
	h.switchFileSystem(standby)
	h.script.attesterSlot = 5
	h.runUntil(6 * slotDuration)
	h.assertAttestationCount(testValidator, 1)
}

func TestInitializedStandbyRepeatsNoAttestationAfterAReorg(t *testing.T) {
	switchToInitializedStandby(t, 1)
}

// The standby's first process stores its list, but no fence. Its init is inside the epoch.
func TestInitStaysExpiredAfterAnInterruptedFirstStart(t *testing.T) {
	h := newHost(t)
	h.script.attesterSlot = 2
	h.runUntil(slotDuration)
	standby := memfs.New(2)
	options := h.options
	options.FileSystem = standby
	require.NoError(t, InitStore(options, h))
	h.runUntil(3 * slotDuration)
	h.switchFileSystem(standby)
	h.script.attesterSlot, h.script.isClockUnconfirmed = 6, true
	h.runUntil(h.now + tick)
	h.killProcess()
	h.script.isClockUnconfirmed = false
	h.runUntil(7 * slotDuration)
	h.assertAttestationCount(testValidator, 1)
}

func TestStandbyThatIsInitializedAtTheSwitchRepeatsNoAttestation(t *testing.T) {
	knownbug.ExpectFailure(t, "init-at-a-switch", repeatedAttestation)
	switchToInitializedStandby(t, 0)
}

func TestProposalOfAStandbyWithAnEarlierOffsetIsNotRepeated(t *testing.T) {
	knownbug.ExpectFailure(t, "standby-with-earlier-due-times", `slot 2 has 2 proposals`)
	const slotDuration, primaryOffset = 12 * time.Second, 8 * time.Second
	h := newHost(t, enableProposals, func(h *host) {
		h.spec.SlotDuration = slotDuration
		h.spec.Offsets[duty.Proposer] = primaryOffset
	})
	h.runUntil(slotDuration)
	primary := h.switchFileSystem(memfs.New(2))
	h.spec.Offsets[duty.Proposer] = 0
	h.runUntil(2*slotDuration + time.Second)
	h.switchFileSystem(primary)
	h.spec.Offsets[duty.Proposer] = primaryOffset
	h.runUntil(3 * slotDuration)
	h.assertSingleProposal(2)
}

func TestSlightlyFastStandbyIsNotRepeated(t *testing.T) {
	knownbug.ExpectFailure(t, "slightly-fast-standby", `slot 4 has 2 proposals`)
	const standbyErrorTicks, primaryErrorTicks = 3, -1
	h := newHost(t, enableProposals)
	h.runUntil(slotDuration)
	primary := h.switchFileSystem(memfs.New(2))
	h.startProcess(standbyErrorTicks)
	h.advanceTo(4*slotDuration - 2*tick + time.Millisecond)
	h.switchFileSystem(primary)
	h.startProcess(primaryErrorTicks)
	h.advanceTo(5 * slotDuration)
	h.assertSingleProposal(4)
}

// A snapshot with memory restores the store, the marker and both clocks.
func TestSnapshotWithTheMarkerRepeatsNoAttestation(t *testing.T) {
	knownbug.ExpectFailure(t, "snapshot-with-memory", repeatedAttestation)
	h := newHost(t)
	h.script.attesterSlot = 2
	h.runUntil(slotDuration)
	backup, runtimeFiles := h.takeBackup(), h.fileSystem.TakeSnapshot(runtimeDirectory)
	h.runUntil(3 * slotDuration)
	h.restoreBackup(backup)
	h.fileSystem.RestoreSnapshot(runtimeDirectory, runtimeFiles)
	h.now = slotDuration
	h.runUntil(3 * slotDuration)
	h.assertAttestationCount(testValidator, 1)
}
