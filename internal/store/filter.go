package store

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// Filter selects duty events and their rows. The zero value selects everything.
type Filter struct {
	Slot    *duty.Slot
	Type    *duty.Type
	Cluster string
	// Validator selects by PublicKey if that is set, otherwise by Index. Its Cluster is ignored.
	Validator *duty.Validator
}

func (f *Filter) matchesHeader(header *duty.Event) bool {
	return header.Kind == duty.DutyEvent && (f.Slot == nil || *f.Slot == header.Slot) && (f.Type == nil || *f.Type == header.Type)
}

// selectRows returns the event of stored with the rows that match. It reports false if a row filter matches none.
func (f *Filter) selectRows(stored record.Record) (duty.Event, bool) {
	event, rows := stored.Header, stored.Rows
	if rows == nil {
		rows = &record.Rows{}
	}
	if f.Cluster == "" && f.Validator == nil {
		event.Validators, event.Definitions = rows.Validators, rows.Definitions
		return event, true
	}
	clusterKey := record.NewClusterKey(f.Cluster)
	for index, validator := range rows.Validators {
		if (f.Cluster == "" || rows.Clusters[index] == clusterKey) && f.matchesValidator(rows, index) {
			event.Validators = append(event.Validators, validator)
			if rows.Definitions != nil {
				event.Definitions = append(event.Definitions, rows.Definitions[index])
			}
		}
	}
	return event, len(event.Validators) > 0
}

func (f *Filter) matchesValidator(rows *record.Rows, index int) bool {
	switch {
	case f.Validator == nil:
		return true
	case f.Validator.PublicKey.IsZero():
		return rows.Validators[index] == f.Validator.Index
	default:
		return rows.Definitions != nil && rows.Definitions[index].PublicKey == f.Validator.PublicKey
	}
}
