package actor

import (
	"errors"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/internal/store/codec"
)

// downtimeWriter stores the downtime's records one slot per task. The store refuses them while too many wait for a
// commit, and on a full disk, so a slot is repeated until it succeeds.
type downtimeWriter struct {
	slot      duty.Slot
	isWriting bool
	retryAt   clock.Instant
	// verificationDeadline ends the wait for the upstreams' view of the last epoch. It is zero after that wait.
	verificationDeadline clock.Instant
	// pastSets and awaitsPastSets collect those effects of the machine.
	pastSets       []stored.Set
	awaitsPastSets bool
	// holdsSubscribers is true while resuming subscribers share that wait.
	holdsSubscribers bool
	// attestations holds the attester records of the stored slots that are in the epoch of the start.
	attestations []record.Record
	// The tasks own these. The slots before observedEnd have been passed to Config.ObserveDowntime.
	observedEnd duty.Slot
	errorLog    errorLog
}

// beginDowntimeReport must precede the publication of firstEvent, which is the process's first slot event.
func (a *Actor) beginDowntimeReport(firstEvent duty.EventID, now clock.Instant) {
	report := a.downtime
	a.downtime = nil
	report.spec, report.maxDrift = a.GetSnapshot().Spec, a.config.Machine.MaxDrift
	report.firstID = duty.EventID{Incarnation: firstEvent.Incarnation, Sequence: 1}
	if report.endSlot = min(report.endSlot, firstEvent.Slot); report.firstSlot < report.endSlot {
		a.archive.downtime.Store(report)
		a.downtimeWriter.slot, a.downtimeWriter.verificationDeadline = report.firstSlot, now.Add(report.spec.SlotDuration)
		if a.machine.GetFiringStatus().IsSlotFenced {
			a.downtimeWriter.holdsSubscribers = true
			a.log.HoldSlots(report.firstSlot, report.endSlot)
		}
	}
}

// releaseSubscribers ends their wait once the report is verified, and at the deadline of the last slot in which nothing can fire.
func (a *Actor) releaseSubscribers() {
	w := &a.downtimeWriter
	if w.holdsSubscribers && (w.verificationDeadline == 0 || a.archive.downtime.Load() == nil || !a.machine.GetFiringStatus().IsSlotFenced) {
		w.holdsSubscribers = false
		a.log.ReleaseSlots()
	}
}

// getUnfinishedDowntime returns a report with slots that are not stored, and the first of them. The report can be nil.
func (a *Actor) getUnfinishedDowntime() (*downtimeReport, duty.Slot) {
	if a.downtime != nil {
		return a.downtime, a.downtime.firstSlot
	}
	return a.archive.downtime.Load(), a.downtimeWriter.slot
}

// getUnreportedSince returns the value for a commit that is submitted now, which has the outcome of each published event.
func (a *Actor) getUnreportedSince() time.Time {
	if report, slot := a.getUnfinishedDowntime(); report != nil {
		return report.spec.SlotStart(slot)
	}
	return a.publishedSlotStart
}

func (a *Actor) saveDowntime(now clock.Instant) {
	w := &a.downtimeWriter
	if a.archive.downtime.Load() == nil || w.isWriting || now < w.retryAt || !a.verifyDowntimeSets(now) {
		return
	}
	w.isWriting = true
	report, slot := a.archive.downtime.Load(), w.slot
	a.runTask(DowntimeQueue, func() continuation {
		attestations, err := a.saveDowntimeSlot(report, slot)
		a.logError(&w.errorLog, "duties of the downtime are not recorded as missed yet", err)
		return func() error {
			if err == nil && report.spec.EpochOf(slot) == report.spec.EpochOf(report.endSlot) {
				w.attestations = append(w.attestations, attestations...)
			}
			now := a.reading.Load().Elapsed
			if w.isWriting = false; err != nil && !errors.Is(err, codec.ErrCorrupt) {
				w.retryAt = now.Add(stateRetryDelay)
			} else if w.slot = report.findNextSlot(slot + 1); w.slot >= report.endSlot {
				a.archive.downtime.Store(nil)
			}
			a.saveDowntime(now)
			return nil
		}
	})
}

