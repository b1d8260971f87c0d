package scheduler

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store"
)

// encodeQueueLength holds the batches of two slots.
const encodeQueueLength = 2 * int(duty.TypeCount)

// runStoreOperations is the only goroutine that writes to the store. It closes the store, so the directory stays
// locked for as long as a sync can still complete.
func (a *actor) runStoreOperations() {
	for operation := range a.storeOperations {
		result := operation.Execute(a.store)
		if count := len(operation.Outcomes); count > 0 && result.Err == nil {
			a.log.MarkStored(operation.Outcomes[count-1].Header.ID)
		}
		a.sendInput(result)
	}
	if err := a.store.Close(); err != nil {
		a.config.Logger.Warn("close store", "error", err)
	}
}

// requestEncoding queues rows for encodeRows. Rows that do not fit are encoded when they are first needed.
func (a *actor) requestEncoding(batches []*record.Rows) {
	for _, rows := range batches {
		select {
		case a.rowsToEncode <- rows:
		default:
		}
	}
}

// encodeRows builds the stored and the JSON form of each batch ahead of its due time.
func (a *actor) encodeRows() {
	for {
		select {
		case rows := <-a.rowsToEncode:
			store.PrepareRows(rows)
			a.log.PrepareRows(rows)
		case <-a.ctx.Done():
			return
		}
	}
}
