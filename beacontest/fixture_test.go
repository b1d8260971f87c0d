package beacontest_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/test/require"
)

const (
	slotDuration = 12 * time.Second
	attesterPath = "/eth/v1/validator/duties/attester/3"
	syncingPath  = "/eth/v1/node/syncing"
	lookupPath   = "/eth/v1/beacon/states/head/validators"
	eventsPath   = "/eth/v1/events?topics=head&topics=chain_reorg"
	maxReadBytes = 1 << 20
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// newConfig returns a chain of 1,000 validators whose slot 100 (epoch 3) starts in the current second.
func newConfig() beacontest.Config {
	return beacontest.Config{
		Chain: beacontest.NewChainConfig(1, time.Now().Truncate(time.Second).Add(-100*slotDuration), 1000),
	}
}

func newNode(t testing.TB, config beacontest.Config) *beacontest.Node {
	t.Helper()
	node, err := beacontest.New(config)
	require.NoError(t, err)
	return node
}

// manualClock ends every sleep at once.
type manualClock struct{ now time.Duration }

func (c *manualClock) Now() time.Duration { return c.now }

func (c *manualClock) SleepUntil(_ context.Context, at time.Duration) error {
	c.now = max(c.now, at)
	return nil
}

type result struct {
	statusCode int
	retryAfter string
	body       string
	err        error
}

// sendRequest sends a GET, or a POST if body is not empty, and reads the response until timeout.
func sendRequest(node *beacontest.Node, path, body string, timeout time.Duration) result {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://node"+path, strings.NewReader(body))
	if err != nil {
		return result{err: err}
	}
	response, err := node.NewHTTPClient().Do(request)
	if err != nil {
		return result{err: err}
	}
	defer response.Body.Close()
	data, err := io.ReadAll(io.LimitReader(response.Body, maxReadBytes))
	return result{response.StatusCode, response.Header.Get("Retry-After"), string(data), err}
}

func assertResponse(t *testing.T, node *beacontest.Node, path, body string, expectedStatus int, expectedText string) {
	t.Helper()
	actual := sendRequest(node, path, body, time.Minute)
	if actual.statusCode != expectedStatus || !strings.Contains(actual.body, expectedText) {
		t.Errorf("%s %s: status %d, body %.300q, error %v; expected status %d and %q",
			path, body, actual.statusCode, actual.body, actual.err, expectedStatus, expectedText)
	}
}
