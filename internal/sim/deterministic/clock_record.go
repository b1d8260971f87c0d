package deterministic

// updateClockRecord writes the clock record as the scheduler does.
func (p *process) updateClockRecord() { p.disk.clockRecord = p.reading.Record }

// needsSlotBoundary reports whether no clock of this boot has been accepted.
func (o *operator) needsSlotBoundary() bool { return !o.disk.clockRecord.IsAccepted }
