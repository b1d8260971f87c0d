// Package upstream holds the messages between the state machine and the Beacon API client.
package upstream

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
)

// RequestTimeout bounds every request. It does not depend on the slot length.
const RequestTimeout = 60 * time.Second

// RequestKind selects what a request fetches, and the field of Response that carries it.
type RequestKind uint8

// The kinds of requests.
const (
	// FetchSpec fetches genesis and the chain's spec into Response.Spec.
	FetchSpec RequestKind = iota
	// FetchHealth fetches the sync status into Response.Health.
	FetchHealth
	// ProbeRoot requests the attester duties of Epoch for Registry's first index, and returns only Response.Root.
	ProbeRoot
	// LookUpValidators looks up Registry.GetLookupIDs(Recheck), and returns the result in Response.Registry.
	LookUpValidators
	// FetchDuties fetches Endpoint's duties of Epoch for Registry.GetIndices() into Response.Set.
	FetchDuties
)

func (k RequestKind) String() string {
	return [...]string{"spec", "health", "probe", "validators", "duties"}[k]
}

// Request is one attempt at one upstream. The state machine decides on retries and hedges.
type Request struct {
	ID       uint64
	Upstream int
	Kind     RequestKind

	Spec     *duty.ChainSpec
	Registry *dutyset.Registry
	Recheck  []duty.ValidatorIndex
	Endpoint dutyset.Endpoint
	Epoch    duty.Epoch
}

// Response completes a request.
type Response struct {
	RequestID uint64
	// Err is set if the request failed. Its text contains no credentials.
	Err error
	// StatusCode is the HTTP status of a failed request: 0 if no response arrived, 200 if its body was invalid.
	StatusCode int
	// RetryAfter is the delay that the upstream asked for.
	RetryAfter time.Duration

	Spec     *duty.ChainSpec
	Health   Health
	Root     duty.Root
	Registry *dutyset.Registry
	Set      *dutyset.Set
	// ProposerV1 is true if Set came from the v1 proposer endpoint, whose dependent root is R(epoch).
	ProposerV1 bool
}

// Health is an upstream's sync status.
type Health struct {
	HeadSlot duty.Slot
	// CurrentSlot is the head slot plus the sync distance.
	CurrentSlot duty.Slot
	// Syncing is true if the upstream is syncing or its head is optimistic.
	Syncing bool
	// ExecutionOffline is true if the upstream has lost its execution client.
	ExecutionOffline bool
	// Date is the response's Date header, or zero if that is missing or malformed.
	Date time.Time
}

// EventKind is a kind of stream event.
type EventKind uint8

// The kinds of stream events. Each connection attempt ends with exactly one StreamClosed.
const (
	StreamOpened EventKind = iota
	StreamClosed
	Head
	ChainReorg
)

// Event comes from an upstream's event stream.
type Event struct {
	Upstream int
	Kind     EventKind

	// Slot and Block describe the new head in Head and ChainReorg events.
	Slot  duty.Slot
	Block duty.Root
	// PreviousRoot is R(h-1) and CurrentRoot is R(h), where h is the epoch of a Head event's Slot.
	PreviousRoot, CurrentRoot duty.Root
	// Depth is the depth of a ChainReorg in slots.
	Depth uint64

	// Err and RetryAfter describe why the stream closed. The text of Err contains no credentials.
	Err        error
	RetryAfter time.Duration
}
