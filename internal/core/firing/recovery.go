package firing

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// applyHistory takes over what earlier processes stored about the current epoch and later ones.
func (f *Firer) applyHistory(result record.Result) {
	f.storage.isHistoryLoaded = true
	if result.Err != nil {
		f.config.HistoryLoss = result.Err.Error()
		f.requestFence(record.Fence{})
	}
	for _, fence := range result.History.Fences {
		if f.getFenceEnd(&fence).After(f.spec.SlotStart(f.cursor.slot)) {
			f.fences.active = append(f.fences.active, fence)
		}
	}
	for _, r := range result.History.Records {
		header := &r.Header
		f.storage.lastIncarnation = max(f.storage.lastIncarnation, header.ID.Incarnation)
		if r.Rows != nil {
			f.identities.addEntry(header.Type, identityEntry{slot: header.Slot, validators: r.Rows.Validators, isReserved: header.Status != duty.Missed || header.Voided})
		}
		if header.Slot >= f.cursor.slot {
			f.storage.recovered = append(f.storage.recovered, r)
		}
	}
}

// getIncarnationDelay returns the time until the process can have an incarnation. Each one is below the true time of
// its first use. After a lost history the next is above the true time of the start, so it exceeds those that the store
// has lost. That takes at most 2 × MaxDrift, during which the fence bars every duty.
func (f *Firer) getIncarnationDelay() (delay time.Duration) {
	for index := range f.fences.active {
		if fence := &f.fences.active[index]; fence.IsGlobal() && f.cursor.incarnation == 0 {
			delay = max(delay, fence.DueBefore.Add(-f.config.MaxDrift).Sub(f.now.Earliest))
		}
	}
	return min(delay, f.startedAt+2*f.config.MaxDrift-f.now.Monotonic)
}

func (f *Firer) assignIncarnation() {
	if f.cursor.incarnation == 0 {
		// The random part keeps incarnations distinct if a restored disk and a wrong clock repeat the same maximum.
		f.cursor.incarnation = max(uint64(max(f.now.Earliest.UnixNano(), 0)), f.storage.lastIncarnation) + 1 + f.config.Random.Uint64N(1<<20)
	}
}

// resumeRecoveredRecords makes the stored records of the opening slot the pending write. Those with an outcome are
// published again as they are. The others are synced again and then decided under their old IDs.
func (f *Firer) resumeRecoveredRecords() {
	recovered, count := f.storage.recovered, 0
	for count < len(recovered) && recovered[count].Header.Slot == f.cursor.slot {
		count++
	}
	if count == 0 {
		return
	}
	records := slices.Clone(recovered[:count])
	f.storage.recovered = slices.Delete(recovered, 0, count)
	f.write = &pendingWrite{records: records, startedAt: f.getInstant(), isRecovered: true, isDurable: !slices.ContainsFunc(records, isUndecided)}
}

// canDecideRecovered reports whether each undecided record is due on this process's clock and has a root to be
// compared with, and whether each validator has been looked up.
func (f *Firer) canDecideRecovered(write *pendingWrite) bool {
	return !slices.ContainsFunc(write.records, func(r record.Record) bool {
		if !isUndecided(r) {
			return false
		}
		header := &r.Header
		return f.schedule.GetRegistry().IsLookupPending() || f.schedule.GetRootState(header.Type, header.Slot, header.DependentRoot) == RootUnknown ||
			f.awaitsVote(header.Type) || f.getDueDelay(header.Type, header.Slot) > 0
	})
}

// canRefire reports whether all validators of a recovered record are still managed and none is fenced.
func (f *Firer) canRefire(r *record.Record) bool {
	exclusions := exclusionList{rowCount: len(r.Rows.Validators)}
	f.markFenced(r.Header.Type, r.Header.Slot, r.Rows, &exclusions)
	return exclusions.values == nil && !slices.ContainsFunc(r.Rows.Validators, func(index duty.ValidatorIndex) bool {
		_, isManaged := f.schedule.GetRegistry().FindIndex(duty.Validator{Index: index})
		return !isManaged
	})
}
