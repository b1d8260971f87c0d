// Package exchange holds the messages between the state machine and the adapter of a beacon node, and the state that
// selects the variant of a request that a node accepts.
package exchange

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
)

// RequestTimeout bounds the wait for a response's first row, and then for each further part. It does not depend on the
// slot length. The caller of the adapter applies it.
const RequestTimeout = 60 * time.Second

// MaxLookupIDCount is the size of a lookup's batch. That many public keys take 4 MiB, and a larger batch costs memory
// in each concurrent attempt.
const MaxLookupIDCount = 41_000

// RequestKind selects what a request fetches, and the field of Response that carries it.
type RequestKind uint8

// The kinds of requests.
const (
	// FetchSpec fetches Response.Parameters.
	FetchSpec RequestKind = iota
	// ProbeRoot requests the attester duties of Epoch for one validator of Registry, and returns only Response.Root.
	ProbeRoot
	// LookUpValidators looks up Registry.GetLookupIDs(Recheck), and returns the result in Response.Registry.
	LookUpValidators
	// FetchDuties fetches Endpoint's duties of Epoch into Response.Set.
	FetchDuties
	// FetchGenesis fetches Response.Genesis.
	FetchGenesis
	// FetchHead fetches Response.Head.
	FetchHead
	// FetchFinality fetches Response.Finality, and the justified block as Response.Root.
	FetchFinality
	// FetchHeaderByRoot fetches the header of the block BlockRoot into Response.Header.
	FetchHeaderByRoot
	// LookUpInState is LookUpValidators in the state StateRoot, and has no fallback.
	LookUpInState
	// FetchBoundaryRoot reads R(Epoch) by its slot into Response.Root, on the branch of a head in HeadSlot. That root is
	// zero if the epoch before Epoch has no block.
	FetchBoundaryRoot
	// FetchParticipation counts the sync aggregate of the block BlockRoot into Response.Participation.
	FetchParticipation
	// FetchExecutionStatus reads Response.IsExecutionOffline and the slot of Response.Head from the sync status.
	FetchExecutionStatus

	// RequestKindCount is the number of kinds.
	RequestKindCount
)

func (k RequestKind) String() string {
	return [...]string{
		"spec", "probe", "validators", "duties", "genesis", "head", "finality", "header_by_root", "state_lookup",
		"block_root", "block", "execution_status",
	}[k]
}

// Request is one attempt at one upstream. The state machine decides on retries and hedges. An attempt is one call of
// upstream.Client, unless its validators need several batches.
type Request struct {
	ID       uint64
	Upstream int
	Kind     RequestKind

	Spec     *duty.ChainSpec
	Registry *dutyset.Registry
	// Recheck is sorted.
	Recheck  []duty.ValidatorIndex
	Endpoint dutyset.Endpoint
	Epoch    duty.Epoch
	// Indices restricts FetchDuties to these confirmed validators of Registry, and the set then covers only them. It is
	// sorted. Nil selects all.
	Indices []duty.ValidatorIndex
	// IsSample is true if the response for Indices is only compared with another upstream's.
	IsSample bool
	// Base holds the duties of the validators outside Indices. A response with the same root is merged with it.
	Base *dutyset.Set
	// Committee is nil, or the sync committee that the response is expected to repeat. It has a member, and is one
	// response for all validators of Registry. The upstream is then asked only for those members, unless it contradicts
	// them.
	Committee *dutyset.Set
	// BlockRoot is the argument of FetchHeaderByRoot and FetchParticipation.
	BlockRoot duty.Root
	// HeadSlot is the argument of FetchBoundaryRoot.
	HeadSlot duty.Slot
	// StateRoot is the state of LookUpInState.
	StateRoot duty.Root

	// MayReadCommittees lets FetchDuties take a long list's attesters from the committees, which have no public keys.
	// It holds only for the first attempt at a set that is needed at once. The first set and each prefetch check every
	// key.
	MayReadCommittees bool

	// Negotiation.PrepareRequest sets the remaining fields.

	// IsFallback selects the second variant of the request:
	//
	//	FetchHead                 /node/syncing instead of the header, which leaves both roots zero
	//	LookUpValidators          GET instead of POST
	//	FetchDuties of proposers  v1 instead of v2
	//	other FetchDuties         without the validators that, according to Registry, cannot have such a duty,
	//	                          and without those that the upstream turns out to reject
	IsFallback bool
	// IsRouteFailing is true if the route has just failed whichever validators were named, or a lookup is to find new
	// exits first. A failure then causes no further request to find a rejected validator.
	IsRouteFailing bool
	// MaxIDCount limits the validators in one batch. Zero selects the adapter's limit.
	MaxIDCount int
	// IsLimitTentative ends MaxIDCount with the first accepted batch, because the refusal of larger ones can have
	// ended.
	IsLimitTentative bool
	// Progress resumes an earlier attempt with the same arguments. It can be nil.
	Progress *Progress
	// StartedAt is when the first batch was requested: by this attempt, or by the first one that Progress is of.
	StartedAt time.Duration
}

// IsProposerV1 reports whether the request is for the v1 proposer endpoint. Up to and including the Fulu fork epoch,
// servers disagree on the dependent root of v2.
func (r *Request) IsProposerV1() bool {
	isProposerRequest := r.Kind == FetchDuties && r.Endpoint == dutyset.ProposerEndpoint
	return isProposerRequest && (r.IsFallback || r.Epoch <= r.Spec.FuluForkEpoch)
}

// Progress holds the completed batches of a failed attempt. It is immutable, so that hedges can share it: the adapter
// continues with a clone of the builder.
type Progress struct {
	// IDCount is the number of validators in those batches.
	IDCount int
	// Root is their dependent root.
	Root   duty.Root
	Duties *dutyset.Builder
	Lookup *dutyset.LookupBuilder
	// Search is zero unless a rate limit has interrupted the search for a rejected validator.
	Search RejectionSearch
}

// RejectionSearch is the state of the search for a validator that fails a whole request.
type RejectionSearch struct {
	// SuspectCount is the number of validators after Progress.IDCount among which one was rejected.
	SuspectCount int
	// ControlCount is the number of control requests that must succeed next.
	ControlCount int
	// RejectionCount is the number of rejections of suspects that cannot be split.
	RejectionCount int
	// StepCount is the number of responses so far.
	StepCount int
}
