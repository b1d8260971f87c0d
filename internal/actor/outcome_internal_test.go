package actor

import (
	"errors"
	"fmt"
	"io/fs"
	"reflect"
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

// fillDataDisk fails each write in the data directory.
func (h *host) fillDataDisk() {
	h.fileSystem.SetHook(func(operation memfs.Operation, path string) error {
		if (operation == memfs.Write || operation == memfs.OpenWriter) && strings.HasPrefix(path, dataDirectory) {
			return syscall.ENOSPC
		}
		return nil
	})
}

// The disk fills between the commit of the proposal of slot 1 and its delivery. With a lead, only an outcome that the
// disk refuses shows the delivery.
func TestFiringOnAFullDiskKeepsItsRecordAcrossARestart(t *testing.T) {
	for name, stop := range map[string]func(*host){"stop": (*host).stopProcess, "kill": (*host).killProcess} {
		t.Run(name, func(t *testing.T) {
			runFiringOnAFullDisk(newHost(t, enableProposals), stop)
			runFiringOnAFullDisk(newHost(t, enableProposals, enableCommitLead), stop)
		})
	}
}

func runFiringOnAFullDisk(h *host, stop func(*host)) {
	h.script.attesterSlot = 1
	h.interceptCommit = func(task Task) bool {
		result := task.Run()
		if records := task.Operation.Commit.Records; len(records) > 0 && records[0].Header.Slot == h.getSlot(1) {
			h.fillDataDisk()
			h.interceptCommit = nil
		}
		h.stepActor(result)
		return true
	}
	h.runUntil(3 * slotDuration)
	stop(h)
	h.runUntil(5 * slotDuration)
	stop(h)
	if events := h.listEvents(duty.Proposer); events[1] != "1 fired [1]" {
		h.t.Errorf("the proposer events are %q, expected a firing in slot 1", events)
	}
	h.fileSystem.SetHook(nil)
	h.runUntil(6 * slotDuration)
	h.restartProcess()
	h.assertStored(h.actor.archive.ReadSlot, duty.Proposer, 2, "0 fired [1]", "1 fired [1]")
}

func TestMoveWithinTheCommitLeadFiresInTheNewCluster(t *testing.T) {
	for name, finish := range map[string]func(*host){"firing": func(*host) {}, "stop": (*host).stopProcess} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t, enableCommitLead)
			h.script.attesterSlot = 1
			h.runUntil(slotDuration + tick)
			h.validators = []duty.Validator{{Index: testValidator, Cluster: "new"}, {Index: otherValidator}}
			h.stepActor(Reload{
				Validators: h.validators, Done: func(_ duty.ValidatorChanges, err error) { require.NoError(t, err) },
			})
			h.runTasks()
			finish(h)
			h.runUntil(2 * slotDuration)
			records, err := h.actor.archive.ReadSlot(h.getSlot(1))
			require.NoError(t, err)
			for source, r := range map[string]record.Record{
				"stored": records[0], "published": h.published[len(h.published)-1].Record,
			} {
				if expected := []record.ClusterKey{record.NewClusterKey("new"), 0}; !slices.Equal(r.Rows.Clusters, expected) {
					t.Errorf("the %s record has the clusters %v, expected %v", source, r.Rows.Clusters, expected)
				}
			}
		})
	}
}

func TestMovedAttestationIsAlreadyFiredOnlyAfterAFiring(t *testing.T) {
	for name, test := range map[string]struct {
		runSlot  func(*host)
		expected string
	}{
		"firing":       {func(*host) {}, "4 missed already_fired [1 2]"},
		"failed write": {(*host).fillDataDisk, "4 missed reorg [1 2]"},
		"kill":         {func(h *host) { h.killsAtFiring = true }, "4 missed already_fired [1 2]"},
		"kill and second delivery": {func(h *host) {
			h.killsAtFiring = true
			h.runUntil(slotDuration + 2*tick)
		}, "4 missed already_fired [1 2]"},
	} {
		t.Run(name, func(t *testing.T) {
			for _, restarts := range []bool{false, true} {
				h := newHost(t)
				h.script.attesterSlot = 1
				h.runUntil(slotDuration)
				test.runSlot(h)
				h.runUntil(2 * slotDuration)
				h.fileSystem.SetHook(nil)
				if h.runUntil(3 * slotDuration); restarts {
					h.killProcess()
				}
				h.script.attesterSlot, h.published = 4, nil
				h.runUntil(5 * slotDuration)
				h.assertEvents(duty.Attester, test.expected)
			}
		})
	}
}

