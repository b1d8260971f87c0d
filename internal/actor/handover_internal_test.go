package actor

import (
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
)

// newStandby returns a host with an empty disk, whose attestations count as those of h.
func (h *host) newStandby() *host {
	standby := newHost(h.t, func(standby *host) {
		standby.fileSystem, standby.skipsFirstStart = memfs.New(2), true
		standby.options.FileSystem = standby.fileSystem
	})
	standby.restoreBackup(nil)
	standby.script, standby.attestations = h.script, h.attestations
	return standby
}

// handOver kills the process of h, and starts one on successor.
func (h *host) handOver(successor *host, clockErrorTicks int) {
	h.killProcess()
	successor.now = h.now
	successor.startProcess(clockErrorTicks)
}

// deleteMarker is the manual's step for a host that returns from a standby.
func (h *host) deleteMarker() { h.fileSystem.RestoreSnapshot(runtimeDirectory, nil) }

// findRepeatedProposal returns a slot in which the hosts have fired two distinct proposal events.
func findRepeatedProposal(hosts ...*host) (slot duty.Slot, isFound bool) {
	ids := map[duty.Slot]duty.EventID{}
	for _, h := range hosts {
		for _, p := range h.published {
			if header := p.Header; header.Type == duty.Proposer && header.Status == duty.Fired {
				if id, exists := ids[header.Slot]; exists && id != header.ID {
					return header.Slot, true
				}
				ids[header.Slot] = header.ID
			}
		}
	}
	return 0, false
}

func requireNoRepeatedProposal(t *testing.T, hosts ...*host) {
	t.Helper()
	if slot, isFound := findRepeatedProposal(hosts...); isFound {
		t.Fatalf("slot %d has 2 proposals", slot)
	}
}

// The standby's slow clock gives the shortest fence, and a step then lets it open slot 1 at its true start.
func TestShortestStandbyIsNotRepeated(t *testing.T) {
	for _, takeoverTime := range []time.Duration{slotDuration - takeoverDelay, slotDuration - tick - time.Millisecond} {
		primary := newHost(t, enableProposals)
		standby := primary.newStandby()
		primary.runUntil(takeoverTime)
		primary.stopProcess()
		primary.handOver(standby, -1)
		standby.advanceTo(slotDuration - time.Millisecond)
		standby.setClockError(+1)
		standby.handOver(primary, 0)
		primary.advanceTo(2 * slotDuration)
		requireNoRepeatedProposal(t, primary, standby)
		events := slices.Concat(primary.listEvents(duty.Proposer), standby.listEvents(duty.Proposer))
		if !slices.Contains(events, "1 fired [1]") {
			t.Errorf("the proposer events are %q, expected one host to fire in slot 1", events)
		}
	}
}

func TestStandbyWithAnEarlierOffsetIsNotRepeated(t *testing.T) {
	primary := newHost(t)
	primary.spec.Offsets[duty.Attester] = 2*tick + tick/2
	standby := primary.newStandby()
	standby.spec.Offsets[duty.Attester] = 0
	primary.runUntil(tick / 2)
	primary.offerLock(2, +1)
	standby.script.attesterSlot = 2
	standby.restoreBackup(primary.takeBackup())
	primary.assertAttestationCount(testValidator, 0)
	primary.handOver(standby, +1)
	standby.advanceTo(2*slotDuration + time.Millisecond)
	standby.handOver(primary, -1)
	primary.advanceTo(3 * slotDuration)
	primary.assertAttestationCount(testValidator, 1)
	primary.assertEvents(duty.Attester, "2 missed history_unknown [1 2]")
}

// The standby attests in slot 1 under a root whose set the primary has not stored.
func TestStandbyAcrossAnEpochStartIsNotRepeated(t *testing.T) {
	for name, prepareReturn := range map[string]func(primary *host){
		"the marker is deleted, and the stored root is in use": (*host).deleteMarker,
		"a third root is in use":                               func(primary *host) { primary.script.attesterSlot = 6 },
		"no upstream confirms the stored root":                 func(primary *host) { primary.script.waitingSince = 1 },
	} {
		t.Run(name, func(t *testing.T) {
			primary := newHost(t)
			primary.script.attesterSlot = 5
			standby := primary.newStandby()
			standby.script.attesterSlot = 1
			primary.startProcess(0)
			primary.handOver(standby, 0)
			standby.advanceTo(2 * slotDuration)
			prepareReturn(primary)
			standby.handOver(primary, 0)
			primary.advanceTo(3 * slotDuration)
			primary.restartProcess()
			primary.advanceTo(slotsPerEpoch * slotDuration)
			primary.assertAttestationCount(testValidator, 1)
		})
	}
}

