package actor

import (
	"cmp"
	"math"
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
)

// downtimeReport reports the stored duties between the store's first unreported slot and this process's first slot as missed.
// It is immutable once it has begun. Its records follow from it and from the store, so a subscriber that resumes gets them
// at once, and the first firing waits neither for them to be built nor for them to be written.
type downtimeReport struct {
	spec     *duty.ChainSpec
	registry *dutyset.Registry
	sets     []stored.Set
	// isHistoryUnknown is true if another process can have fired any of the duties, and fencedUntil if it can have fired
	// those of the slots that start earlier.
	isHistoryUnknown bool
	fencedUntil      time.Time
	// validatorFences holds the stored fences that name validators, and so date their additions.
	validatorFences []record.Fence
	// From blockedFrom to blockedUntil an earlier process ran, but could not commit.
	blockedFrom, blockedUntil time.Time
	// firstSlot and endSlot are inclusive and exclusive.
	firstSlot, endSlot duty.Slot
	// With this report, each duty from completeSince until before coveredEndSlot has a record.
	completeSince  time.Time
	coveredEndSlot duty.Slot
	// lookupEndSlot is the first slot in which a validator that the stored list lacks a lookup result for can have a duty.
	lookupEndSlot duty.Slot
	// correctedSets holds the elements of sets that have replaced an orphaned one.
	correctedSets []*dutyset.Set
	// supplement is nil, or reports the duties that registry and sets leave unknown, from this process's list and sets.
	supplement *downtimeReport
	// storedRegistry is set in a supplement, which reports only its validators.
	storedRegistry *dutyset.Registry
	// firstID has the incarnation of the records, and the sequence number of the first type.
	firstID  duty.EventID
	maxDrift time.Duration
}

// newDowntimeReport returns nil if the store has no duty sets. blockedUptime is the result of Store.ReadBlockedUptime.
func newDowntimeReport(start *stored.Start, blockedUptime time.Duration, now clock.Sample) *downtimeReport {
	sets := slices.DeleteFunc(slices.Clone(start.Sets), func(set stored.Set) bool { return set.IsOrphaned })
	if start.Spec == nil || start.List.Registry == nil || start.UnreportedSince.IsZero() || len(sets) == 0 {
		return nil
	}
	r := &downtimeReport{spec: start.Spec, registry: start.List.Registry, sets: sets, firstSlot: start.Spec.SlotAt(start.UnreportedSince)}
	r.isHistoryUnknown = start.HistoryLoss != ""
	marker, ranUntil := start.Marker, start.Marker.Uptime
	if blockedUptime <= time.Duration(now.Counter) {
		ranUntil = max(ranUntil, blockedUptime)
	}
	bootTime := now.Wall.Add(-time.Duration(now.Counter))
	r.blockedFrom, r.blockedUntil = bootTime.Add(cmp.Or(marker.BlockedSince, marker.Uptime)), bootTime.Add(ranUntil)
	for _, fence := range start.Fences {
		if !fence.IsGlobal() && fence.Clock != (record.FenceClock{}) { // A fence of attestations has no clock.
			r.validatorFences = append(r.validatorFences, fence)
		} else if fence.IsGlobal() && !fence.IsDueOnly && fence.DueBefore.After(r.fencedUntil) {
			r.fencedUntil = fence.DueBefore
		}
	}
	firstEpoch := duty.FarFutureEpoch
	for _, set := range sets {
		firstEpoch, r.endSlot = min(firstEpoch, set.Epoch), max(r.endSlot, start.Spec.FirstSlot(set.Epoch+1))
	}
	if r.lookupEndSlot = r.endSlot; r.registry.GetValidatorCount() == len(r.registry.GetIndices()) {
		r.lookupEndSlot = math.MaxUint64
	}
	continuesRange := !start.CompleteSince.IsZero() && start.Spec.EpochOf(r.firstSlot) >= firstEpoch
	r.firstSlot = max(r.firstSlot, start.Spec.FirstSlot(firstEpoch))
	if r.completeSince = start.Spec.SlotStart(r.firstSlot); continuesRange {
		r.completeSince = start.CompleteSince
	}
	if r.isHistoryUnknown { // A lost process can have had other validators.
		r.completeSince = now.Wall
	} else { // The sets that this process fetches cover the downtime's last epoch.
		r.endSlot = math.MaxUint64
	}
	r.extendCoverage()
	return r
}