// A kill before the step that delivers a firing and a kill after it leave the same bytes, so both read as fired.
func TestKillLeavesNoEvidenceOfADelivery(t *testing.T) {
	var snapshots [2][]memfs.Snapshot
	for deliveryCount := range snapshots {
		h := newHost(t)
		h.script.attesterSlot, h.killsAtFiring = 1, true
		h.runUntil(slotDuration + tick)
		if deliveryCount == 0 {
			h.interceptCommit = func(task Task) bool {
				task.Run()
				h.killProcess()
				return true
			}
		}
		h.runUntil(2 * slotDuration)
		h.assertAttestationCount(testValidator, deliveryCount)
		snapshots[deliveryCount] = []memfs.Snapshot{h.takeBackup(), h.fileSystem.TakeSnapshot(runtimeDirectory)}
	}
	if !reflect.DeepEqual(snapshots[0], snapshots[1]) {
		t.Error("the files differ, expected a delivery to write nothing")
	}
}

func TestMoveDuringTheSyncFollowsTheFiringAndLeavesItsContentAfterAKill(t *testing.T) {
	h := newHost(t)
	h.script.attesterSlot, h.killsAtFiring = 1, true
	h.runUntil(slotDuration + tick)
	h.isBlocked[CommitQueue] = true
	h.runUntil(slotDuration + 2*tick)
	registry, isDone := h.actor.GetSnapshot().Registry, false
	moved := []duty.Validator{{Index: testValidator, Cluster: "new"}, {Index: otherValidator}}
	h.stepActor(Reload{Validators: moved, Done: func(duty.ValidatorChanges, error) { isDone = true }})
	h.runTasks()
	if isDone || h.actor.GetSnapshot().Registry != registry {
		t.Error("the new list is in use, expected it to wait for the record in flight")
	}
	h.isBlocked[CommitQueue], h.published, h.validators = false, nil, moved
	h.runTasks()
	h.runUntil(2 * slotDuration)
	h.assertEvents(duty.Attester, "1 fired [1 2]", "1 fired [1 2]")
	h.assertOneContentPerID()
}

// assertOneContentPerID compares the published firings with each other and with the store.
func (h *host) assertOneContentPerID() {
	h.t.Helper()
	describeContent := func(r *record.Record) string {
		event := r.Header
		event.Validators = r.Rows.Validators
		return fmt.Sprint(string(event.AppendJSON(nil)), r.Rows.Clusters)
	}
	for _, p := range h.published {
		if p.Header.Status != duty.Fired {
			continue
		}
		records, err := h.actor.archive.ReadSlot(p.Header.Slot)
		require.NoError(h.t, err)
		stored := &records[slices.IndexFunc(records, func(r record.Record) bool { return r.Header.ID == p.Header.ID })]
		if published, expected := describeContent(&p.Record), describeContent(stored); published != expected {
			h.t.Errorf("event %s is published as %s, expected the stored %s", p.Header.ID, published, expected)
		}
	}
}

func TestKillAtAFiringLeavesOneContentPerID(t *testing.T) {
	h := newHost(t)
	h.killsAtFiring = true
	h.runUntil(2 * tick)
	h.advanceTo(5 * tick / 2)
	h.runUntil(slotDuration)
	h.assertEvents(duty.Attester, "0 fired [1 2]", "0 fired [1 2]")
	h.assertOneContentPerID()
}

