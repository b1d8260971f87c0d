package actor

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/internal/store"
	"bifrost.internal/dutyd/internal/store/codec"
)

// downtimeReport reports the stored duties between the last commit and this process's first slot as missed. It is
// immutable once it has begun. Its records follow from it and from the store, so a subscriber that resumes gets them
// at once, and the first firing waits neither for them to be built nor for them to be written.
type downtimeReport struct {
	spec     *duty.ChainSpec
	registry *dutyset.Registry
	sets     []stored.Set
	// isHistoryUnknown is true if another process can have fired any of the duties, and fencedUntil if it can have fired
	// those of the slots that start earlier.
	isHistoryUnknown bool
	fencedUntil      time.Time
	// firstSlot and endSlot are inclusive and exclusive.
	firstSlot, endSlot duty.Slot
	incarnation        uint64
	maxDrift           time.Duration
}

// newDowntimeReport returns nil if the store has no duty sets.
func newDowntimeReport(start *stored.Start) *downtimeReport {
	sets := slices.DeleteFunc(slices.Clone(start.Sets), func(set stored.Set) bool { return set.IsOrphaned })
	if start.Spec == nil || start.List.Registry == nil || start.LastEarliest.IsZero() || len(sets) == 0 {
		return nil
	}
	r := &downtimeReport{registry: start.List.Registry, sets: sets, firstSlot: start.Spec.SlotAt(start.LastEarliest)}
	r.isHistoryUnknown = start.HistoryLoss != ""
	for _, fence := range start.Fences {
		if fence.IsGlobal() && fence.DueBefore.After(r.fencedUntil) {
			r.fencedUntil = fence.DueBefore
		}
	}
	firstEpoch := duty.FarFutureEpoch
	for _, set := range sets {
		firstEpoch, r.endSlot = min(firstEpoch, set.Epoch), max(r.endSlot, start.Spec.FirstSlot(set.Epoch+1))
	}
	r.firstSlot = max(r.firstSlot, start.Spec.FirstSlot(firstEpoch))
	return r
}

// listMissed returns a record for each type with duties in slot that recorded lacks.
func (r *downtimeReport) listMissed(slot duty.Slot, recorded []record.Record) (missed []record.Record) {
	if slot < r.firstSlot || slot >= r.endSlot {
		return nil
	}
	epoch := r.spec.EpochOf(slot)
	reason := duty.ReasonDowntime
	if r.isHistoryUnknown || r.spec.SlotStart(slot).Before(r.fencedUntil) {
		reason = duty.ReasonHistoryUnknown
	}
	for dutyType := range duty.TypeCount {
		set := r.findSet(dutyType, slot)
		isRecorded := slices.ContainsFunc(recorded, func(other record.Record) bool { return other.Header.Type == dutyType })
		if set == nil || isRecorded || !dutytable.CanFire(r.spec, dutyType, slot, r.maxDrift) {
			continue
		}
		if rows := set.GetView(r.registry, slot).BuildRows(r.registry); rows != nil {
			header := record.NewHeader(r.spec, duty.DutyEvent, duty.EventID{Slot: slot, Incarnation: r.incarnation, Sequence: 1 + uint32(dutyType)})
			header.Type, header.DependentRoot = dutyType, set.DependentRoot
			header.Status, header.Reason = duty.Missed, reason
			header.Deadline, header.DueAt = header.SlotEnd.Add(-r.maxDrift), header.SlotStart.Add(r.spec.Offset(dutyType, epoch))
			missed = append(missed, record.Record{Header: header, Rows: rows.StripDefinitions()})
		}
	}
	return missed
}

func (r *downtimeReport) findSet(dutyType duty.Type, slot duty.Slot) *dutyset.Set {
	endpoint := dutytable.GetEndpoint(dutyType)
	for _, set := range r.sets {
		if set.Endpoint == endpoint && set.Epoch == dutytable.GetSetEpoch(r.spec, endpoint, slot) {
			return set.Duties
		}
	}
	return nil
}

// archive is the store, with the records of the downtime that it does not have yet.
type archive struct {
	store *store.Store
	// downtime is nil once the store has all of its records.
	downtime atomic.Pointer[downtimeReport]
}

func (a *archive) ReadSlot(slot duty.Slot) ([]record.Record, error) {
	report := a.downtime.Load() // It must be loaded first: the store can get the records after it has been read.
	records, err := a.store.ReadSlot(slot)
	if report != nil && err == nil {
		records = append(records, report.listMissed(slot, records)...)
	}
	return records, err
}

// beginDowntimeReport must precede the publication of firstEvent, which is the process's first slot event.
func (a *Actor) beginDowntimeReport(firstEvent duty.EventID) {
	report := a.downtime
	a.downtime = nil
	report.spec, report.maxDrift, report.incarnation = a.GetSnapshot().Spec, a.config.Machine.MaxDrift, firstEvent.Incarnation
	if report.endSlot = min(report.endSlot, firstEvent.Slot); report.firstSlot < report.endSlot {
		a.archive.downtime.Store(report)
		a.downtimeWriter.slot = report.firstSlot
	}
}

// downtimeWriter stores the downtime's records one slot per task. The store refuses them while too many wait for a
// commit, and on a full disk, so a slot is repeated until it succeeds.
type downtimeWriter struct {
	slot      duty.Slot
	isWriting bool
	retryAt   clock.Instant
	// The tasks own these. The slots before observedEnd have been passed to Config.ObserveDowntime.
	observedEnd duty.Slot
	errorLog    errorLog
}

func (a *Actor) saveDowntime(now clock.Instant) {
	report, w := a.archive.downtime.Load(), &a.downtimeWriter
	if report == nil || w.isWriting || now < w.retryAt {
		return
	}
	w.isWriting = true
	slot := w.slot
	a.runTask(StateQueue, func() continuation {
		// It is unknown which duties of a slot with a corrupt record fired, so that slot is skipped.
		var missed []record.Record
		recorded, err := a.store.ReadSlot(slot)
		if err == nil {
			missed = report.listMissed(slot, recorded)
			err = a.store.AppendOutcomes(missed)
		}
		a.logError(&w.errorLog, "duties of the downtime are not recorded as missed yet", err)
		if len(missed) > 0 && slot >= w.observedEnd && a.config.ObserveDowntime != nil {
			a.config.ObserveDowntime(missed)
			w.observedEnd = slot + 1
		}
		return func() error {
			now := a.reading.Load().Elapsed
			if w.isWriting = false; err != nil && !errors.Is(err, codec.ErrCorrupt) {
				w.retryAt = now.Add(stateRetryDelay)
			} else if w.slot++; w.slot >= report.endSlot {
				a.archive.downtime.Store(nil)
			}
			a.saveDowntime(now)
			return nil
		}
	})
}