// The standby is not fenced for the epoch, but it stops too soon for the primary to notice it.
func TestInterruptedTakeoverAtAnEpochStartGivesNoRightToAttest(t *testing.T) {
	for _, isRebooted := range []bool{false, true} {
		primary := newHost(t)
		primary.script.attesterSlot = 1
		standby := primary.newStandby()
		primary.runUntil(-time.Millisecond)
		primary.handOver(standby, -1)
		standby.advanceTo(tick)
		standby.offerLock(4, +1)
		standby.stopProcess()
		standby.handOver(primary, 0)
		primary.advanceTo(2 * slotDuration)
		standby.now = primary.now
		if isRebooted {
			standby.rebootHost()
		}
		primary.handOver(standby, +1)
		standby.advanceTo(slotsPerEpoch * slotDuration)
		standby.assertAttestationCount(otherValidator, 1)
	}
}

func TestQuickRestartCostsNoDuty(t *testing.T) {
	for name, fault := range map[string]func(*host){
		"no fault": func(*host) {},
		"start on a full disk": func(h *host) {
			h.killProcess()
			h.fileSystem.SetHook(func(operation memfs.Operation, path string) error {
				if operation == memfs.Write && strings.HasPrefix(path, dataDirectory) && h.now < 3*slotDuration-tick {
					return syscall.ENOSPC
				}
				return nil
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t, enableProposals)
			h.script.attesterSlot = 3
			h.runUntil(-tick)
			fault(h)
			h.runUntil(3*slotDuration - tick)
			h.killProcess()
			h.advanceTo(h.now + takeoverDelay*3/4 - time.Millisecond)
			h.published = nil
			h.runUntil(4 * slotDuration)
			h.assertEvents(duty.Proposer, "3 fired [1]")
			h.assertEvents(duty.Attester, "3 fired [1 2]")
		})
	}
}

// Hosts that keep their markers can attest twice under two roots, so those traces have one root.
func TestRandomHandoversNeverRepeatADuty(t *testing.T) {
	t.Run("any roots, deleted markers", func(t *testing.T) { runRandomHandovers(t, false) })
	t.Run("one root, kept markers", func(t *testing.T) { runRandomHandovers(t, true) })
}

func runRandomHandovers(t *testing.T, retainsMarkers bool) {
	var attestingTraceCount int
	for seed := range uint64(*traceCount) {
		selectSlot := func(slotIndex int) int {
			if retainsMarkers {
				return int(seed % 3)
			}
			return slotIndex
		}
		active := newHost(t, enableProposals, func(h *host) { h.script.attesterSlot = selectSlot(h.script.attesterSlot) })
		random, idle := rand.New(rand.NewPCG(seed, 1)), active.newStandby()
		active.startProcess(0)
		for stepCount := 0; stepCount < 80 && active.now < 3*slotDuration; stepCount++ {
			switch clockErrorTicks := random.IntN(3) - 1; random.IntN(16) {
			case 0, 1:
				idle.spec.Offsets[duty.Attester] = convertTicks(random.IntN(3))
				if !retainsMarkers {
					idle.deleteMarker()
				}
				active.handOver(idle, clockErrorTicks)
				active, idle = idle, active
			case 2:
				idle.now = active.now
				if random.IntN(2) == 0 {
					idle.rebootHost()
				} else if random.IntN(2) == 0 {
					idle.restoreBackup(active.takeBackup())
				}
			case 3, 4:
				active.offerLock(selectSlot(random.IntN(3)), clockErrorTicks)
			case 5, 6, 7, 8:
				active.offerAttestation(selectSlot(int(max(active.now, 0) / slotDuration)))
			default:
				active.advanceTo(active.now + time.Duration(1+random.IntN(4))*tick/2)
			}
		}
		if slot, isFound := findRepeatedProposal(active, idle); isFound || len(active.attestations[testValidator]) > 1 {
			t.Fatalf("seed %d: the repeated proposal's slot is %d, and the attestations are %v",
				seed, slot, active.attestations[testValidator])
		}
		attestingTraceCount += len(active.attestations[testValidator])
	}
	if attestingTraceCount < *traceCount/10 {
		t.Errorf("only %d of %d traces have an attestation", attestingTraceCount, *traceCount)
	}
}
