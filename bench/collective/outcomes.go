//go:build linux

package main

import (
	"fmt"
	"io"
	"maps"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
)

const quorumSize = 3

// dutyIdentity names a duty that must not be performed twice. For an attestation, slot is the first of its epoch.
type dutyIdentity struct {
	dutyType  duty.Type
	slot      duty.Slot
	validator duty.ValidatorIndex
}

// outcomes compares the signers' actions with the chain. Unlike the checker, it has no exemptions.
type outcomes struct {
	*recordedRun
	// performed is indexed by operator. It holds the root under which each duty was performed.
	performed []map[dutyIdentity]duty.Root

	dutyCount, repeatCount, otherRootCount, wrongDefinitionCount, outsideSlotCount int
	// lostCounts has the canonical duties that an operator did not perform, and noQuorumCounts those that a cluster did
	// not.
	lostCounts, noQuorumCounts map[duty.Slot]int
}

func computeOutcomes(run *recordedRun) *outcomes {
	o := &outcomes{recordedRun: run, lostCounts: map[duty.Slot]int{}, noQuorumCounts: map[duty.Slot]int{}}
	for operator, events := range run.signerEvents {
		o.performed = append(o.performed, o.runSigner(operator, events))
	}
	for _, slot := range run.listSlots() {
		for dutyType := range duty.TypeCount {
			if run.chain.IsEnabled(dutyType, run.chain.GetEpoch(slot)) {
				o.countLosses(dutyType, slot)
			}
		}
	}
	return o
}

func (o *outcomes) getIdentity(dutyType duty.Type, slot duty.Slot, validator duty.ValidatorIndex) dutyIdentity {
	if dutyType == duty.Attester {
		slot = o.chain.GetFirstSlot(o.chain.GetEpoch(slot))
	}
	return dutyIdentity{dutyType, slot, validator}
}

// runSigner acts on each fired event that has a new ID.
func (o *outcomes) runSigner(operator int, events []history.Event) map[dutyIdentity]duty.Root {
	performed, isKnown := map[dutyIdentity]duty.Root{}, map[duty.EventID]bool{}
	for _, event := range events {
		if event.Status != duty.Fired || isKnown[event.ID] {
			continue
		}
		isKnown[event.ID] = true
		epoch, slotEnd := o.chain.GetEpoch(event.Slot), o.chain.GetSlotStart(event.Slot+1)
		if event.ReceivedAt < o.chain.GetSlotStart(event.Slot) || event.ReceivedAt >= slotEnd {
			o.outsideSlotCount += len(event.Validators)
			continue
		}
		if event.DependentRoot != o.chain.GetCanonicalRoot(event.Type, epoch, o.chain.GetSlotStart(event.Slot)) &&
			event.DependentRoot != o.chain.GetCanonicalRoot(event.Type, epoch, slotEnd) {
			o.otherRootCount += len(event.Validators)
		}
		duties, digest, isAssigned := o.chain.GetDuties(event.Type, epoch, event.DependentRoot), history.Digest(0), true
		for _, validator := range event.Validators {
			identity := o.getIdentity(event.Type, event.Slot, validator)
			if _, isRepeat := performed[identity]; isRepeat {
				o.repeatCount++
			}
			performed[identity] = event.DependentRoot
			isListed := slices.Contains(o.servers.Clusters[o.servers.GetClusterIndex(validator)].Operators[:], operator)
			if isAssigned = isAssigned && isListed && duties.IsAssigned(event.Slot, validator); isAssigned {
				digest += history.ComputeDigest(duties.GetDefinition(event.Slot, validator))
			}
		}
		if !isAssigned || digest != event.Digest {
			o.wrongDefinitionCount += len(event.Validators)
		}
	}
	return performed
}

// countLosses counts an attestation as performed if the operator has attested in that epoch, under any root.
func (o *outcomes) countLosses(dutyType duty.Type, slot duty.Slot) {
	epoch := o.chain.GetEpoch(slot)
	root := o.chain.GetCanonicalRoot(dutyType, epoch, o.chain.GetDueTime(dutyType, slot))
	for validator := range o.chain.GetDuties(dutyType, epoch, root).GetValidators(slot) {
		performedCount := 0
		for _, operator := range o.servers.Clusters[o.servers.GetClusterIndex(validator)].Operators {
			performedRoot, ok := o.performed[operator][o.getIdentity(dutyType, slot, validator)]
			if ok && (performedRoot == root || dutyType == duty.Attester) {
				performedCount++
			} else {
				o.lostCounts[slot]++
			}
		}
		o.dutyCount++
		if performedCount < quorumSize {
			o.noQuorumCounts[slot]++
		}
	}
}

func (o *outcomes) print(output io.Writer) {
	fmt.Fprintf(
		output,
		"Of %d duties at four signers each: %d repeated, %d with a wrong definition, %d under another root, %d outside their slot.\n",
		o.dutyCount,
		o.repeatCount,
		o.wrongDefinitionCount,
		o.otherRootCount,
		o.outsideSlotCount,
	)
	fmt.Fprintf(output, "%d slots have a lost duty.\n", len(o.lostCounts))
	for _, slot := range slices.Sorted(maps.Keys(o.lostCounts)) {
		fmt.Fprintf(output, "  slot %d: %d lost at a signer, %d without a quorum\n",
			slot, o.lostCounts[slot], o.noQuorumCounts[slot])
	}
}

func (o *outcomes) getError() error {
	if count := o.repeatCount + o.wrongDefinitionCount + o.outsideSlotCount; count > 0 {
		return fmt.Errorf("%d duties were repeated, wrong or outside their slot, expected 0", count)
	}
	return nil
}
