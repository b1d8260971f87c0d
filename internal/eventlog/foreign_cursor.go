package eventlog

import (
	"fmt"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
)

// A node and a gateway give one duty different IDs, and can fire an attestation in different slots of its epoch. So a
// signer whose cursor is from the other kind of process cannot skip what it has performed. It gets no event until those
// duties have expired, because the first one would replace that cursor.

// maxGatewayIncarnation bounds EventID.Incarnation at a gateway, where that is a validator's index, a digest of 48 bits
// or a time in milliseconds. At a node it is a time in nanoseconds, or above.
const maxGatewayIncarnation = 1 << 48

// NewGatewaySlotID returns the ID of a slot event of the gateway process that has started at startedAt.
func NewGatewaySlotID(slot duty.Slot, startedAt time.Time) duty.EventID {
	return duty.EventID{Slot: slot, Incarnation: uint64(max(startedAt.UnixMilli(), 1))}
}

// SetReplicaGenerations names the processes of a gateway's replicas. The caller must not modify generations afterwards.
func (l *Log) SetReplicaGenerations(generations []uint64) { l.replicaGenerations.Store(&generations) }

// isForeignID is false at a gateway for the slot event of another node process than its replicas', because a gateway of
// release 0.4.0 has such IDs too.
func (l *Log) isForeignID(id duty.EventID, current *snapshot) bool {
	if l.isPerValidator {
		generations := l.replicaGenerations.Load()
		isOfReplica := generations != nil && slices.Contains(*generations, id.Incarnation)
		return id.Incarnation > maxGatewayIncarnation && (id.Sequence > 0 || isOfReplica)
	}
	return id.Incarnation <= maxGatewayIncarnation && current.processGeneration > maxGatewayIncarnation
}

// checkRequestedCursor fails while the subscriber can get a fired duty that it has had under another ID.
func (c *Cursor) checkRequestedCursor(current *snapshot) error {
	id := c.requested.lastID
	if id.IsZero() || !c.log.isForeignID(id, current) || c.lastSlot < current.headSlot {
		return nil
	}
	firstSafeSlot := id.Slot + 1
	if c.filter.matchesType(duty.Attester) {
		firstSafeSlot = current.spec.FirstSlot(current.spec.EpochOf(id.Slot) + 1)
	}
	if current.headSlot >= firstSafeSlot {
		return nil
	}
	return fmt.Errorf("%w: a switch between a node and a gateway can repeat duties, so cursor %s is refused until slot %d",
		duty.ErrUnavailable, id, firstSafeSlot)
}
