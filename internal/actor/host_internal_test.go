package actor

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/require"
)

const (
	// A tick is maxDrift. A slot has four, attestations are due after two, and tick 0 starts the test's epoch.
	maxDrift      = 500 * time.Millisecond
	tick          = maxDrift
	slotDuration  = 4 * tick
	slotsPerEpoch = 8
	// slowClockError is the error of a host that has booted without a real-time clock.
	slowClockError = -10 * time.Minute

	dataDirectory    = "/data"
	runtimeDirectory = "/run"

	testValidator  duty.ValidatorIndex = 1
	otherValidator duty.ValidatorIndex = 2
)

func convertTicks(ticks int) time.Duration { return time.Duration(ticks) * tick }

// host runs one process at a time on a simulated disk and clock. It implements Driver and Clock. Tasks take no time.
type host struct {
	t               *testing.T
	random          *rand.Rand
	fileSystem      *memfs.FileSystem
	options         store.Options
	spec            duty.ChainSpec
	epoch           duty.Epoch
	script          script
	validators      []duty.Validator
	commitLead      time.Duration
	skipsFirstStart bool

	// now and bootedAt are true times since the start of epoch.
	now, bootedAt, clockError time.Duration
	clockID                   clock.ID

	// actor is nil while no process runs.
	actor     *Actor
	queues    [QueueCount][]Task
	isBlocked [QueueCount]bool
	wakeAt    time.Duration
	// interceptCommit can be nil. It returns true if it has consumed the task.
	interceptCommit func(Task) bool
	// killsAtFiring kills the process in the step that publishes an attestation, before any task runs.
	killsAtFiring bool

	published        []publication
	maintenanceTimes []time.Duration
	// lastID is that of the running process's last event.
	lastID   duty.EventID
	downtime []record.Record
	// attestations holds the distinct attestations that were delivered for each validator.
	attestations map[duty.ValidatorIndex][]duty.EventID
}

type publication struct {
	record.Record
	at time.Duration
	// registry is the list in use at that time.
	registry *dutyset.Registry
}

// newHost returns a host with an initialized store and no process, at tick -3. The list is committed.
func newHost(t *testing.T, configure ...func(*host)) *host {
	h := &host{
		t: t, random: rand.New(rand.NewPCG(1, 2)), fileSystem: memfs.New(1), epoch: 1000, now: -3 * tick,
		bootedAt: -time.Hour, clockID: 1,
		validators:   []duty.Validator{{Index: testValidator}, {Index: otherValidator}},
		attestations: map[duty.ValidatorIndex][]duty.EventID{},
	}
	h.spec = duty.ChainSpec{
		GenesisTime: time.Unix(1_600_000_000, 0), GenesisValidatorsRoot: duty.Root{1}, SlotDuration: slotDuration,
		SlotsPerEpoch:                slotsPerEpoch,
		EpochsPerSyncCommitteePeriod: 256, AltairForkEpoch: duty.FarFutureEpoch, GloasForkEpoch: duty.FarFutureEpoch,
	}
	h.spec.Offsets[duty.Attester], h.spec.Offsets[duty.Aggregator] = 2*tick, slotDuration // Aggregations have no window.
	h.options = store.Options{DataDir: dataDirectory, RuntimeDir: runtimeDirectory, FileSystem: h.fileSystem}
	for _, apply := range configure {
		apply(h)
	}
	require.NoError(t, InitStore(h.options, h))
	if !h.skipsFirstStart {
		h.startProcess(-1)
		h.killProcess()
	}
	return h
}

func (h *host) getSlot(slotIndex int) duty.Slot {
	return h.spec.FirstSlot(h.epoch) + duty.Slot(slotIndex)
}

func (h *host) Now() clock.Sample {
	wall, uptime := h.spec.SlotStart(h.getSlot(0)).Add(h.now+h.clockError), h.now-h.bootedAt
	return clock.Sample{Wall: wall, Monotonic: uptime, Counter: clock.Counter(uptime)}
}

func (h *host) NowWithKernel() clock.Sample { return h.Now() }

func (h *host) readClock() clock.Reading {
	sample := h.Now()
	earliest, latest := sample.Wall.Add(-maxDrift-h.script.holdoverLag), sample.Wall.Add(maxDrift)
	return clock.Reading{
		Sample: sample, Estimate: sample.Wall, Earliest: earliest, Latest: latest, Elapsed: clock.Instant(sample.Monotonic),
		Confirmed: !h.script.isClockUnconfirmed,
		Ambiguous: h.script.holdoverLag > 0, DatesPendingUntil: h.script.datesPendingUntil,
		Accepted: clock.AcceptedClock{ID: h.clockID, Earliest: earliest, Latest: latest, DateLead: h.script.dateLead},
	}
}

