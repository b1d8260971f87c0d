package store

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sort"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/frame"
	"bifrost.internal/dutyd/internal/store/vfs"
)

var errNoStore = errors.New("the directory has no store")

// ReadRecords iterates in ID order over the duty events in dataDir that match filter, with their definitions and with
// their rows narrowed to the filter. It takes no lock, so it works while a node runs. Errors are the last elements:
// a corrupt store or a partial copy yields every readable event first. One whose key table is corrupt lacks
// definitions.
func ReadRecords(dataDir string, filter Filter) iter.Seq2[duty.Event, error] {
	return ReadRecordsFrom(vfs.OS{}, dataDir, filter)
}

// ReadRecordsFrom is ReadRecords on fileSystem.
func ReadRecordsFrom(fileSystem vfs.FileSystem, dataDir string, filter Filter) iter.Seq2[duty.Event, error] {
	return func(yield func(duty.Event, error) bool) {
		q := query{
			recordReader: recordReader{catalog: &catalog{directory: &dataDirectory{fileSystem: fileSystem, path: dataDir}}},
			filter:       filter,
		}
		defer q.closeFiles()
		isIterating := true
		err := q.visitMatches(func(event duty.Event) bool {
			isIterating = yield(event, nil)
			return isIterating
		})
		// Each ErrPartialCopy is an element of its own, so that errors.Is tells it from the other damage.
		var errs []error
		for _, cause := range q.listDamage() {
			if errors.Is(cause, ErrPartialCopy) {
				errs = append(errs, cause)
			} else {
				err = errors.Join(err, cause)
			}
		}
		for _, err := range append(errs, err) {
			if err != nil && isIterating {
				isIterating = yield(duty.Event{}, fmt.Errorf("read the store in %s: %w", dataDir, err))
			}
		}
	}
}

// query is one run of a filter.
type query struct {
	recordReader
	filter Filter
	slots  frame.SlotRange
	// candidates is sorted. It holds the validator of the filter, or else those that a key table has in its cluster.
	candidates []duty.ValidatorIndex
	cluster    record.ClusterKey
	// keyTableErr names an unreadable key table, which may have held more candidates.
	keyTableErr error
	// fileErrs has the damage that is found outside the reads of records.
	fileErrs []error
}

// listDamage returns the distinct errors of the damaged files that the query has read.
func (q *query) listDamage() []error {
	errs := slices.Concat(q.listUnprunedErrors(), q.clusterListErrs, q.fileErrs)
	return removeRepeatedErrors(append(errs, q.keyTableErr))
}

func (q *query) visitMatches(visit func(duty.Event) bool) (err error) {
	q.slots, err = q.filter.getSlots()
	if err != nil {
		return err
	}
	recovered, err := recoverCatalog(q.catalog)
	if err != nil {
		return err
	}
	if len(q.catalog.segments) == 0 {
		return errNoStore
	}
	q.fileErrs = append(q.fileErrs, recovered.verifyNewestFrame())
	if q.filter.Epoch != nil {
		err = q.narrowToEpoch(*q.filter.Epoch)
	}
	if err == nil {
		err = q.resolveNames()
	}
	if err == nil {
		err = q.visitStoredAndDerived(recovered, visit)
	}
	return err
}

// checkContents reports whether segments with contents can have a selected event. It loads their key tables, and
// sets keyTableErr.
func (q *query) checkContents(contents frame.Contents) bool {
	if contents.EventMask&q.filter.getEventMask() == 0 {
		return false
	}
	if q.filter.matchesAllRows() || q.filter.Slot != nil || contents.HasInlineNames {
		return true
	}
	return slices.ContainsFunc(contents.KeyTables, func(id uint64) bool {
		table, err := q.catalog.loadKeyTable(id)
		if ignoreCorruption(err) != nil {
			q.keyTableErr = err
		}
		return err != nil || len(rowSelector(q.findCandidateRows).selectAmong(table.Indices)) > 0
	})
}

// narrowToEpoch limits the slots by the saved spec. Without one, as in format 1, only the events' headers are compared.
func (q *query) narrowToEpoch(epoch duty.Epoch) error {
	m, err := readManifest(q.catalog.directory)
	if m.Spec != nil {
		q.slots = q.slots.IntersectRange(frame.SlotRange{First: m.Spec.FirstSlot(epoch), Last: m.Spec.FirstSlot(epoch+1) - 1})
	}
	return err
}

