package exchange

import (
	"time"

	"bifrost.internal/dutyd/duty"
)

// Subscription is one connection attempt to an upstream's event stream.
type Subscription struct {
	Upstream int
	// IsFallback selects the topic head_v2 instead of head. Both are never listed together: Prysm rejects a
	// subscription with one unknown topic.
	IsFallback bool
	// JoinsTopics names the topics in one parameter, for a server that reads only the first.
	JoinsTopics bool
}

// EventKind is a kind of stream event.
type EventKind uint8

// The kinds of stream events. A subscription has at most one StreamOpened, and ends with exactly one StreamClosed.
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

	// Slot, Block and IsOptimistic describe the new head in Head and ChainReorg events. A Head can repeat the last one.
	Slot         duty.Slot
	Block        duty.Root
	IsOptimistic bool
	// PreviousRoot is R(h-1) and CurrentRoot is R(h), where h is the epoch of a Head event's Slot. Zero means unknown.
	PreviousRoot, CurrentRoot duty.Root
	// OldHead is the head that a ChainReorg replaces, or zero if the upstream omits it. Depth is its depth in slots.
	OldHead duty.Root
	Depth   uint64

	// Err, StatusCode and RetryAfter describe why the stream closed, as in Response.
	Err        error
	StatusCode int
	RetryAfter time.Duration
}
