package beaconapi

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"slices"
	"time"

	"github.com/tmaxmax/go-sse"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/beaconhttp"
	"bifrost.internal/dutyd/upstream"
)

const (
	// headHistoryLength bounds the pending events, and the remembered heads and reorgs.
	headHistoryLength = 128
	// senderGenerationSize is the least number of events among which a duplicate is found. Mainnet has 32,000
	// attestations in a slot.
	senderGenerationSize = 1 << 16
)

// eventFilter merges the streams of several upstreams into one, so that a client that reacts to an event gets its
// object.
//
//   - A head passes once, when its block is the winning head. The snapshot has then dropped the duties that it orphans.
//   - A chain_reorg passes once, when its block or its sender's later head is the winning head.
//   - A block or a payload passes once the upstream that gets the reads has sent it, or the winning head includes it.
//   - An optimistic event does not pass beside an upstream with a verified head.
//   - Any other event passes from the first upstream of the winning branch that sends it.
type eventFilter struct {
	pendingHeads, pendingObjects []*relayedEvent
	// head is the winning head, and released holds the kinds of its events that have passed.
	head     duty.Root
	released []headEventKind
	// isHeadRepeated is true if head had been on the winning branch before it became the head.
	isHeadRepeated bool
	// headSince is when it became the head.
	headSince time.Time
	// lastHeadSlot is the slot of the last head event that has passed.
	lastHeadSlot duty.Slot
	// winningBlocks holds the last blocks that have been on the winning branch.
	winningBlocks []duty.Root
	reorgs        []*relayedReorg
	// senders maps the digest of a recent event to the upstream that has sent it first.
	senders, olderSenders map[[sha256.Size]byte]*beaconhttp.Client
}

// filterState is what the filter needs to know of the upstreams.
type filterState struct {
	*View
	// reader is the upstream that gets a read first, or nil.
	reader *beaconhttp.Client
	// verified holds the healthy upstreams whose last head was not optimistic.
	verified []*beaconhttp.Client
}

type relayedEvent struct {
	*sse.Event
	eventFields
	sender *beaconhttp.Client
	// isOutvoted is true if sender has been off the winning branch while the event was pending.
	isOutvoted bool
	// isReverted is true if sender has itself left a later head for this block.
	isReverted bool
}

// eventFields holds the members of the events that the filter can hold.
type eventFields struct {
	Slot          duty.Slot    `json:"slot"`
	Block         duty.Root    `json:"block"`
	NewHead       duty.Root    `json:"new_head_block"`
	OldHead       duty.Root    `json:"old_head_block"`
	PayloadStatus string       `json:"payload_status"`
	IsOptimistic  bool         `json:"execution_optimistic"`
	Data          *eventFields `json:"data"`
}

// headEventKind distinguishes the events that one upstream can send for one block.
type headEventKind struct {
	topic, payloadStatus string
	isOptimistic         bool
}

// relayedReorg is a chain_reorg that has passed. senders holds the upstreams that have reported it.
type relayedReorg struct {
	block   duty.Root
	senders []*beaconhttp.Client
}

var (
	headTopics   = []string{string(upstream.HeadTopic), string(upstream.HeadV2Topic), string(upstream.ChainReorgTopic)}
	objectTopics = []string{"block", "execution_payload", "execution_payload_available", "finalized_checkpoint"}
)

// parseEvent returns nil for an event whose members the filter needs and cannot read.
func parseEvent(sender *beaconhttp.Client, event *sse.Event) *relayedEvent {
	e := &relayedEvent{Event: event, sender: sender}
	if !slices.Contains(headTopics, e.Type) && !slices.Contains(objectTopics, e.Type) {
		return e
	}
	fields := &eventFields{}
	if json.Unmarshal([]byte(event.Data), fields) != nil && slices.Contains(headTopics, e.Type) {
		return nil
	}
	e.eventFields = *cmp.Or(fields.Data, fields)
	e.Block = cmp.Or(e.Block, e.NewHead)
	return e
}

func (e *relayedEvent) isReorg() bool { return e.Type == string(upstream.ChainReorgTopic) }

func (s *filterState) isOverruled(e *relayedEvent) bool {
	return e.IsOptimistic && slices.ContainsFunc(s.verified, func(c *beaconhttp.Client) bool { return c != e.sender })
}

// forwardOrBufferEvent reports whether e passes now. It can keep it for releaseEvents.
func (f *eventFilter) forwardOrBufferEvent(e *relayedEvent, view *View) bool {
	switch {
	case slices.Contains(headTopics, e.Type):
		f.pendingHeads = appendBounded(f.pendingHeads, e)
	case !view.isOnWinningBranch(e.sender):
	case slices.Contains(objectTopics, e.Type):
		f.pendingObjects = appendBounded(f.pendingObjects, e)
	default:
		return f.isFirstSender(e)
	}
	return false
}

