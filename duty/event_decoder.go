package duty

import "bytes"

// The keys at which EventDecoder splits an event. No JSON string can contain them, because their quotes are unescaped.
const (
	idKey          = `,"id":"`
	clusterKeysKey = `,"cluster_keys":[`
	validatorsKey  = `,"validators":[`
	definitionsKey = `,"definitions":[`
)

// EventDecoder decodes the events of one stream as Event.UnmarshalJSON does, but faster: it compares the header that a
// gateway's events of one batch share, and reads rows by their layout. The zero value is ready for use. See
// journal/gateway-events.md.
type EventDecoder struct {
	// header is the event that the bytes before and after an ID, up to the rows, have last been decoded to.
	// beforeID is empty unless the previous event had that header.
	header            Event
	beforeID, afterID []byte
	object            []byte
	// lastRows is the text of the last rows with cluster keys and without definitions, which decode to lastEvent's. In
	// a replica's history, a slot's attester and aggregator events have equal ones. Much shorter rows between those, as
	// of the sync committee, do not replace them.
	lastRows  []byte
	lastEvent Event
}

// Decode sets event, whose slices can be shared with other results. It does not retain data.
func (d *EventDecoder) Decode(data []byte, event *Event) error {
	if d.decodeWithLastHeader(data, d.beforeID, d.afterID, event) {
		return nil
	}
	d.beforeID = d.beforeID[:0]
	rowsStart := findRows(data)
	if rowsStart < 0 {
		return event.UnmarshalJSON(data)
	}
	header, rows := data[:rowsStart], data[rowsStart:]
	d.object = append(append(d.object[:0], header...), '}')
	// A header without a member would be valid without its comma.
	if !bytes.Contains(header, []byte(":")) || event.UnmarshalJSON(d.object) != nil { // A nested key, or invalid data
		return event.UnmarshalJSON(data)
	}
	beforeID, rest, hasID := bytes.Cut(header, []byte(idKey))
	if hasID && bytes.HasPrefix(rest, []byte(event.ID.String()+`"`)) {
		d.header = *event
		d.beforeID = append(append(d.beforeID[:0], beforeID...), idKey...)
		d.afterID = append(d.afterID[:0], rest[bytes.IndexByte(rest, '"'):]...)
	}
	if bytes.Equal(rows, d.lastRows) {
		event.ClusterKeys = d.lastEvent.ClusterKeys
		event.Validators = d.lastEvent.Validators
		return nil
	}
	if !decodeRowsLayout(rows, event) {
		return event.UnmarshalJSON(data)
	}
	isOfHistory := bytes.HasPrefix(rows, []byte(clusterKeysKey)) && len(event.Definitions) == 0
	if isOfHistory && len(rows) > len(d.lastRows)/2 {
		d.lastRows = append(d.lastRows[:0], rows...)
		d.lastEvent = *event
	}
	return nil
}

// DecodeContinuation reports whether data has only an ID and rows, and it has set event to the previous one with those.
// A gateway sends such events if the request has the header Dutyd-Compact-Events.
func (d *EventDecoder) DecodeContinuation(data []byte, event *Event) bool {
	isDecoded := d.decodeWithLastHeader(data, []byte(`{"id":"`), []byte(`"`), event)
	return isDecoded && event.ID.Slot == d.header.ID.Slot && event.ID.Sequence == d.header.ID.Sequence
}

// findRows returns the index of the comma before the first key that lists duties, or -1.
func findRows(data []byte) int {
	const maxHeaderBytes = 1024
	header := data[:min(len(data), maxHeaderBytes)]
	if index := bytes.Index(header, []byte(clusterKeysKey)); index >= 0 {
		return index
	}
	return bytes.Index(header, []byte(validatorsKey))
}

// decodeWithLastHeader reports whether data is an ID between beforeID and afterID and then rows, and it has set event
// to d.header with those.
func (d *EventDecoder) decodeWithLastHeader(data, beforeID, afterID []byte, event *Event) bool {
	rest, hasSameStart := bytes.CutPrefix(data, beforeID)
	idLength := bytes.IndexByte(rest, '"')
	if len(d.beforeID) == 0 || !hasSameStart || idLength < 0 {
		return false
	}
	rows, hasSameHeader := bytes.CutPrefix(rest[idLength:], afterID)
	if !hasSameHeader || !bytes.HasPrefix(rows, []byte(validatorsKey)) {
		return false
	}
	*event = d.header
	return event.ID.UnmarshalText(rest[:idLength]) == nil && decodeRowsLayout(rows, event)
}
