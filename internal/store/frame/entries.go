package frame

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/internal/store/codec"
)

// The kinds of entries. The numbers are stored.
const (
	checkpointEntry    = 1
	segmentEntry       = 2
	fenceEntry         = 3
	lockEntry          = 4
	listEntry          = 5
	earliestEntry      = 6
	eventEntry         = 7
	contentsEntry      = 8
	fencedSegmentEntry = 9
	unreportedEntry    = 10
	completeEntry      = 11
	completeRangeEntry = 12
	assignmentsEntry   = 13
)

// An event's entry has from typicalEventSize to typicalBodySize bytes.
const typicalEventSize, typicalBodySize = 110, 192

// AppendMetadata appends a metadata block. Its length does not depend on the offsets of rows.
func AppendMetadata(buffer []byte, metadata *Metadata) []byte {
	start := len(buffer)
	if metadata.Checkpoint != nil {
		buffer = codec.AppendEntry(buffer, checkpointEntry, encodeCheckpoint(metadata.Checkpoint))
	}
	buffer = appendChanges(buffer, &metadata.Changes)
	body := make([]byte, 0, typicalBodySize)
	for index := range metadata.Events {
		buffer = codec.AppendEntry(buffer, eventEntry, appendEvent(body, &metadata.Events[index]))
	}
	return codec.AppendChecksum(codec.AppendEntry(buffer, contentsEntry, appendContents(body, &metadata.Contents)), start)
}

// DecodeMetadata decodes a metadata block.
func DecodeMetadata(block []byte) (metadata Metadata, err error) {
	d := codec.NewBlockDecoder(block)
	for kind, body := range d.ReadEntries() {
		switch kind {
		case checkpointEntry:
			metadata.Checkpoint = readCheckpoint(body)
		case eventEntry:
			if metadata.Events == nil {
				metadata.Events = make([]Event, 0, len(block)/typicalEventSize)
			}
			metadata.Events = append(metadata.Events, readEvent(body))
		case contentsEntry:
			metadata.Contents = readContents(body)
		default:
			metadata.readEntry(kind, body)
		}
	}
	return metadata, d.GetError()
}

func encodeCheckpoint(c *Checkpoint) []byte {
	body := binary.AppendVarint(append(codec.AppendUint64s(nil, c.StoreID), c.Chain.GenesisValidatorsRoot[:]...),
		c.Chain.GenesisUnixSeconds)
	body = codec.AppendUvarints(body, codec.PackFlags(c.NeedsFence), c.FencedSegment, uint64(c.PrunedBefore),
		uint64(c.ListOrigin))
	var summary []byte
	for _, s := range c.EarlierSegments {
		summary = codec.AppendUvarints(codec.AppendUint64s(summary[:0], s.FileID), s.Number, uint64(s.DurableLength),
			uint64(s.Slots.First), uint64(s.Slots.Last))
		summary = appendContents(summary, &s.Contents)
		body = codec.AppendEntry(body, segmentEntry, summary)
	}
	return appendChanges(body, &c.Changes)
}

func readCheckpoint(d *codec.Decoder) *Checkpoint {
	c := &Checkpoint{State: State{StoreID: d.ReadUint64()}}
	d.ReadBytes(c.Chain.GenesisValidatorsRoot[:])
	c.Chain.GenesisUnixSeconds = d.ReadVarint()
	d.ReadFlags(&c.NeedsFence)
	d.ReadUvarint() // A writer without fencedSegmentEntry also advanced this field for fences that do not cover a gap.
	c.PrunedBefore, c.ListOrigin = duty.Slot(d.ReadUvarint()), stored.ListOrigin(d.ReadUvarint())
	for kind, body := range d.ReadEntries() {
		if kind != segmentEntry {
			c.readEntry(kind, body)
			continue
		}
		c.EarlierSegments = append(c.EarlierSegments, SegmentSummary{FileID: body.ReadUint64(), Number: body.ReadUvarint(),
			DurableLength: int64(body.ReadUvarint()),
			Slots:         SlotRange{duty.Slot(body.ReadUvarint()), duty.Slot(body.ReadUvarint())},
			Contents:      readContents(body)})
	}
	return c
}

func appendContents(buffer []byte, c *Contents) []byte {
	buffer = codec.AppendUvarints(buffer, c.EventMask, codec.PackFlags(c.HasInlineNames), uint64(len(c.KeyTables)))
	return codec.AppendUint64s(buffer, c.KeyTables...)
}

func readContents(d *codec.Decoder) Contents {
	contents := Contents{EventMask: d.ReadUvarint()}
	d.ReadFlags(&contents.HasInlineNames)
	contents.KeyTables = codec.ReadList(d, 8, func(id *uint64) { *id = d.ReadUint64() })
	return contents
}

