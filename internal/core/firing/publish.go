package firing

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/record"
)

const (
	// voteWaitTimeout is how long a due duty waits after its root became pending, unless the root has a pending
	// conflict. voteWaitMargin is the end of its window in which it no longer waits, in addition to the time that a
	// commit takes.
	voteWaitTimeout = time.Second
	voteWaitMargin  = 100 * time.Millisecond
)

// pendingRecord is a record that has been reserved or recovered, and not published.
type pendingRecord struct {
	record.Record
	commit commitNumber
	// isRecovered is true if an earlier process created the record. It may have published it.
	isRecovered bool
	// key is that of the batch whose exclusions the record has passed. It is zero in a recovered record.
	key        batchKey
	reservedAt clock.Instant
}

// isAhead is true for a record that this process has saved ahead.
func (p *pendingRecord) isAhead() bool { return p.IsAhead && !p.isRecovered }

// canFire is false for a record that is aborted, and for a recovered one that is not stored as fired.
func (p *pendingRecord) canFire() bool { return p.Header.Status == duty.Fired || p.IsUndecided() }

// canPublishNewEvent is false while a pending record has a lower ID than a new event would get. One that was saved
// ahead has a higher ID.
func (f *Firer) canPublishNewEvent() bool {
	return f.cursor.state == cursorInSlot &&
		!slices.ContainsFunc(f.pending, func(p pendingRecord) bool { return !p.isAhead() })
}

// getVoteDelay returns how long the duties of a type and slot still wait for the vote on their root. The stored root,
// or that of the fastest upstream, may be orphaned, and a record under it would reserve the identities for good.
func (f *Firer) getVoteDelay(dutyType duty.Type, slot duty.Slot) time.Duration {
	waitingSince := f.schedule.GetWaitingSince(dutyType, slot)
	if waitingSince == 0 {
		return 0
	}
	if waitingSince == clock.Never && f.schedule.GetDuties(dutyType, slot).HasEvidenceConflict {
		return f.getDeadlineDelay(slot)
	}
	return min(waitingSince.Add(voteWaitTimeout).Sub(f.now.Elapsed), f.getLastCommitDelay(slot))
}

// getLastCommitDelay returns the time until the last commit must start that can end before the deadline of slot.
func (f *Firer) getLastCommitDelay(slot duty.Slot) time.Duration {
	return f.getDeadlineDelay(slot) - voteWaitMargin - f.limitCommitEstimate(f.storage.lastDuration)
}

// hasBlockingTimedOut reports whether p, which cannot be published yet, has delayed a duty behind its ID for as long as
// it may: for voteWaitTimeout, or until the slot's last commit. p is then aborted, or expires if it is recovered. A
// record that was saved ahead is renumbered instead.
func (f *Firer) hasBlockingTimedOut(p *pendingRecord) bool {
	slot := f.cursor.slot
	canWait := f.now.Elapsed < f.getBlockingDeadline(p) && f.getLastCommitDelay(slot) > 0
	if p.isAhead() || !f.isDurable(p.commit) || canWait {
		return false
	}
	for dutyType := range duty.TypeCount {
		if !f.hasDuties(dutyType, slot) || f.getFiringDelay(dutyType, slot) > 0 {
			continue
		}
		isSaved := func(next pendingRecord) bool {
			return !next.isRecovered && next.canFire() && next.Header.Type == dutyType
		}
		if f.ensureBatch(dutyType, slot).parts[notExcluded] != nil || slices.ContainsFunc(f.pending[1:], isSaved) {
			return true
		}
	}
	return false
}

// getBlockingDeadline counts voteWaitTimeout from the end of a pause, in which no upstream's answer can be read.
func (f *Firer) getBlockingDeadline(p *pendingRecord) clock.Instant {
	return max(p.reservedAt, f.storage.pauseEndedAt).Add(voteWaitTimeout)
}

// getFiringDelay returns the time until the duties of a type and slot can be published.
func (f *Firer) getFiringDelay(dutyType duty.Type, slot duty.Slot) time.Duration {
	return max(f.getDueDelay(dutyType, slot), f.getVoteDelay(dutyType, slot), f.fencer.getDateHeaderDelay(dutyType, slot))
}

// getCommitDelay returns the time until the duties of a type and slot can be reserved.
func (f *Firer) getCommitDelay(dutyType duty.Type, slot duty.Slot) time.Duration {
	return max(f.getDueDelay(dutyType, slot)-f.config.CommitLead, f.getVoteDelay(dutyType, slot),
		f.fencer.getDateHeaderDelay(dutyType, slot), f.fencer.getTakeoverDelay())
}

