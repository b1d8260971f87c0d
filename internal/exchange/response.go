package exchange

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
)

// The HTTP statuses that the state machine distinguishes. They are repeated here because it must not import net/http.
const (
	// StatusInvalidResponse is the status of a response that was accepted, but whose body was truncated or invalid.
	StatusInvalidResponse    = 200
	StatusBadRequest         = 400
	StatusNotFound           = 404
	StatusRequestTimeout     = 408
	StatusContentTooLarge    = 413
	StatusURITooLong         = 414
	StatusTooManyRequests    = 429
	StatusHeaderTooLarge     = 431
	StatusInternalError      = 500
	StatusNotImplemented     = 501
	StatusServiceUnavailable = 503
)

// Response completes a request.
type Response struct {
	RequestID uint64
	// Err is set if the request failed. Its text has the upstream's status and message, and no credentials.
	Err error
	// StatusCode is the HTTP status of a failed request, or 0 if no response arrived.
	StatusCode int
	// RetryAfter is the delay that the upstream asked for.
	RetryAfter time.Duration
	// FailedIDCount is the number of validators in the batch that failed.
	FailedIDCount int
	// Progress holds the batches that preceded the failure. It is nil if there is none that the next attempt can use.
	Progress *Progress

	Genesis    Genesis
	Parameters *Parameters
	Head       HeadHeader
	Header     BlockHeader
	Finality   Finality
	Root       duty.Root
	Registry   *dutyset.Registry
	Set        *dutyset.Set
	// ProposerV1 is true if Set came from the v1 proposer endpoint, whose dependent root is R(epoch).
	ProposerV1 bool
	// Participation is the share of the sync committee's seats in a block's sync aggregate, from 0 to 1.
	Participation float64
	// IsExecutionOffline is el_offline of the sync status.
	IsExecutionOffline bool
}

// IsUnsupported reports whether the upstream, or a proxy before it, refuses the route itself. Besides 404 and 405, that
// can be any client error that is not about load or size: Lighthouse answers an unknown version with 400, and an
// allowlist answers 401 or 403.
func (r *Response) IsUnsupported() bool {
	isClientError := r.StatusCode/100 == 4 && r.StatusCode != StatusRequestTimeout && r.StatusCode != StatusTooManyRequests
	return (isClientError && !r.isTooLarge()) || r.StatusCode == StatusNotImplemented
}

// MayRejectValidator reports whether a duty request can have failed because of one of the validators that it names.
func (r *Response) MayRejectValidator() bool {
	return r.IsUnsupported() || r.StatusCode == StatusInternalError
}

func (r *Response) isTooLarge() bool {
	return r.StatusCode == StatusContentTooLarge || r.StatusCode == StatusURITooLong ||
		r.StatusCode == StatusHeaderTooLarge
}

// Genesis is the part of a chain's spec that /beacon/genesis serves.
type Genesis struct {
	Time           time.Time
	ValidatorsRoot duty.Root
}

// Parameters is the part of a chain's spec that /config/spec serves. Its genesis fields are zero.
type Parameters duty.ChainSpec

// CombineSpec returns the spec of an upstream that has served both parts.
func CombineSpec(genesis Genesis, parameters *Parameters) *duty.ChainSpec {
	spec := duty.ChainSpec(*parameters)
	spec.GenesisTime, spec.GenesisValidatorsRoot = genesis.Time, genesis.ValidatorsRoot
	return &spec
}

// HeadHeader describes an upstream's head block.
type HeadHeader struct {
	Slot duty.Slot
	// Block and Parent are zero if the request had IsFallback. Otherwise only the genesis block's Parent is zero.
	Block, Parent duty.Root
	// State is the root of the block's state, or zero.
	State        duty.Root
	IsOptimistic bool
	// Date is the response's Date header, or zero if that is missing or malformed.
	Date time.Time
}

// BlockHeader describes a block that was requested by its root. It does not show that the block is canonical. Status
// 404 instead means either that the upstream does not have the block, or that a proxy refuses the route.
type BlockHeader struct {
	Slot duty.Slot
	// Block equals Request.BlockRoot. Only the genesis block's Parent is zero.
	Block, Parent duty.Root
	// State is the root of the block's state, or zero.
	State duty.Root
	// IsOptimistic is also set by Prysm for every block that has left its fork choice.
	IsOptimistic bool
}

// Finality describes an upstream's head state.
type Finality struct {
	// JustifiedEpoch is the epoch of the current justified checkpoint.
	JustifiedEpoch duty.Epoch
	IsOptimistic   bool
}