// The process is killed after the sync and before its result, so it has neither delivered nor aborted the record.
func TestRecoveredFiringIsDeliveredOnlyWhileItCouldFire(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*host)
		expected []string
	}{
		"no change": {func(*host) {}, []string{"0 fired [1 2]"}},
		"deadline":  {func(h *host) { h.advanceTo(3 * tick) }, nil},
		"reorg":     {func(h *host) { h.script.attesterSlot = 1 }, []string{"0 expired [1 2]"}},
		"removal":   {func(h *host) { h.reloadValidators(otherValidator) }, []string{"0 expired [1 2]"}},
		"reboot":    {(*host).rebootHost, []string{"0 expired [1 2]"}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			h.runUntil(tick)
			h.interceptCommit = func(task Task) bool { return task.Run() != nil }
			h.runUntil(2 * tick)
			h.killProcess()
			h.interceptCommit = nil
			test.change(h)
			h.runUntil(slotDuration)
			h.assertEvents(duty.Attester, test.expected...)
			h.assertStored(h.actor.archive.ReadSlot, duty.Attester, 1, "0 fired [1 2]")
		})
	}
}

func TestAbortIsDurableAsSoonAsTheLateSyncHasReturned(t *testing.T) {
	h := newHost(t)
	h.runUntil(tick)
	h.isBlocked[CommitQueue] = true
	h.runUntil(7 * tick / 2)
	h.isBlocked[CommitQueue] = false
	h.runTasks()
	h.rebootHost()
	h.startProcess(0)
	h.assertStored(h.actor.archive.ReadSlot, duty.Attester, 1, "0 missed deadline voided [1 2]")
}

func TestIdleCommitShowsADiskFaultWhileTheMaintenanceHangs(t *testing.T) {
	h := newHost(t)
	h.runUntil(slotDuration)
	h.isBlocked[BackgroundQueue] = true
	h.runUntil(3 * slotDuration)
	h.fillDataDisk()
	h.runUntil(5 * slotDuration)
	h.assertNotReadyReason("store_error")
}

// runReorgIntoThePast moves the attestations from slot 6 to slot 1 during slot 3, calls change in slot 4, and ends the
// epoch.
func runReorgIntoThePast(t *testing.T, change func(*host), expected ...string) {
	h := newHost(t)
	h.script.attesterSlot = 6
	h.runUntil(3*slotDuration + tick)
	h.script.attesterSlot, h.script.orphan = 1, &h.actor.stateWriter.state.Sets[0]
	h.runUntil(4*slotDuration + tick)
	change(h)
	h.runUntil((slotsPerEpoch + 1) * slotDuration)
	h.assertEvents(duty.Attester, expected...)
	h.assertStored(h.actor.archive.ReadSlot, duty.Attester, slotsPerEpoch, expected...)
}

func TestAttestationThatAReorgMovesIntoThePastIsMissedOnce(t *testing.T) {
	runReorgIntoThePast(t, func(*host) {}, "7 missed reorg [1 2]")
	runReorgIntoThePast(t, func(h *host) { h.script.attesterSlot = 2 }, "7 missed reorg [1 2]")
	runReorgIntoThePast(t, func(h *host) { h.script.attesterSlot = 6 }, "6 fired [1 2]")
	runReorgIntoThePast(t, func(h *host) { h.reloadValidators(otherValidator, 3) }, "7 missed reorg [2]")
}

func TestAttestationThatAReorgMovesIntoThePastIsMissedAfterARestart(t *testing.T) {
	runReorgIntoThePast(t, (*host).killProcess, "7 missed reorg [1 2]")
	runReorgIntoThePast(t, func(h *host) {
		h.killProcess()
		h.reloadValidators(otherValidator, 3)
	}, "7 missed reorg [2]")
}

func TestAttestationThatAReorgMovesIntoThePastIsMissedAfterADowntimeAtTheEpochsEnd(t *testing.T) {
	for expected, change := range map[string]func(*host){
		"7 missed reorg [1 2]": func(*host) {},
		"7 missed reorg [2]":   func(h *host) { h.reloadValidators(otherValidator, 3) },
	} {
		h := newHost(t)
		h.script.attesterSlot = 6
		h.runUntil(3*slotDuration + tick)
		h.script.attesterSlot, h.script.orphan = 1, &h.actor.stateWriter.state.Sets[0]
		h.runUntil(4*slotDuration + tick)
		change(h)
		h.runUntil(5 * slotDuration)
		h.killProcess()
		h.advanceTo(slotsPerEpoch * slotDuration)
		h.isBlocked[GapQueue] = true
		h.runUntil((slotsPerEpoch + 1) * slotDuration)
		h.assertStored(h.actor.archive.ReadSlot, duty.Attester, slotsPerEpoch,
			"4 missed no_record", "5 missed no_record", "6 missed no_record", "7 missed no_record")
		h.isBlocked[GapQueue] = false
		h.runUntil(h.now + tick)
		h.assertStored(h.actor.archive.ReadSlot, duty.Attester, slotsPerEpoch, expected)
		for range 2 {
			h.killProcess()
			h.runUntil(h.now + 2*slotDuration)
			h.assertStored(h.actor.archive.ReadSlot, duty.Attester, slotsPerEpoch, expected)
		}
	}
}