// reserveRecords reserves the identities of the duties whose commit is due, for submitCommit to write in this step.
// It reserves nothing while the disk is busy, so that the duties of a stall are missed but not aborted.
func (f *Firer) reserveRecords() {
	isAhead := f.config.CommitLead > 0
	canReserve := f.storage.inFlight == nil && (isAhead || f.canPublishNewEvent())
	for _, slot := range f.listSlots() {
		if f.getStartDelay(slot) > f.config.CommitLead {
			return
		}
		for dutyType := range duty.TypeCount {
			if !f.hasDuties(dutyType, slot) || f.getCommitDelay(dutyType, slot) > 0 {
				continue
			}
			switch b := f.ensureBatch(dutyType, slot); {
			case b.parts[notExcluded] == nil:
			case !canReserve:
				f.storage.hasBlockedWrite = true
			default:
				f.reserveRecord(dutyType, b, isAhead)
			}
		}
	}
}

func (f *Firer) reserveRecord(dutyType duty.Type, b *batch, isAhead bool) {
	r := record.Record{Header: f.newDutyHeader(dutyType, b.key.slot), Rows: f.reserveRows(dutyType, b), IsAhead: isAhead}
	index := len(f.pending)
	if isAhead {
		r.Header.ID = f.allocateAheadID(dutyType, b.key.slot)
		for index > 0 && f.pending[index-1].isAhead() && f.pending[index-1].Header.ID.Compare(r.Header.ID) > 0 {
			index--
		}
	} else {
		r.Header.ID = f.allocateEventID(&r.Header)
		f.markFired(&r.Header)
	}
	f.pending = slices.Insert(f.pending, index,
		pendingRecord{Record: r, commit: f.commits.getNextCommit(), key: b.key, reservedAt: f.now.Elapsed})
	f.storage.retryAt = 0
}

// markFired gives header the content that it is stored and delivered with.
func (f *Firer) markFired(header *duty.Event) {
	header.Status = duty.Fired
	header.FiredAt = f.now.Wall
	header.Verified = f.schedule.GetDuties(header.Type, header.Slot).IsVerified
	header.Late = header.Late || f.getDueDelay(header.Type, header.Slot) < -duty.LateThreshold
}

// canPublishRecord reports whether a pending record of the cursor's slot can be published now.
func (f *Firer) canPublishRecord(p *pendingRecord) bool {
	header := &p.Header
	switch {
	case !p.canFire():
		return true
	case !f.isDurable(p.commit):
		return false
	case f.schedule.GetRootState(header.Type, header.Slot, header.DependentRoot) == RootUnknown:
		return false
	case p.isRecovered && f.schedule.GetRegistry().IsLookupPending() && f.hasUnlistedValidator(&p.Record):
		return false
	case p.isRecovered || p.IsAhead:
	case p.reservedAt >= f.storage.pauseEndedAt && !f.hasVoteReopened(p):
		// It has waited for the vote before its sync. During the sync, the clock can have stepped back.
		return f.getDueDelay(header.Type, header.Slot) <= 0
	}
	return f.getFiringDelay(header.Type, header.Slot) <= 0
}

// hasVoteReopened reports whether the root of p has a pending conflict or an evidence conflict, or has lost its last
// lease to evidence that arrived during the commit.
func (f *Firer) hasVoteReopened(p *pendingRecord) bool {
	waitingSince := f.schedule.GetWaitingSince(p.Header.Type, p.Header.Slot)
	return waitingSince == clock.Never ||
		(waitingSince > p.reservedAt && !f.schedule.GetDuties(p.Header.Type, p.Header.Slot).HasViewConflict)
}

// publishRecords decides the durable records that are due. The caller has checked that the deadline has not passed.
func (f *Firer) publishRecords() {
	var aborted []record.Record
	for len(f.pending) > 0 && f.pending[0].Header.Slot == f.cursor.slot {
		p := &f.pending[0]
		isWaiting := !f.canPublishRecord(p)
		if isWaiting && !f.hasBlockingTimedOut(p) {
			break
		}
		switch header := &p.Header; {
		case isWaiting:
			f.abortRecord(p, duty.ReasonDeadline)
		case !p.canFire() || f.schedule.GetRootState(header.Type, header.Slot, header.DependentRoot) != RootInUse:
			f.abortRecord(p, duty.ReasonReorg)
		case p.isRecovered:
			p.IsExpired = !f.canDeliverAgain(&p.Record)
			f.effects.Publish = append(f.effects.Publish, p.Record)
		case p.IsAhead:
			aborted = append(aborted, f.decideAheadRecord(p)...)
		case !f.publishFirstRecord():
			return
		}
		f.pending = slices.Delete(f.pending, 0, 1)
	}
	for _, r := range aborted {
		r.Header.ID = f.allocateEventID(&r.Header)
		f.publishOutcome(r, r.Rows)
	}
	f.renumberBlockingRecords()
}