// saveDowntimeSlot runs in a task. It is unknown which duties of a slot with a corrupt or pruned record fired, so such a
// slot gets no record. It returns the slot's attester records.
func (a *Actor) saveDowntimeSlot(report *downtimeReport, slot duty.Slot) ([]record.Record, error) {
	recorded, err := a.store.ReadSlot(slot)
	if errors.Is(err, record.ErrNoRecord) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	missed := append(report.listMissed(slot, recorded), report.listMoved(slot, recorded, a.store.ReadSlot)...)
	attestations := record.SelectType(slices.Concat(recorded, missed), duty.Attester)
	err = a.store.AppendOutcomes(missed)
	if w, lost := &a.downtimeWriter, append(selectUncountedRecords(recorded, report.firstSlot), missed...); len(lost) > 0 && slot >= w.observedEnd && a.config.ObserveDowntime != nil {
		a.config.ObserveDowntime(lost)
		w.observedEnd = slot + 1
	}
	return attestations, err
}

// selectUncountedRecords returns the records that a crash or a stop has interrupted, and the misses of a disk fault, because
// the earlier process's counters are gone. observeLastMissedProposals has the proposal of lastCommitSlot.
func selectUncountedRecords(recorded []record.Record, lastCommitSlot duty.Slot) (selected []record.Record) {
	for _, r := range recorded {
		header := &r.Header
		isDiskMiss := header.Status == duty.Missed && (header.Reason == duty.ReasonStoreError || header.Reason == duty.ReasonDeadline)
		r.IsRepublished = isDiskMiss && (header.Type != duty.Proposer || header.Slot > lastCommitSlot)
		if r.IsRepublished || r.IsUndecided() || header.Reason == duty.ReasonCancelled {
			selected = append(selected, r)
		}
	}
	return selected
}

func (a *Actor) takeDowntimeAttestations() (records []record.Record, completeSince time.Time) {
	if a.archive.downtime.Load() == nil {
		completeSince = a.completeSince
	}
	records, a.downtimeWriter.attestations = a.downtimeWriter.attestations, nil
	return records, completeSince
}

// verifyDowntimeSets replaces the report's sets that are orphaned, supplements the incomplete ones, and adds those that were
// not stored. It returns false while the machine is still verifying or fetching one.
func (a *Actor) verifyDowntimeSets(now clock.Instant) bool {
	w, report := &a.downtimeWriter, a.archive.downtime.Load()
	if w.verificationDeadline == 0 {
		return true
	} else if w.awaitsPastSets && now < w.verificationDeadline {
		return false
	}
	verified, slot := *report, report.endSlot-1
	verified.sets = slices.Clone(report.sets)
	for dutyType := range duty.TypeCount {
		set := report.findSet(dutyType, slot)
		if report.coversList(set) && set.DependentRoot.IsZero() {
			continue
		}
		result := a.GetSnapshot().QueryDuties(now, dutyType, slot, "")
		isPending := slices.Contains([]duty.Reason{duty.ReasonUnverified, duty.ReasonReorg, duty.ReasonFetching}, result.Reason)
		if isPending && now < w.verificationDeadline {
			return false
		}
		endpoint := dutytable.GetEndpoint(dutyType)
		for _, current := range a.stateWriter.state.Sets {
			isInUse := current.Endpoint == endpoint && current.Epoch == dutytable.GetSetEpoch(report.spec, endpoint, slot) && !current.IsOrphaned
			if isInUse && verified.findSet(dutyType, slot) == nil {
				verified.sets = append(verified.sets, current)
			} else if isInUse && set != nil && current.Duties.DependentRoot != set.DependentRoot {
				verified.sets[slices.IndexFunc(report.sets, func(other stored.Set) bool { return other.Duties == set && other.Epoch == current.Epoch })] = current
				verified.correctedSets = append(verified.correctedSets, current.Duties)
			}
		}
	}
	for _, past := range w.pastSets {
		index := slices.IndexFunc(report.sets, func(set stored.Set) bool { return set.Endpoint == past.Endpoint && set.Epoch == past.Epoch })
		if past.Root != report.sets[index].Root {
			verified.sets[index], verified.correctedSets = past, append(verified.correctedSets, past.Duties)
		}
	}
	slices.Reverse(w.pastSets)
	verified.addSupplement(a.GetSnapshot().Registry, append(w.pastSets, a.stateWriter.state.Sets...))
	if w.verificationDeadline, w.pastSets = 0, nil; len(verified.correctedSets) > 0 || len(verified.sets) > len(report.sets) || verified.supplement != nil {
		verified.extendCoverage()
		a.archive.downtime.Store(&verified)
		a.extendCompleteRanges(&verified)
		a.log.DropCachedSlots()
	}
	return true
}
