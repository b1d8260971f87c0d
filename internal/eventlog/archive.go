package eventlog

import (
	"sync/atomic"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// Archive reads the stored duty events.
type Archive interface {
	// ReadSlot returns a slot's records sorted by ID, without definitions. It is safe for concurrent use.
	// With an error it returns the records that are readable.
	ReadSlot(duty.Slot) ([]record.Record, error)
}

// cachedArchive shares a read among the subscribers that resume from the same slot. It is direct-mapped.
type cachedArchive struct {
	source  Archive
	entries [resumeSlotCount]atomic.Pointer[[]record.Record]
}

// readSlot caches neither errors nor empty slots, so the slots of a downtime evict nothing.
func (a *cachedArchive) readSlot(slot duty.Slot) ([]record.Record, error) {
	entry := &a.entries[slot%resumeSlotCount]
	if cached := entry.Load(); cached != nil && (*cached)[0].Header.ID.Slot == slot {
		return *cached, nil
	}
	records, err := a.source.ReadSlot(slot)
	if err == nil && len(records) > 0 {
		entry.Store(new(records))
	}
	return records, err
}