// extendCoverage sets coveredEndSlot.
func (r *downtimeReport) extendCoverage() {
	if r.isHistoryUnknown {
		return
	}
	for r.coveredEndSlot = r.firstSlot; r.coveredEndSlot < r.lookupEndSlot && r.hasAllSets(r.coveredEndSlot); {
		r.coveredEndSlot++
	}
}

// addSupplement follows the corrections. newerSets are in order of preference, and replace the report's sets of the same root.
func (r *downtimeReport) addSupplement(registry *dutyset.Registry, newerSets []stored.Set) {
	supplement := *r
	supplement.registry, supplement.storedRegistry, supplement.sets, supplement.correctedSets = registry, r.registry, nil, nil
	supplement.firstID.Sequence += 2 * uint32(duty.TypeCount)
	for _, set := range r.sets {
		index := slices.IndexFunc(newerSets, func(newer stored.Set) bool {
			return newer.Endpoint == set.Endpoint && newer.Epoch == set.Epoch && newer.Root == set.Root && !newer.IsOrphaned
		})
		if index >= 0 && (!r.coversList(set.Duties) || r.spec.FirstSlot(set.Epoch) >= r.lookupEndSlot) {
			supplement.sets, r.supplement = append(supplement.sets, newerSets[index]), &supplement
		}
	}
}

// coversList reports whether set, which can be nil, determines the duties of every listed validator.
func (r *downtimeReport) coversList(set *dutyset.Set) bool {
	return set != nil && !r.registry.IsLookupPending() && set.CoversRegistry(r.registry)
}

func (r *downtimeReport) hasAllSets(slot duty.Slot) bool {
	for dutyType := range duty.TypeCount {
		if dutytable.GetDependency(r.spec, dutytable.GetEndpoint(dutyType), r.spec.EpochOf(slot)).Exists && !r.coversList(r.findSet(dutyType, slot)) {
			return false
		}
	}
	return true
}

// listMissed returns a record for each type with duties in slot that recorded lacks.
func (r *downtimeReport) listMissed(slot duty.Slot, recorded []record.Record) (missed []record.Record) {
	if slot < r.firstSlot || slot >= r.endSlot {
		return nil
	}
	reason, deadline := duty.ReasonDowntime, r.spec.SlotStart(slot+1).Add(-r.maxDrift)
	if r.isHistoryUnknown || r.spec.SlotStart(slot).Before(r.fencedUntil) {
		reason = duty.ReasonHistoryUnknown
	} else if deadline.After(r.blockedFrom) && !deadline.After(r.blockedUntil) {
		reason = duty.ReasonStoreError
	}
	for dutyType := range duty.TypeCount {
		set := r.findSet(dutyType, slot)
		if set == nil || !dutytable.CanFire(r.spec, dutyType, slot, r.maxDrift) {
			continue
		}
		if rows := r.selectUnrecordedRows(set, slot, record.SelectType(recorded, dutyType)); rows != nil {
			missed = append(missed, record.Record{Header: r.newMissedHeader(dutyType, slot, set, reason), Rows: rows.StripDefinitions()})
		}
	}
	if r.supplement != nil {
		missed = append(missed, r.supplement.listMissed(slot, slices.Concat(recorded, missed))...)
	}
	return missed
}

func (r *downtimeReport) newMissedHeader(dutyType duty.Type, slot duty.Slot, set *dutyset.Set, reason duty.Reason) duty.Event {
	header := record.NewHeader(r.spec, duty.DutyEvent, duty.EventID{Slot: slot, Incarnation: r.firstID.Incarnation, Sequence: r.firstID.Sequence + uint32(dutyType)})
	if slices.Contains(r.correctedSets, set) { // A subscriber may have received the orphaned duties, and an ID has only one content.
		header.ID.Sequence += uint32(duty.TypeCount)
	}
	header.Type, header.DependentRoot = dutyType, set.DependentRoot
	header.Status, header.Reason = duty.Missed, reason
	header.Deadline, header.DueAt = header.SlotEnd.Add(-r.maxDrift), header.SlotStart.Add(r.spec.Offset(dutyType, header.Epoch))
	return header
}

