package actor

import (
	"bifrost.internal/dutyd/internal/core"
	"bifrost.internal/dutyd/internal/record"
)

// stepMachine applies input and executes the effects.
func (a *Actor) stepMachine(input core.Input) error {
	effects := a.machine.Step(a.sampleClock(), input)
	a.reading.Store(new(effects.Reading))
	if snapshot := effects.Snapshot; snapshot != nil {
		if snapshot.Spec != nil && a.GetSnapshot().Spec == nil {
			a.log.Start(snapshot.Spec, a.store)
		}
		a.publishSnapshot(snapshot)
	}
	a.log.Publish(effects.Publish)
	if effects.Store != nil {
		a.submitOperation(effects.Store)
	}
	for _, rows := range effects.Prepare {
		a.encodeRows(rows)
	}
	a.applyUpstreamEffects(effects)
	if !IsFiringStep(effects) {
		a.maintainClockRecord()
		a.maintainListRecord()
		a.maintainLookupCache()
	}
	a.driver.ObserveStep(input, effects)
	a.driver.ArmTimer(effects.WakeAfter - (a.config.Clock.Now().Monotonic - effects.Reading.Monotonic))
	return effects.Fatal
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

func (a *Actor) submitOperation(operation *record.Operation) {
	a.driver.RunTask(Task{Queue: CommitQueue, Operation: operation, Run: func() core.Input {
		result := operation.Execute(a.store)
		if count := len(operation.Outcomes); count > 0 && result.Err == nil {
			a.log.MarkStored(operation.Outcomes[count-1].Header.ID)
		}
		return result
	}})
}

// encodeRows builds the stored and the JSON form of a batch ahead of its due time. If EncodeQueue is full, the rows
// are encoded when they are first needed.
func (a *Actor) encodeRows(rows *record.Rows) {
	if a.encodeTaskCount.Load() >= MaxQueueLength {
		return
	}
	a.encodeTaskCount.Add(1)
	a.runTask(EncodeQueue, func() continuation {
		defer a.encodeTaskCount.Add(-1)
		if a.ctx.Err() == nil {
			a.store.PrepareRows(rows)
			a.log.PrepareRows(rows)
		}
		return nil
	})
}
