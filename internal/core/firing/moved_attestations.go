package firing

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

// firstAttesterSet is the newest set under the first root that this process has used in the cursor's epoch.
type firstAttesterSet struct {
	set *dutyset.Set
	// lastSlot is the cursor's last slot with set in use, and isReplaced is true once another root has been in use.
	lastSlot   duty.Slot
	isReplaced bool
}

func (f *Firer) trackFirstAttesterSet() {
	switch first, inUse := &f.firstAttesters, f.schedule.GetSet(duty.Attester, f.cursor.slot); {
	case inUse == nil || first.isReplaced:
	case first.set == nil || first.set.DependentRoot == inUse.DependentRoot:
		first.set, first.lastSlot = inUse, f.cursor.slot
	default:
		first.isReplaced = true
	}
}

// reportMovedAttestations publishes the attestations that a reorg has moved into closed slots as missed. It runs at the
// deadline of an epoch's last slot, because until then another reorg can move them back.
func (f *Firer) reportMovedAttestations() {
	first, inUse, endSlot := f.firstAttesters, f.schedule.GetSet(duty.Attester, f.cursor.slot), f.cursor.slot+1
	f.firstAttesters = firstAttesterSet{}
	if !first.isReplaced || inUse == nil || !dutytable.CanFire(f.spec, duty.Attester, f.cursor.slot, f.config.MaxDrift) {
		return
	}
	exclusions := exclusionList{rows: &record.Rows{Validators: first.set.ListValidators(first.lastSlot, endSlot)}}
	rows := exclusions.rows
	rows.Clusters = make([]record.ClusterKey, rows.Len())
	// Another process can have fired these, or the downtime's report has them.
	exclusions.markValidators(inUse.ListValidators(f.spec.FirstSlot(f.getEpoch()), f.history.firstSlot), excludedAsReported)
	for _, entry := range f.identities.entries[duty.Attester] {
		exclusions.markValidators(entry.validators, excludedAsReported)
	}
	moved := rows.SelectRows(func(rowIndex int) (isMissed bool) {
		if exclusions.values == nil || exclusions.values[rowIndex] == notExcluded {
			rows.Clusters[rowIndex], isMissed = f.schedule.GetRegistry().FindCluster(rows.Validators[rowIndex])
		}
		return isMissed
	}, false)
	if moved != nil {
		f.publishMissed(duty.Attester, duty.ReasonReorg, moved)
	}
}
