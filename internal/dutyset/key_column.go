package dutyset

import (
	"iter"
	"slices"
	"sort"

	"bifrost.internal/dutyd/duty"
)

// minMeanRunLength bounds the runs that KeyColumn.At searches to about a thousand.
const minMeanRunLength = 1024

// KeyColumn is a sequence of public keys that shares runs of them with the columns that it derives from. Each duty set
// keeps the column of its request, so a copy per change of the list would multiply the largest part of the heap.
// The zero value is empty.
type KeyColumn struct {
	// first is the only run of a column that shares nothing.
	first []duty.PublicKey
	later []keyRun
	// sharedCount is the capacity of the arrays of other columns that the runs can refer to.
	sharedCount int
}

type keyRun struct {
	start int
	keys  []duty.PublicKey
}

// Len returns the number of keys.
func (c *KeyColumn) Len() int {
	if len(c.later) == 0 {
		return len(c.first)
	}
	last := &c.later[len(c.later)-1]
	return last.start + len(last.keys)
}

// At returns the key at position. The caller must not modify it.
func (c *KeyColumn) At(position int) *duty.PublicKey {
	if position < len(c.first) {
		return &c.first[position]
	}
	return &c.getRunFrom(position)[0]
}

// getRunFrom returns the keys from position to the end of its run, without further capacity.
func (c *KeyColumn) getRunFrom(position int) []duty.PublicKey {
	if position < len(c.first) {
		return slices.Clip(c.first[position:])
	}
	run := &c.later[sort.Search(len(c.later), func(index int) bool { return c.later[index].start > position })-1]
	return slices.Clip(run.keys[position-run.start:])
}

// ListRuns yields all keys in order. The caller must not modify them.
func (c *KeyColumn) ListRuns() iter.Seq[[]duty.PublicKey] {
	return func(yield func([]duty.PublicKey) bool) {
		isOpen := yield(c.first)
		for index := 0; isOpen && index < len(c.later); index++ {
			isOpen = yield(c.later[index].keys)
		}
	}
}

// Append adds a copy of key to a column that shares nothing.
func (c *KeyColumn) Append(key duty.PublicKey) { c.first = append(c.first, key) }

func (c *KeyColumn) getRetainedCount() int { return max(c.sharedCount, cap(c.first)) }

// keyColumnBuilder selects the keys of a new column from others.
type keyColumnBuilder struct {
	runs []keyRun
	// source and nextPosition identify the key that extends the last run.
	source       *KeyColumn
	nextPosition int
	count        int
}

func (b *keyColumnBuilder) addKey(source *KeyColumn, position int) {
	last := len(b.runs) - 1
	if source == b.source && position == b.nextPosition && len(b.runs[last].keys) < cap(b.runs[last].keys) {
		b.runs[last].keys = b.runs[last].keys[:len(b.runs[last].keys)+1]
	} else {
		b.runs = append(b.runs, keyRun{b.count, source.getRunFrom(position)[:1]})
	}
	b.source = source
	b.nextPosition = position + 1
	b.count++
}

// buildColumn copies the keys if they have too many runs, or would keep over a third more keys in memory.
func (b *keyColumnBuilder) buildColumn(sources ...*KeyColumn) KeyColumn {
	var column KeyColumn
	for _, source := range sources {
		column.sharedCount += source.getRetainedCount()
	}
	if b.count > 0 && len(b.runs) <= b.count/minMeanRunLength && 3*column.sharedCount <= 4*b.count {
		column.first = b.runs[0].keys
		column.later = b.runs[1:]
		return column
	}
	keys := make([]duty.PublicKey, 0, b.count)
	for _, run := range b.runs {
		keys = append(keys, run.keys...)
	}
	return KeyColumn{first: keys}
}