// selectUnrecordedRows returns the duties of set in slot that recorded, which holds the records of one type, lacks. A process
// stores the fenced duties and the others separately, and can stop in between. A record under another root, or one without
// validators, stands for all duties of its type. The result can be nil.
func (r *downtimeReport) selectUnrecordedRows(set *dutyset.Set, slot duty.Slot, recorded []record.Record) *record.Rows {
	var validators []duty.ValidatorIndex
	for _, other := range recorded {
		if other.Rows == nil || other.Header.DependentRoot != set.DependentRoot {
			return nil
		}
		validators = append(validators, other.Rows.Validators...)
	}
	slices.Sort(validators)
	rows := set.GetView(r.registry, slot).BuildRows(r.registry)
	if rows == nil {
		return nil
	}
	return rows.SelectRows(func(rowIndex int) bool {
		_, isRecorded := slices.BinarySearch(validators, rows.Validators[rowIndex])
		return !isRecorded && !r.wasAddedAfter(slot, &rows.Definitions[rowIndex])
	}, false)
}

// wasAddedAfter reports whether a fence that was requested after the deadline of slot names the validator of definition,
// or this process has added it.
func (r *downtimeReport) wasAddedAfter(slot duty.Slot, definition *duty.Definition) bool {
	if list, byKey := r.storedRegistry, (duty.Validator{PublicKey: definition.PublicKey}); list != nil {
		if _, isConfirmed := list.FindIndex(byKey); !isConfirmed && !list.IsUnconfirmed(byKey) && !list.IsUnconfirmed(duty.Validator{Index: definition.ValidatorIndex}) {
			return true
		}
	}
	return slices.ContainsFunc(r.validatorFences, func(fence record.Fence) bool {
		return fence.DueBefore.After(r.spec.SlotStart(slot+1).Add(r.maxDrift)) && fence.CoversValidator(definition.ValidatorIndex, definition.PublicKey)
	})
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
	// gaps is nil until the first slot event.
	gaps atomic.Pointer[[]slotRange]
}

func (a *archive) ReadSlot(slot duty.Slot) ([]record.Record, error) {
	isInGap := a.isInGap(slot)  // A gap ends only after the report has its records.
	report := a.downtime.Load() // It must be loaded first: the store can get the records after it has been read.
	records, err := a.store.ReadSlot(slot)
	if report != nil && err == nil {
		records = slices.Concat(records, report.listMissed(slot, records), report.listMoved(slot, records, a.store.ReadSlot))
		slices.SortFunc(records, func(a, b record.Record) int { return a.Header.ID.Compare(b.Header.ID) })
	}
	if isInGap && err == nil {
		err = record.ErrNoRecord
	}
	return records, err
}

func (a *archive) NeedsDisk(slot duty.Slot) bool {
	report := a.downtime.Load()
	return a.store.NeedsDisk(slot) || report != nil && report.isFirstEpochEnd(slot)
}

func (a *archive) GetLogNumber(slot duty.Slot) uint64 { return a.store.GetLogNumber(slot) }

// findNextSlot returns the first slot from slot on whose epoch has a set, or endSlot.
func (r *downtimeReport) findNextSlot(slot duty.Slot) duty.Slot {
	next := r.endSlot
	for _, set := range r.sets {
		// The sync committee of an epoch serves from the last slot of the one before.
		if slot < r.spec.FirstSlot(set.Epoch+1) {
			next = min(next, max(slot, max(r.spec.FirstSlot(set.Epoch), 1)-1))
		}
	}
	return next
}

// appendSets returns saved with the sets of the earlier epochs that the report needs from slot on.
func (r *downtimeReport) appendSets(saved []stored.Set, slot duty.Slot) []stored.Set {
	return appendMissingSets(saved, slices.DeleteFunc(slices.Clone(r.sets), func(set stored.Set) bool { return slot >= r.spec.FirstSlot(set.Epoch+1) }))
}
