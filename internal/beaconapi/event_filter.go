package beaconapi

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"slices"

	"github.com/tmaxmax/go-sse"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/beaconhttp"
	"bifrost.internal/dutyd/upstream"
)

const (
	// headHistoryLength bounds the pending head events and the remembered heads.
	headHistoryLength = 128
	// senderGenerationSize is the least number of events among which a duplicate is found. Mainnet has 32,000
	// attestations in a slot.
	senderGenerationSize = 1 << 16
)

// eventFilter merges the streams of several upstreams into one. An event that announces a head passes once, when that
// block is the winning head. The snapshot has then dropped the duties that the block orphans, so a client that reacts
// to the event cannot get them. Any other event passes from the first upstream of the winning branch that sends it.
type eventFilter struct {
	pending []headEvent
	// heads holds the last winning heads, newest last.
	heads []duty.Root
	// released holds the kinds of the events that have passed for the newest head.
	released []headEventKind
	// senders maps the digest of a recent event to the upstream that has sent it first.
	senders, olderSenders map[[sha256.Size]byte]*beaconhttp.Client
}

type headEvent struct {
	*sse.Event
	kind           headEventKind
	block, oldHead duty.Root
}

// headEventKind distinguishes the events that one upstream can send for one block.
type headEventKind struct {
	topic, payloadStatus string
	isOptimistic         bool
}

// headFields holds the members of head, head_v2 and chain_reorg events.
type headFields struct {
	Block         duty.Root   `json:"block"`
	NewHead       duty.Root   `json:"new_head_block"`
	OldHead       duty.Root   `json:"old_head_block"`
	PayloadStatus string      `json:"payload_status"`
	IsOptimistic  bool        `json:"execution_optimistic"`
	Data          *headFields `json:"data"`
}

// forwardOrBufferEvent reports whether event passes now. It keeps one that announces a head for releaseHeadEvents.
func (f *eventFilter) forwardOrBufferEvent(sender *beaconhttp.Client, event *sse.Event, isOnWinningBranch bool) bool {
	switch upstream.Topic(event.Type) {
	case upstream.HeadTopic, upstream.HeadV2Topic, upstream.ChainReorgTopic:
		fields := &headFields{}
		if json.Unmarshal([]byte(event.Data), fields) == nil {
			fields = cmp.Or(fields.Data, fields)
			kind := headEventKind{event.Type, fields.PayloadStatus, fields.IsOptimistic}
			block := cmp.Or(fields.Block, fields.NewHead)
			f.pending = appendBounded(f.pending, headEvent{event, kind, block, fields.OldHead})
		}
		return false
	}
	return isOnWinningBranch && f.isFirstSender(sender, event)
}

// isFirstSender compares JSON values, because servers order an object's members differently.
func (f *eventFilter) isFirstSender(sender *beaconhttp.Client, event *sse.Event) bool {
	var value any
	if json.Unmarshal([]byte(event.Data), &value) != nil {
		return false
	}
	canonical, _ := json.Marshal([]any{event.Type, value}) // A decoded value always encodes.
	digest := sha256.Sum256(canonical)
	if f.senders == nil || len(f.senders) >= senderGenerationSize {
		f.olderSenders = f.senders
		f.senders = map[[sha256.Size]byte]*beaconhttp.Client{}
	}
	f.senders[digest] = cmp.Or(f.senders[digest], f.olderSenders[digest], sender)
	return f.senders[digest] == sender
}

// releaseHeadEvents returns the pending events of the winning head, which is zero while there is none.
func (f *eventFilter) releaseHeadEvents(head duty.Root) (events []*sse.Event) {
	if head.IsZero() {
		return nil
	}
	if len(f.heads) == 0 || f.heads[len(f.heads)-1] != head {
		f.heads = appendBounded(f.heads, head)
		f.released = f.released[:0]
	}
	f.pending = slices.DeleteFunc(f.pending, func(event headEvent) bool {
		// An upstream that returns from a losing branch reports a reorg that the clients have not had.
		isFromWinningBranch := event.oldHead.IsZero() || slices.Contains(f.heads, event.oldHead)
		if event.block == head && isFromWinningBranch && !slices.Contains(f.released, event.kind) {
			events = append(events, event.Event)
			f.released = appendBounded(f.released, event.kind)
		}
		return event.block == head
	})
	return events
}

func appendBounded[T any](history []T, element T) []T {
	return append(history[max(len(history)+1-headHistoryLength, 0):], element)
}
