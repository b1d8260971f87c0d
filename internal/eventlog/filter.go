package eventlog

import (
	"errors"
	"fmt"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clusterset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/rowdigest"
)

// filter selects a cursor's duty events and their rows.
type filter struct {
	typeMask        uint            // zero selects every type
	clusters        *clusterset.Set // nil selects every validator
	omitDefinitions bool
	hasClusterKeys  bool
	hasRowDigests   bool
	notices         []duty.EventKind
}

func newFilter(options *duty.SubscribeOptions) (filter, error) {
	result := filter{omitDefinitions: options.OmitDefinitions, notices: slices.Clone(options.Notices)}
	if slices.Contains(options.Clusters, "") {
		return filter{}, errors.New("an element of Clusters is empty")
	}
	result.clusters = clusterset.New(options.ListClusters())
	result.hasClusterKeys = options.ClusterKeys
	for _, kind := range options.Notices {
		if err := kind.CheckNotice(); err != nil {
			return filter{}, err
		}
	}
	for _, dutyType := range options.Types {
		if dutyType >= duty.TypeCount {
			return filter{}, fmt.Errorf("unknown duty type %d in Types", dutyType)
		}
		result.typeMask |= 1 << dutyType
	}
	return result, nil
}

func (f *filter) matchesType(dutyType duty.Type) bool {
	return f.typeMask == 0 || f.typeMask&(1<<dutyType) != 0
}

func (f *filter) matchesRecord(stored *record.Record) bool {
	return f.matchesType(stored.Header.Type) && (f.hasRowDigests || f.clusters.MatchesRecord(stored))
}

// selectRows sets the event's Validators and Definitions. A cluster's rows are copied to buffer.
func (f *filter) selectRows(event *duty.Event, rows *record.Rows, buffer *rowBuffer) {
	if rows.Len() == 0 {
		return
	}
	definitions := rows.Definitions
	isReplicaVote := event.Status == duty.Expired && event.Reason == duty.ReasonDeadline
	if f.omitDefinitions || (event.Status != duty.Fired && !isReplicaVote) {
		definitions = nil
	}
	if f.clusters == nil {
		event.Validators, event.Definitions = rows.Validators, definitions
		if f.hasClusterKeys {
			event.ClusterKeys = rows.Clusters
		}
		return
	}
	buffer.validators, buffer.definitions = buffer.validators[:0], buffer.definitions[:0]
	for _, rowIndex := range buffer.selectIndices(f.clusters, rows) {
		if f.hasClusterKeys {
			event.ClusterKeys = append(event.ClusterKeys, rows.Clusters[rowIndex])
		}
		buffer.validators = append(buffer.validators, rows.Validators[rowIndex])
		if len(definitions) > 0 {
			buffer.definitions = append(buffer.definitions, definitions[rowIndex])
		}
	}
	event.Validators = buffer.validators
	if len(definitions) > 0 {
		event.Definitions = buffer.definitions
	}
	if f.hasRowDigests {
		rowdigest.AppendRow(event, rows)
	}
}

// rowBuffer backs the rows of an event that was filtered by cluster.
type rowBuffer struct {
	validators  []duty.ValidatorIndex
	definitions []duty.Definition
	rowSelection
}

// rowSelection caches the indices of the rows that a filter keeps. Rows and sets of clusters are immutable, so it is
// valid for as long as both pointers are the same.
type rowSelection struct {
	indices         []int
	indexedRows     *record.Rows
	indexedClusters *clusterset.Set
}

// selectIndices returns the indices of the rows of clusters, in increasing order.
func (s *rowSelection) selectIndices(clusters *clusterset.Set, rows *record.Rows) []int {
	if s.indexedRows != rows || s.indexedClusters != clusters {
		*s = rowSelection{clusters.AppendRowIndices(s.indices[:0], rows), rows, clusters}
	}
	return s.indices
}
