package gateway_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/replicas"
	"bifrost.internal/dutyd/test/harness"
)

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// newResumeOptions has the cursor of the only firing in pastSlot.
func newResumeOptions() duty.SubscribeOptions {
	return duty.SubscribeOptions{Cursor: eventlog.NewDutyID(pastSlot, duty.Proposer, 7), ToSlot: new(pastSlot)}
}

func TestResumingStreamsShareOneRebuildBesideAFailedReplica(t *testing.T) {
	for name, f := range map[string]*fakeReplicas{"down": {downHost: "c"}, "hung": {}} {
		synctest.Test(t, func(t *testing.T) {
			var requestCount atomic.Int64
			g, _ := startGatewayWithTransport(t, f, roundTripFunc(func(request *http.Request) (*http.Response, error) {
				if request.URL.Host == "a" && request.URL.Query().Get("subscriber") == "gateway history" {
					requestCount.Add(1)
				}
				return f.RoundTrip(request)
			}))
			voted := f.newHistory(duty.ReasonDeadline, f.newVote(pastSlot))
			f.update(func() { f.histories = map[string][]duty.Event{"a": voted, "b": voted} })
			for range 10 {
				harness.AssertContains(t, readRange(t, g, newResumeOptions()), "[expired]") // The order is unknown.
				synctest.Wait()
			}
			if requestCount.Load() != 1 {
				t.Errorf("with host c %s, host a got %d requests for the slot, expected 1", name, requestCount.Load())
			}
		})
	}
}

func TestReturningReplicaProvesTheOrderOfAConcludedSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fakeReplicas{downHost: "c"}
		g, _ := startGateway(t, f)
		voted := f.newHistory(duty.ReasonDeadline, f.newVote(pastSlot))
		f.update(func() { f.histories = map[string][]duty.Event{"a": voted, "b": voted, "c": voted} })
		harness.AssertContains(t, readRange(t, g, newResumeOptions()), "[expired]")
		f.update(func() { f.downHost = "" })
		time.Sleep(2 * replicas.RetryDelay)
		harness.AssertContains(t, readRange(t, g, newResumeOptions()), "[]")
	})
}

func TestResumingStreamAsksTheReplicaThatAReplayHasNotAwaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fakeReplicas{historyDelays: map[string]time.Duration{"c": replicas.LastHistoryTimeout / 2}}
		g, _ := startGateway(t, f)
		voted := f.newHistory(duty.ReasonDeadline, f.newVote(pastSlot))
		f.update(func() { f.histories = map[string][]duty.Event{"a": voted, "b": voted, "c": voted} })
		options := duty.SubscribeOptions{FromSlot: new(pastSlot), ToSlot: new(pastSlot)}
		harness.AssertContains(t, readRange(t, g, options), "[expired] after 0s")
		synctest.Wait()
		harness.AssertContains(t, readRange(t, g, newResumeOptions()), "[] after 20ms")
	})
}
