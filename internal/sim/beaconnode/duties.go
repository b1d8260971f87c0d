package beaconnode

import (
	"net/http"

	"bifrost.internal/dutyd/duty"
)

// validateDutyRequest returns the error that a beacon node gives for a duty request that it cannot answer.
func (q *query) validateDutyRequest(maxEpoch duty.Epoch) error {
	if q.HasFault(FaultSyncing) {
		return newAPIError(http.StatusServiceUnavailable, "node is syncing: head slot %d, current slot %d", q.Head.Slot, q.currentSlot)
	}
	if q.epoch > maxEpoch {
		return newAPIError(http.StatusBadRequest, "epoch %d is above the highest available epoch %d", q.epoch, maxEpoch)
	}
	currentEpoch := q.getCurrentEpoch()
	for _, index := range q.indices {
		if !q.Chain.IsKnown(index, currentEpoch) {
			return newAPIError(http.StatusBadRequest, "unknown validator index %d", index)
		}
	}
	return nil
}

func (q *query) getCurrentEpoch() duty.Epoch { return q.Chain.GetEpoch(q.currentSlot) }

func beginDuties(e *encoder, dependentRoot duty.Root) {
	e.appendRoot(`{"dependent_root":`, dependentRoot)
	e.appendText(`,"execution_optimistic":false,"data":[`)
}

func beginDutyRow(e *encoder, index duty.ValidatorIndex) {
	e.beginRow()
	e.appendPublicKey(`{"pubkey":`, index)
	e.appendUint(`,"validator_index":`, uint64(index))
}

func endDutyRow(e *encoder, q *query, slot duty.Slot) {
	if q.HasFault(FaultInconsistentBody) {
		slot += q.Chain.GetFirstSlot(1)
	}
	e.appendUint(`,"slot":`, uint64(slot))
	e.appendText(`}`)
}

func encodeAttesterDuties(e *encoder, q *query) error {
	return encodeCommitteeDuties(e, q, duty.Attester)
}

func encodePayloadDuties(e *encoder, q *query) error {
	if epoch := min(q.epoch, q.getCurrentEpoch()); !q.Chain.IsEnabled(duty.PayloadAttester, epoch) {
		return newAPIError(http.StatusBadRequest, "epoch %d is before the Gloas fork", epoch)
	}
	return encodeCommitteeDuties(e, q, duty.PayloadAttester)
}

func encodeCommitteeDuties(e *encoder, q *query, dutyType duty.Type) error {
	if err := q.validateDutyRequest(q.getCurrentEpoch() + 1); err != nil {
		return err
	}
	root := q.Chain.GetDependentRoot(dutyType, q.epoch, q.Head)
	duties := q.Chain.GetDuties(dutyType, q.epoch, root)
	beginDuties(e, root)
	for _, index := range q.indices {
		committee, ok := duties.GetCommittee(index)
		if !ok {
			continue
		}
		beginDutyRow(e, index)
		if dutyType == duty.Attester {
			e.appendUint(`,"committee_index":`, committee.Index)
			e.appendUint(`,"committee_length":`, committee.Length)
			e.appendUint(`,"committees_at_slot":`, committee.CommitteesAtSlot)
			e.appendUint(`,"validator_committee_index":`, committee.MemberIndex)
		}
		endDutyRow(e, q, committee.Slot)
	}
	e.appendText(`]}`)
	return nil
}

// encodeProposerDutiesV1 reports R(epoch), and R(current epoch) for the next epoch, as Prysm and Lodestar do.
func encodeProposerDutiesV1(e *encoder, q *query) error {
	return encodeProposerDuties(e, q, min(q.epoch, q.getCurrentEpoch()))
}

func encodeProposerDutiesV2(e *encoder, q *query) error {
	return encodeProposerDuties(e, q, q.Chain.GetDependentEpoch(duty.Proposer, q.epoch))
}

func encodeProposerDuties(e *encoder, q *query, reportedRootEpoch duty.Epoch) error {
	if err := q.validateDutyRequest(q.getCurrentEpoch() + 1); err != nil {
		return err
	}
	duties := q.Chain.GetDuties(duty.Proposer, q.epoch, q.Chain.GetDependentRoot(duty.Proposer, q.epoch, q.Head))
	beginDuties(e, q.Chain.GetBoundaryRoot(q.Head, reportedRootEpoch))
	for slot := q.Chain.GetFirstSlot(q.epoch); slot < q.Chain.GetFirstSlot(q.epoch+1); slot++ {
		if index, ok := duties.GetProposer(slot); ok {
			beginDutyRow(e, index)
			endDutyRow(e, q, slot)
		}
	}
	e.appendText(`]}`)
	return nil
}

func encodeSyncDuties(e *encoder, q *query) error {
	config := q.Chain.GetConfig()
	periodLength := duty.Epoch(config.EpochsPerSyncPeriod)
	if err := q.validateDutyRequest((q.getCurrentEpoch()/periodLength+2)*periodLength - 1); err != nil {
		return err
	}
	if !q.Chain.IsEnabled(duty.SyncMessage, q.epoch) {
		return newAPIError(http.StatusBadRequest, "epoch %d is before the Altair fork", q.epoch)
	}
	e.appendText(`{"execution_optimistic":false,"data":[`)
	for _, index := range q.indices {
		if committeeIndex, ok := q.Chain.GetSyncCommitteeIndex(q.epoch, index); ok {
			encodeSyncRow(e, index, committeeIndex)
		}
	}
	if q.HasFault(FaultInconsistentBody) {
		encodeSyncRow(e, duty.ValidatorIndex(config.ValidatorCount), 0)
	}
	e.appendText(`]}`)
	return nil
}

func encodeSyncRow(e *encoder, index duty.ValidatorIndex, committeeIndex uint64) {
	beginDutyRow(e, index)
	e.appendUint(`,"validator_sync_committee_indices":[`, committeeIndex)
	e.appendText(`]}`)
}
