package eventlog

import (
	"fmt"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// filter selects a cursor's duty events and their rows.
type filter struct {
	typeMask        uint // zero selects every type
	cluster         record.ClusterKey
	omitDefinitions bool
}

func newFilter(options *duty.SubscribeOptions) (filter, error) {
	result := filter{cluster: record.NewClusterKey(options.Cluster), omitDefinitions: options.OmitDefinitions}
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

// selectRows sets the event's Validators and Definitions. It returns false if no row is in the filter's cluster.
// An event whose validators are unknown can concern any cluster, so it is kept. A cluster's rows are copied to buffer.
func (f *filter) selectRows(event *duty.Event, rows, buffer *record.Rows) bool {
	if rows.Len() == 0 {
		return true
	}
	definitions := rows.Definitions
	if f.omitDefinitions || event.Status != duty.Fired {
		definitions = nil
	}
	if f.cluster == allClusters {
		event.Validators, event.Definitions = rows.Validators, definitions
		return true
	}
	event.Validators = buffer.Validators
	if len(definitions) > 0 {
		event.Definitions = buffer.Definitions
	}
	for index, key := range rows.Clusters {
		if key == f.cluster {
			rows.AppendToEvent(event, index, len(definitions) > 0)
		}
	}
	buffer.Validators = event.Validators[:0]
	if len(definitions) > 0 {
		buffer.Definitions = event.Definitions[:0]
	}
	return len(event.Validators) > 0
}
