package dutyset

import (
	"cmp"
	"context"
	"hash/maphash"
	"math/bits"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/pacing"
)

// findPositions returns the position plus 1 of each validator that is confirmed, and 0 for the others.
func (m *members) findPositions(ctx context.Context, validators []duty.Validator) ([]uint32, error) {
	positions := make([]uint32, len(validators))
	err := findInColumn(ctx, len(m.indices), m.publicKeys.At, positions, func(listIndex int) (*duty.PublicKey, bool) {
		return &validators[listIndex].PublicKey, !validators[listIndex].PublicKey.IsZero()
	})
	if err != nil {
		return nil, err
	}
	getIndex := func(position int) *duty.ValidatorIndex { return &m.indices[position] }
	err = findInColumn(ctx, len(m.indices), getIndex, positions, func(listIndex int) (*duty.ValidatorIndex, bool) {
		return &validators[listIndex].Index, validators[listIndex].PublicKey.IsZero()
	})
	return positions, err
}

// findInColumn sets the elements of positions for which getName returns true. The count values of the column are
// unique.
//
// It joins through an open-addressing hash table, whose buckets hold the upper half of a hash and a position plus 1.
// Hashing, probing and comparing are separate passes, so that the processor overlaps each pass's cache misses.
// A binary search per public key took twice as long as parsing the list. See journal/list-changes.md.
func findInColumn[T comparable](
	ctx context.Context, count int, getValue func(position int) *T, positions []uint32,
	getName func(listIndex int) (*T, bool),
) error {
	if count == 0 {
		return nil
	}
	seed, entries := maphash.MakeSeed(), []uint64(nil)
	newEntry := func(name *T, number int) uint64 { return maphash.Comparable(seed, *name)<<32 | uint64(number) }
	err := pacing.ForEach(ctx, len(positions), func(listIndex int) {
		if name, isSelected := getName(listIndex); isSelected {
			if entries == nil {
				entries = make([]uint64, 0, len(positions)-listIndex)
			}
			entries = append(entries, newEntry(name, listIndex))
		}
	})
	if err != nil || len(entries) == 0 {
		return err
	}
	table := make([]uint64, 1<<bits.Len(uint(count+count/4)))
	mask := uint64(len(table) - 1)
	err = pacing.ForEach(ctx, count, func(position int) {
		entry := newEntry(getValue(position), position+1)
		bucket := entry >> 32
		for table[bucket&mask] != 0 {
			bucket++
		}
		table[bucket&mask] = entry
	})
	// findBucket returns the first bucket from start that is empty or has the hash of entry.
	findBucket := func(entry, start uint64) uint64 {
		for table[start&mask] != 0 && table[start&mask]>>32 != entry>>32 {
			start++
		}
		return start & mask
	}
	err = cmp.Or(err, pacing.ForEach(ctx, len(entries), func(number int) {
		entry := entries[number]
		positions[uint32(entry)] = uint32(table[findBucket(entry, entry>>32)])
	}))
	return cmp.Or(err, pacing.ForEach(ctx, len(entries), func(number int) {
		entry := entries[number]
		name, _ := getName(int(uint32(entry)))
		// The body runs only if two values have the same hash.
		for position, bucket := &positions[uint32(entry)], entry>>32; *position != 0 &&
			*getValue(int(*position) - 1) != *name; bucket++ {
			bucket = findBucket(entry, bucket)
			*position = uint32(table[bucket])
		}
	}))
}
