package host

import (
	"context"
	"sync"
	"time"

	"bifrost.internal/dutyd/duty"
)

// NewZeroOffsets returns the Config.DutyOffsets of a host that, like SSV, takes each duty at its slot's start and does
// its own waiting.
func NewZeroOffsets() map[duty.Type]time.Duration {
	offsets := map[duty.Type]time.Duration{}
	for dutyType := range duty.TypeCount {
		offsets[dutyType] = 0
	}
	return offsets
}

// AttestOnBlock passes a cluster's fired attester and sync message events to attest together, as soon as their slot's
// block arrives, or at a third of the slot, or a quarter from Gloas on. It drops a batch whose deadline passes
// meanwhile. The scheduler must have offsets of 0. attest must pass each event to [StartLog.RecordStart], or a restart
// repeats it.
func AttestOnBlock(ctx context.Context, source duty.Source, clusterID string, attest func(batch []duty.Event)) error {
	options := duty.SubscribeOptions{
		Cluster: clusterID, Types: []duty.Type{duty.Attester, duty.SyncMessage},
		Notices: []duty.EventKind{duty.BatchEndNotice, duty.HeadNotice},
	}
	var waiters sync.WaitGroup
	defer waiters.Wait()
	var batch []duty.Event
	var slot, headSlot duty.Slot
	// blockCtx is cancelled when the block of slot arrives, and with ctx.
	blockCtx, signalBlock := context.WithCancel(ctx)
	return consumeEvents(ctx, source, options, func(event duty.Event) error {
		switch {
		case event.Kind == duty.SlotEvent:
			slot, batch = event.Slot, nil // A subscriber that was behind can lack the previous slot's BatchEndNotice.
			signalBlock()                 // It releases the context.
			blockCtx, signalBlock = context.WithCancel(ctx)
		case event.Kind == duty.HeadNotice:
			headSlot = event.Slot
		case event.Status == duty.Fired:
			batch = append(batch, event)
		case event.Kind == duty.BatchEndNotice && len(batch) > 0:
			events, slotBlockCtx := batch, blockCtx
			batch = nil
			waiters.Go(func() {
				waitForBlock(slotBlockCtx, source, &events[0])
				if ctx.Err() == nil && isBeforeDeadline(events[0]) {
					attest(events)
				}
			})
		}
		if headSlot >= slot { // The block can also precede the slot's event, which waits for max-drift.
			signalBlock()
		}
		return nil
	})
}

// waitForBlock returns when blockCtx ends, or at the chain's offset of attestations in the slot of event.
func waitForBlock(blockCtx context.Context, source duty.Source, event *duty.Event) {
	slotDuration := event.SlotEnd.Sub(event.SlotStart)
	ctx, cancel := context.WithDeadline(blockCtx, event.SlotStart.Add(slotDuration/3))
	defer cancel()
	select {
	case <-time.After(time.Until(event.SlotStart.Add(slotDuration / 4))):
	case <-ctx.Done():
		return
	}
	status, err := source.ReadStatus(ctx)
	if err != nil || status.Chain == nil || event.Epoch < status.Chain.GloasForkEpoch {
		<-ctx.Done()
	}
}