func appendChanges(buffer []byte, c *Changes) []byte {
	for index := range c.Fences {
		buffer = codec.AppendEntry(buffer, fenceEntry, EncodeFence(&c.Fences[index]))
	}
	for _, lock := range c.Locks {
		body := codec.AppendUvarints(appendLockID(nil, lock.LockID), codec.PackFlags(lock.IsConfirmed))
		buffer = codec.AppendEntry(buffer, lockEntry, append(body, lock.Root[:]...))
	}
	if c.List != 0 {
		buffer = codec.AppendEntry(buffer, listEntry, codec.AppendUint64s(nil, uint64(c.List)))
	}
	if !c.Earliest.IsZero() {
		buffer = codec.AppendEntry(buffer, earliestEntry, codec.AppendTimes(nil, c.Earliest))
	}
	if !c.UnreportedSince.IsZero() {
		buffer = codec.AppendEntry(buffer, unreportedEntry, codec.AppendTimes(nil, c.UnreportedSince))
	}
	if !c.CompleteSince.IsZero() {
		buffer = codec.AppendEntry(buffer, completeEntry, codec.AppendTimes(nil, c.CompleteSince))
	}
	for _, r := range c.CompleteRanges {
		buffer = codec.AppendEntry(buffer, completeRangeEntry, codec.AppendTimes(nil, r.Start, r.End))
	}
	if c.FencedSegment != 0 {
		buffer = codec.AppendEntry(buffer, fencedSegmentEntry, codec.AppendUvarints(nil, c.FencedSegment))
	}
	for _, slot := range slices.Sorted(maps.Keys(c.AssignmentLengths)) {
		body := codec.AppendUvarints(nil, uint64(slot), uint64(c.AssignmentLengths[slot]))
		buffer = codec.AppendEntry(buffer, assignmentsEntry, body)
	}
	return buffer
}

// readEntry ignores an unknown kind.
func (c *Changes) readEntry(kind uint64, d *codec.Decoder) {
	switch kind {
	case fenceEntry:
		c.Fences = append(c.Fences, ReadFence(d))
	case lockEntry:
		lock := record.Lock{LockID: readLockID(d)}
		d.ReadFlags(&lock.IsConfirmed)
		if !d.IsAtEnd() {
			d.ReadBytes(lock.Root[:])
		}
		c.Locks = append(c.Locks, lock)
	case listEntry:
		c.List = record.ListID(d.ReadUint64())
	case earliestEntry:
		d.ReadTimes(&c.Earliest)
	case unreportedEntry:
		d.ReadTimes(&c.UnreportedSince)
	case completeEntry:
		d.ReadTimes(&c.CompleteSince)
	case completeRangeEntry:
		var r record.TimeRange
		d.ReadTimes(&r.Start, &r.End)
		c.CompleteRanges = append(c.CompleteRanges, r)
	case fencedSegmentEntry:
		c.FencedSegment = d.ReadUvarint()
	case assignmentsEntry:
		if c.AssignmentLengths == nil {
			c.AssignmentLengths = map[duty.Slot]int64{}
		}
		slot := duty.Slot(d.ReadUvarint())
		c.AssignmentLengths[slot] = int64(d.ReadUvarint())
	}
}

func appendLockID(buffer []byte, id record.LockID) []byte {
	return binary.AppendVarint(append(codec.AppendUvarints(buffer, uint64(id.Epoch)), id.Set[:]...), int64(id.Offset))
}

func readLockID(d *codec.Decoder) record.LockID {
	id := record.LockID{Epoch: duty.Epoch(d.ReadUvarint())}
	d.ReadBytes(id.Set[:])
	id.Offset = time.Duration(d.ReadVarint())
	return id
}

// EncodeFence returns the body of a fence entry.
func EncodeFence(fence *record.Fence) []byte {
	hasRoot := !fence.PermittedRoot.IsZero()
	flags := codec.PackFlags(fence.IsDueOnly, fence.PermitsAnyRoot, hasRoot, fence.IsHandover, fence.IgnoresDates)
	body := codec.AppendTimes(nil, fence.DueBefore)
	body = codec.AppendUvarints(body, uint64(fence.LastEpoch), flags, fence.Clock.BootID, uint64(fence.Clock.ClockID),
		uint64(fence.Clock.Counter))
	body = appendPublicKeys(codec.AppendDeltas(appendLockID(body, fence.Exemption), fence.Indices), fence.PublicKeys)
	body = codec.AppendUvarints(body, uint64(fence.FirstSlot))
	if hasRoot {
		body = append(body, fence.PermittedRoot[:]...)
	}
	return body
}