func TestAttestationThatAReorgMovesIntoThePastIsUnknownAfterAReboot(t *testing.T) {
	h := newHost(t)
	h.script.attesterSlot = 6
	h.runUntil(3*slotDuration + tick)
	h.script.attesterSlot = 1
	h.runUntil(4*slotDuration + tick)
	h.rebootHost()
	h.runUntil((slotsPerEpoch + 1) * slotDuration)
	h.assertEvents(duty.Attester, "7 missed reorg")
	h.assertStored(h.actor.archive.ReadSlot, duty.Attester, slotsPerEpoch, "3 missed no_record", "7 missed reorg")
}

func TestAttestationThatMovesBeforeTheStartIsNotCalledMissed(t *testing.T) {
	h := newHost(t)
	h.script.attesterSlot = 1
	h.runUntil(3 * slotDuration)
	h.restoreBackup(nil)
	h.script.attesterSlot = 6
	h.runUntil(4 * slotDuration)
	h.script.attesterSlot = 1
	h.runUntil((slotsPerEpoch + 1) * slotDuration)
	h.assertEvents(duty.Attester, "1 fired [1 2]")
}

func TestRebootHasACostAfterAReorgOfALockedEpoch(t *testing.T) {
	h := newHost(t)
	h.script.attesterSlot = 2
	h.runUntil(slotDuration)
	h.offerLock(2, 0)
	h.script.attesterSlot = 6
	if h.runUntil(3 * slotDuration); !strings.Contains(h.actor.GetStatus().Store.RebootCost, "reorg") {
		t.Errorf("RebootCost is %q, expected it to name the reorg", h.actor.GetStatus().Store.RebootCost)
	}
	h.rebootHost()
	h.runUntil(7 * slotDuration)
	h.assertEvents(duty.Attester, "6 missed epoch_locked [1 2]")
}

func TestMissOnAFullDiskIsNotRepeatedAfterARestart(t *testing.T) {
	runRestartOnAFullDisk(t, (*host).stopProcess)
	runRestartOnAFullDisk(t, (*host).killProcess)
}

func TestMissOfAnEarlierSlotOnAFullDiskIsNotRepeatedAfterARestart(t *testing.T) {
	runRestartOnAFullDisk(t, func(h *host) {
		h.runUntil(h.now + slotDuration)
		h.stopProcess()
	})
}

// runRestartOnAFullDisk calls stop at a slot's deadline, and resumes from that slot's miss after the next start.
func runRestartOnAFullDisk(t *testing.T, stop func(*host)) {
	h := newHost(t, enableProposals)
	h.runUntil(slotDuration - tick/2)
	h.fillDataDisk()
	h.runUntil(3*slotDuration - maxDrift)
	cursor := h.lastID
	stop(h)
	h.runUntil(5 * slotDuration)
	resumed, err := h.actor.GetLog().Subscribe(duty.SubscribeOptions{Cursor: cursor})
	require.NoError(t, err)
	defer resumed.Close()
	if event, _, err := resumed.Poll(); err != nil || event.Kind != duty.SlotEvent || event.Slot != cursor.Slot+1 {
		t.Errorf("after the miss %s the stream has event %s and error %v, expected the next slot", cursor, event.ID, err)
	}
	h.fileSystem.SetHook(nil)
	h.runUntil(7 * slotDuration)
	h.assertStored(h.actor.archive.ReadSlot, duty.Proposer, 3, "0 fired [1]", "1 missed store_error voided [1]",
		"2 missed store_error voided [1]")
}