// visitEvents calls visit for the events of slots until it returns true or an error. It reads in windows that end at
// each segment's last slot, so that it holds about one segment's headers, and skips those that are not relevant.
func (q *query) visitEvents(
	slots frame.SlotRange, isRelevant func(frame.Contents) bool, visit func(*locatedEvent) (bool, error),
) (isDone bool, err error) {
	windowEnds := []duty.Slot{slots.Last}
	for _, s := range q.catalog.selectSegments(func(s *segment) bool { return s.Slots.Overlaps(slots) }) {
		windowEnds = append(windowEnds, min(s.Slots.Last, slots.Last))
	}
	slices.Sort(windowEnds)
	for _, windowEnd := range slices.Compact(windowEnds) {
		window := frame.SlotRange{First: slots.First, Last: windowEnd}
		slots.First = windowEnd + 1
		contents := q.catalog.getContents(window)
		for _, outcome := range q.catalog.pending.getRecords() {
			if window.Contains(outcome.Header.Slot) {
				contents.IncludeContents(frame.Contents{
					EventMask: frame.GetEventBit(outcome.Header.Type, outcome.Header.Status), HasInlineNames: outcome.Rows != nil,
				})
			}
		}
		if !isRelevant(contents) {
			continue
		}
		events, err := q.readEvents(window)
		for index := 0; index < len(events) && err == nil && !isDone; index++ {
			isDone, err = visit(events[index])
		}
		if isDone || err != nil {
			return isDone, err
		}
	}
	return false, nil
}

func (q *query) selectEvent(located *locatedEvent) (event duty.Event, isSelected bool, err error) {
	event = located.Header
	if !q.filter.matchesHeader(&event) {
		return event, false, nil
	}
	if !located.hasRows() {
		return event, q.matchesUnknownRows(located.UnresolvedClusters), nil
	}
	selectRows := rowSelector(q.findCandidateRows)
	switch {
	case q.filter.matchesAllRows():
		selectRows = nil
	case q.filter.Validator == nil && located.hasInlineNames:
		rows, err := q.readRows(located, withClusters, nil)
		if rows == nil {
			return event, false, err
		}
		selectRows = q.newClusterSelector(rows)
	}
	rows, err := q.readRows(located, withDefinitions, selectRows)
	if rows == nil && err == nil { // A corrupt public key in a key table must not hide a record that replays deliver.
		rows, err = q.readRows(located, withClusters, selectRows)
	}
	if rows.Len() > 0 && q.filter.Cluster != "" { // A candidate may have been in another cluster at that time.
		rows = narrowRows(rows, withDefinitions, q.newClusterSelector(rows))
	}
	if rows == nil {
		return event, false, err
	}
	event.Validators, event.Definitions = rows.Validators, rows.Definitions
	return event, selectRows == nil || rows.Len() > 0, nil
}

// matchesUnknownRows reports whether the filter selects an event without rows that concerns unresolvedClusters.
func (q *query) matchesUnknownRows(unresolvedClusters []record.ClusterKey) bool {
	mayConcernCluster := q.filter.Cluster == "" || record.MayConcernCluster(unresolvedClusters, q.cluster)
	return q.filter.matchesAllRows() || q.filter.Slot != nil && mayConcernCluster
}

func (q *query) findCandidateRows(rowCount int, getValidator func(int) duty.ValidatorIndex) (rowIndices []int) {
	for _, candidate := range q.candidates {
		rowIndex, isFound := sort.Find(rowCount, func(rowIndex int) int {
			return cmp.Compare(candidate, getValidator(rowIndex))
		})
		if isFound {
			rowIndices = append(rowIndices, rowIndex)
		}
	}
	return rowIndices
}

// newClusterSelector selects the rows that are in the filter's cluster according to rows.
func (q *query) newClusterSelector(rows *record.Rows) rowSelector {
	var rowIndices []int
	for rowIndex, cluster := range rows.Clusters {
		if cluster == q.cluster {
			rowIndices = append(rowIndices, rowIndex)
		}
	}
	return func(int, func(int) duty.ValidatorIndex) []int { return rowIndices }
}

func getAllSlots() frame.SlotRange { return frame.SlotRange{Last: math.MaxUint64} }
