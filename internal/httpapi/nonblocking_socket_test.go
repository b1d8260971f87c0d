package httpapi

import (
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"reflect"
	"testing"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog/eventlogtest"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// newTLSFixture returns a started fixture with TLS, and its URL.
func newTLSFixture(t *testing.T) (*fixture, string) {
	f, certificate := newFixture(t), harness.NewCertificate(t, "node")
	pair, err := tls.X509KeyPair([]byte(certificate.CertificatePEM), []byte(certificate.KeyPEM))
	require.NoError(t, err)
	f.Guard.SetCertificate(&pair)
	f.httpClient = certificate.NewHTTPClient()
	return f, "https://" + f.startServer().address
}

func newPlainFixture(t *testing.T) (*fixture, string) {
	f := newFixture(t).startServer()
	return f, "http://" + f.address
}

// Each event is small, so the dispatcher writes it itself, until a write to the stalled subscriber is incomplete.
func TestSubscriberThatStallsInsideAnEventLosesNothingAndDelaysNoOther(t *testing.T) {
	for hasTLS, startFixture := range map[bool]func(*testing.T) (*fixture, string){false: newPlainFixture, true: newTLSFixture} {
		t.Run(fmt.Sprint("tls=", hasTLS), func(t *testing.T) {
			f, url := startFixture(t)
			apiClient, err := client.New(url, client.Options{HTTPClient: &http.Client{Transport: f.httpClient.Transport}})
			require.NoError(t, err)
			stalled, err := apiClient.Connect(t.Context(), duty.SubscribeOptions{Cluster: eventlogtest.GetClusterID(0)})
			require.NoError(t, err)
			defer stalled.Close()
			opened := f.streams.findStream(1)
			require.NoError(t, opened.connection.socket.Conn.(*net.TCPConn).SetWriteBuffer(32<<10))
			live, err := apiClient.Subscribe(t.Context(), duty.SubscribeOptions{})
			require.NoError(t, err)
			defer live.Close()
			f.expectEvent(live, 100, duty.OnTime)

			rows, ids := eventlogtest.NewRows(100, 77, 1), []duty.EventID{}
			for range 200 {
				ids = append(ids, f.node.PublishDuty(duty.Attester, rows))
				f.expectEvent(live, 100, duty.Fired)
			}
			harness.WaitUntil(t, "a write to the stalled subscriber is blocked", func() bool {
				if !opened.writeMutex.TryLock() {
					return true
				}
				opened.writeMutex.Unlock()
				return false
			})

			_, err = stalled.ReadEvent()
			require.NoError(t, err)
			for _, id := range ids {
				event, err := stalled.ReadEvent()
				if err != nil || event.ID != id || !reflect.DeepEqual(event.Definitions, rows.Definitions) {
					t.Fatalf("ReadEvent() = event %s with %d definitions, %v; expected %s with the published ones",
						event.ID, len(event.Definitions), err, id)
				}
			}
		})
	}
}