// deleteSets deletes the duty sets among files from the data directory.
func (h *host) deleteSets(files memfs.Snapshot) {
	for name := range files {
		if strings.HasSuffix(name, ".set") || strings.HasSuffix(name, ".copy") {
			if err := h.fileSystem.RemoveFile(dataDirectory + "/" + name); !errors.Is(err, fs.ErrNotExist) {
				require.NoError(h.t, err)
			}
		}
	}
}

func TestCommitBeforeTheFirstSlotEventDoesNotHideAGap(t *testing.T) {
	h := newStoppedHost(t)
	earlierFiles := h.takeBackup()
	h.advanceTo(3 * slotsPerEpoch * slotDuration)
	h.epoch, h.now, h.bootedAt = h.epoch+3, 0, h.bootedAt-h.now
	h.isBlocked[CommitQueue] = true
	h.runUntil(2 * slotDuration)
	h.killProcess()
	h.deleteSets(earlierFiles)
	h.startProcess(0)
	h.killProcess()
	if start := h.loadStart(); start.CompleteSince.Before(h.spec.EpochStart(h.epoch)) {
		t.Errorf("the records count as complete from %s to %s, expected no slot of the gap",
			start.CompleteSince, start.UnreportedSince)
	}
}

func TestNodeIsNotReadyInTheSlotAfterASlowSyncAbortsARecord(t *testing.T) {
	h := newHost(t, enableProposals)
	h.script.attesterSlot = 1
	h.runUntil(slotDuration)
	h.isBlocked[CommitQueue] = true
	h.runUntil(slotDuration + 29*tick/10)
	proposalCommit := h.queues[CommitQueue][0]
	h.queues[CommitQueue] = nil
	h.stepActor(proposalCommit.Run())
	h.runUntil(slotDuration + 7*tick/2)
	h.isBlocked[CommitQueue] = false
	h.runUntil(2*slotDuration + 2*tick)
	h.assertEvents(duty.Attester, "1 missed deadline voided [1 2]")
	h.assertNotReadyReason("store_error")
	h.runUntil(3 * slotDuration)
	h.assertNotReadyReason("")
}

func TestMoveDuringASlowSyncCostsNoOtherDuty(t *testing.T) {
	runMoveDuringSlowSyncs(t, func(*host) {}).assertEvents(duty.Attester, "1 fired [1 2]")
}

func TestEachFiringDuringSlowSyncsHasTheClusterOfTheListInUse(t *testing.T) {
	var cluster record.ClusterKey
	h := runMoveDuringSlowSyncs(t, func(*host) {})
	for _, p := range h.published {
		if p.Header.Status != duty.Fired {
			continue
		}
		if cluster, _ = p.registry.FindCluster(testValidator); p.Rows.Clusters[0] != cluster {
			t.Errorf("event %s has cluster %d, expected %d", p.Header.ID, p.Rows.Clusters[0], cluster)
		}
	}
	if cluster != record.NewClusterKey("new") {
		t.Errorf("the last firing has cluster %d, expected the new one", cluster)
	}
}

func TestNothingFiresInAFormerClusterAfterTheReloadReturns(t *testing.T) {
	earlierCount := 0
	h := runMoveDuringSlowSyncs(t, func(h *host) { earlierCount = len(h.published) })
	h.assertEvents(duty.Proposer, "0 fired [1]", "1 fired [1]")
	if !slices.ContainsFunc(h.published[earlierCount:], func(p publication) bool {
		return p.Header.Type == duty.Attester
	}) {
		t.Error("the reload returned after the attestation, expected it to wait only for the proposal")
	}
	for _, p := range h.published[earlierCount:] {
		if p.Rows != nil && p.Rows.Clusters[0] != record.NewClusterKey("new") {
			t.Errorf("the %s event has cluster %d, expected the new one", p.Header.Type, p.Rows.Clusters[0])
		}
	}
}