func (h *host) ArmTimer(delay time.Duration)   { h.wakeAt = h.now + delay }
func (h *host) RunTask(task Task)              { h.queues[task.Queue] = append(h.queues[task.Queue], task) }
func (*host) SendRequest(exchange.Request)     {}
func (*host) CancelRequest(uint64)             {}
func (*host) OpenStream(exchange.Subscription) {}
func (*host) CloseStream(int)                  {}

func (h *host) ObserveStep(_ core.Input, effects *core.Effects) {
	require.NoError(h.t, h.actor.CheckInvariants())
	if operation := effects.Background; operation != nil && operation.Kind == record.MaintainStore {
		h.maintenanceTimes = append(h.maintenanceTimes, h.now)
	}
	for _, r := range effects.Publish {
		if !h.lastID.IsZero() && r.Header.ID.Compare(h.lastID) <= 0 {
			h.t.Fatalf("event %s follows event %s", r.Header.ID, h.lastID)
		}
		h.published, h.lastID = append(h.published, publication{r, h.now, h.actor.GetSnapshot().Registry}), r.Header.ID
		if r.Header.Type == duty.Attester && r.Header.Status == duty.Fired && !r.IsExpired {
			for _, index := range r.Rows.Validators {
				h.addAttestation(index, r.Header.ID)
			}
		}
	}
}

// addAttestation counts an event once, however many processes deliver it.
func (h *host) addAttestation(index duty.ValidatorIndex, id duty.EventID) {
	if !slices.Contains(h.attestations[index], id) {
		h.attestations[index] = append(h.attestations[index], id)
	}
}

// startProcess starts a process whose clock is off by clockErrorTicks, unless it is slow.
func (h *host) startProcess(clockErrorTicks int) {
	h.t.Helper()
	if h.clockError != slowClockError {
		h.clockError = time.Duration(clockErrorTicks) * tick
	}
	config := Config{
		Store: h.options, Validators: h.validators, Clock: h, ObserveEarlierEvents: func(missed []record.Record) {
			h.downtime = append(h.downtime, missed...)
		},
	}
	config.Machine.MaxDrift, config.Machine.Firing.CommitLead = maxDrift, h.commitLead
	var err error
	h.lastID = duty.EventID{}
	h.actor, err = New(config)
	require.NoError(h.t, err)
	h.actor.newMachine = func(config core.Config) machine { return newScriptedMachine(h, config) }
	require.NoError(h.t, h.actor.Start(context.Background(), h))
	h.runTasks()
}

func (h *host) stepActor(input core.Input) {
	attestationCount := len(h.attestations[testValidator])
	require.NoError(h.t, h.actor.Step(input))
	if h.killsAtFiring && len(h.attestations[testValidator]) > attestationCount {
		h.killProcess()
	}
}

// runTasks runs tasks and expired timers until none is left.
func (h *host) runTasks() {
	for stepCount := 0; h.actor != nil; stepCount++ {
		if stepCount > 10_000 {
			h.t.Fatalf("the process is still busy after %d steps at one instant", stepCount)
		}
		if task, ok := h.takeTask(); !ok && h.wakeAt > h.now {
			return
		} else if !ok {
			h.stepActor(core.Wakeup{})
		} else if task.Queue != CommitQueue || h.interceptCommit == nil || !h.interceptCommit(task) {
			if input := task.Run(); input != nil {
				h.stepActor(input)
			}
		}
	}
}

func (h *host) takeTask() (task Task, ok bool) {
	for queue, tasks := range h.queues {
		if len(tasks) > 0 && !h.isBlocked[queue] {
			h.queues[queue] = tasks[1:]
			return tasks[0], true
		}
	}
	return Task{}, false
}

// wakeProcess applies a change of the script or of the clock.
func (h *host) wakeProcess() {
	h.wakeAt = h.now
	h.runTasks()
}

// advanceTo moves true time forward, with a step at each expiry of the timer.
func (h *host) advanceTo(target time.Duration) {
	for h.runTasks(); h.now < target; h.runTasks() {
		h.now = min(h.wakeAt, target)
		if h.actor == nil {
			h.now = target
		}
	}
}

// setClockError changes the clock's error and lets a millisecond pass.
func (h *host) setClockError(ticks int) {
	if h.clockError == slowClockError {
		h.clockID++
	}
	h.clockError = time.Duration(ticks) * tick
	h.wakeProcess()
	h.advanceTo(h.now + time.Millisecond)
}

func (h *host) killProcess() {
	h.fileSystem.KillProcess()
	h.actor, h.queues, h.isBlocked = nil, [QueueCount][]Task{}, [QueueCount]bool{}
}

// stopProcess cancels the process, which runs its remaining tasks unless their queue is blocked.
func (h *host) stopProcess() {
	h.actor.Stop()
	for task, ok := h.takeTask(); ok; task, ok = h.takeTask() {
		task.Run()
	}
	h.killProcess()
}

// rebootHost cuts the power, and empties the runtime directory.
func (h *host) rebootHost() {
	h.killProcess()
	h.fileSystem.LosePower()
	h.fileSystem.RestoreSnapshot(runtimeDirectory, nil)
	h.bootedAt = h.now - time.Minute
	h.clockID++
}

