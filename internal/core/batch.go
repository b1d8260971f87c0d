package core

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

// exclusion is why a duty does not fire. If several apply, the highest counts.
type exclusion uint8

const (
	notExcluded exclusion = iota
	excludedByFence
	excludedAsSpent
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
	setID    uint64
	registry *dutyset.Registry
}

// batchKey holds everything that a batch was computed from. A batch with another key is computed again.
type batchKey struct {
	rowsKey
	ledgerVersion, fenceVersion int
}

// batch holds the duties of one type and slot that have no event yet. Each part can be nil.
type batch struct {
	key                     batchKey
	fireable, fenced, spent *record.Rows
}

func (b *batch) isEmpty() bool { return b.fireable == nil && b.fenced == nil && b.spent == nil }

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
func (m *Machine) getBatch(dutyType duty.Type, slot duty.Slot) *batch {
	t := m.findDutyTrack(dutyType, slot)
	if !t.isUsable() {
		return nil
	}
	registry, cache := m.validators.registry, &m.batches[slot%2]
	key := batchKey{rowsKey{slot, t.setID, registry}, m.ledger.versions[dutyType], m.fences.version}
	b := &cache.byType[dutyType]
	if b.key == key {
		return b
	}
	shared := &cache.byEndpoint[t.endpoint]
	if shared.key != key.rowsKey {
		shared.key, shared.rows = key.rowsKey, t.set.GetView(registry, slot).BuildRows(registry)
	}
	*b = batch{key: key, fireable: shared.rows}
	if rows := shared.rows; rows != nil {
		exclusions := exclusionList{rowCount: len(rows.Validators)}
		m.ledger.markRecorded(m.spec, dutyType, key.rowsKey, rows.Validators, &exclusions)
		m.markFenced(dutyType, slot, rows, &exclusions)
		if exclusions.values != nil {
			b.fireable, b.fenced, b.spent = exclusions.selectRows(rows, notExcluded), exclusions.selectRows(rows, excludedByFence), exclusions.selectRows(rows, excludedAsSpent)
		}
	}
	if b.fireable != nil {
		m.effects.Prepare = append(m.effects.Prepare, b.fireable)
	}
	return b
}

// prepareBatches computes a slot's batches in one step shortly before it starts, and again if their key changes.
func (m *Machine) prepareBatches() {
	lead := min(m.spec.SlotDuration/7, time.Second)
	for _, slot := range [...]duty.Slot{m.cursor.slot, m.cursor.slot + 1} {
		for dutyType := range duty.TypeCount {
			if m.hasDuties(dutyType, slot) && m.waitFor(m.getStartDelay(slot)-lead) {
				m.getBatch(dutyType, slot)
			}
		}
	}
}

// hasDuties reports whether the type is enabled and its usable set has a duty in slot.
func (m *Machine) hasDuties(dutyType duty.Type, slot duty.Slot) bool {
	t := m.findDutyTrack(dutyType, slot)
	return t.isUsable() && t.set.HasDuties(slot) && m.hasWindow(m.spec, dutyType, m.spec.EpochOf(slot))
}

// getIdealTime returns the true time at which a duty is due.
func (m *Machine) getIdealTime(dutyType duty.Type, slot duty.Slot) time.Time {
	return m.spec.SlotStart(slot).Add(m.spec.Offset(dutyType, m.spec.EpochOf(slot)))
}

// getDueDelay returns the time until the estimate has reached the ideal time and the slot has certainly started.
func (m *Machine) getDueDelay(dutyType duty.Type, slot duty.Slot) time.Duration {
	return max(m.getIdealTime(dutyType, slot).Sub(m.now.Estimate), m.getStartDelay(slot))
}
