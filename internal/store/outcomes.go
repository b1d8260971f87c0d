package store

import (
	"slices"
	"sync"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// pendingOutcomes holds the outcomes that an earlier release has left outside its logs, until a commit has carried
// them. It is safe for concurrent use.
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

func (p *pendingOutcomes) getRecords() []record.Record {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.records
}

// adoptRecords adds the pending outcomes that were found in a directory.
func (p *pendingOutcomes) adoptRecords(found []record.Record) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.records = slices.Concat(removeOutcomes(found, listKeys(p.records)), p.records)
}

// mergeWith returns the pending outcomes that outcomes does not replace, followed by outcomes.
func (p *pendingOutcomes) mergeWith(outcomes []record.Record) []record.Record {
	if retained := removeOutcomes(p.getRecords(), listKeys(outcomes)); len(retained) > 0 {
		return append(retained, outcomes...)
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
func removeOutcomes(records []record.Record, keys []outcomeKey) (retained []record.Record) {
	for index := range records {
		if r := &records[index]; !slices.Contains(keys, outcomeKey{r.Header.ID, r.Header.Status}) {
			retained = append(retained, *r)
		}
	}
	return retained
}