// runMoveDuringSlowSyncs changes the proposer's cluster during its commit in slot 1. Each commit takes 400 ms.
func runMoveDuringSlowSyncs(t *testing.T, observeReturn func(*host)) *host {
	h := newHost(t, enableProposals)
	h.script.attesterSlot = 1
	h.runUntil(slotDuration)
	h.isBlocked[CommitQueue] = true
	h.runUntil(slotDuration + tick)
	h.stepActor(Reload{
		Validators: []duty.Validator{{Index: testValidator, Cluster: "new"}, {Index: otherValidator}},
		Done:       func(duty.ValidatorChanges, error) { observeReturn(h) },
	})
	for h.now < 2*slotDuration {
		if h.runUntil(h.now + 400*time.Millisecond); len(h.queues[CommitQueue]) > 0 {
			commit := h.queues[CommitQueue][0]
			h.queues[CommitQueue] = nil
			h.stepActor(commit.Run())
		}
	}
	return h
}

func TestRestoreEndsTheRangeOfCompleteRecords(t *testing.T) {
	h := newHost(t, enableProposals)
	h.runUntil(slotDuration)
	backup := h.takeBackup()
	h.runUntil(4 * slotDuration)
	h.restoreBackup(backup)
	h.runUntil(7 * slotDuration)
	h.killProcess()
	if since, expected := h.loadStart().CompleteSince, h.spec.SlotStart(h.getSlot(4)); !since.Equal(expected) {
		t.Errorf("the records count as complete since %s, expected %s", since, expected)
	}
}

func TestStopAfterAPauseAcrossAnEpochStartReportsItsSlots(t *testing.T) {
	h := newHost(t, enableProposals)
	h.runUntil(6 * slotDuration)
	h.isBlocked[CommitQueue], h.isBlocked[BackgroundQueue] = true, true
	h.epoch, h.now, h.bootedAt, h.script.attesterSlot = h.epoch+1, slotDuration, h.bootedAt-slotsPerEpoch*slotDuration, 5
	h.wakeProcess()
	h.killProcess()
	h.runUntil(4 * slotDuration)
	h.epoch--
	h.assertStored(h.actor.archive.ReadSlot, duty.Proposer, slotsPerEpoch, "0 fired [1]", "1 fired [1]", "2 fired [1]",
		"3 fired [1]", "4 fired [1]", "5 fired [1]",
		"6 missed no_record", "7 missed no_record")
}

func TestNodeIsNotReadyAfterASlowSyncBlocksARecordWithinTheLead(t *testing.T) {
	h := newHost(t, enableProposals, func(h *host) { h.commitLead = 200 * time.Millisecond })
	h.script.attesterSlot = 1
	h.runUntil(slotDuration + 3*tick/2)
	h.isBlocked[CommitQueue] = true
	h.reloadValidators(testValidator, otherValidator)
	h.runUntil(slotDuration + 7*tick/2)
	h.isBlocked[CommitQueue] = false
	h.runUntil(2*slotDuration + 2*tick)
	h.assertEvents(duty.Attester, "1 missed store_error [1 2]")
	h.assertNotReadyReason("store_error")
	h.runUntil(3 * slotDuration)
	h.assertNotReadyReason("")
}

func TestFiredProposalIsNotUnknownAtAStartWithoutItsSet(t *testing.T) {
	h := newHost(t, enableProposals)
	h.runUntil(0)
	h.script.isIncomplete = true
	h.runUntil(2 * slotDuration)
	h.assertEvents(duty.Proposer, "0 fired [1]", "0 missed unresolved", "1 fired [1]", "1 missed unresolved")
	h.killProcess()
	h.deleteSets(h.takeBackup())
	if h.startProcess(0); len(h.downtime) > 0 {
		t.Errorf("ObserveEarlierEvents received %q, expected nothing", h.describeRecords(h.downtime))
	}
}

func TestFiringIsStoredAsFiredAfterAStopDuringAHungWrite(t *testing.T) {
	h := newHost(t)
	h.script.attesterSlot = 1
	h.runUntil(slotDuration + tick)
	h.isBlocked[BackgroundQueue], h.isBlocked[EncodeQueue] = true, true
	h.runUntil(slotDuration + 5*tick/2)
	h.assertEvents(duty.Attester, "1 fired [1 2]")
	h.isBlocked[CommitQueue] = true
	h.stopProcess()
	h.advanceTo(2 * slotDuration)
	h.runUntil(3 * slotDuration)
	h.assertStored(h.actor.archive.ReadSlot, duty.Attester, 2, "1 fired [1 2]")
}

