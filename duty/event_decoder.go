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
	header            Event
	beforeID, afterID []byte
	object            []byte
}

// Decode sets event, whose slices can be shared with other results. It does not retain data.
func (d *EventDecoder) Decode(data []byte, event *Event) error {
	if d.decodeWithLastHeader(data, event) {
		return nil
	}
	rowsStart := findRows(data)
	if rowsStart < 0 {
		return event.UnmarshalJSON(data)
	}
	header, rows := data[:rowsStart], data[rowsStart:]
	d.object = append(append(d.object[:0], header...), '}')
	if event.UnmarshalJSON(d.object) != nil { // The key is in a nested object, or data is invalid.
		return event.UnmarshalJSON(data)
	}
	beforeID, rest, hasID := bytes.Cut(header, []byte(idKey))
	if hasID && bytes.HasPrefix(rest, []byte(event.ID.String()+`"`)) {
		d.header = *event
		d.beforeID = append(append(d.beforeID[:0], beforeID...), idKey...)
		d.afterID = append(d.afterID[:0], rest[bytes.IndexByte(rest, '"'):]...)
	}
	if !decodeRowsLayout(rows, event) {
		return event.UnmarshalJSON(data)
	}
	return nil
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

// decodeWithLastHeader reports whether data is d.header with another ID and rows, and has been decoded.
func (d *EventDecoder) decodeWithLastHeader(data []byte, event *Event) bool {
	rest, hasSameStart := bytes.CutPrefix(data, d.beforeID)
	idLength := bytes.IndexByte(rest, '"')
	if len(d.beforeID) == 0 || !hasSameStart || idLength < 0 {
		return false
	}
	rows, hasSameHeader := bytes.CutPrefix(rest[idLength:], d.afterID)
	if !hasSameHeader || !bytes.HasPrefix(rows, []byte(validatorsKey)) {
		return false
	}
	*event = d.header
	return event.ID.UnmarshalText(rest[:idLength]) == nil && decodeRowsLayout(rows, event)
}
