package firing

import (
	"errors"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/core/miss"
	"bifrost.internal/dutyd/internal/record"
)

// historyState holds what earlier processes recorded.
type historyState struct {
	isLoaded bool
	// firstSlot is the cursor's slot when the records were loaded.
	firstSlot duty.Slot
	// lastProcessGeneration is the highest one among the loaded records.
	lastProcessGeneration uint64
	// recovered holds the stored records of the cursor's slot and of later ones.
	recovered []record.Record
}

// applyHistory takes over the records of the current epoch and of later ones. It returns an error that a repeated
// read can overcome.
func (f *Firer) applyHistory(result record.Result) error {
	switch {
	case errors.Is(result.Err, record.ErrIncompleteHistory):
		// No lock exempts from this fence, because a lost record can be older than the lock and have another instant.
		f.fencer.requestFence(record.Fence{}, f.startedAt, result.Err.Error())
	case result.Err != nil:
		return result.Err
	}
	f.history.isLoaded = true
	f.history.firstSlot = f.cursor.slot
	if f.config.Start.UnreportedSince.IsZero() { // A new store has no gap.
		f.ApplyGapMisses(GapMisses{FirstCoveredSlot: f.cursor.slot})
	}
	for _, r := range result.History.Records {
		header := &r.Header
		if !miss.IsDerivedID(header.ID) {
			f.history.lastProcessGeneration = max(f.history.lastProcessGeneration, header.ID.Incarnation)
		}
		if r.Rows != nil {
			f.identities.addEntry(header.Type, newRecordEntry(&r))
		} else {
			f.report.Records = append(f.report.Records, r)
		}
		// If the stored spec is lost and the upstreams report another slot duration, this slot number is another time.
		if header.Slot >= f.cursor.slot && header.SlotEnd.Equal(f.spec.SlotStart(header.Slot+1)) {
			f.history.recovered = append(f.history.recovered, r)
		}
	}
	return nil
}

// getProcessGenerationDelay returns the time until the process can have a process generation. That is Earliest in Unix
// nanoseconds at its first event, and so below true time. After a lost history it must be above the true time of the
// start, to exceed those that the store has lost. That takes at most 2 × MaxDrift, during which the fence blocks every
// duty.
func (f *Firer) getProcessGenerationDelay() time.Duration {
	if f.cursor.processGeneration != 0 {
		return 0
	}
	delay := max(f.fencer.getHistoryLossEnd().Sub(f.now.Earliest), 0)
	return min(delay, f.startedAt.Add(2*f.config.MaxDrift).Sub(f.now.Counter))
}

func (f *Firer) assignProcessGeneration() {
	if f.cursor.processGeneration == 0 {
		// The random part keeps process generations distinct if a restored disk and a wrong clock repeat the same
		// maximum.
		f.cursor.processGeneration = max(uint64(max(f.now.Earliest.UnixNano(), 0)),
			f.history.lastProcessGeneration) + 1 + f.config.Random.Uint64N(1<<20)
	}
}

// resumeRecoveredRecords makes the stored records of the opening slot pending, to be published again as they are. A
// fired one waits for a commit, which syncs it again if necessary and advances the marker past it. An undecided one
// never fires: the earlier process may have delivered it with a content that the store lacks.
func (f *Firer) resumeRecoveredRecords() {
	var resumed []pendingRecord
	for _, r := range f.history.recovered {
		if r.Header.Slot != f.cursor.slot || miss.IsDerivedID(r.Header.ID) { // publishMisses publishes those.
			continue
		}
		p := pendingRecord{Record: r, isRecovered: true, reservedAt: f.now.Elapsed}
		p.IsRepublished = !p.IsUndecided()
		switch {
		case p.IsUndecided():
			p.Header.Reason = duty.ReasonHistoryUnknown
			f.storage.outcomes.addOutcome(record.Record{Header: p.Header, IsAhead: p.IsAhead, SavedAs: p.SavedAs})
			f.commits.requestCommit()
		case p.canFire() && (!p.IsDurable || !f.commits.hasCommitted):
			p.commit = f.commits.getNextCommit()
		}
		resumed = append(resumed, p)
	}
	f.pending = slices.Insert(f.pending, 0, resumed...)
}

// canDeliverAgain reports whether a recovered record whose root is in use can be delivered as fired. The earlier
// process may have aborted it for a removal. After a history loss, a lost record can have fired its duties under
// another ID. A standby cannot have, because its own fence blocks them, so the fence of a downtime does not count. A
// record after firstSlot was written on a fast clock, so the fence of a history loss since then can end before it. An
// attestation in a fenced epoch was fired on a slow clock.
func (f *Firer) canDeliverAgain(r *record.Record) bool {
	if f.fencer.getHistoryLossEnd().After(r.Header.SlotStart) || r.Header.Slot > f.history.firstSlot {
		return false
	}
	lostEnd, _ := f.fencer.getLostEpochEnds()
	if dutytable.IsUniquePerEpoch(r.Header.Type) && lostEnd.After(r.Header.SlotStart) {
		return false
	}
	return !f.hasUnlistedValidator(r)
}

// hasUnlistedValidator is also true for a validator that no lookup has confirmed yet.
func (f *Firer) hasUnlistedValidator(r *record.Record) bool {
	return slices.ContainsFunc(r.Rows.Validators, func(index duty.ValidatorIndex) bool {
		_, isListed := f.schedule.GetRegistry().FindIndex(duty.Validator{Index: index})
		return !isListed
	})
}
