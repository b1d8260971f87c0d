package dutyset

import (
	"math/bits"
	"sync"

	"bifrost.internal/dutyd/duty"
)

// indexDirectory narrows the search for a validator index to one bucket of equal high bits. It takes at most 4 bytes
// per validator, and is built by its first use. See journal/beacon-api.md.
type indexDirectory struct {
	once  sync.Once
	shift int
	// starts holds the position at which each bucket's search begins. It then covers bucketLength positions.
	starts       []uint32
	bucketLength int
}

func (d *indexDirectory) build(sorted []duty.ValidatorIndex) {
	lastOffset := uint64(sorted[len(sorted)-1] - sorted[0])
	d.shift = bits.Len64(lastOffset / uint64(len(sorted)))
	d.starts = make([]uint32, lastOffset>>d.shift+1)
	for _, index := range sorted {
		d.starts[(index-sorted[0])>>d.shift]++
	}
	position := uint32(0)
	for bucket, length := range d.starts {
		d.starts[bucket] = position
		position += length
		d.bucketLength = max(d.bucketLength, int(length))
	}
	for bucket, start := range d.starts {
		d.starts[bucket] = min(start, uint32(len(sorted)-d.bucketLength))
	}
}

// searchBatch sets the position of each index of batch, or any valid position if it is absent. There must be a member.
// The binary searches advance together and have no branch, so that neither a cache miss nor a misprediction stalls
// them.
func (m *members) searchBatch(batch []duty.ValidatorIndex, positions *[BatchLength]int) {
	d, sorted := &m.directory, m.indices
	d.once.Do(func() { d.build(sorted) })
	for number, index := range batch {
		positions[number] = int(d.starts[min(uint64(index-sorted[0])>>d.shift, uint64(len(d.starts)-1))])
	}
	for length := d.bucketLength; length > 1; length -= length / 2 {
		for number, index := range batch {
			_, isBelow := bits.Sub64(uint64(index), uint64(sorted[positions[number]+length/2]), 0)
			positions[number] += length / 2 & (int(isBelow) - 1)
		}
	}
}
