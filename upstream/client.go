// Package upstream is the interface between the scheduler and one beacon node. The scheduler has an implementation
// for Beacon API URLs. A host passes its own in scheduler.Config.Upstreams, for example to share an existing client
// or to test against a simulated node.
package upstream

import (
	"context"

	"bifrost.internal/dutyd/duty"
)

// Client has one method per Beacon API endpoint. Paths below omit /eth/v1. An implementation must:
//
//  1. Send at most one request per call, to one node. The scheduler decides on retries, hedges, batches and
//     fallbacks, and counts each Client as one vote.
//  2. Return the node's fields unchanged, and cache nothing. The scheduler validates them.
//  3. Return a *StatusError if the node rejects the request, and ErrUnsupported for a method that it does not
//     implement. The text of an error is logged, so it must not contain credentials.
//  4. Be safe for concurrent use, and return promptly when ctx is done. The scheduler sets the timeouts.
//  5. Call a callback sequentially and never after the method has returned. If the callback returns an error, stop
//     and return an error that includes its text. A row is valid only during the callback and can be reused.
//
// Slices in arguments are never empty. They are shared, and neither side modifies them.
type Client interface {
	// GetGenesis is GET /beacon/genesis.
	GetGenesis(ctx context.Context) (Genesis, error)
	// GetSpec is GET /config/spec. Integers are decimal. Keys whose values are arrays or objects can be omitted,
	// except SlotDurationScheduleKey.
	GetSpec(ctx context.Context) (map[string]string, error)

	// GetHeadHeader is GET /beacon/headers/head. If it is unsupported, the scheduler uses GetSyncStatus.
	GetHeadHeader(ctx context.Context) (Header, error)
	// GetSyncStatus is GET /node/syncing.
	GetSyncStatus(ctx context.Context) (SyncStatus, error)
	// GetFinalityCheckpoints is GET /beacon/states/head/finality_checkpoints. It can be unsupported.
	GetFinalityCheckpoints(ctx context.Context) (FinalityCheckpoints, error)

	// PostValidators is POST /beacon/states/head/validators. It calls addRow, in any order, for each of ids that the
	// chain knows. If it is unsupported, the scheduler uses GetValidators.
	PostValidators(ctx context.Context, ids []ValidatorID, addRow func(*Validator) error) error
	// GetValidators is GET /beacon/states/head/validators, for at most MaxQueryIDCount ids.
	GetValidators(ctx context.Context, ids []ValidatorID, addRow func(*Validator) error) error

	// GetProposerDutiesV2 is GET /eth/v2/validator/duties/proposer/{epoch}. It calls addRow for each slot's proposer,
	// managed or not. If it is unsupported, the scheduler uses GetProposerDutiesV1.
	GetProposerDutiesV2(ctx context.Context, epoch duty.Epoch, addRow AddDutyFunc) (dependentRoot duty.Root, err error)
	// GetProposerDutiesV1 is GET /validator/duties/proposer/{epoch}.
	GetProposerDutiesV1(ctx context.Context, epoch duty.Epoch, addRow AddDutyFunc) (dependentRoot duty.Root, err error)
	// GetAttesterDuties is POST /validator/duties/attester/{epoch}.
	GetAttesterDuties(
		ctx context.Context,
		epoch duty.Epoch,
		indices []duty.ValidatorIndex,
		addRow AddDutyFunc,
	) (dependentRoot duty.Root, err error)
	// GetPTCDuties is POST /validator/duties/ptc/{epoch}.
	GetPTCDuties(
		ctx context.Context,
		epoch duty.Epoch,
		indices []duty.ValidatorIndex,
		addRow AddDutyFunc,
	) (dependentRoot duty.Root, err error)
	// GetSyncDuties is POST /validator/duties/sync/{epoch}.
	GetSyncDuties(ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex, addRow AddDutyFunc) error

	// FollowEvents is GET /events. It calls onOpen when the node has accepted the subscription, then onEvent for
	// each event of topics. It returns a non-nil error when the connection ends, and must not reconnect or skip an
	// event: the scheduler has to know that it can have missed a reorg. If a library below it may have reconnected, it
	// calls onOpen again before the next event. A node that does not know one of topics usually answers with status
	// 400.
	FollowEvents(ctx context.Context, topics []Topic, onOpen func(), onEvent func(Event)) error
}

// HeaderProvider is an optional extension of Client, under the same rules. The scheduler treats a Client without it
// as a node that refuses the endpoint.
type HeaderProvider interface {
	// GetHeader is GET /beacon/headers/{root}, for a block that need not be canonical. A node that does not have the
	// block answers with status 404.
	GetHeader(ctx context.Context, root duty.Root) (Header, error)
}

// BlockRootProvider is an optional extension of Client, under the same rules. The scheduler uses it to test a dependent
// root that neither a header nor a head event confirms.
type BlockRootProvider interface {
	// GetBlockRoot is GET /beacon/blocks/{slot}/root. An empty slot has status 404.
	GetBlockRoot(ctx context.Context, slot duty.Slot) (duty.Root, error)
}

// SyncAggregateProvider is an optional extension of Client, under the same rules. While the upstreams are on different
// branches, the scheduler uses it to find the one that the network follows.
type SyncAggregateProvider interface {
	// GetSyncCommitteeBits is GET /eth/v2/beacon/blocks/{root}. It returns the SSZ bit vector
	// sync_aggregate.sync_committee_bits, which is empty before Altair.
	GetSyncCommitteeBits(ctx context.Context, root duty.Root) ([]byte, error)
}

// StateLookupProvider is an optional extension of Client, under the same rules. With it, the scheduler can distinguish
// a validator without a deposit from one that the frozen backend of a load balancer lacks.
type StateLookupProvider interface {
	// PostStateValidators is PostValidators for /beacon/states/{stateRoot}/validators. A node that does not have the
	// state answers with status 404.
	PostStateValidators(ctx context.Context, stateRoot duty.Root, ids []ValidatorID, addRow func(*Validator) error) error
}

// CommitteeProvider is an optional extension of Client, under the same rules. With it, the attester duties of a long
// list take a fraction of the bytes.
type CommitteeProvider interface {
	// GetCommittees is GET /beacon/states/head/committees?epoch={epoch}.
	GetCommittees(ctx context.Context, epoch duty.Epoch, addRow func(*Committee) error) error
}

// SlotDurationScheduleKey is the key of GetSpec whose value is a JSON array of objects with EPOCH and SLOT_DURATION_MS.
const SlotDurationScheduleKey = "SLOT_DURATION_SCHEDULE"

// MaxQueryIDCount is the Beacon API's limit on the IDs of GetValidators.
const MaxQueryIDCount = 64

// AddDutyFunc receives one row of a duty response. The fields that the endpoint does not define are zero.
type AddDutyFunc = func(row *duty.Definition) error
