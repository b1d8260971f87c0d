package beacontest

import (
	"strconv"
	"strings"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/upstream"
)

// object is a small JSON object. The simulated chain has no states and no bodies, so a block's root stands for their
// roots too.
type object = map[string]any

func buildGenesisBody(s nodeState) object {
	genesis := s.getGenesis()
	return object{"data": object{
		"genesis_time": strconv.FormatInt(genesis.Time.Unix(), 10), "genesis_validators_root": genesis.ValidatorsRoot,
		"genesis_fork_version": "0x10000000",
	}}
}

func buildSpecBody(s nodeState) object {
	data := object{"BLOB_SCHEDULE": []any{}}
	for key, value := range s.getSpec() {
		data[key] = value
	}
	return object{"data": data}
}

func buildSyncStatusBody(s nodeState) object {
	status := s.getSyncStatus()
	return object{"data": object{
		"head_slot": status.HeadSlot, "sync_distance": strconv.FormatUint(status.SyncDistance, 10),
		"is_syncing": status.IsSyncing, "is_optimistic": status.IsOptimistic, "el_offline": status.IsExecutionOffline,
	}}
}

func buildHeadHeaderBody(s nodeState) object { return buildHeaderBody(s, s.head) }

// buildHeaderBody calls every block canonical, as Grandine and Lodestar do.
func buildHeaderBody(s nodeState, block Block) object {
	epoch := s.chain.GetEpoch(block.Slot)
	duties := s.chain.GetDuties(duty.Proposer, epoch, s.chain.GetDependentRoot(duty.Proposer, epoch, block))
	proposer, _ := duties.findProposer(block.Slot)
	body := convertHeader(s.getHeader(block), proposer)
	body["finalized"] = s.isFinalized(block)
	return body
}

func buildGenesisHeaderBody(s nodeState) object {
	return convertHeader(upstream.Header{Root: s.chain.GetAncestor(s.head, 0).Root}, 0)
}

func convertHeader(header upstream.Header, proposer duty.ValidatorIndex) object {
	const signatureBytes = 96
	message := object{
		"slot": header.Slot, "proposer_index": proposer, "parent_root": header.ParentRoot, "state_root": header.Root,
		"body_root": header.Root,
	}
	return object{"execution_optimistic": header.IsOptimistic, "finalized": false, "data": object{
		"root": header.Root, "canonical": true,
		"header": object{"message": message, "signature": "0x" + strings.Repeat("00", signatureBytes)},
	}}
}

func buildCheckpointsBody(s nodeState) object {
	checkpoints := s.getCheckpoints()
	convert := func(checkpoint upstream.Checkpoint) object {
		return object{"epoch": checkpoint.Epoch, "root": checkpoint.Root}
	}
	return object{"execution_optimistic": checkpoints.IsOptimistic, "finalized": false, "data": object{
		"previous_justified": convert(checkpoints.PreviousJustified),
		"current_justified":  convert(checkpoints.CurrentJustified), "finalized": convert(checkpoints.Finalized),
	}}
}

func buildEventBody(chain *Chain, event upstream.Event) object {
	epoch := chain.GetEpoch(event.Slot)
	if event.Topic == upstream.PayloadTopic {
		return object{"slot": event.Slot, "block_root": event.Block}
	}
	if event.Topic == upstream.ChainReorgTopic {
		return object{
			"slot": event.Slot, "epoch": epoch, "depth": strconv.FormatUint(event.Depth, 10),
			"execution_optimistic": event.IsOptimistic,
			"old_head_block":       event.OldHead, "new_head_block": event.Block, "old_head_state": event.OldHead,
			"new_head_state": event.Block,
		}
	}
	head := object{
		"slot": event.Slot, "block": event.Block, "state": event.Block,
		"epoch_transition": event.Slot == chain.GetFirstSlot(epoch), "execution_optimistic": event.IsOptimistic,
	}
	if event.Topic == upstream.HeadTopic {
		head["previous_duty_dependent_root"], head["current_duty_dependent_root"] = event.PreviousRoot, event.CurrentRoot
		return head
	}
	head["current_epoch_dependent_root"], head["next_epoch_dependent_root"], head["payload_status"] = event.PreviousRoot, event.CurrentRoot, "full"
	return object{"version": chain.getForkName(epoch), "data": head}
}

func (c *Chain) getForkName(epoch duty.Epoch) string {
	switch {
	case epoch >= c.config.GloasEpoch:
		return "gloas"
	case epoch >= c.config.FuluEpoch:
		return "fulu"
	case epoch >= c.config.AltairEpoch:
		return "altair"
	}
	return "phase0"
}
