package actor

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/firing"
	"bifrost.internal/dutyd/internal/core/miss"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
)

// maxScrapeInterval is Prometheus's default scrape interval.
const maxScrapeInterval = time.Minute

// observeEarlierProposals passes Config.ObserveEarlierEvents the proposals that were missed within maxScrapeInterval
// before the last commit, because the earlier process's counters may have ended before a scrape. It also passes the
// epoch's unresolved ones, so that this process reports those that turn out to be managed.
func (a *Actor) observeEarlierProposals() {
	archive, gap, state := a.archive.current.Load(), a.gap.Gap, a.gap.storedState
	a.gap.storedState = stored.State{}
	if a.coverage.committedUntil.IsZero() {
		return
	}
	recentSlot := archive.Spec.SlotAt(a.coverage.committedUntil.Add(-maxScrapeInterval))
	epochSlot := archive.Spec.FirstSlot(archive.Spec.EpochOf(gap.EndSlot))
	a.runTask(GapQueue, func() continuation {
		for slot := min(recentSlot, epochSlot); slot < min(gap.FirstSlot+1, gap.EndSlot) && a.ctx.Err() == nil; slot++ {
			readSlot := archive.ReadSlot
			if slot == gap.FirstSlot { // reportGap has its derived misses.
				readSlot = a.store.ReadSlot
			}
			records, _ := readSlot(slot) // A replay reports the error.
			r, isFound := findMissedProposal(record.SelectType(records, duty.Proposer))
			isUnresolved := r.Rows == nil && r.Header.Reason != duty.ReasonNoRecord
			if isUnresolved && isFound {
				isFound = setProposer(&r, &state)
			}
			if isFound && (isUnresolved || slot >= recentSlot) {
				r.IsRepublished = true
				a.config.ObserveEarlierEvents([]record.Record{r})
			}
		}
		return nil
	})
}

// findMissedProposal returns a miss among the proposer records of one slot. One without rows counts only if none has
// rows.
func findMissedProposal(proposals []record.Record) (missed record.Record, isFound bool) {
	isNamed := slices.ContainsFunc(proposals, func(r record.Record) bool { return r.Rows != nil })
	for _, r := range proposals {
		isMissed := r.Header.Status == duty.Missed && r.Header.Reason != duty.ReasonCancelled
		if isMissed && isNamed == (r.Rows != nil) {
			return r, true
		}
	}
	return missed, false
}

// setProposer gives a miss without rows the proposer that the earlier process has learned since, if any. It returns
// false if that process has learned that the proposer is not managed.
func setProposer(missed *record.Record, state *stored.State) (mayBeManaged bool) {
	registry := state.List.Registry
	for _, set := range state.Sets {
		if set.Endpoint == dutyset.ProposerEndpoint && set.Epoch == missed.Header.Epoch && !set.IsOrphaned {
			missed.Header.Reason = duty.ReasonUnresolved
			missed.Rows = set.Duties.GetView(registry, missed.Header.Slot).BuildRows(registry)
			return missed.Rows != nil || registry.IsLookupPending() || !set.Duties.CoversRegistry(registry)
		}
	}
	return true
}

// reportGap passes the gap's misses to Config.ObserveEarlierEvents, and the derived attestations of the first epoch to
// the machine.
func (a *Actor) reportGap() {
	archive, gap := a.archive.current.Load(), a.gap.Gap
	spec := archive.Spec
	a.runTask(GapQueue, func() continuation {
		misses := firing.GapMisses{FirstCoveredSlot: archive.FirstSlot}
		epochSlot := spec.FirstSlot(spec.EpochOf(gap.EndSlot))
		for slot := min(gap.FirstSlot, epochSlot); slot < gap.EndSlot && a.ctx.Err() == nil; slot++ {
			// Only the stored epochs and the last one can have an assignment.
			if spec.EpochOf(slot) > spec.EpochOf(gap.FirstSlot)+2 && slot < epochSlot {
				a.config.ObserveUnknownSlots(uint64(epochSlot - slot))
				slot = epochSlot - 1
				continue
			}
			if _, isInGap := archive.FindGap(slot); !isInGap {
				continue
			}
			records, _ := archive.ReadSlot(slot) // A replay reports the error.
			misses.Records = append(misses.Records, selectGapMisses(records, epochSlot)...)
			if slot >= gap.FirstSlot {
				a.config.ObserveEarlierEvents(slices.DeleteFunc(records, isCounted))
			}
		}
		return func() error { return a.stepMachine(misses) }
	})
}

func selectGapMisses(records []record.Record, firstSlot duty.Slot) []record.Record {
	return slices.DeleteFunc(record.SelectType(records, duty.Attester), func(r record.Record) bool {
		return r.Header.Slot < firstSlot || !miss.IsDerivedID(r.Header.ID)
	})
}

// isCounted is false for the events of a gap that no process has counted: the derived ones, and those that a crash or a
// stop has interrupted.
func isCounted(r record.Record) bool {
	uncountedReasons := []duty.Reason{duty.ReasonDowntime, duty.ReasonNoRecord, duty.ReasonCancelled}
	isMoved := r.Header.Reason == duty.ReasonReorg && r.Header.ClockLatest.IsZero() // A live miss has a clock reading.
	return !slices.Contains(uncountedReasons, r.Header.Reason) && !r.IsUndecided() && !isMoved
}
