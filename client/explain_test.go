package client_test

import (
	"encoding/json"
	"io"
	"net/http"
	"reflect"
	"sync/atomic"
	"testing"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

func TestExplanationIsDecodedWholeOrFails(t *testing.T) {
	const complete = `{"slot":"7","later":{"duties":[1]},"duties":[{"type":"attester","validator":"3","cluster":"a"},` +
		`{"type":"proposer"}],"incomplete":"no_record"}`
	var length atomic.Int64
	url := harness.ServeHandler(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, complete[:length.Load()]) // The client reports a failure.
	}))
	api, err := client.New(url, client.Options{})
	require.NoError(t, err)
	for ; int(length.Load()) < len(complete); length.Add(1) {
		if explanation, err := api.Explain(t.Context(), 7, duty.ExplainOptions{}); err == nil {
			t.Errorf("the body %q gives %+v, expected an error", complete[:length.Load()], explanation)
		}
	}
	actual, err := api.Explain(t.Context(), 7, duty.ExplainOptions{})
	require.NoError(t, err)
	var expected duty.Explanation
	require.NoError(t, json.Unmarshal([]byte(complete), &expected))
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("the explanation is %+v, expected %+v", actual, expected)
	}
}
