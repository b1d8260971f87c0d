package gateway

import (
	"sync"

	"bifrost.internal/dutyd/duty"
)

const (
	// minLargeRowCount is below the 64 rows that a node answers in a batch, because the count varies from slot to slot.
	minLargeRowCount = 48
	// minCopiedRowCount rows take 130 KB, and 0.3 ms to decode. A larger set is worth a copy, and a low priority.
	minCopiedRowCount = 500
	// maxLargeQueryCount exceeds the 650 clusters of that size that 1,000,000 validators can form.
	maxLargeQueryCount = 4096
)

// selection is a query for clusters, without its slot.
type selection struct {
	dutyType   duty.Type
	parameters string
}

// largeQueries lists the selections whose answers have been large. A batch would not answer those, and the repetition
// would cost a round trip. An outdated entry only selects another connection.
type largeQueries struct {
	mutex     sync.RWMutex
	rowCounts map[selection]int
}

// getRowCount returns the size of the selection's last large answer, or 0.
func (l *largeQueries) getRowCount(key selection) int {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.rowCounts[key]
}

func (l *largeQueries) recordRowCount(key selection, rowCount int) {
	if rowCount < minLargeRowCount {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.rowCounts) == 0 || len(l.rowCounts) == maxLargeQueryCount {
		l.rowCounts = map[selection]int{}
	}
	l.rowCounts[key] = rowCount
}
