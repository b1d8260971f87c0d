package actor

import (
	"cmp"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/core/firing"
	"bifrost.internal/dutyd/internal/core/identity"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
)

// stepMachine applies input and executes the effects.
func (a *Actor) stepMachine(input core.Input) error {
	effects := a.machine.Step(a.sampleClock(), input)
	a.reading.Store(new(effects.Reading))
	if effects.Snapshot != nil {
		a.installSnapshot(effects.Snapshot)
	}
	a.stepDeadline.Store(int64(effects.Reading.Elapsed.Add(effects.WakeAfter + core.PauseThreshold)))
	// The Go scheduler first runs the goroutine that was woken last, so these three are ordered from the least to the
	// most urgent.
	if effects.Background != nil {
		a.submitBackgroundOperation(effects.Background)
	}
	if a.coverage.completeSince.IsZero() {
		a.beginCoverage(effects.Reading.Elapsed)
	}
	if len(effects.Publish) > 0 {
		last := &effects.Publish[len(effects.Publish)-1].Header
		a.publishedID = last.ID
		a.coverage.unreportedSince = last.SlotStart
		a.log.Publish(effects.Publish)
	}
	history, isPreloaded := a.takePreloadedResult(effects.Store)
	if effects.Store != nil && !isPreloaded {
		a.submitCommit(effects.Store)
	}
	for _, rows := range effects.Prepare {
		a.encodeRows(rows)
	}
	a.applyUpstreamEffects(effects)
	if effects.State != nil {
		a.stateWriter.setState(*effects.State)
	}
	if effects.RefreshesMarker {
		a.refreshMarker(time.Duration(effects.Reading.Counter))
	}
	if !IsFiringStep(effects) {
		a.saveClockRecord(effects)
		a.saveState(effects.Reading.Elapsed)
		a.resolveGap(effects.Reading.Elapsed, effects.PastRoot)
	}
	a.releaseSubscribers()
	a.driver.ObserveStep(input, effects)
	a.driver.ArmTimer(effects.WakeAfter - (a.config.Clock.Now().Monotonic - effects.Reading.Monotonic))
	a.advanceRelease()
	a.finishUncommittedReload(effects.Reading.Elapsed)
	switch {
	case effects.Fatal != nil:
		return effects.Fatal
	case isPreloaded:
		return a.stepMachine(history)
	}
	return a.runDeferredInstall()
}

// sampleClock returns the sample for a step. The kernel's state is part of it, so that a proposal never fires on the
// margin of a host that has just lost its synchronization.
func (a *Actor) sampleClock() clock.Sample {
	if slices.Contains(a.config.Machine.TimeSourceNames, clock.KernelSourceName) {
		return a.config.Clock.NowWithKernel()
	}
	return a.config.Clock.Now()
}

func (a *Actor) installSnapshot(snapshot *core.Snapshot) {
	if snapshot.Spec != nil {
		a.updateLogChain(snapshot.Spec)
	}
	a.stateWriter.setRegistry(snapshot.Registry)
	a.publishSnapshot(snapshot)
	if current := a.archive.current.Load(); snapshot.Spec != nil && (current == nil || current.Spec != snapshot.Spec) {
		a.updateArchive()
	}
}

func (a *Actor) updateLogChain(spec *duty.ChainSpec) {
	chain := identity.NewChain(spec)
	if chain == a.logChain && spec.SlotSchedule == a.logSlotSchedule {
		return
	}
	if chain != a.logChain && a.logChain != (identity.Chain{}) {
		a.gap.resolver = nil
		a.gap.storedState = stored.State{}
	}
	a.logChain = chain
	a.logSlotSchedule = spec.SlotSchedule
	a.log.Start(spec, &a.archive)
}

func (a *Actor) applyUpstreamEffects(effects *core.Effects) {
	for _, request := range effects.Requests {
		a.driver.SendRequest(request)
	}
	for _, requestID := range effects.CancelRequests {
		a.driver.CancelRequest(requestID)
	}
	for _, subscription := range effects.OpenStreams {
		a.driver.OpenStream(subscription)
	}
	for _, index := range effects.CloseStreams {
		a.driver.CloseStream(index)
	}
}

func (a *Actor) submitCommit(operation *record.Operation) {
	a.setCoverage(&operation.Commit)
	publishedID := a.publishedID
	a.driver.RunTask(Task{Queue: CommitQueue, Operation: operation, Run: func() core.Input {
		result := operation.Execute(a.store)
		if result.Err == nil && operation.Commit.List != 0 {
			a.hasStoredList.Store(true)
		}
		return continuation(func() error {
			if operation.Kind == record.CommitRecords && record.AreOutcomesStored(result.Err) {
				a.log.MarkStored(publishedID) // A commit has the outcome of each event that was published before it.
			}
			if result.Err == nil {
				a.committedGeneration = max(a.committedGeneration, operation.Commit.MarkerGeneration)
				if operation.Kind == record.CommitRecords {
					a.coverage.committedUntil = cmp.Or(operation.Commit.UnreportedSince, a.coverage.committedUntil)
				}
			}
			a.stateWriter.setDirectoryGeneration(a.store.GetDirectoryGeneration())
			return a.stepMachine(result)
		})
	}})
}

func (a *Actor) submitBackgroundOperation(operation *record.Operation) {
	a.driver.RunTask(Task{Queue: BackgroundQueue, Operation: operation, Run: func() core.Input {
		err := operation.Execute(a.store).Err
		a.logError(&a.maintenanceErrorLog,
			"store maintenance failed; old records are not pruned, or the next segment is not prepared", err)
		return continuation(func() error {
			a.stateWriter.setDirectoryGeneration(a.store.GetDirectoryGeneration())
			return a.stepMachine(firing.BackgroundResult{Err: err})
		})
	}})
}

// encodeRows builds the stored and the JSON form of a batch ahead of its due time. Beyond two slots' batches, the rows
// are encoded when they are first needed.
func (a *Actor) encodeRows(rows *record.Rows) {
	a.tryRunTask(EncodeQueue, 2*int32(duty.TypeCount), func() {
		if a.ctx.Err() == nil {
			a.store.PrepareRows(rows)
			a.log.PrepareRows(rows)
		}
	})
}

func (a *Actor) refreshMarker(uptime time.Duration) {
	a.tryRunTask(RuntimeQueue, maxRuntimeTaskCount, func() {
		err := a.store.RefreshMarker(uptime)
		a.logError(&a.markerErrorLog, "rollback marker is outdated; the next start may be fenced", err)
	})
}

func (a *Actor) saveClockRecord(effects *core.Effects) {
	next := effects.Reading.Record
	isQueued := next.Supersedes(a.writtenClockRecord) && a.tryRunTask(RuntimeQueue, maxRuntimeTaskCount, func() {
		a.logError(&a.clockErrorLog, "clock record is outdated; the next start may need a recent head",
			a.store.WriteClockRecord(next))
	})
	if isQueued {
		a.writtenClockRecord = next
	}
}