// assertSlotReason compares the reason of a replayed slot event.
func (h *host) assertSlotReason(slot duty.Slot, expected duty.Reason) {
	h.t.Helper()
	cursor, err := h.actor.GetLog().Subscribe(duty.SubscribeOptions{FromSlot: &slot, ToSlot: &slot})
	require.NoError(h.t, err)
	defer cursor.Close()
	if event, _, err := cursor.Poll(); err != nil || event.Reason != expected {
		h.t.Errorf("slot %d has the reason %q and the error %v, expected %q", slot, event.Reason, err, expected)
	}
}

func TestSlotWithoutDutiesIsCompleteAfterALongDowntime(t *testing.T) {
	h := newHost(t)
	h.runUntil(4 * slotDuration)
	h.stopProcess()
	h.advanceTo(3 * slotsPerEpoch * slotDuration)
	h.runUntil(h.now + 3*slotDuration)
	h.assertSlotReason(h.getSlot(2), duty.ReasonDeadline)
}

func TestCompleteRangesSurviveRebootsAndAnUnfinishedReport(t *testing.T) {
	h := newHost(t, func(h *host) { h.spec.SlotsPerEpoch = 32 })
	h.script.attesterSlot = 31
	for _, slotIndex := range []time.Duration{4, 12} {
		h.runUntil(slotIndex * slotDuration)
		h.rebootHost()
		h.advanceTo((slotIndex + 3) * slotDuration)
	}
	h.runUntil(19 * slotDuration)
	h.stopProcess()
	h.advanceTo(40 * slotDuration)
	h.isBlocked[GapQueue] = true
	h.runUntil(42 * slotDuration)
	h.killProcess()
	h.runUntil(46 * slotDuration)
	for slotIndex, expected := range map[int]duty.Reason{
		2: duty.ReasonDeadline, 5: duty.ReasonNoRecord, 9: duty.ReasonDeadline, 13: duty.ReasonNoRecord,
		25: duty.ReasonDeadline, 35: duty.ReasonNoRecord,
	} {
		h.assertSlotReason(h.getSlot(slotIndex), expected)
	}
}

func TestSlotWhoseMissesAStalledDiskHasDroppedIsIncomplete(t *testing.T) {
	h := newHost(t, enableProposals, func(h *host) { h.spec.SlotsPerEpoch = 4300 })
	h.script.attesterSlot = 0
	h.runUntil(2 * slotDuration)
	h.isBlocked[CommitQueue], h.isBlocked[BackgroundQueue] = true, true
	h.runUntil(4 * slotDuration)
	h.now = 4200 * slotDuration
	h.wakeProcess()
	h.isBlocked[CommitQueue], h.isBlocked[BackgroundQueue] = false, false
	h.runUntil(4210 * slotDuration)
	for slotIndex, expected := range map[int]duty.Reason{
		0: duty.ReasonDeadline, 4150: duty.ReasonNoRecord, 4202: duty.ReasonDeadline,
	} {
		h.assertSlotReason(h.getSlot(slotIndex), expected)
	}
}

func TestInterruptedSlotUsesTheFetchedSetWithoutAStoredOne(t *testing.T) {
	h := newHost(t, enableProposals)
	h.script.attesterSlot = 1
	h.runUntil(slotDuration + 3*tick/2)
	h.stopProcess()
	h.deleteSets(h.takeBackup())
	h.advanceTo(3 * slotDuration)
	h.runUntil(6 * slotDuration)
	h.assertStored(h.actor.archive.ReadSlot, duty.Attester, 2, "1 missed downtime [1 2]")
	h.assertSlotReason(h.getSlot(1), duty.ReasonDeadline)
}

func TestBackupKeepsItsLastFiring(t *testing.T) {
	h := newHost(t, enableProposals, func(h *host) { h.spec.SlotsPerEpoch = 32 })
	h.script.attesterSlot = 31
	h.runUntil(2 * slotDuration)
	backup := h.takeBackup()
	h.runUntil(23 * slotDuration)
	h.restoreBackup(backup)
	h.runUntil(h.now + 2*slotDuration)
	h.assertStored(h.actor.archive.ReadSlot, duty.Proposer, 2, "0 fired [1]", "1 fired [1]")
}
