package store

import (
	"errors"
	"slices"
	"sync"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// maxPendingCount and maxPendingRowCount bound the memory of the pending outcomes. One call can exceed them.
const maxPendingCount, maxPendingRowCount = 1024, 1 << 20

var errOutcomeBacklog = errors.New("too many outcomes wait for a commit")

// pendingOutcomes holds the outcomes that the next commit carries. It is safe for concurrent use.
type pendingOutcomes struct {
	mutex sync.Mutex
	// records is replaced, never modified.
	records []record.Record
}

// outcomeKey identifies a repeated outcome.
type outcomeKey struct {
	id     duty.EventID
	status duty.Status
}

// AppendOutcomes adds missed duties to the next commit. This process's readers see them at once. It performs no I/O.
func (s *Store) AppendOutcomes(outcomes []record.Record) error {
	return s.runWriter(func() error { return s.catalog.pending.addOutcomes(outcomes) })
}

func (p *pendingOutcomes) getRecords() []record.Record {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.records
}

func (p *pendingOutcomes) addOutcomes(outcomes []record.Record) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	kept, rowCount := removeOutcomes(p.records, listKeys(outcomes)), 0
	for index := range kept {
		rowCount += kept[index].Rows.Len()
	}
	if len(kept) >= maxPendingCount || rowCount >= maxPendingRowCount {
		return errOutcomeBacklog
	}
	p.records = slices.Concat(kept, outcomes)
	return nil
}

// adoptRecords adds the pending outcomes that were found in a directory.
func (p *pendingOutcomes) adoptRecords(found []record.Record) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.records = slices.Concat(removeOutcomes(found, listKeys(p.records)), p.records)
}

// mergeWith returns the pending outcomes that outcomes does not replace, followed by outcomes.
func (p *pendingOutcomes) mergeWith(outcomes []record.Record) []record.Record {
	if kept := removeOutcomes(p.getRecords(), listKeys(outcomes)); len(kept) > 0 {
		return append(kept, outcomes...)
	}
	return outcomes
}

func (p *pendingOutcomes) removeCommitted(outcomes []record.Record) {
	if len(outcomes) == 0 {
		return
	}
	committed := listKeys(outcomes)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.records = removeOutcomes(p.records, committed)
}

// listKeys returns a slice, because a commit usually has two outcomes, and a map of them delays it measurably.
func listKeys(records []record.Record) []outcomeKey {
	keys := make([]outcomeKey, len(records))
	for index := range records {
		keys[index] = outcomeKey{records[index].Header.ID, records[index].Header.Status}
	}
	return keys
}

// removeOutcomes returns a copy of records without those in keys.
func removeOutcomes(records []record.Record, keys []outcomeKey) (kept []record.Record) {
	for index := range records {
		if r := &records[index]; !slices.Contains(keys, outcomeKey{r.Header.ID, r.Header.Status}) {
			kept = append(kept, *r)
		}
	}
	return kept
}
