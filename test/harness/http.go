package harness

import (
	"io"
	"net/http"
	"testing"

	"bifrost.internal/dutyd/test/require"
)

// Response is an HTTP response whose body stays open until the test ends.
type Response struct {
	Code   int
	Header http.Header
	Body   io.Reader
}

// SendRequest takes headers, which can include Host, as alternating names and values.
func SendRequest(t *testing.T, client *http.Client, method, url string, headers ...string) Response {
	t.Helper()
	return SendBody(t, client, method, url, nil, headers...)
}

// SendBody is SendRequest with a body.
func SendBody(t *testing.T, client *http.Client, method, url string, body io.Reader, headers ...string) Response {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, body)
	require.NoError(t, err)
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	request.Host = request.Header.Get("Host")
	response, err := client.Do(request)
	require.NoError(t, err)
	t.Cleanup(func() { response.Body.Close() })
	return Response{response.StatusCode, response.Header, response.Body}
}
