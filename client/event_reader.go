package client

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"bifrost.internal/dutyd/duty"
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
	reader *bufio.Reader
	line   []byte
}

func newEventReader(source io.Reader) *eventReader {
	return &eventReader{reader: bufio.NewReaderSize(source, readBufferBytes)}
}

// readEvent skips events of unknown kinds, which a later daemon can add. It never decodes a truncated line.
func (r *eventReader) readEvent() (duty.Event, error) {
	var kind duty.EventKind
	for {
		if err := r.readLine(); err != nil {
			return duty.Event{}, err
		}
		name, value, _ := bytes.Cut(r.line, []byte(":"))
		value = bytes.TrimSpace(value)
		switch {
		case len(name) == 0 && string(value) == "end":
			return duty.Event{}, errRangeEnded
		case string(name) == "event":
			kind = duty.EventKind(value)
		case string(name) == "data" && (kind == duty.SlotEvent || kind == duty.DutyEvent || kind.IsNotice()):
			return decodeEvent(kind, value)
		case string(name) == "data" && kind == readErrorKind:
			return duty.Event{}, decodeReadError(value)
		}
	}
}

func (r *eventReader) readLine() error {
	r.line = r.line[:0]
	for len(r.line) <= maxMessageBytes {
		fragment, err := r.reader.ReadSlice('\n')
		r.line = append(r.line, fragment...)
		if !errors.Is(err, bufio.ErrBufferFull) {
			return err
		}
	}
	return fmt.Errorf("%w: a line exceeds %d bytes", ErrProtocol, maxMessageBytes)
}

func decodeEvent(kind duty.EventKind, data []byte) (event duty.Event, err error) {
	if err := event.UnmarshalJSON(data); err != nil {
		return duty.Event{}, fmt.Errorf("%w: %s", ErrProtocol, err.Error())
	}
	if event.Kind != kind || event.ID.IsZero() != kind.IsNotice() {
		return duty.Event{}, fmt.Errorf("%w: data %.100q is not a %s event with an id, or a notice without one", ErrProtocol, data, kind)
	}
	return event, nil
}

func decodeReadError(data []byte) error {
	var body Error
	if err := json.Unmarshal(data, &body); err != nil {
		return fmt.Errorf("%w: %s", ErrProtocol, err.Error())
	}
	return fmt.Errorf("%w: %s", duty.ErrStoreRead, strings.TrimPrefix(body.Message, duty.ErrStoreRead.Error()+": "))
}
