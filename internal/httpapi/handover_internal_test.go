package httpapi

import (
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"bifrost.internal/dutyd/test/require"
)

// deadlineRecorder is a response writer that keeps each read deadline.
type deadlineRecorder struct {
	*httptest.ResponseRecorder
	deadlines []time.Time
}

func (r *deadlineRecorder) SetReadDeadline(deadline time.Time) error {
	r.deadlines = append(r.deadlines, deadline)
	return nil
}

func TestUploadOfAReceiptOutlastsTheReadTimeout(t *testing.T) {
	writer, start := &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}, time.Now()
	_, err := readHandoverBody(writer, httptest.NewRequest(http.MethodPost, "/", strings.NewReader("{}")))
	require.NoError(t, err)
	if len(writer.deadlines) != 2 || writer.deadlines[0].Sub(start) < time.Minute || !writer.deadlines[1].IsZero() {
		t.Errorf("the read deadlines are %v, expected one after a minute or more, and then none", writer.deadlines)
	}
}

func TestIncompleteUploadOfAReceiptIsNoRefusal(t *testing.T) {
	request := httptest.NewRequest(http.MethodPost, "/", iotest.ErrReader(io.ErrUnexpectedEOF))
	_, err := readHandoverBody(httptest.NewRecorder(), request)
	if expected := newError(
		http.StatusRequestTimeout,
		"read the request body: unexpected EOF",
	); !reflect.DeepEqual(
		err,
		expected,
	) {
		t.Errorf("the error is %#v, expected %#v", err, expected)
	}
}
