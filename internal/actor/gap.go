package actor

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/miss"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/internal/store"
)

// coverageState holds the commit fields from which the gaps are derived. A gap is a range of slots that no process
// closed.
type coverageState struct {
	// earlierRanges is Commit.CompleteRanges. completeSince is zero until the machine has its first slot.
	earlierRanges []record.TimeRange
	completeSince time.Time
	// unreportedSince is the value for the next commit, and committedUntil that of the last one.
	unreportedSince, committedUntil time.Time
	// closedRange is that of the last saved state.
	closedRange record.TimeRange
	// settingsSince is the completeSince whose gap has its settings in the store.
	settingsSince time.Time
}

// gapState tracks the gap before this process until its assignments are stored.
type gapState struct {
	miss.Gap
	// storedState is what the store held at the start. It is zero once the machine has its first slot.
	storedState stored.State
	// resolver is nil once no further assignment can become known.
	resolver *miss.Resolver
	// list was in use at the stop. It is zero if the gap cannot get assignments.
	list record.ListID
	// reportAt is when the gap's misses are counted at the latest. It is zero while no report is pending.
	reportAt clock.Instant
	// taskCount counts the tasks that build assignments.
	taskCount int
	// blocksSubscribers is true while resuming subscribers wait for the assignments.
	blocksSubscribers bool
}

func (a *Actor) loadCoverage(start *stored.Start) {
	a.coverage.earlierRanges = miss.JoinRanges(start.CompleteRanges, start.CompleteSince, start.UnreportedSince)
	a.coverage.committedUntil = start.UnreportedSince
	a.gap.resolver = miss.NewResolver(start)
	a.gap.storedState = start.State
	if a.gap.resolver == nil {
		return
	}
	a.gap.list = start.ListID
	if start.Spec != nil && len(start.Sets) > 0 && start.ListID != 0 {
		oldest := slices.MinFunc(start.Sets, func(a, b stored.Set) int { return cmp.Compare(a.Epoch, b.Epoch) })
		keys, gaps := a.store.LoadAssignmentKeys(start.Spec.FirstSlot(oldest.Epoch), start.ListID)
		a.gap.resolver.AddEarlierGaps(gaps, keys)
	}
}

// beginCoverage runs in the step in which the machine selects its first slot. The next commit then stores the gap.
func (a *Actor) beginCoverage(now clock.Instant) {
	status := a.machine.GetFiringStatus()
	if !status.HasStarted {
		return
	}
	c, g, spec := &a.coverage, &a.gap, a.GetSnapshot().Spec
	g.Gap = miss.Gap{FirstSlot: status.Slot, EndSlot: status.Slot}
	if !c.committedUntil.IsZero() {
		g.FirstSlot = min(spec.SlotAt(c.committedUntil), status.Slot)
		g.reportAt = now.Add(spec.SlotDuration)
	}
	if g.resolver != nil && !g.resolver.SetGap(spec, g.Gap) {
		g.resolver = nil
	}
	if g.resolver != nil && g.FirstSlot < g.EndSlot {
		g.blocksSubscribers = true
		a.log.HoldSlots(g.FirstSlot, g.EndSlot)
	}
	c.unreportedSince = spec.SlotStart(status.Slot)
	a.beginCompleteRange(c.unreportedSince)
	a.log.SetFirstCompleteSlot(a.archive.current.Load().FirstSlot)
	a.log.SetUnknownMisses(a.archive.listUnknownMisses)
	a.observeEarlierProposals()
}

func (a *Actor) beginCompleteRange(since time.Time) {
	a.coverage.completeSince = since
	a.coverage.earlierRanges = miss.JoinRanges(a.coverage.earlierRanges, since, since)
	a.updateArchive()
}

// updateArchive must be called after each change of the spec or of the gaps.
func (a *Actor) updateArchive() {
	timing := miss.Timing{Spec: a.GetSnapshot().Spec, MaxDrift: a.config.Machine.MaxDrift}
	a.archive.current.Store(a.store.NewArchive(timing, miss.NewCoverage(timing.Spec, a.coverage.earlierRanges)))
}

// setCoverage completes a commit, whose CompleteSince is the end of the last slot whose outcomes the machine has
// dropped.
func (a *Actor) setCoverage(commit *record.Commit) {
	c := &a.coverage
	if c.completeSince.IsZero() {
		return
	}
	status := a.machine.GetFiringStatus()
	if commit.CompleteSince.After(c.completeSince) {
		if status.DroppedSince.After(c.completeSince) {
			ended := record.TimeRange{Start: c.completeSince, End: status.DroppedSince}
			c.earlierRanges = record.AddTimeRange(c.earlierRanges, ended)
		}
		a.beginCompleteRange(commit.CompleteSince)
	}
	// The commit has the outcomes of every slot that the cursor has closed.
	c.unreportedSince = a.GetSnapshot().Spec.SlotStart(status.Slot)
	commit.CompleteRanges = c.earlierRanges
	commit.CompleteSince = c.completeSince
	commit.UnreportedSince = c.unreportedSince
}

