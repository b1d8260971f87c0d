package workload

import (
	"bytes"

	"bifrost.internal/dutyd/internal/sim/plan"
)

const (
	// eventHeaderSize and dutySize are upper estimates of encoded sizes. dutySize allows for a slot above the mean.
	eventHeaderSize = 2 << 10
	dutySize        = 400
	// dataBufferCount is the number of events that a subscriber normally receives at one instant.
	dataBufferCount = 2
)

// frameBuffers holds one subscriber's memory, which is resident before the first event. An allocation or a page
// fault between two reads would count as the operator's lag. See journal/simultaneous-firing.md.
type frameBuffers struct {
	readBuffer  []byte
	dataBuffers chan []byte
}

func newFrameBuffers(eventSize int) frameBuffers {
	// Unlike make, Repeat writes to every page.
	allocateBuffer := func(size int) []byte { return bytes.Repeat([]byte{' '}, size) }
	buffers := frameBuffers{allocateBuffer(dataBufferCount * eventSize), make(chan []byte, dataBufferCount)}
	for range dataBufferCount {
		buffers.releaseData(allocateBuffer(eventSize))
	}
	return buffers
}

// estimateEventSize returns the expected size of the subscriber's largest event. Buffers grow for a larger one.
func estimateEventSize(p *plan.Plan, subscriber *plan.Subscriber) int {
	validatorCount := p.Operators[subscriber.Operator].ValidatorCount
	if subscriber.Cluster != plan.AllClusters {
		validatorCount = p.Clusters[subscriber.Cluster].ValidatorCount
	}
	config := p.Scenario
	attesterCount := validatorCount / int(config.Chain.SlotsPerEpoch)
	syncMemberCount := validatorCount * int(config.Chain.SyncCommitteeSize) / config.Topology.ValidatorCount
	return eventHeaderSize + max(attesterCount, syncMemberCount)*dutySize
}

// copyData returns a copy of data, in a released buffer if there is one.
func (b frameBuffers) copyData(data []byte) []byte {
	select {
	case buffer := <-b.dataBuffers:
		return append(buffer[:0], data...)
	default:
		return bytes.Clone(data)
	}
}

// releaseData lets copyData overwrite data. It is safe to call concurrently with copyData.
func (b frameBuffers) releaseData(data []byte) {
	if cap(data) < len(b.readBuffer)/dataBufferCount {
		return
	}
	select {
	case b.dataBuffers <- data:
	default:
	}
}
