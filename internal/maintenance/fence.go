package maintenance

import (
	"math/rand/v2"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/firing"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
)

// futureStart describes a start that has not happened yet. It is also the firing.Schedule of that start: the upstreams
// confirm every stored root at once.
type futureStart struct {
	spec               *duty.ChainSpec
	maxDrift, dateLead time.Duration
	// stoppedAt and startedAt are on the new process's wall clock.
	stoppedAt, startedAt time.Time
	hasMarker            bool
	// storedEpochs have a stored attester set, and lockedEpochs a confirmed lock.
	storedEpochs, lockedEpochs []duty.Epoch
}

// storedRoot stands for each epoch's root, because a prediction assumes that no reorg replaces one.
var storedRoot = duty.Root{1}

// registry stands for the node's list. A list without validators would have no fence.
var registry, _ = dutyset.NewRegistry([]duty.Validator{{Index: 1}})

// predictFenceEnds runs the first step of the node's own firing logic, so no fence rule has a second copy here. It
// returns the start of each type's first unfenced slot, or zero.
func (s *futureStart) predictFenceEnds() (ends [duty.TypeCount]time.Time) {
	const uptimeAtStop = time.Hour
	uptime := uptimeAtStop + s.startedAt.Sub(s.stoppedAt)
	start := stored.Start{Chain: record.NewChainID(s.spec), ListOrigin: stored.ListLoaded, BootID: 1, OpenedUptime: uptime}
	if s.hasMarker {
		start.Marker = stored.Marker{IsOfThisBoot: true, Uptime: uptimeAtStop}
	} else {
		start.HistoryLoss = "the marker is missing"
	}
	for _, epoch := range s.storedEpochs {
		start.Sets = append(start.Sets, stored.Set{Endpoint: dutyset.AttesterEndpoint, Epoch: epoch, Root: storedRoot})
	}
	for _, epoch := range s.lockedEpochs {
		id := record.LockID{Epoch: epoch, Set: record.SetDigest{1}}
		start.Locks = append(start.Locks, stored.LoadedLock{Lock: record.Lock{LockID: id, IsConfirmed: true}})
	}
	firer := firing.New(firing.Config{MaxDrift: s.maxDrift, Start: start, Random: rand.New(rand.NewPCG(0, 0))}, s)
	earliest, latest := s.startedAt.Add(-s.maxDrift), s.startedAt.Add(s.maxDrift)
	firer.BeginStep(clock.Reading{
		Sample:   clock.Sample{Wall: s.startedAt, Monotonic: uptime, Counter: clock.Counter(uptime)},
		Estimate: s.startedAt, Earliest: earliest, Latest: latest, Elapsed: clock.Instant(uptime), Confirmed: true,
		Accepted: clock.AcceptedClock{ID: 1, Earliest: earliest, Latest: latest, DateLead: s.dateLead},
	})
	firer.ProcessDueWork()
	for dutyType := range duty.TypeCount {
		ends[dutyType] = firer.GetFenceEnd(dutyType)
	}
	return ends
}

func (s *futureStart) GetDuties(dutyType duty.Type, slot duty.Slot) firing.Duties {
	return firing.Duties{Set: s.GetSet(dutyType, slot), IsComplete: true, IsVerified: true}
}

func (s *futureStart) GetSet(_ duty.Type, slot duty.Slot) *dutyset.Set {
	return &dutyset.Set{Epoch: s.spec.EpochOf(slot), DependentRoot: storedRoot}
}

func (*futureStart) GetRootState(duty.Type, duty.Slot, duty.Root) firing.RootState {
	return firing.RootInUse
}

func (s *futureStart) GetSpec() *duty.ChainSpec                         { return s.spec }
func (*futureStart) GetRegistry() *dutyset.Registry                     { return registry }
func (*futureStart) IsLookupRecent() bool                               { return true }
func (*futureStart) GetWaitingSince(duty.Type, duty.Slot) clock.Instant { return 0 }
func (*futureStart) HasConflictingRoot(duty.Epoch, duty.Root) bool      { return false }
func (*futureStart) IsRootUnanimous(duty.Epoch, duty.Root) bool         { return true }
func (*futureStart) ListKnownSets() []stored.Set                        { return nil }
func (*futureStart) IsPreviousEpochJustified(duty.Epoch) bool           { return false }
