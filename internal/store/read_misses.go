package store

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/miss"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/internal/store/frame"
)

// Archive reads the stored records together with the misses of the gaps. It is immutable, and safe for concurrent use.
type Archive struct {
	miss.Timing
	miss.Coverage
	catalog *catalog
}

// NewArchive returns an archive of s with the gaps of coverage.
func (s *Store) NewArchive(timing miss.Timing, coverage miss.Coverage) *Archive {
	return &Archive{timing, coverage, s.catalog}
}

// ReadSlot is Store.ReadSlot with the derived misses. The error is also record.ErrNoRecord if a duty is unknown.
func (a *Archive) ReadSlot(slot duty.Slot) ([]record.Record, error) {
	records, err := a.catalog.readSlot(slot)
	if err != nil {
		return records, err
	}
	misses, err := a.deriveMisses(slot, records)
	if ignoreCorruption(err) != nil && !errors.Is(err, record.ErrNoRecord) {
		return nil, fmt.Errorf("derive the misses of slot %d: %w", slot, err)
	}
	records = append(records, misses...)
	miss.SortByID(records)
	return records, err
}

// deriveMisses returns nothing outside a gap. records holds all stored records of slot. With codec.ErrCorrupt, the
// duties of a corrupt assignment are unknown.
func (a *Archive) deriveMisses(slot duty.Slot, records []record.Record) (misses []record.Record, err error) {
	gap, isInGap := a.FindGap(slot)
	if !isInGap {
		return nil, nil
	}
	settings, corruptionErr := a.catalog.loadAssignment(miss.SettingsEndpoint, slot, gap)
	if ignoreCorruption(corruptionErr) != nil {
		return nil, corruptionErr
	}
	gapSlot := miss.GapSlot{Timing: a.ApplySettings(settings), Slot: slot, Records: records, FirstCoveredSlot: a.FirstSlot}
	for endpoint := range dutyset.EndpointCount {
		gapSlot.Assignments[endpoint], err = a.catalog.loadAssignment(endpoint, slot, gap)
		if ignoreCorruption(err) != nil {
			return nil, err
		}
		corruptionErr = cmp.Or(corruptionErr, err)
	}
	if gapSlot.Assignments[dutyset.AttesterEndpoint] != nil {
		earlier, err := a.readEarlierAttestations(slot)
		switch {
		case errors.Is(err, codec.ErrCorrupt):
			corruptionErr = cmp.Or(corruptionErr, err)
			fallthrough
		case errors.Is(err, record.ErrNoRecord):
			gapSlot.Assignments[dutyset.AttesterEndpoint] = nil // A lost record can hold any validator.
		case err != nil:
			return nil, err
		}
		gapSlot.Records = slices.Concat(earlier, records)
	}
	misses, isComplete := gapSlot.DeriveMisses()
	if !isComplete {
		return misses, cmp.Or(corruptionErr, record.ErrNoRecord)
	}
	return misses, corruptionErr
}

// readEarlierAttestations returns the attester records that miss.GapSlot needs besides those of slot.
func (a *Archive) readEarlierAttestations(slot duty.Slot) (attestations []record.Record, err error) {
	firstSlot := a.Spec.FirstSlot(a.Spec.EpochOf(slot))
	if slot == firstSlot {
		return nil, nil
	}
	attestations, err = a.catalog.readSlots(frame.SlotRange{First: firstSlot, Last: slot - 1}, withValidators)
	if err != nil {
		return nil, err
	}
	attestations = record.SelectType(attestations, duty.Attester)
	for earlier := firstSlot; earlier < slot && miss.IsLastSlotOfEpoch(a.Spec, slot); earlier++ {
		gap, isInGap := a.FindGap(earlier)
		if !isInGap {
			continue
		}
		gapSlot := miss.GapSlot{Timing: a.Timing, Slot: earlier}
		gapSlot.Records = slices.DeleteFunc(slices.Clone(attestations), func(r record.Record) bool {
			return r.Header.Slot > earlier || r.Header.Slot < earlier && r.Header.Status == duty.Missed
		})
		assignment, err := a.catalog.loadAssignment(dutyset.AttesterEndpoint, earlier, gap)
		if err != nil {
			return nil, err
		}
		gapSlot.Assignments[dutyset.AttesterEndpoint] = assignment
		misses, _ := gapSlot.DeriveMisses()
		attestations = append(attestations, record.SelectType(misses, duty.Attester)...)
	}
	return attestations, nil
}

