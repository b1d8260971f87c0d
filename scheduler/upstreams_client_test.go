package scheduler_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/beaconhttp"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/require"
	"bifrost.internal/dutyd/upstream"
)

// minimalClient is a host's client that implements none of the optional endpoints.
type minimalClient struct{ upstream.Client }

func (minimalClient) GetHeadHeader(context.Context) (upstream.Header, error) {
	return upstream.Header{}, upstream.ErrUnsupported
}

func (minimalClient) GetFinalityCheckpoints(context.Context) (upstream.FinalityCheckpoints, error) {
	return upstream.FinalityCheckpoints{}, upstream.ErrUnsupported
}

func (minimalClient) PostValidators(context.Context, []upstream.ValidatorID, func(*upstream.Validator) error) error {
	return upstream.ErrUnsupported
}

func (minimalClient) GetProposerDutiesV2(context.Context, duty.Epoch, upstream.AddDutyFunc) (duty.Root, error) {
	return duty.Root{}, upstream.ErrUnsupported
}

// wrongSlotClient returns each attestation in the next epoch, and ignores the callback's error.
type wrongSlotClient struct{ upstream.Client }

func (c wrongSlotClient) GetAttesterDuties(
	ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex, addRow upstream.AddDutyFunc,
) (duty.Root, error) {
	return c.Client.GetAttesterDuties(ctx, epoch, indices, func(row *duty.Definition) error {
		row.Slot += 32
		_ = addRow(row)
		return nil
	})
}

// replaceFirstURL replaces the first URL with a host's client for the same node.
func (f *fixture) replaceFirstURL(wrap func(upstream.Client) upstream.Client) {
	client, err := beaconhttp.NewClient(f.config.BeaconNodes[0], nil, f.config.HTTPClient)
	require.NoError(f.t, err)
	f.config.BeaconNodes, f.config.Upstreams = f.config.BeaconNodes[1:], []scheduler.Upstream{
		{Name: "host", Client: wrap(client)},
	}
}

func TestHostClientWithoutOptionalEndpointsServesAllDuties(t *testing.T) {
	runWithFixture(t, 1, nil, func(_ *testing.T, f *fixture) {
		f.replaceFirstURL(func(client upstream.Client) upstream.Client { return minimalClient{client} })
		f.assertFiringFrom(startSlot + 1)
	})
}

func TestHostClientPrecedesURLsAndIsValidatedLikeThem(t *testing.T) {
	runWithFixture(t, 2, nil, func(t *testing.T, f *fixture) {
		assertWarning := f.recordWarnings()
		f.replaceFirstURL(func(client upstream.Client) upstream.Client { return wrongSlotClient{client} })
		f.assertFiringFrom(startSlot + 1)
		assertWarning("upstream=host.*is outside epoch")
		if statuses := f.scheduler.GetStatus().Upstreams; len(statuses) != 2 || statuses[0].Name != "host" {
			t.Errorf("upstreams = %+v, expected host and the URL", statuses)
		}
	})
}

func TestHostUpstreamNeedsAClientAndAUniqueName(t *testing.T) {
	valid := scheduler.Upstream{Name: "host", Client: minimalClient{}}
	for _, invalid := range []scheduler.Upstream{valid, {Name: "other"}, {Client: minimalClient{}}} {
		_, err := scheduler.New(scheduler.Config{Upstreams: []scheduler.Upstream{valid, invalid}})
		if err == nil || !strings.Contains(err.Error(), "element 1 of Upstreams") {
			t.Errorf("%+v: error = %v, expected one that names the element", invalid, err)
		}
	}
}

func TestHungRequestsAndSubscriptionsTimeOut(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		assertWarning := f.recordWarnings()
		f.wrapTransport(func(_ http.RoundTripper, request *http.Request) (*http.Response, error) {
			startedAt := time.Now()
			if <-request.Context().Done(); time.Since(startedAt) > time.Minute {
				t.Errorf("%s ended after %s, expected at most 1 minute", request.URL.Path, time.Since(startedAt))
			}
			return nil, request.Context().Err()
		})
		f.startScheduler()
		time.Sleep(5 * time.Minute)
		assertWarning("timeout of 1m0s")
	})
}

func TestTimeoutAppliesToEachBatchAndNotToAnOpenStream(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		var subscriptionCount atomic.Int64
		f.addProxy(rejectRequests(postValidators, http.StatusNotFound))
		f.wrapTransport(func(next http.RoundTripper, request *http.Request) (*http.Response, error) {
			if strings.HasSuffix(request.URL.Path, "/events") {
				subscriptionCount.Add(1)
			}
			if len(request.URL.Query()["id"]) > 0 { // The 640 validators take 10 requests.
				select {
				case <-time.After(15 * time.Second):
				case <-request.Context().Done():
				}
			}
			return next.RoundTrip(request)
		})
		f.startScheduler()
		time.Sleep(155 * time.Second)
		if status := f.scheduler.GetStatus(); !status.Ready || subscriptionCount.Load() != 1 {
			t.Errorf("not ready because of %q, with %d subscriptions, expected ready and 1",
				status.NotReadyReasons, subscriptionCount.Load())
		}
	})
}
