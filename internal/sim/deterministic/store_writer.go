package deterministic

import (
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store"
)

// storeWriter models the goroutine that executes store operations.
type storeWriter struct {
	store *store.Store
	// pending has been submitted and has not reached the disk.
	pending *record.Operation
}

func (p *process) submitOperation(operation *record.Operation) {
	if p.writer.pending != nil {
		p.reportViolation("P2 concurrent store operations", "kind %d was submitted during kind %d", operation.Kind, p.writer.pending.Kind)
	}
	p.writer.pending = operation
	if records := operation.Commit.Records; len(records) > 0 {
		p.checkSubmitted(records)
		p.triggerFaults(TriggerCommit)
	}
	p.scheduleTask(p.disk.drawLatency(), func() { p.sendInput(p.drawSchedulingDelay(), p.executeOperation(operation)) })
}

func (p *process) executeOperation(operation *record.Operation) record.Result {
	p.writer.pending = nil
	result := operation.Execute(p.writer.store)
	if result.Err != nil {
		p.counts[CountStoreErrors]++
		if operation.Kind == record.LoadHistory && p.disk.hasBeenCorrupted {
			p.exemptForFence()
		}
		return result
	}
	if operation.Kind == record.CommitRecords {
		p.recordDurable(operation.Commit.Records)
		p.liveness.mayLackHistory = false
	}
	if count := len(operation.Outcomes); count > 0 {
		p.log.MarkStored(operation.Outcomes[count-1].Header.ID)
	}
	return result
}

// flushOperations executes the pending operation and finalOperation, unless the process exits before the disk responds.
func (p *process) flushOperations(finalOperation *record.Operation) {
	for _, operation := range [...]*record.Operation{p.writer.pending, finalOperation} {
		if p.disk.drawLatency() > maxDiskLatency {
			return
		}
		if operation != nil {
			p.executeOperation(operation)
		}
	}
}