// publishFirstRecord publishes the first pending record as it is stored, or aborts it if none of its duties can fire.
// If only some can, or if their clusters have changed, it returns false: the new rows must be committed first.
func (f *Firer) publishFirstRecord() (isPublished bool) {
	p := &f.pending[0]
	storedRows := p.Rows
	f.applyClusterMoves(p)
	reason, aborted := f.excludeRows(p)
	for _, r := range aborted {
		r.Header.ID = f.allocateEventID(&r.Header)
		f.pending = append(f.pending, pendingRecord{Record: r})
	}
	p = &f.pending[0] // append can have moved it.
	if p.Rows != storedRows {
		p.commit = f.commits.getNextCommit()
		f.identities.addEntry(p.Header.Type, newRecordEntry(&p.Record))
	}
	switch {
	case reason != "":
		f.abortRecord(p, reason)
	case p.Rows != storedRows:
		return false
	default:
		p.Lag = -f.getDueDelay(p.Header.Type, p.Header.Slot)
		f.effects.Publish = append(f.effects.Publish, p.Record)
	}
	return true
}

// decideAheadRecord publishes a record that was saved ahead, and stores its outcome. It returns the aborted records of
// excludeRows.
func (f *Firer) decideAheadRecord(p *pendingRecord) []record.Record {
	storedRows := p.Rows
	f.applyClusterMoves(p)
	f.setDecisionTimes(p)
	reason, aborted := f.excludeRows(p)
	if reason == "" {
		f.markFired(&p.Header)
		p.Lag = -f.getDueDelay(p.Header.Type, p.Header.Slot)
	} else {
		p.Header = record.NewAbortedHeader(p.Header, reason)
	}
	var outcomeRows *record.Rows
	if p.Rows != storedRows {
		outcomeRows = p.Rows
	}
	f.publishOutcome(p.Record, outcomeRows)
	return aborted
}

// excludeRows narrows p to the first part of recheckRows, and returns why that cannot fire, or "". Each other part
// becomes an aborted record without an ID.
func (f *Firer) excludeRows(p *pendingRecord) (reason duty.Reason, aborted []record.Record) {
	parts := f.recheckRows(p)
	firstPart := slices.IndexFunc(parts[:], func(rows *record.Rows) bool { return rows != nil })
	p.Rows = parts[firstPart]
	for part := firstPart + 1; part < len(parts); part++ {
		if parts[part] != nil {
			header := record.NewAbortedHeader(p.Header, exclusionReasons[part])
			aborted = append(aborted, record.Record{Header: header, Rows: parts[part]})
		}
	}
	return exclusionReasons[firstPart], aborted
}

// applyClusterMoves gives p the clusters of the list in use, and reports whether that has changed any.
func (f *Firer) applyClusterMoves(p *pendingRecord) bool {
	if !f.hasMovedValidator(p) {
		return false
	}
	registry, clusters := f.schedule.GetRegistry(), slices.Clone(p.Rows.Clusters)
	for rowIndex, index := range p.Rows.Validators {
		if cluster, isListed := registry.FindCluster(index); isListed {
			clusters[rowIndex] = cluster
		}
	}
	p.Rows = &record.Rows{Validators: p.Rows.Validators, Clusters: clusters, Definitions: p.Rows.Definitions}
	return true
}

// hasMovedValidator reports whether the list in use has a validator of p in another cluster.
func (f *Firer) hasMovedValidator(p *pendingRecord) bool {
	registry := f.schedule.GetRegistry()
	if p.key.registry == registry {
		return false
	}
	for rowIndex, index := range p.Rows.Validators {
		if cluster, isListed := registry.FindCluster(index); isListed && cluster != p.Rows.Clusters[rowIndex] {
			return true
		}
	}
	return false
}

