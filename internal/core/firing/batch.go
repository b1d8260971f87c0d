package firing

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

// exclusion is why a duty does not fire. If several apply, the highest counts.
type exclusion uint8

const (
	notExcluded exclusion = iota
	excludedByFence
	excludedAsReserved
	// excludedAsReported produces no event, because the slot already has one for the duty.
	excludedAsReported
)

// exclusionList holds an exclusion per row. It allocates only once a row is marked.
type exclusionList struct {
	rowCount int
	values   []exclusion
}

func (l *exclusionList) markRow(rowIndex int, value exclusion) {
	if l.values == nil {
		l.values = make([]exclusion, l.rowCount)
	}
	l.values[rowIndex] = max(l.values[rowIndex], value)
}

func (l *exclusionList) selectRows(rows *record.Rows, value exclusion) *record.Rows {
	return rows.SelectRows(func(rowIndex int) bool { return l.values[rowIndex] == value }, value == notExcluded)
}

// rowsKey identifies one slot's duties.
type rowsKey struct {
	slot     duty.Slot
	set      *dutyset.Set
	registry *dutyset.Registry
}

// batchKey holds everything that a batch was computed from. A batch with another key is computed again.
type batchKey struct {
	rowsKey
	identityVersion, fenceVersion int
}

// batch holds the duties of one type and slot that have no event yet. Each part can be nil.
type batch struct {
	key                        batchKey
	fireable, fenced, reserved *record.Rows
}

func (b *batch) isEmpty() bool { return b.fireable == nil && b.fenced == nil && b.reserved == nil }

// batchCache holds the batches of the cursor's slot and of the next one, indexed by the slot's parity.
type batchCache [2]slotBatches

type slotBatches struct {
	byType [duty.TypeCount]batch
	// byEndpoint lets the types of one endpoint share their rows, and so their encodings.
	byEndpoint [dutyset.EndpointCount]struct {
		key  rowsKey
		rows *record.Rows
	}
}

// getBatch returns the current batch of a type and slot, or nil if its duties are not known.
func (f *Firer) getBatch(dutyType duty.Type, slot duty.Slot) *batch {
	set := f.schedule.GetDuties(dutyType, slot).Set
	if set == nil {
		return nil
	}
	registry, cache := f.schedule.GetRegistry(), &f.batches[slot%2]
	key := batchKey{rowsKey{slot, set, registry}, f.identities.versions[dutyType], f.fences.version}
	b := &cache.byType[dutyType]
	if b.key == key {
		return b
	}
	shared := &cache.byEndpoint[dutytable.GetEndpoint(dutyType)]
	if shared.key != key.rowsKey {
		shared.key, shared.rows = key.rowsKey, set.GetView(registry, slot).BuildRows(registry)
	}
	*b = batch{key: key, fireable: shared.rows}
	if rows := shared.rows; rows != nil {
		exclusions := exclusionList{rowCount: len(rows.Validators)}
		f.identities.markRecorded(f.spec, dutyType, key.rowsKey, rows.Validators, &exclusions)
		f.markFenced(dutyType, slot, rows, &exclusions)
		if exclusions.values != nil {
			b.fireable, b.fenced, b.reserved = exclusions.selectRows(rows, notExcluded), exclusions.selectRows(rows, excludedByFence), exclusions.selectRows(rows, excludedAsReserved)
		}
	}
	if b.fireable != nil {
		f.effects.Prepare = append(f.effects.Prepare, b.fireable)
	}
	return b
}

// prepareBatches computes a slot's batches in one step shortly before it starts, and again if their key changes.
func (f *Firer) prepareBatches() {
	for _, slot := range [...]duty.Slot{f.cursor.slot, f.cursor.slot + 1} {
		for dutyType := range duty.TypeCount {
			if f.getPrepareDelay(slot) <= 0 && f.hasDuties(dutyType, slot) {
				f.getBatch(dutyType, slot)
			}
		}
	}
}

func (f *Firer) getPrepareDelay(slot duty.Slot) time.Duration {
	return f.getStartDelay(slot) - min(f.spec.SlotDuration/7, time.Second)
}

// hasDuties reports whether the type is enabled and its usable set has a duty in slot.
func (f *Firer) hasDuties(dutyType duty.Type, slot duty.Slot) bool {
	set := f.schedule.GetDuties(dutyType, slot).Set
	return set != nil && set.HasDuties(slot) && dutytable.HasWindow(f.spec, dutyType, f.spec.EpochOf(slot), f.config.MaxDrift)
}

// getIdealTime returns the true time at which a duty is due.
func (f *Firer) getIdealTime(dutyType duty.Type, slot duty.Slot) time.Time {
	return f.spec.SlotStart(slot).Add(f.spec.Offset(dutyType, f.spec.EpochOf(slot)))
}

// getDueDelay returns the time until the estimate has reached the ideal time and the slot has certainly started.
func (f *Firer) getDueDelay(dutyType duty.Type, slot duty.Slot) time.Duration {
	return max(f.getIdealTime(dutyType, slot).Sub(f.now.Estimate), f.getStartDelay(slot))
}