// updateClosedRange returns stored.State.ClosedRange. It has at most one slot, because a commit follows in each.
func (a *Actor) updateClosedRange() record.TimeRange {
	c, status := &a.coverage, a.machine.GetFiringStatus()
	if !status.HasCommitted || status.HasUnsavedOutcomes || c.committedUntil.Before(c.completeSince) {
		return c.closedRange
	}
	if spec := a.GetSnapshot().Spec; spec.SlotAt(c.committedUntil)+1 == status.Slot {
		c.closedRange = record.TimeRange{Start: c.committedUntil, End: spec.SlotStart(status.Slot)}
	}
	return c.closedRange
}

// resolveGap stores the assignments that have become canonical, and reports the gap once they are complete.
func (a *Actor) resolveGap(now clock.Instant, pastRoot miss.PastRoot) {
	a.saveGapSettings()
	g := &a.gap
	if g.resolver != nil && !a.coverage.completeSince.IsZero() {
		sources, isDone := g.resolver.Resolve(a.machine.GetVerifiedSet, pastRoot)
		a.addAssignments(sources)
		// The machine verifies no root of an ended epoch.
		spec := a.GetSnapshot().Spec
		if isDone || spec.EpochOf(spec.SlotAt(a.coverage.unreportedSince)) > spec.EpochOf(g.EndSlot) {
			g.resolver = nil
		}
	}
	if g.reportAt != 0 && (g.resolver == nil || now >= g.reportAt) {
		g.reportAt = 0
		a.reportGap()
	}
}

// saveGapSettings stores the settings with which this process derives the misses of its newest gap, once a commit has
// that gap. Every later reader then derives the same events.
func (a *Actor) saveGapSettings() {
	c := &a.coverage
	if c.settingsSince.Equal(c.completeSince) || c.committedUntil.Before(c.completeSince) {
		return
	}
	c.settingsSince = c.completeSince
	archive := a.archive.current.Load()
	endSlot := archive.Spec.SlotAt(c.completeSince)
	gap, isInGap := archive.FindGap(endSlot - 1)
	if !isInGap {
		return
	}
	var list record.ListID
	if gap == a.gap.Gap {
		list = a.gap.list
	}
	a.store.AddAssignment(miss.NewSettingsAssignment(archive.Timing, gap, list))
	a.saveAssignments()
}

// saveAssignments ignores a failed write, because the maintenance repeats it and logs its error.
func (a *Actor) saveAssignments() {
	a.tryRunTask(StateQueue, 2, func() { _ = a.store.SaveAssignments() })
}

func (a *Actor) addAssignments(sources []miss.Source) {
	if len(sources) == 0 {
		return
	}
	timing := a.archive.current.Load().Timing
	a.gap.taskCount++
	a.runTask(GapQueue, func() continuation {
		for index := range sources {
			a.store.AddAssignment(sources[index].BuildAssignment(timing))
		}
		return func() error {
			a.gap.taskCount--
			a.log.DropCachedSlots()
			a.releaseSubscribers()
			a.saveAssignments()
			return nil
		}
	})
}

// releaseSubscribers unblocks the resuming subscribers once the assignments are readable, and before any duty can fire.
func (a *Actor) releaseSubscribers() {
	g := &a.gap
	if !g.blocksSubscribers {
		return
	}
	isPending := g.reportAt != 0 || g.taskCount > 0
	if status := a.machine.GetFiringStatus(); !isPending || !status.IsSlotFenced && !status.IsTakingOver {
		g.blocksSubscribers = false
		a.log.ReleaseSlots()
	}
}

// archive passes the event log's reads to the store's archive with the present gaps.
type archive struct {
	current atomic.Pointer[store.Archive]
}

func (a *archive) ReadSlot(slot duty.Slot) ([]record.Record, error) {
	return a.current.Load().ReadSlot(slot)
}

func (a *archive) listUnknownMisses(slot duty.Slot) []record.Record {
	misses, _ := (&miss.GapSlot{Timing: a.current.Load().Timing, Slot: slot}).DeriveMisses()
	return misses
}

func (a *archive) NeedsDisk(slot duty.Slot) bool { return a.current.Load().NeedsDisk(slot) }

func (a *archive) GetLogNumber(slot duty.Slot) uint64 { return a.current.Load().GetLogNumber(slot) }