// recheckRows applies the removals, fences and locks that have appeared since p was reserved.
func (f *Firer) recheckRows(p *pendingRecord) partition {
	exclusions, registry := exclusionList{rows: p.Rows}, f.schedule.GetRegistry()
	if p.key.registry != registry || p.key.restrictionVersion != f.fencer.restrictionVersion {
		f.fencer.markFencedAndLocked(p.Header.Type, p.Header.Slot, p.key.set, &exclusions)
		for rowIndex, index := range p.Rows.Validators {
			if _, isListed := registry.FindIndex(duty.Validator{Index: index}); !isListed {
				exclusions.markRow(rowIndex, excludedAsRemoved)
			}
		}
	}
	return exclusions.partitionRows()
}

// abortRecords aborts the pending records up to lastSlot. Their identities stay reserved, since they may become
// durable.
func (f *Firer) abortRecords(lastSlot duty.Slot, reason duty.Reason) {
	for index := range f.pending {
		if p := &f.pending[index]; p.Header.Slot <= lastSlot {
			f.abortRecord(p, reason)
		}
	}
	f.pending = slices.DeleteFunc(f.pending, func(p pendingRecord) bool { return p.Header.Slot <= lastSlot })
}

// abortRecord publishes p without firing it. A recovered record is not aborted, because it can have been delivered.
func (f *Firer) abortRecord(p *pendingRecord, reason duty.Reason) {
	switch {
	case p.isRecovered:
		p.IsExpired = p.Header.Status == duty.Fired
		f.effects.Publish = append(f.effects.Publish, p.Record)
	case !p.canFire():
		f.publishOutcome(p.Record, p.Rows)
	default:
		var outcomeRows *record.Rows
		if p.IsAhead && f.applyClusterMoves(p) || !f.isDurable(p.commit) {
			outcomeRows = p.Rows.StripDefinitions()
		}
		f.setDecisionTimes(p)
		p.Header = record.NewAbortedHeader(p.Header, reason)
		f.publishOutcome(p.Record, outcomeRows)
	}
}

// isSlotOpen reports whether slot's event is the last slot event that was published.
func (f *Firer) isSlotOpen(slot duty.Slot) bool {
	return f.cursor.state == cursorInSlot && slot == f.cursor.slot
}

// setDecisionTimes sets the times of the decision.
func (f *Firer) setDecisionTimes(p *pendingRecord) {
	header := &p.Header
	f.updateSyncDuration(p)
	header.SyncDuration = p.SyncDuration
	header.ClockEarliest, header.ClockLatest, header.Deadline = f.now.Earliest, f.now.Latest, f.now.GetDeadline(
		header.SlotEnd,
	)
	if p.isAhead() && f.isSlotOpen(header.Slot) {
		p.IsAhead, header.DueAt = false, f.now.Wall.Add(f.getDueDelay(header.Type, header.Slot))
	}
}

// publishOutcome publishes r and requests a commit of its outcome. Nil outcomeRows keep the rows that were committed.
func (f *Firer) publishOutcome(r record.Record, outcomeRows *record.Rows) {
	if f.isSlotOpen(r.Header.Slot) {
		f.effects.Publish = append(f.effects.Publish, r)
		if id := r.Header.ID; id.Incarnation == f.cursor.processGeneration {
			f.cursor.sequence = max(f.cursor.sequence, id.Sequence)
		}
	}
	if header := &r.Header; dutytable.IsUniquePerEpoch(header.Type) && r.Rows != nil && header.Voided {
		f.identities.addEntry(header.Type, newRecordEntry(&r)) // Its movedExclusion outranks that of the undecided record.
	}
	r.Rows = outcomeRows
	f.storage.outcomes.addOutcome(r)
	f.commits.requestCommit()
}

// newDutyHeader returns an undecided header. The caller sets its ID.
func (f *Firer) newDutyHeader(dutyType duty.Type, slot duty.Slot) duty.Event {
	header, dueDelay := f.newHeader(duty.DutyEvent, slot), f.getDueDelay(dutyType, slot)
	header.Type, header.Status, header.DueAt = dutyType, duty.Unconfirmed, f.now.Wall.Add(dueDelay)
	header.ClockEarliest, header.ClockLatest = f.now.Earliest, f.now.Latest
	if duties := f.schedule.GetDuties(dutyType, slot); duties.Set != nil {
		header.DependentRoot, header.Late = duties.Set.DependentRoot, duties.UsableSince > f.now.Elapsed.Add(dueDelay)
	}
	return header
}
