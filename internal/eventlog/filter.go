package eventlog

import (
	"fmt"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// filter selects a cursor's duty events and their rows.
type filter struct {
	typeMask        uint // zero selects every type
	cluster         record.ClusterKey
	clusterID       string
	omitDefinitions bool
	hasClusterKeys  bool
	notices         []duty.EventKind
}

func newFilter(options *duty.SubscribeOptions) (filter, error) {
	result := filter{cluster: record.NewClusterKey(options.Cluster), clusterID: options.Cluster, omitDefinitions: options.OmitDefinitions, notices: slices.Clone(options.Notices)}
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

// matchesRecord keeps an event whose validators are unknown, unless the duties of the cluster were known.
func (f *filter) matchesRecord(stored *record.Record) bool {
	if !f.matchesType(stored.Header.Type) {
		return false
	}
	if stored.Rows.Len() == 0 {
		return f.cluster == allClusters || record.MayConcernCluster(stored.UnresolvedClusters, f.cluster)
	}
	return f.cluster == allClusters || stored.Rows.GetClusterIndex().HasCluster(f.cluster)
}

// selectRows sets the event's Validators and Definitions. A cluster's rows are copied to buffer.
func (f *filter) selectRows(event *duty.Event, rows *record.Rows, buffer *rowBuffer) {
	if rows.Len() == 0 {
		return
	}
	definitions := rows.Definitions
	if f.omitDefinitions || event.Status != duty.Fired {
		definitions = nil
	}
	if f.cluster == allClusters {
		event.Validators, event.Definitions = rows.Validators, definitions
		if f.hasClusterKeys {
			event.ClusterKeys = rows.Clusters
		}
		return
	}
	buffer.validators, buffer.definitions = buffer.validators[:0], buffer.definitions[:0]
	for rowIndex := range rows.GetClusterIndex().FindRows(f.cluster) {
		buffer.validators = append(buffer.validators, rows.Validators[rowIndex])
		if len(definitions) > 0 {
			buffer.definitions = append(buffer.definitions, definitions[rowIndex])
		}
	}
	event.Validators = buffer.validators
	if len(definitions) > 0 {
		event.Definitions = buffer.definitions
	}
	if f.hasClusterKeys {
		event.ClusterKeys = slices.Repeat([]duty.ClusterKey{f.cluster}, len(event.Validators))
	}
}

// rowBuffer backs the rows of an event that was filtered by cluster.
type rowBuffer struct {
	validators  []duty.ValidatorIndex
	definitions []duty.Definition
}
