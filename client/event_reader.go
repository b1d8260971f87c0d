package client

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/rowreference"
)

const (
	readBufferBytes = 32 << 10
	readErrorKind   = "read_error"
)

var (
	// ErrProtocol means that the response to Subscribe is not an event stream, or that a stream has an invalid event.
	ErrProtocol = fmt.Errorf("%w: invalid event stream", duty.ErrUnavailable)

	errContentType = fmt.Errorf("%w: unexpected Content-Type", ErrProtocol)
	errRangeEnded  = errors.New("the requested slot range has ended")
)

// eventReader parses the daemon's server-sent events, each of which has one data line that includes its ID and kind.
// A general SSE library would copy that line, which can have megabytes, several times.
type eventReader struct {
	reader     *bufio.Reader
	decoder    duty.EventDecoder
	references rowreference.Table
	// longLine holds a line that exceeds the buffer of reader.
	longLine []byte
	// kind is from the last event field.
	kind duty.EventKind
	// copiesRows keeps an event from sharing slices with decoder and references, and so with later events.
	copiesRows bool
}

func newEventReader(source io.Reader) *eventReader {
	return &eventReader{reader: bufio.NewReaderSize(source, readBufferBytes)}
}

// readEvent skips events of unknown kinds, which a later daemon can add. It never decodes a truncated line.
func (r *eventReader) readEvent() (event duty.Event, err error) {
	for found := false; !found && err == nil; {
		found, err = r.parseLine(&event)
	}
	return event, err
}

// readEvents waits for one event, and appends it and the others that are already buffered. They precede the error.
func (r *eventReader) readEvents(events []duty.Event) ([]duty.Event, error) {
	var event duty.Event
	for len(events) == 0 || r.hasBufferedLine() {
		found, err := r.parseLine(&event)
		if err != nil {
			return events, err
		} else if found {
			events = append(events, event)
		}
	}
	return events, nil
}

func (r *eventReader) hasBufferedLine() bool {
	buffered, _ := r.reader.Peek(r.reader.Buffered())
	return bytes.IndexByte(buffered, '\n') >= 0
}

// parseLine reads one line, and reports whether it has set event.
func (r *eventReader) parseLine(event *duty.Event) (found bool, err error) {
	line, err := r.readLine()
	if err != nil {
		return false, err
	}
	name, value, _ := bytes.Cut(line, []byte(":"))
	value = bytes.TrimSpace(value)
	switch {
	case len(name) == 0 && string(value) == "end":
		return false, errRangeEnded
	case string(name) == "event" && string(value) != string(r.kind):
		r.kind = duty.EventKind(value)
	case string(name) != "data":
	case r.kind == duty.SlotEvent || r.kind == duty.DutyEvent || r.kind.IsNotice():
		err := r.decodeEvent(value, event)
		return err == nil, err
	case r.kind == readErrorKind:
		return false, decodeReadError(value)
	}
	return false, nil
}

// readLine returns bytes that are valid until its next call.
func (r *eventReader) readLine() ([]byte, error) {
	r.longLine = r.longLine[:0]
	for len(r.longLine) <= maxMessageBytes {
		fragment, err := r.reader.ReadSlice('\n')
		if err == nil && len(r.longLine) == 0 {
			return fragment, nil
		}
		if len(fragment) > cap(r.longLine)-len(r.longLine) { // append grows by a quarter, and so copies a line five times.
			r.longLine = slices.Grow(r.longLine, len(r.longLine))
		}
		r.longLine = append(r.longLine, fragment...)
		if !errors.Is(err, bufio.ErrBufferFull) {
			return r.longLine, err
		}
	}
	return nil, fmt.Errorf("%w: a line exceeds %d bytes", ErrProtocol, maxMessageBytes)
}

func (r *eventReader) decodeEvent(data []byte, event *duty.Event) error {
	if r.decoder.DecodeContinuation(data, event) {
		return nil
	}
	if err := r.decoder.Decode(data, event); err != nil {
		return fmt.Errorf("%w: %s", ErrProtocol, err.Error())
	}
	if event.Kind != r.kind || event.ID.IsZero() != r.kind.IsNotice() {
		return fmt.Errorf("%w: data %.100q is not a %s event with an id, or a notice without one",
			ErrProtocol, data, r.kind)
	}
	if err := r.references.RestoreRows(data, event); err != nil {
		return fmt.Errorf("%w: %s", ErrProtocol, err.Error())
	}
	if r.copiesRows {
		copyRows(event)
	}
	return nil
}

func copyRows(event *duty.Event) {
	event.Validators = slices.Clone(event.Validators)
	event.ClusterKeys = slices.Clone(event.ClusterKeys)
	event.Definitions = slices.Clone(event.Definitions)
	for index := range event.Definitions {
		definition := &event.Definitions[index]
		definition.SyncCommitteeIndices = slices.Clone(definition.SyncCommitteeIndices)
	}
}

func decodeReadError(data []byte) error {
	var body Error
	if err := json.Unmarshal(data, &body); err != nil {
		return fmt.Errorf("%w: %s", ErrProtocol, err.Error())
	}
	return fmt.Errorf("%w: %s", duty.ErrStoreRead, strings.TrimPrefix(body.Message, duty.ErrStoreRead.Error()+": "))
}
