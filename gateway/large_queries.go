package gateway

import (
	"hash/maphash"
	"sync"

	"bifrost.internal/dutyd/duty"
)

const (
	// minLargeBytes are fewer than the 64 rows that a node answers in a batch, because the count varies with the slot.
	minLargeBytes = 12 << 10
	// minCopiedBytes are 500 rows, which take 0.3 ms to decode. A larger set is worth a copy, and a low priority.
	minCopiedBytes = 128 << 10
	// maxLargeQueryCount exceeds the 650 clusters of that size that 1,000,000 validators can form.
	maxLargeQueryCount = 4096
)

// selection is a query for clusters, without its slot.
type selection struct {
	dutyType duty.Type
	// parametersHash replaces up to 200 KiB of parameters. A collision only selects another connection.
	parametersHash uint64
}

var selectionSeed = maphash.MakeSeed()

func newSelection(dutyType duty.Type, parameters string) selection {
	return selection{dutyType, maphash.String(selectionSeed, parameters)}
}

// largeQueries lists the selections whose answers have been large. A batch would not answer those, and the repetition
// would cost a round trip. An outdated entry only selects another connection.
type largeQueries struct {
	mutex   sync.RWMutex
	lengths map[selection]int
}

// getLength returns the bytes of the selection's largest answer, or 0 if all were small.
func (l *largeQueries) getLength(key selection) int {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.lengths[key]
}

func (l *largeQueries) recordLength(key selection, byteCount int) {
	if byteCount < minLargeBytes {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.lengths) == 0 || len(l.lengths) == maxLargeQueryCount {
		l.lengths = map[selection]int{}
	}
	l.lengths[key] = max(l.lengths[key], byteCount)
}
