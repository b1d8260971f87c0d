package store

import (
	"encoding/binary"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// fenceLifetimeEpochs is how long after its LastEpoch a fence can be requested: recovery starts one epoch back, and
// a fence can bar duties in the epoch after its LastEpoch.
const fenceLifetimeEpochs = 2

// storeState is everything that commits make durable, except records.
type storeState struct {
	storeID uint64
	chain   record.ChainID
	// needsFence is true from a history loss until the next global fence.
	needsFence bool
	// fencedSegment is the number of the segment with the latest global fence. That fence covers whatever is
	// missing from earlier segments.
	fencedSegment uint64
	// prunedBefore is the slot after the highest one that was pruned.
	prunedBefore duty.Slot
	fences       []record.Fence
}

// checkpoint starts each segment's log, so that Open reads no earlier segment.
type checkpoint struct {
	storeState
	earlierSegments []segmentSummary
}

func hasGlobalFence(fences []record.Fence) bool {
	return slices.ContainsFunc(fences, func(fence record.Fence) bool { return fence.IsGlobal() })
}

// applyCommit advances the state by one frame of a log, after its sync or during recovery.
func (s *storeState) applyCommit(segmentNumber uint64, metadata *frameMetadata) {
	if metadata.checkpoint != nil {
		*s = metadata.checkpoint.storeState
	}
	if hasGlobalFence(metadata.fences) {
		s.needsFence, s.fencedSegment = false, segmentNumber
	}
	for index := range metadata.events {
		epoch := metadata.events[index].header.Epoch
		s.fences = slices.DeleteFunc(s.fences, func(fence record.Fence) bool {
			return epoch > fenceLifetimeEpochs && fence.LastEpoch < epoch-fenceLifetimeEpochs
		})
	}
	s.fences = append(s.fences, metadata.fences...)
}

func appendCheckpoint(buffer []byte, c *checkpoint) []byte {
	buffer = appendChain(binary.LittleEndian.AppendUint64(buffer, c.storeID), c.chain)
	buffer = appendUvarints(buffer, packFlags(c.needsFence), c.fencedSegment, uint64(c.prunedBefore))
	buffer = appendUvarints(appendFences(buffer, c.fences), uint64(len(c.earlierSegments)))
	for _, summary := range c.earlierSegments {
		buffer = appendUvarints(binary.LittleEndian.AppendUint64(buffer, summary.id),
			summary.number, uint64(summary.durableLength), uint64(summary.slots.first), uint64(summary.slots.last))
	}
	return buffer
}

func (d *decoder) readCheckpoint() *checkpoint {
	const minSummarySize = 12
	c := &checkpoint{storeState: storeState{storeID: d.readUint64(), chain: d.readChain()}}
	d.readFlags(&c.needsFence)
	c.fencedSegment, c.prunedBefore, c.fences = d.readUvarint(), duty.Slot(d.readUvarint()), d.readFences()
	c.earlierSegments = readList(d, minSummarySize, func(summary *segmentSummary) {
		*summary = segmentSummary{id: d.readUint64(), number: d.readUvarint(), durableLength: int64(d.readUvarint()),
			slots: slotRange{duty.Slot(d.readUvarint()), duty.Slot(d.readUvarint())}}
	})
	return c
}
