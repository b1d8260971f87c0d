package main

import (
	"io"
	"net/http"
	"testing"

	"bifrost.internal/dutyd/test/harness"
)

func TestWatchContinuesAfterAReadError(t *testing.T) {
	t.Parallel()
	url := harness.ServeHandler(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "text/event-stream")
		_, _ = io.WriteString(writer, `event: read_error
data: {"code":500,"message":"input/output error"}

event: slot
data: {"slot":"7","id":"7-1-0","status":"missed"}

: end
`)
	}))
	harness.AssertContains(t, newNode(t, url).runCommand("watch --url "+url), "7  slot")
}
