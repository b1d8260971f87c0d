package gateway

import (
	"sync"

	"bifrost.internal/dutyd/duty"
)

const (
	// minLargeRowCount is below the 64 rows that a node answers in a batch, because the count varies from slot to slot.
	minLargeRowCount = 48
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
	mutex      sync.RWMutex
	selections map[selection]bool
}

func (l *largeQueries) selectPipeline(key selection) pipelineKind {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	if l.selections[key] {
		return largePipeline
	}
	return clusterPipeline
}

func (l *largeQueries) recordResult(key selection, result *duty.SetResult) {
	if result.Definitions.Len() < minLargeRowCount {
		return
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.selections) == 0 || len(l.selections) == maxLargeQueryCount {
		l.selections = map[selection]bool{}
	}
	l.selections[key] = true
}
