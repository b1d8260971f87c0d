package beaconnode

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/chain"
)

const signatureBytes = 96

func encodeGenesis(e *encoder, q *query) error {
	e.appendUint(`{"data":{"genesis_time":`, uint64(q.Chain.GetConfig().GenesisTime.Unix()))
	e.appendRoot(`,"genesis_validators_root":`, q.Chain.GetGenesisValidatorsRoot())
	e.appendText(`,"genesis_fork_version":"0x10000000"}}`)
	return nil
}

func encodeVersion(e *encoder, _ *query) error {
	e.appendText(`{"data":{"version":"dutysim"}}`)
	return nil
}

func encodeSpec(e *encoder, q *query) error {
	config := q.Chain.GetConfig()
	e.appendUint(`{"data":{"CONFIG_NAME":"dutysim","BLOB_SCHEDULE":[],"SLOT_DURATION_MS":`, uint64(config.SlotDuration.Milliseconds()))
	if config.SlotDuration%time.Second == 0 {
		e.appendUint(`,"SECONDS_PER_SLOT":`, uint64(config.SlotDuration/time.Second))
	}
	e.appendUint(`,"SLOTS_PER_EPOCH":`, config.SlotsPerEpoch)
	e.appendUint(`,"EPOCHS_PER_SYNC_COMMITTEE_PERIOD":`, config.EpochsPerSyncPeriod)
	e.appendUint(`,"SYNC_COMMITTEE_SIZE":`, config.SyncCommitteeSize)
	e.appendUint(`,"PTC_SIZE":`, config.PayloadCommitteeSize)
	e.appendUint(`,"ALTAIR_FORK_EPOCH":`, uint64(config.AltairEpoch))
	e.appendUint(`,"FULU_FORK_EPOCH":`, uint64(config.FuluEpoch))
	e.appendUint(`,"GLOAS_FORK_EPOCH":`, uint64(config.GloasEpoch))
	encodeOffsets(e, "ATTESTATION", duty.Attester)
	encodeOffsets(e, "AGGREGATE", duty.Aggregator)
	encodeOffsets(e, "SYNC_MESSAGE", duty.SyncMessage)
	encodeOffsets(e, "CONTRIBUTION", duty.SyncContribution)
	e.appendUint(`,"PAYLOAD_ATTESTATION_DUE_BPS":`, uint64(chain.GetDueBasisPoints(duty.PayloadAttester, true)))
	e.appendText(`}}`)
	return nil
}

func encodeOffsets(e *encoder, keyPrefix string, dutyType duty.Type) {
	e.appendUint(`,"`+keyPrefix+`_DUE_BPS":`, uint64(chain.GetDueBasisPoints(dutyType, false)))
	e.appendUint(`,"`+keyPrefix+`_DUE_BPS_GLOAS":`, uint64(chain.GetDueBasisPoints(dutyType, true)))
}

func encodeSyncStatus(e *encoder, q *query) error {
	e.appendUint(`{"data":{"head_slot":`, uint64(q.Head.Slot))
	e.appendUint(`,"sync_distance":`, uint64(q.currentSlot-q.Head.Slot))
	e.appendBool(`,"is_syncing":`, q.HasFault(FaultSyncing))
	e.appendText(`,"is_optimistic":false,"el_offline":false}}`)
	return nil
}

// encodeHeader repeats the block root as state root and body root: the simulated chain has neither.
func encodeHeader(e *encoder, q *query) error {
	epoch := q.Chain.GetEpoch(q.Head.Slot)
	proposer, _ := q.Chain.GetDuties(duty.Proposer, epoch, q.Chain.GetDependentRoot(duty.Proposer, epoch, q.Head)).GetProposer(q.Head.Slot)
	e.appendRoot(`{"execution_optimistic":false,"finalized":false,"data":{"root":`, q.Head.Root)
	e.appendUint(`,"canonical":true,"header":{"message":{"slot":`, uint64(q.Head.Slot))
	e.appendUint(`,"proposer_index":`, uint64(proposer))
	e.appendRoot(`,"parent_root":`, q.Chain.GetParent(q.Head).Root)
	e.appendRoot(`,"state_root":`, q.Head.Root)
	e.appendRoot(`,"body_root":`, q.Head.Root)
	e.appendHex(`},"signature":`, make([]byte, signatureBytes))
	e.appendText(`}}}`)
	return nil
}