// isFirstSender compares JSON values, because servers order an object's members differently.
func (f *eventFilter) isFirstSender(e *relayedEvent) bool {
	var value any
	if json.Unmarshal([]byte(e.Event.Data), &value) != nil {
		return false
	}
	canonical, _ := json.Marshal([]any{e.Type, value}) // A decoded value always encodes.
	digest := sha256.Sum256(canonical)
	if f.senders == nil || len(f.senders) >= senderGenerationSize {
		f.olderSenders = f.senders
		f.senders = map[[sha256.Size]byte]*beaconhttp.Client{}
	}
	f.senders[digest] = cmp.Or(f.senders[digest], f.olderSenders[digest], e.sender)
	return f.senders[digest] == e.sender
}

// releaseEvents returns the pending events that pass in s.
func (f *eventFilter) releaseEvents(s *filterState) (events []*relayedEvent) {
	f.pendingObjects = slices.DeleteFunc(f.pendingObjects, func(e *relayedEvent) bool {
		isInHead := e.Slot < s.Head.Slot || (e.Type == "block" && e.Block == s.Head.Root)
		isDue := e.sender == s.reader || isInHead
		if isDue && !s.isOverruled(e) && f.isFirstSender(e) {
			events = append(events, e)
		}
		return isDue
	})
	if s.Head.Root.IsZero() {
		return events
	}
	if f.head != s.Head.Root {
		f.head = s.Head.Root
		f.released = f.released[:0]
		f.headSince = time.Now()
		f.isHeadRepeated = slices.Contains(f.winningBlocks, f.head)
		f.winningBlocks = appendBounded(f.winningBlocks, f.head)
	}
	for _, e := range f.pendingHeads {
		e.isOutvoted = e.isOutvoted || !s.isOnWinningBranch(e.sender)
	}
	for {
		index := slices.IndexFunc(f.pendingHeads, func(e *relayedEvent) bool { return f.canPass(e, s) })
		if index < 0 {
			return events
		}
		events = f.appendBranchEvents(events, f.takeSenderEvents(index))
	}
}

// isOldHead is true for a block of an earlier slot than the last relayed one, at which its sender has only arrived late.
// The vote falls back to such a block while the other upstreams differ, or are between a chain_reorg and its head.
func (f *eventFilter) isOldHead(e *relayedEvent, s *filterState) bool {
	if e.Slot >= f.lastHeadSlot || e.isReverted {
		return false
	}
	return f.isHeadRepeated || s.Spec == nil || time.Since(f.headSince) < s.getHedgeDelay()
}

// canPass lets only the reader announce that the winning head has gained its payload.
func (f *eventFilter) canPass(e *relayedEvent, s *filterState) bool {
	isUpdate := slices.ContainsFunc(f.released, func(kind headEventKind) bool {
		return kind.topic == e.Type && kind.payloadStatus != e.PayloadStatus
	})
	return e.Block == f.head && !f.isOldHead(e, s) && !s.isOverruled(e) && (!isUpdate || e.sender == s.reader)
}

// takeSenderEvents removes the pending event at lastIndex, and the earlier ones of its sender.
func (f *eventFilter) takeSenderEvents(lastIndex int) (taken []*relayedEvent) {
	for _, e := range f.pendingHeads[:lastIndex+1] {
		if e.sender == f.pendingHeads[lastIndex].sender {
			taken = append(taken, e)
		}
	}
	f.pendingHeads = slices.DeleteFunc(f.pendingHeads, func(e *relayedEvent) bool { return slices.Contains(taken, e) })
	return taken
}

// appendBranchEvents appends those of one sender's events that pass. The last of branch names the winning head, so the
// last chain_reorg has led to it.
func (f *eventFilter) appendBranchEvents(events, branch []*relayedEvent) []*relayedEvent {
	for index, e := range branch {
		kind := headEventKind{e.Type, e.PayloadStatus, e.IsOptimistic}
		switch {
		case e.isReorg():
			isWinning := !e.isOutvoted || !slices.ContainsFunc(branch[index+1:], (*relayedEvent).isReorg)
			if isWinning && f.addReorg(e) {
				events = append(events, e)
			}
		case index == len(branch)-1 && !slices.Contains(f.released, kind):
			events = append(events, e)
			f.lastHeadSlot = e.Slot
			f.released = appendBounded(f.released, kind)
			kind.isOptimistic = true // That is no news after a verified event.
			f.released = appendBounded(f.released, kind)
		}
		if !e.isOutvoted && !slices.Contains(f.winningBlocks, e.Block) {
			f.winningBlocks = appendBounded(f.winningBlocks, e.Block)
		}
	}
	return events
}

// addReorg reports whether e is new to the clients. An upstream that returns from a losing branch reports a reorg that
// they have not had.
func (f *eventFilter) addReorg(e *relayedEvent) bool {
	if !e.OldHead.IsZero() && !slices.Contains(f.winningBlocks, e.OldHead) {
		return false
	}
	for _, reorg := range f.reorgs {
		if reorg.block == e.Block && !slices.Contains(reorg.senders, e.sender) {
			reorg.senders = append(reorg.senders, e.sender)
			return false
		}
	}
	f.reorgs = appendBounded(f.reorgs, &relayedReorg{e.Block, []*beaconhttp.Client{e.sender}})
	return true
}

func appendBounded[T any](history []T, element T) []T {
	return append(history[max(len(history)+1-headHistoryLength, 0):], element)
}
