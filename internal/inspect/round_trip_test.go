package inspect

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/test/require"
)

func TestRoundTripTimeoutAppliesToEachRoundTrip(t *testing.T) {
	const timeout = 2 * time.Second
	for roundTrip, isExpectedUp := range map[time.Duration]bool{timeout * 6 / 10: true, timeout * 3 / 2: false} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			t.Parallel()
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, r *http.Request) {
				if r.URL.Path == "/v1/status" {
					time.Sleep(roundTrip)
				}
				fmt.Fprint(writer, `{"replica_id":"id"}`)
			}))
			server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
				time.Sleep(roundTrip)
				return nil, nil //nolint:nilnil // A nil configuration keeps the server's.
			}}
			server.StartTLS()
			defer server.Close()
			node, err := client.New(server.URL, client.Options{HTTPClient: server.Client()})
			require.NoError(t, err)
			options := QuorumOptions{Threshold: 1, Timeout: time.Minute, RoundTripTimeout: timeout}
			quorum, err := FetchQuorum(t.Context(), []Target{{server.URL, node}}, options)
			require.NoError(t, err)
			if operator := quorum.Operators[0]; operator.Up != isExpectedUp || operator.IsUnknown == isExpectedUp {
				t.Errorf("the operator is %+v, expected Up to be %t, and IsUnknown the opposite", operator, isExpectedUp)
			}
		})
	}
}
