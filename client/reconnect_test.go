package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

func TestSubscriptionSurvivesTheErrorPagesOfAProxy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		subscription := (&scriptedTransport{responses: []scriptedResponse{
			{chunks: []string{formatEvent(1, 1)}},
			{code: http.StatusNotFound},
			{code: http.StatusNotFound, body: `{"message":"no route"}`},
			{code: http.StatusForbidden},
			{code: http.StatusOK},
			{code: http.StatusNoContent},
			{chunks: []string{formatEvent(1, 2)}, staysOpen: true},
		}}).openSubscription(t)
		expectEvent(t, subscription, "1-1-1", duty.Fired)
		expectEvent(t, subscription, "1-1-2", duty.Fired)
	})
}

func TestReconnectBeforeTheFirstEventStartsAtTheSlotOfSubscribing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slotDuration = time.Second
		start := time.Now().Add(3*slotDuration - 100*time.Millisecond)
		slot118 := encodeEvent(duty.Event{
			ID: duty.EventID{Slot: 118, Incarnation: 1}, Kind: duty.SlotEvent, Slot: 118, Status: duty.Missed, SlotStart: start,
			SlotEnd: start.Add(slotDuration),
		})
		transport := &scriptedTransport{responses: []scriptedResponse{
			{}, {err: syscall.ECONNREFUSED}, {chunks: []string{": heartbeat\n", slot118}},
			{chunks: []string{formatEvent(115, 1)}, staysOpen: true},
		}}
		expectEvent(t, transport.openSubscription(t), "115-1-1", duty.Fired)
		if query := transport.queries[3]; query != "from_slot=115" {
			t.Errorf("resumed with the query %q, expected from_slot=115", query)
		}
	})
}

func TestReconnectKeepsTheClustersOfSubscribing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := &scriptedTransport{responses: []scriptedResponse{
			{chunks: []string{formatEvent(1, 1)}}, {chunks: []string{formatEvent(1, 2)}, staysOpen: true},
		}}
		clusterIDs := []string{"alpha"}
		subscription, err := transport.newClient(t).Subscribe(t.Context(), duty.SubscribeOptions{Clusters: clusterIDs})
		require.NoError(t, err)
		defer subscription.Close()
		clusterIDs[0] = "beta"
		expectEvent(t, subscription, "1-1-1", duty.Fired)
		expectEvent(t, subscription, "1-1-2", duty.Fired)
		if query := transport.queries[1]; query != "cluster=alpha" {
			t.Errorf("resumed with the query %q, expected cluster=alpha", query)
		}
	})
}

// lossyNetwork connects a client and a server in memory. An increment of generation silently drops all further bytes
// of the existing connections.
type lossyNetwork struct {
	net.Listener
	accepted   chan net.Conn
	generation atomic.Int64
}

type lossyConnection struct {
	net.Conn
	isDead func() bool
}

func (c lossyConnection) Write(data []byte) (int, error) {
	if c.isDead() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (n *lossyNetwork) dialConnection(context.Context, string, string) (net.Conn, error) {
	local, remote := net.Pipe()
	generation := n.generation.Load()
	isDead := func() bool { return n.generation.Load() != generation }
	n.accepted <- lossyConnection{remote, isDead}
	return lossyConnection{local, isDead}, nil
}

func (n *lossyNetwork) Accept() (net.Conn, error) {
	if connection, isOpen := <-n.accepted; isOpen {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (n *lossyNetwork) Close() error {
	close(n.accepted)
	return nil
}

func TestSubscriptionResumesOnANewConnectionAfterSilence(t *testing.T) {
	for name, isHTTP2 := range map[string]bool{"pooled HTTP1 connections": false, "shared HTTP2 connection": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var protocols http.Protocols
				protocols.SetHTTP1(!isHTTP2)
				protocols.SetUnencryptedHTTP2(isHTTP2)
				network := &lossyNetwork{accepted: make(chan net.Conn)}
				server := &http.Server{Protocols: &protocols,
					Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
						if request.URL.Path != "/v1/events" {
							_, _ = io.WriteString(writer, "{}")
							return
						}
						writer.Header().Set("Content-Type", "text/event-stream")
						_, _ = io.WriteString(writer, formatEvent(1, uint32(1+network.generation.Load())))
						_ = http.NewResponseController(writer).Flush()
						<-request.Context().Done()
					})}
				var serving sync.WaitGroup
				serving.Go(func() { _ = server.Serve(network) })
				defer serving.Wait()
				defer server.Close()
				client, err := New(
					"http://daemon",
					Options{
						HTTPClient: &http.Client{Transport: &http.Transport{Protocols: &protocols, DialContext: network.dialConnection}},
					},
				)
				require.NoError(t, err)
				subscription, err := client.Subscribe(t.Context(), duty.SubscribeOptions{})
				require.NoError(t, err)
				defer subscription.Close()
				expectEvent(t, subscription, "1-1-1", duty.Fired)
				_, err = client.GetStatus(t.Context())
				require.NoError(t, err)
				synctest.Wait()

				network.generation.Add(1)
				ctx, cancel := context.WithTimeout(t.Context(), idleTimeout+time.Second)
				defer cancel()
				if event, err := subscription.Next(ctx); err != nil || event.ID.Sequence != 2 {
					t.Errorf("Next() = %s, %v; expected 1-1-2 within a second of the idle timeout", event.ID, err)
				}
			})
		})
	}
}

// blackholeTransport loses each dial between its first request and outageEnd, as a firewall that drops packets does.
type blackholeTransport struct {
	*scriptedTransport
	outageEnd    time.Time
	requestCount atomic.Int64
}

func (b *blackholeTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if b.requestCount.Add(1) == 1 || time.Now().After(b.outageEnd) {
		return b.scriptedTransport.RoundTrip(request)
	}
	if trace := httptrace.ContextClientTrace(request.Context()); trace.ConnectStart != nil {
		trace.ConnectStart("tcp", request.Host)
	}
	<-request.Context().Done()
	return nil, request.Context().Err()
}

func TestSubscriptionResumesSoonAfterASilentOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		transport := &blackholeTransport{outageEnd: time.Now().Add(3 * time.Second)}
		transport.scriptedTransport = &scriptedTransport{responses: []scriptedResponse{
			{chunks: []string{formatEvent(1, 1)}}, {chunks: []string{formatEvent(1, 2)}, staysOpen: true},
		}}
		remote, err := New("http://daemon", Options{HTTPClient: &http.Client{Transport: transport}})
		require.NoError(t, err)
		subscription, err := remote.Subscribe(t.Context(), duty.SubscribeOptions{})
		require.NoError(t, err)
		defer subscription.Close()
		for range 2 {
			_, err := subscription.Next(t.Context())
			require.NoError(t, err)
		}
		if delay := time.Since(transport.outageEnd); delay > reconnectTimeout+maxRetryDelay {
			t.Errorf("the subscription has resumed %s after the outage, expected at most 1.25s", delay)
		}
	})
}