func (h *host) takeBackup() memfs.Snapshot { return h.fileSystem.TakeSnapshot(dataDirectory) }

// restoreBackup kills the process and replaces the data directory. A nil backup wipes it.
func (h *host) restoreBackup(backup memfs.Snapshot) {
	h.killProcess()
	h.fileSystem.RestoreSnapshot(dataDirectory, backup)
}

// loseCommit is tryLoseCommit for a commit that must happen.
func (h *host) loseCommit(isSelected func(*record.Commit) bool, trigger func()) memfs.Snapshot {
	h.t.Helper()
	backup := h.tryLoseCommit(isSelected, trigger)
	if backup == nil {
		h.t.Fatal("no commit was selected")
	}
	return backup
}

// tryLoseCommit runs trigger, and kills the process at the sync of the first commit that isSelected accepts. The disk
// then loses that commit's frame, but the returned backup holds it.
func (h *host) tryLoseCommit(isSelected func(*record.Commit) bool, trigger func()) (backup memfs.Snapshot) {
	h.interceptCommit = func(task Task) bool {
		if task.Operation == nil || !isSelected(&task.Operation.Commit) {
			return false
		}
		before := h.takeBackup()
		h.fileSystem.SetHook(func(operation memfs.Operation, _ string) error {
			if operation == memfs.Sync && backup == nil {
				backup = h.takeBackup()
			}
			if backup != nil {
				return syscall.EIO
			}
			return nil
		})
		task.Run()
		h.fileSystem.SetHook(nil)
		h.restoreBackup(before)
		return true
	}
	trigger()
	h.interceptCommit = nil
	return backup
}

// reloadValidators replaces the list, also that of a running process. It does not wait for a removal to be stored.
func (h *host) reloadValidators(indices ...duty.ValidatorIndex) {
	h.t.Helper()
	h.validators = nil
	for _, index := range indices {
		h.validators = append(h.validators, duty.Validator{Index: index})
	}
	if h.actor == nil {
		return
	}
	h.stepActor(Reload{
		Validators: h.validators, Done: func(_ duty.ValidatorChanges, err error) { require.NoError(h.t, err) },
	})
	h.runTasks()
}

// offerLock assigns slotIndex and shows the previous epoch as justified, but only to the running process.
func (h *host) offerLock(slotIndex, clockErrorTicks int) {
	h.script.attesterSlot, h.script.isJustified = slotIndex, true
	h.setClockError(clockErrorTicks)
	h.script.isJustified = false
}

// offerAttestation assigns slotIndex, and makes the clock as fast as it may be.
func (h *host) offerAttestation(slotIndex int) {
	h.script.attesterSlot = slotIndex
	h.setClockError(+1)
}

func (h *host) assertAttestationCount(index duty.ValidatorIndex, expected int) {
	h.t.Helper()
	if actual := h.attestations[index]; len(actual) != expected {
		h.t.Fatalf("validator %d has %d attestations, expected %d; the events are %q",
			index, len(actual), expected, h.listEvents(duty.Attester))
	}
}

func (h *host) describeRecord(r record.Record) string {
	if r.IsExpired {
		r.Header.Status = duty.Expired
	}
	text := fmt.Sprintf("%d %s", r.Header.Slot-h.getSlot(0), r.Header.Status)
	if r.Header.Reason != "" {
		text += " " + string(r.Header.Reason)
	}
	if r.Header.Voided {
		text += " voided"
	}
	if r.Rows != nil {
		text += fmt.Sprint(" ", r.Rows.Validators)
	}
	return text
}

// listEvents describes the published events of one type.
func (h *host) listEvents(dutyType duty.Type) (events []string) {
	for _, p := range h.published {
		if p.Header.Kind == duty.DutyEvent && p.Header.Type == dutyType {
			events = append(events, h.describeRecord(p.Record))
		}
	}
	return events
}

func (h *host) assertEvents(dutyType duty.Type, expected ...string) {
	h.t.Helper()
	if actual := h.listEvents(dutyType); !slices.Equal(actual, expected) {
		h.t.Fatalf("the %s events are %q, expected %q", dutyType, actual, expected)
	}
}

// assertStored compares the records of one type that read returns for the first slotCount slots.
func (h *host) assertStored(
	read func(duty.Slot) ([]record.Record, error), dutyType duty.Type, slotCount int, expected ...string,
) {
	h.t.Helper()
	var actual []string
	for slotIndex := range slotCount {
		records, err := read(h.getSlot(slotIndex))
		if !errors.Is(err, record.ErrNoRecord) { // The unknown duties are among the records.
			require.NoError(h.t, err)
		}
		for _, r := range records {
			if r.Header.Type == dutyType {
				actual = append(actual, h.describeRecord(r))
			}
		}
	}
	if !slices.Equal(actual, expected) {
		h.t.Fatalf("the stored %s records are %q, expected %q", dutyType, actual, expected)
	}
}
