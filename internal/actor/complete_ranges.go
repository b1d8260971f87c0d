package actor

import (
	"cmp"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
)

// loadCompleteRanges returns the times in which each duty has a record. A stored range can end in the report of a downtime
// that its process has not finished. That part counts only once this process's report covers it.
func loadCompleteRanges(start *stored.Start) (ranges []record.TimeRange) {
	end := start.UnreportedSince
	if end.IsZero() {
		return nil
	}
	// An earlier release has stored no CompleteSince. The empty range still marks the slots after it as a gap.
	ranges = record.AddTimeRange(nil, record.TimeRange{Start: cmp.Or(start.CompleteSince, end), End: end})
	for _, r := range start.CompleteRanges {
		ranges = record.AddTimeRange(ranges, r.LimitEnd(end))
	}
	return ranges
}

// beginCompleteRange must precede beginDowntimeReport. firstSlot is that of the process's first slot event.
func (a *Actor) beginCompleteRange(firstSlot duty.Slot) {
	spec := a.GetSnapshot().Spec
	if report := a.downtime; report != nil && firstSlot <= report.coveredEndSlot {
		firstSlot = min(firstSlot, spec.SlotAt(report.completeSince))
	}
	a.completeSince = spec.SlotStart(firstSlot)
	a.extendCompleteRanges(a.downtime)
	if len(a.completeRanges) > 0 {
		firstSlot = min(firstSlot, spec.SlotAt(a.completeRanges[0].Start))
	}
	a.log.SetFirstCompleteSlot(firstSlot)
}

// extendCompleteRanges adds the slots that report, which can be nil, covers, and passes the remaining gaps to the archive.
func (a *Actor) extendCompleteRanges(report *downtimeReport) {
	if report != nil && report.coveredEndSlot > report.firstSlot {
		covered := record.TimeRange{Start: report.spec.SlotStart(report.firstSlot), End: report.spec.SlotStart(report.coveredEndSlot)}
		if report.fencedUntil.After(covered.Start) { // The process that has left this report can have had a history loss.
			covered.Start = report.completeSince
		}
		a.completeRanges = record.AddTimeRange(a.completeRanges, covered.LimitEnd(a.completeSince))
	}
	spec := a.GetSnapshot().Spec
	var gaps []slotRange
	for index, r := range a.completeRanges {
		gap := slotRange{spec.SlotAt(r.End), spec.SlotAt(a.getRangeStart())}
		if index+1 < len(a.completeRanges) {
			gap.end = min(gap.end, spec.SlotAt(a.completeRanges[index+1].Start))
		}
		gaps = append(gaps, gap)
	}
	a.archive.gaps.Store(&gaps)
}

// setCompleteRanges completes a commit, whose CompleteSince is the end of the last outcome that the machine has dropped.
func (a *Actor) setCompleteRanges(commit *record.Commit) {
	if since := a.getRangeStart(); commit.CompleteSince.After(since) && !a.completeSince.IsZero() {
		a.droppedUntil = commit.CompleteSince
		a.completeRanges = record.AddTimeRange(a.completeRanges, record.TimeRange{Start: since, End: cmp.Or(a.stateWriter.unreportedSince, since)})
		a.extendCompleteRanges(nil)
	}
	commit.CompleteSince, commit.CompleteRanges = a.getRangeStart(), a.completeRanges
}

// getRangeStart returns the start of the last complete range. It accompanies getUnreportedSince, which can pass a gap before
// the first slot event.
func (a *Actor) getRangeStart() time.Time {
	switch {
	case a.completeSince.IsZero() && a.downtime != nil:
		return a.downtime.completeSince
	case a.droppedUntil.After(a.completeSince):
		return a.droppedUntil
	}
	return a.completeSince
}

// slotRange holds the slots from start until before end.
type slotRange struct{ start, end duty.Slot }

// isInGap reports whether slot can have had a duty without a record. It performs no I/O.
func (a *archive) isInGap(slot duty.Slot) bool {
	gaps := a.gaps.Load()
	return gaps != nil && slices.ContainsFunc(*gaps, func(gap slotRange) bool { return gap.start <= slot && slot < gap.end })
}
