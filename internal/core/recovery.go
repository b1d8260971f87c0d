package core

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// applyHistory takes over what earlier processes stored about the current epoch and later ones.
func (m *Machine) applyHistory(result record.Result) {
	m.storage.isHistoryLoaded = true
	if result.Err != nil {
		m.config.HistoryLoss = result.Err.Error()
		m.requestFence(record.Fence{})
	}
	for _, fence := range result.History.Fences {
		if m.getFenceEnd(&fence).After(m.spec.SlotStart(m.cursor.slot)) {
			m.fences.active = append(m.fences.active, fence)
		}
	}
	for _, r := range result.History.Records {
		header := &r.Header
		m.storage.lastIncarnation = max(m.storage.lastIncarnation, header.ID.Incarnation)
		if r.Rows != nil {
			m.ledger.addEntry(header.Type, ledgerEntry{slot: header.Slot, validators: r.Rows.Validators, isSpent: header.Status != duty.Missed || header.Voided})
		}
		if header.Slot >= m.cursor.slot {
			m.storage.recovered = append(m.storage.recovered, r)
		}
	}
}

// assignIncarnation reports whether the process has an incarnation. Each one is below the true time of its first use.
// After a lost history the next is above the true time of the start, so it exceeds those that the store has lost.
// That takes at most 2 × MaxDrift, during which the fence bars every duty.
func (m *Machine) assignIncarnation() bool {
	if m.cursor.incarnation != 0 {
		return true
	}
	for index := range m.fences.active {
		fence := &m.fences.active[index]
		fenceDelay := fence.DueBefore.Add(-m.config.MaxDrift).Sub(m.now.Earliest)
		if fence.IsGlobal() && !m.waitFor(min(fenceDelay, m.startedAt+2*m.config.MaxDrift-m.now.Monotonic)) {
			return false
		}
	}
	// The random part keeps incarnations distinct if a restored disk and a wrong clock repeat the same maximum.
	m.cursor.incarnation = max(uint64(max(m.now.Earliest.UnixNano(), 0)), m.storage.lastIncarnation) + 1 + m.random.Uint64N(1<<20)
	return true
}

// resumeRecoveredRecords makes the stored records of the opening slot the pending write. Those with an outcome are
// published again as they are. The others are synced again and then decided under their old IDs.
func (m *Machine) resumeRecoveredRecords() {
	recovered, count := m.storage.recovered, 0
	for count < len(recovered) && recovered[count].Header.Slot == m.cursor.slot {
		count++
	}
	if count == 0 {
		return
	}
	records := slices.Clone(recovered[:count])
	m.storage.recovered = slices.Delete(recovered, 0, count)
	m.write = &pendingWrite{records: records, startedAt: m.now.Monotonic, isRecovered: true, isDurable: !slices.ContainsFunc(records, isUndecided)}
}

// canDecideRecovered reports whether each undecided record is due on this process's clock and has a root to be
// compared with, and whether each validator has been looked up.
func (m *Machine) canDecideRecovered(write *pendingWrite) bool {
	return !slices.ContainsFunc(write.records, func(r record.Record) bool {
		if !isUndecided(r) {
			return false
		}
		t := m.findDutyTrack(r.Header.Type, r.Header.Slot)
		return t == nil || m.validators.registry.IsLookupPending() ||
			m.findBoundary(t.boundary).root.IsZero() || m.awaitsVote(r.Header.Type) || !m.waitFor(m.getDueDelay(r.Header.Type, r.Header.Slot))
	})
}

// canRefire reports whether all validators of a recovered record are still managed and none is fenced.
func (m *Machine) canRefire(r *record.Record) bool {
	exclusions := exclusionList{rowCount: len(r.Rows.Validators)}
	m.markFenced(r.Header.Type, r.Header.Slot, r.Rows, &exclusions)
	return exclusions.values == nil && !slices.ContainsFunc(r.Rows.Validators, func(index duty.ValidatorIndex) bool {
		_, isManaged := m.validators.registry.FindIndex(duty.Validator{Index: index})
		return !isManaged
	})
}