// NeedsDisk is false if ReadSlot would read no file for slot. It performs no I/O.
func (a *Archive) NeedsDisk(slot duty.Slot) bool {
	gap, isInGap := a.FindGap(slot)
	for endpoint := dutyset.Endpoint(0); isInGap && endpoint < dutyset.EndpointCount; endpoint++ {
		if _, mayExist := a.catalog.assignments.findInMemory(assignmentQuery{endpoint, slot, gap.EndSlot}); mayExist {
			return true
		}
	}
	return a.GetLogNumber(slot) != 0
}

// GetLogNumber returns the number of the first log that holds records of slot, or zero. It performs no I/O.
func (a *Archive) GetLogNumber(slot duty.Slot) uint64 {
	segments := a.catalog.selectSegments(func(candidate *segment) bool { return candidate.Slots.Contains(slot) })
	if len(segments) > 0 {
		return segments[0].Number
	}
	return 0
}

// visitStoredAndDerived merges the stored events with the results of listMisses, until visit returns false.
func (q *query) visitStoredAndDerived(recovered *recovery, visit func(duty.Event) bool) error {
	pullMiss, stop := iter.Pull2(q.listMisses(recovered))
	defer stop()
	nextMiss, missErr, hasMiss := pullMiss()
	visitMissesBefore := func(id duty.EventID) (isIterating bool) {
		for ; hasMiss && missErr == nil && nextMiss.ID.Compare(id) < 0; nextMiss, missErr, hasMiss = pullMiss() {
			if !visit(nextMiss) {
				return false
			}
		}
		return missErr == nil
	}
	isDone, err := q.visitEvents(q.slots, q.checkContents, func(located *locatedEvent) (bool, error) {
		event, isSelected, err := q.selectEvent(located)
		if err != nil || !isSelected {
			return false, err
		}
		return !visitMissesBefore(event.ID) || !visit(event), nil
	})
	if !isDone && err == nil {
		visitMissesBefore(duty.EventID{Slot: math.MaxUint64})
	}
	return errors.Join(err, missErr)
}

// listMisses iterates in ID order over the derived misses that match the filter. An error is the last element.
func (q *query) listMisses(recovered *recovery) iter.Seq2[duty.Event, error] {
	return func(yield func(duty.Event, error) bool) {
		m, err := readManifest(q.catalog.directory)
		if err != nil {
			yield(duty.Event{}, err)
			return
		}
		if q.filter.Status != nil && *q.filter.Status != duty.Missed {
			return
		}
		state := &recovered.state
		if m.Spec == nil {
			if len(state.CompleteRanges) > 1 { // The gaps between them cannot be listed.
				q.fileErrs = append(q.fileErrs, q.catalog.verifyManifests(&m)...)
			}
			return
		}
		ranges := miss.JoinRanges(state.CompleteRanges, state.CompleteSince, state.UnreportedSince)
		timing := miss.Timing{Spec: m.Spec, MaxDrift: m.MaxDrift}
		archive := &Archive{timing, miss.NewCoverage(m.Spec, ranges), q.catalog}
		for _, gap := range archive.Gaps {
			for slot := max(gap.FirstSlot, q.slots.First); slot < gap.EndSlot && slot <= q.slots.Last; slot++ {
				if !q.visitSlotMisses(archive, slot, yield) {
					return
				}
			}
		}
	}
}

// visitSlotMisses returns false at the end of the iteration. It leaves a damaged log of the slot to the read of the
// stored events.
func (q *query) visitSlotMisses(archive *Archive, slot duty.Slot, yield func(duty.Event, error) bool) bool {
	var misses []record.Record
	records, err := q.catalog.readSlot(slot)
	if err == nil {
		misses, err = archive.deriveMisses(slot, records)
		if errors.Is(err, codec.ErrCorrupt) {
			q.fileErrs = removeRepeatedErrors(append(q.fileErrs, err))
		}
	}
	if ignoreCorruption(err) != nil && !errors.Is(err, record.ErrNoRecord) {
		yield(duty.Event{}, err)
		return false
	}
	for index := range misses {
		if event, isSelected := q.selectMiss(&misses[index]); isSelected && !yield(event, nil) {
			return false
		}
	}
	return true
}

func (q *query) selectMiss(derived *record.Record) (event duty.Event, isSelected bool) {
	event = derived.Header
	if !q.filter.matchesHeader(&event) {
		return event, false
	}
	if derived.Rows == nil {
		return event, q.matchesUnknownRows(derived.UnresolvedClusters)
	}
	rows := derived.Rows.SelectRows(func(rowIndex int) bool {
		isInCluster := q.filter.Cluster == "" || derived.Rows.Clusters[rowIndex] == q.cluster
		return isInCluster && (q.filter.Validator == nil || derived.Rows.Validators[rowIndex] == q.candidates[0])
	}, false)
	if rows != nil {
		event.Validators = rows.Validators
	}
	return event, rows != nil
}
