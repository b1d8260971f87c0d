package upstream

import (
	"time"

	"bifrost.internal/dutyd/duty"
)

// Genesis identifies a chain.
type Genesis struct {
	// Time is genesis_time, a whole number of seconds.
	Time           time.Time
	ValidatorsRoot duty.Root
}

// Header describes a block.
type Header struct {
	Root       duty.Root
	Slot       duty.Slot
	ParentRoot duty.Root
	// StateRoot can be zero for a Client that is no StateLookupProvider.
	StateRoot duty.Root
	// IsOptimistic is execution_optimistic: the node has not verified the block's execution payload.
	IsOptimistic bool
	// Date is the response's Date header, or zero if there is none.
	Date time.Time
}

// Committee is one attestation committee.
type Committee struct {
	Slot  duty.Slot
	Index uint64
	// Validators is in the order of their positions.
	Validators []duty.ValidatorIndex
}

// SyncStatus is the node's own report of its progress.
type SyncStatus struct {
	HeadSlot duty.Slot
	// SyncDistance is the node's current slot minus HeadSlot on some servers, and zero while synced on others.
	SyncDistance       uint64
	IsSyncing          bool
	IsOptimistic       bool
	IsExecutionOffline bool
	// Date is the response's Date header, or zero if there is none.
	Date time.Time
}

// Checkpoint is an epoch and the root of its boundary block.
type Checkpoint struct {
	Epoch duty.Epoch
	Root  duty.Root
}

// FinalityCheckpoints holds the checkpoints of the node's head state.
type FinalityCheckpoints struct {
	PreviousJustified, CurrentJustified, Finalized Checkpoint
	// IsOptimistic is execution_optimistic.
	IsOptimistic bool
}

// ValidatorID names a validator: by PublicKey if that is not zero, otherwise by Index.
type ValidatorID struct {
	Index     duty.ValidatorIndex
	PublicKey duty.PublicKey
}

// Validator is one row of a validator lookup. An epoch that is not scheduled is duty.FarFutureEpoch.
type Validator struct {
	Index                      duty.ValidatorIndex
	PublicKey                  duty.PublicKey
	ActivationEpoch, ExitEpoch duty.Epoch
}

// Topic is a topic of the event stream.
type Topic string

// The topics that the scheduler subscribes to.
const (
	HeadTopic       Topic = "head"
	HeadV2Topic     Topic = "head_v2"
	ChainReorgTopic Topic = "chain_reorg"
	// PayloadTopic has a stream of its own, and only while a subscriber has selected duty.PayloadNotice.
	PayloadTopic Topic = "execution_payload_available"
)

// Event is one event of the stream.
type Event struct {
	Topic Topic
	// Slot and Block describe the new head. In chain_reorg, Block is new_head_block. In PayloadTopic, they
	// describe the block whose payload is available.
	Slot  duty.Slot
	Block duty.Root
	// IsOptimistic is execution_optimistic.
	IsOptimistic bool

	// PreviousRoot and CurrentRoot are the roots of the last blocks before epochs h-1 and h, where h is the epoch of
	// Slot. head names them previous_duty_dependent_root and current_duty_dependent_root; head_v2 names them
	// current_epoch_dependent_root and next_epoch_dependent_root. A zero root means unknown.
	PreviousRoot, CurrentRoot duty.Root

	// OldHead and Depth are old_head_block and depth of chain_reorg.
	OldHead duty.Root
	Depth   uint64
}
