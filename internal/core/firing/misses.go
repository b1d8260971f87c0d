package firing

import (
	"cmp"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/core/miss"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

// GapMisses holds the derived attester misses of the first epoch's slots before the start.
type GapMisses struct {
	Records []record.Record
	// FirstCoveredSlot is that of miss.Coverage.
	FirstCoveredSlot duty.Slot
}

// epochReport holds what the cursor's epoch has reported about attestations, besides the reserved identities.
type epochReport struct {
	GapMisses
	// rootsBySlot holds the root of the set that each slot was closed with.
	rootsBySlot map[duty.Slot]duty.Root
	// hasGapMisses is true once ApplyGapMisses has been called.
	hasGapMisses bool
}

// ApplyGapMisses records the attestations that were missed in the gap, so that listMovedAttestations does not report
// them again as moved by a reorg.
func (f *Firer) ApplyGapMisses(misses GapMisses) {
	f.report.Records = append(f.report.Records, misses.Records...)
	f.report.FirstCoveredSlot = misses.FirstCoveredSlot
	f.report.hasGapMisses = true
}

// abortRecordsAtDeadline publishes the pending records of the cursor's slot as missed, under the ID of a miss. The
// store may never get them, and that ID tells the next process which misses a resuming subscriber has received.
func (f *Firer) abortRecordsAtDeadline(reason duty.Reason) {
	for index := range f.pending {
		p := &f.pending[index]
		if p.Header.Slot != f.cursor.slot || p.isRecovered || !p.canFire() {
			continue
		}
		id := miss.NewID(new(record.NewAbortedHeader(p.Header, reason)), false)
		// A second record of the type and root, after an addition or a restart, keeps its own ID.
		isTaken := slices.ContainsFunc(f.pending, func(other pendingRecord) bool { return other.Header.ID == id }) ||
			slices.ContainsFunc(f.history.recovered, func(other record.Record) bool { return other.Header.ID == id })
		if !isTaken {
			p.SavedAs = cmp.Or(p.SavedAs, p.Header.ID)
			p.Header.ID = id
		}
	}
	f.abortRecords(f.cursor.slot, reason)
}

// publishMisses runs at the deadline of the cursor's slot. reason applies to the duties that nothing has excluded.
func (f *Firer) publishMisses(reason duty.Reason) {
	slot := f.cursor.slot
	// A process on a fast clock can have closed the slot already.
	misses := slices.DeleteFunc(slices.Clone(f.history.recovered), func(r record.Record) bool {
		return r.Header.Slot != slot || !miss.IsDerivedID(r.Header.ID)
	})
	for index := range misses {
		misses[index].IsRepublished = true
	}
	for dutyType := range duty.TypeCount {
		canFire := dutytable.CanFire(f.spec, dutyType, slot, f.config.MaxDrift)
		if !canFire && !f.schedule.GetDuties(dutyType, slot).HasForkConflict {
			continue
		}
		assigned := f.listUnfiredDuties(dutyType, reason)
		if dutyType == duty.Attester && miss.IsLastSlotOfEpoch(f.spec, slot) && !f.waitsForVote(dutyType) {
			assigned = append(assigned, f.listMovedAttestations()...)
		}
		if len(assigned) == 0 {
			continue
		}
		header := f.newDutyHeader(dutyType, slot)
		header.Late = false
		for _, r := range miss.Derive(header, assigned, f.history.recovered) {
			if !slices.ContainsFunc(misses, func(other record.Record) bool { return other.Header.ID == r.Header.ID }) {
				misses = append(misses, r)
				f.storage.outcomes.addOutcome(r)
				f.commits.requestCommit()
			}
		}
	}
	f.effects.Publish = append(f.effects.Publish, misses...)
	f.report.Records = append(f.report.Records, record.SelectType(misses, duty.Attester)...)
	if miss.IsLastSlotOfEpoch(f.spec, slot) {
		f.report.Records = nil
		clear(f.report.rootsBySlot)
	}
}

// waitsForVote reports whether the root of the cursor's slot is undecided. The vote on a root with a view conflict
// takes a round trip, which the slots of a pause do not wait for.
func (f *Firer) waitsForVote(dutyType duty.Type) bool {
	duties := f.schedule.GetDuties(dutyType, f.cursor.slot)
	return duties.HasEvidenceConflict || f.cursor.resumeAt != 0 && duties.HasViewConflict
}

// listUnfiredDuties returns the duties of the cursor's slot that have no record.
func (f *Firer) listUnfiredDuties(dutyType duty.Type, reason duty.Reason) (unfired []miss.Duties) {
	slot := f.cursor.slot
	duties := f.schedule.GetDuties(dutyType, slot)
	if f.waitsForVote(dutyType) {
		return []miss.Duties{{Reason: duty.ReasonUnresolved}}
	}
	if dutyType == duty.Attester && duties.Set != nil {
		if f.report.rootsBySlot == nil {
			f.report.rootsBySlot = map[duty.Slot]duty.Root{}
		}
		f.report.rootsBySlot[slot] = duties.Set.DependentRoot
	}
	if f.hasDuties(dutyType, slot) {
		reasons := exclusionReasons
		reasons[notExcluded] = reason
		for part, rows := range f.ensureBatch(dutyType, slot).parts {
			if rows != nil {
				unfired = append(unfired, miss.Duties{Reason: reasons[part], Rows: rows})
			}
		}
	}
	if duties.IsComplete {
		return unfired
	}
	unknown := miss.Duties{Reason: duty.ReasonUnresolved}
	if duties.Set != nil {
		registry := f.schedule.GetRegistry()
		unknown.UnresolvedClusters = duties.Set.ListUnresolvedClusters(registry, f.schedule.IsLookupRecent())
	}
	if !f.hasUnknownDuties(dutyType, duties) {
		// A slot has one proposer.
		if dutyType == duty.Proposer && f.hasDuties(dutyType, slot) || f.fencer.precedesHandover(slot) {
			return unfired
		}
		unknown.Reason = duty.ReasonHistoryUnknown
	}
	return append(unfired, unknown)
}

// listMovedAttestations runs in an epoch's last slot, because until then another reorg can move them back.
func (f *Firer) listMovedAttestations() []miss.Duties {
	slot, firstSlot := f.cursor.slot, f.spec.FirstSlot(f.getEpoch())
	source := miss.Source{Set: f.schedule.GetSet(duty.Attester, slot), Registry: f.schedule.GetRegistry()}
	source.Key = miss.Key{Endpoint: dutyset.AttesterEndpoint, FirstSlot: firstSlot, EndSlot: slot}
	source.Fences = f.fencer.listFences()
	timing := miss.Timing{Spec: f.spec, MaxDrift: f.config.MaxDrift}
	isSkipped := func(earlier duty.Slot) bool {
		root, isClosed := f.report.rootsBySlot[earlier]
		return isClosed && root == source.Set.DependentRoot || earlier < f.report.FirstCoveredSlot
	}
	var historySlot duty.Slot
	if !f.report.hasGapMisses {
		historySlot = f.history.firstSlot
	}
	records := slices.Clone(f.report.Records)
	records = slices.DeleteFunc(records, func(r record.Record) bool { return r.Header.Slot < firstSlot })
	for _, entry := range f.identities.entries[duty.Attester] {
		if entry.slot <= slot {
			header := duty.Event{Type: duty.Attester, Slot: entry.slot}
			records = append(records, record.Record{Header: header, Rows: &record.Rows{Validators: entry.validators}})
		}
	}
	return source.ListMoved(timing, isSkipped, historySlot, records)
}