// ReadFence decodes the result of EncodeFence.
func ReadFence(d *codec.Decoder) (fence record.Fence) {
	d.ReadTimes(&fence.DueBefore)
	fence.LastEpoch = duty.Epoch(d.ReadUvarint())
	var hasRoot bool
	d.ReadFlags(&fence.IsDueOnly, &fence.PermitsAnyRoot, &hasRoot, &fence.IsHandover, &fence.IgnoresDates)
	fence.Clock = record.FenceClock{
		BootID: d.ReadUvarint(), ClockID: int64(d.ReadUvarint()), Counter: time.Duration(d.ReadUvarint()),
	}
	fence.Exemption, fence.Indices, fence.PublicKeys = readLockID(
		d,
	), codec.ReadDeltas[duty.ValidatorIndex](
		d,
	), readPublicKeys(
		d,
	)
	if !d.IsAtEnd() {
		fence.FirstSlot = duty.Slot(d.ReadUvarint())
	}
	if hasRoot {
		d.ReadBytes(fence.PermittedRoot[:])
	}
	return fence
}

func appendPublicKeys(buffer []byte, publicKeys []duty.PublicKey) []byte {
	// Repeated growth would delay a shutdown by over 70 ms with 400,000 public keys.
	buffer = slices.Grow(codec.AppendUvarints(buffer, uint64(len(publicKeys))), len(publicKeys)*len(duty.PublicKey{}))
	for index := range publicKeys {
		buffer = append(buffer, publicKeys[index][:]...)
	}
	return buffer
}

func readPublicKeys(d *codec.Decoder) []duty.PublicKey {
	return codec.ReadList(d, len(duty.PublicKey{}), func(publicKey *duty.PublicKey) { d.ReadBytes(publicKey[:]) })
}

func appendEvent(buffer []byte, e *Event) []byte {
	h := &e.Header
	flags := codec.PackFlags(e.IsOutcome, e.IsAhead, h.Late, h.Verified, h.Voided, h.Kind == duty.SlotEvent)
	buffer = codec.AppendUvarints(buffer, uint64(h.ID.Slot), h.ID.Incarnation, uint64(h.ID.Sequence), uint64(h.Epoch),
		uint64(h.Type), flags,
		uint64(e.SavedAs.Slot), e.SavedAs.Incarnation, uint64(e.SavedAs.Sequence))
	buffer = codec.AppendString(codec.AppendString(buffer, h.Status), h.Reason)
	buffer = codec.AppendTimes(buffer, h.SlotStart, h.SlotEnd, h.Deadline, h.DueAt, h.FiredAt, h.ClockEarliest,
		h.ClockLatest)
	buffer = append(binary.AppendVarint(buffer, int64(h.SyncDuration)), h.DependentRoot[:]...)
	buffer = codec.AppendUvarints(codec.AppendUint64s(buffer, uint64(e.Rows.Offset)), uint64(e.Rows.ValidatorLength),
		uint64(e.Rows.DetailLength))
	if len(e.UnresolvedClusters) > 0 {
		buffer = codec.AppendUvarints(buffer, uint64(len(e.UnresolvedClusters)))
		for _, cluster := range e.UnresolvedClusters {
			buffer = codec.AppendUint64s(buffer, uint64(cluster))
		}
	}
	return buffer
}

func readEventID(d *codec.Decoder) duty.EventID {
	return duty.EventID{Slot: duty.Slot(d.ReadUvarint()), Incarnation: d.ReadUvarint(), Sequence: uint32(d.ReadUvarint())}
}

func readEvent(d *codec.Decoder) (e Event) {
	h := &e.Header
	h.ID, h.Epoch, h.Type, h.Kind = readEventID(d), duty.Epoch(d.ReadUvarint()), duty.Type(d.ReadUvarint()), duty.DutyEvent
	d.RequireCondition(h.Type < duty.TypeCount)
	var isSlotEvent bool
	d.ReadFlags(&e.IsOutcome, &e.IsAhead, &h.Late, &h.Verified, &h.Voided, &isSlotEvent)
	if isSlotEvent {
		h.Kind = duty.SlotEvent
	}
	h.Slot, e.SavedAs, h.Status, h.Reason = h.ID.Slot, readEventID(
		d,
	), duty.Status(
		d.ReadString(),
	), duty.Reason(
		d.ReadString(),
	)
	d.ReadTimes(&h.SlotStart, &h.SlotEnd, &h.Deadline, &h.DueAt, &h.FiredAt, &h.ClockEarliest, &h.ClockLatest)
	h.SyncDuration = time.Duration(d.ReadVarint())
	d.ReadBytes(h.DependentRoot[:])
	e.Rows = RowsLocation{int64(d.ReadUint64()), int64(d.ReadUvarint()), int64(d.ReadUvarint())}
	if !d.IsAtEnd() {
		e.UnresolvedClusters = codec.ReadList(d, 8, func(cluster *record.ClusterKey) {
			*cluster = record.ClusterKey(d.ReadUint64())
		})
	}
	return e
}
