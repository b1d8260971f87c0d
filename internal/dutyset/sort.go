package dutyset

import (
	"cmp"
	"context"
	"slices"

	"bifrost.internal/dutyd/internal/pacing"
)

// sortEntry holds the first 32 bits of a sort key, so that sorting rarely accesses the element at position.
type sortEntry struct{ prefix, position uint32 }

// sortEntries sorts order by prefix, then by comparePositions.
func sortEntries(ctx context.Context, order []sortEntry, comparePositions func(a, b uint32) int) error {
	err, comparisonCount := cmp.Or(ctx.Err(), sortByPrefix(ctx, order)), 0
	compareEntries := func(a, b sortEntry) int {
		if err != nil {
			// Once all entries compare equal, the sort ends in linear time.
			return 0
		}
		comparisonCount++
		err = pacing.YieldAt(ctx, comparisonCount)
		return comparePositions(a.position, b.position)
	}
	for start, end := 0, 1; end <= len(order) && err == nil; end++ {
		if end == len(order) || order[end].prefix != order[start].prefix {
			slices.SortFunc(order[start:end], compareEntries)
			start = end
		}
	}
	return err
}

// sortByPrefix is a radix sort with one pass per byte. The even number of passes leaves the result in order.
func sortByPrefix(ctx context.Context, order []sortEntry) error {
	source, target := order, make([]sortEntry, len(order))
	for shift := 0; shift < 32; shift += 8 {
		var offsets [256]int
		for _, entry := range source {
			offsets[byte(entry.prefix>>shift)]++
		}
		total := 0
		for digit, count := range offsets {
			offsets[digit], total = total, total+count
		}
		for rank, entry := range source {
			if err := pacing.YieldAt(ctx, rank); err != nil {
				return err
			}
			digit := byte(entry.prefix >> shift)
			target[offsets[digit]] = entry
			offsets[digit]++
		}
		source, target = target, source
	}
	return nil
}

// applyOrder moves the element at order[i].position to position i, in place. It overwrites order.
func applyOrder(ctx context.Context, order []sortEntry, swapPositions func(a, b uint32)) error {
	swapCount := 0
	for start := range uint32(len(order)) {
		target := start
		for source := order[target].position; source != start; source = order[target].position {
			swapPositions(target, source)
			order[target].position, target = target, source
			swapCount++
			if err := pacing.YieldAt(ctx, swapCount); err != nil {
				return err
			}
		}
		order[target].position = target
	}
	return nil
}
