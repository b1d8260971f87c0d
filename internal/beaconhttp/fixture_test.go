package beaconhttp_test

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"go.uber.org/goleak"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/adapter"
	"bifrost.internal/dutyd/internal/beaconhttp"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/test/require"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var (
	testSpec = &duty.ChainSpec{SlotsPerEpoch: 32, FuluForkEpoch: 5}
	testRoot = duty.Root{0xaa}
)

// testClient runs requests through the adapter, as the scheduler does.
type testClient struct{ *beaconhttp.Client }

func (c testClient) Execute(ctx context.Context, request exchange.Request, onStarted func()) exchange.Response {
	return adapter.Execute(ctx, c.Client, request, onStarted)
}

type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// newTransportClient returns a client that opens no socket.
func newTransportClient(t testing.TB, transport transportFunc) testClient {
	t.Helper()
	return newClient(t, "http://node.test", nil, &http.Client{Transport: transport})
}

func newClient(t testing.TB, rawURL string, headers http.Header, httpClient *http.Client) testClient {
	t.Helper()
	client, err := beaconhttp.NewClient(rawURL, headers, httpClient)
	require.NoError(t, err)
	t.Cleanup(httpClient.CloseIdleConnections)
	return testClient{client}
}

func newHandlerClient(t testing.TB, handler http.HandlerFunc) testClient {
	t.Helper()
	return newTransportClient(t, func(request *http.Request) (*http.Response, error) {
		recorder := httptest.NewRecorder()
		handler(recorder, request)
		return recorder.Result(), nil
	})
}

// newReaderClient returns a client whose requests all succeed, with a body from openBody.
func newReaderClient(t testing.TB, openBody func() io.Reader) testClient {
	t.Helper()
	return newTransportClient(t, func(request *http.Request) (*http.Response, error) {
		return &http.Response{
			StatusCode: http.StatusOK, Header: http.Header{"Content-Type": request.Header["Accept"]},
			Body: io.NopCloser(openBody()),
		}, nil
	})
}

func newBodyClient(t testing.TB, body string) testClient {
	t.Helper()
	return newReaderClient(t, func() io.Reader { return strings.NewReader(body) })
}

func startServer(t *testing.T, handler http.HandlerFunc) *httptest.Server {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server
}

func getPublicKey(index duty.ValidatorIndex) duty.PublicKey {
	key := duty.PublicKey{47: 1}
	binary.LittleEndian.PutUint64(key[:], uint64(index))
	return key
}

func listIndices(count int) []duty.ValidatorIndex {
	indices := make([]duty.ValidatorIndex, count)
	for index := range indices {
		indices[index] = duty.ValidatorIndex(index)
	}
	return indices
}

// newLookupRequest looks up validators 0 to validatorCount-1 by public key.
func newLookupRequest(t testing.TB, validatorCount int) exchange.Request {
	t.Helper()
	validators := make([]duty.Validator, validatorCount)
	for _, index := range listIndices(validatorCount) {
		validators[index].PublicKey = getPublicKey(index)
	}
	registry, err := dutyset.NewRegistry(validators)
	require.NoError(t, err)
	return exchange.Request{ID: 7, Kind: exchange.LookUpValidators, Spec: testSpec, Registry: registry}
}

// newDutyRequest fetches epoch 0 for the confirmed validators 0 to validatorCount-1.
func newDutyRequest(t testing.TB, endpoint dutyset.Endpoint, validatorCount int) exchange.Request {
	t.Helper()
	rows := make([]dutyset.LookupRow, validatorCount)
	for _, index := range listIndices(validatorCount) {
		rows[index] = dutyset.LookupRow{Index: index, PublicKey: getPublicKey(index), ExitEpoch: duty.FarFutureEpoch}
	}
	request := newLookupRequest(t, validatorCount)
	request.Kind, request.Endpoint, request.Registry = exchange.FetchDuties, endpoint, dutysettest.ApplyLookup(
		request.Registry,
		rows,
	)
	return request
}

func formatRows(indices []duty.ValidatorIndex, formatRow func(duty.ValidatorIndex) string) string {
	rows := make([]string, len(indices))
	for position, index := range indices {
		rows[position] = formatRow(index)
	}
	return strings.Join(rows, ",")
}

// formatResponse puts dependent_root after the rows, as Lodestar does.
func formatResponse(rows string) string {
	return fmt.Sprintf(`{"execution_optimistic":false,"data":[%s],"dependent_root":"%s"}`, rows, testRoot)
}

func formatAttester(index duty.ValidatorIndex) string {
	return fmt.Sprintf(
		`{"pubkey":"%s","validator_index":"%d","committee_index":"3","committee_length":"400","committees_at_slot":"64","validator_committee_index":"17","slot":"%d"}`,
		getPublicKey(index),
		index,
		index%32,
	)
}

func formatValidator(index duty.ValidatorIndex) string {
	return fmt.Sprintf(
		`{"index":"%d","balance":"32001289595","status":"active_exiting","validator":{"pubkey":"%s","withdrawal_credentials":"%s","effective_balance":"32000000000",`+
			`"slashed":false,"activation_eligibility_epoch":"0","activation_epoch":"2","exit_epoch":"4","withdrawable_epoch":"18446744073709551615"}}`,
		index,
		getPublicKey(index),
		testRoot,
	)
}

// formatProposers assigns slot s to validator s mod 32. The genesis slot has no row, as on Prysm.
func formatProposers(epoch duty.Epoch) string {
	indices := listIndices(32)
	if epoch == 0 {
		indices = indices[1:]
	}
	return formatResponse(formatRows(indices, func(index duty.ValidatorIndex) string {
		return fmt.Sprintf(`{"slot":"%d","validator_index":"%d","pubkey":"%s"}`,
			testSpec.FirstSlot(epoch)+duty.Slot(index), index, getPublicKey(index))
	}))
}

func decodeRequestBody[T any](t *testing.T, request *http.Request) (body T) {
	t.Helper()
	content, err := io.ReadAll(request.Body)
	if err != nil || int64(len(content)) != request.ContentLength ||
		request.Header.Get("Content-Type") != "application/json" || json.Unmarshal(content, &body) != nil {
		t.Errorf("invalid request body %.100q with length %d and headers %v", content, request.ContentLength, request.Header)
	}
	return body
}

func executeRequest(t testing.TB, client testClient, request exchange.Request) exchange.Response {
	t.Helper()
	callCount, expectedCount := 0, 0
	response := client.Execute(t.Context(), request, func() { callCount++ })
	if request.Kind == exchange.LookUpValidators || request.Kind == exchange.FetchDuties {
		expectedCount = 1
	}
	if response.Err != nil || response.RequestID != request.ID || min(callCount, 1) != expectedCount {
		t.Fatalf("response %d to request %d: error %v, %d calls of onStarted, expected %d",
			response.RequestID, request.ID, response.Err, callCount, expectedCount)
	}
	return response
}

func checkFailure(t *testing.T, response exchange.Response, statusCode int, message string) {
	t.Helper()
	if response.Err == nil || response.StatusCode != statusCode || !strings.Contains(response.Err.Error(), message) {
		t.Errorf("status %d and error %v, expected %d and %q", response.StatusCode, response.Err, statusCode, message)
	}
	if response.Set != nil || response.Registry != nil || response.Parameters != nil || !response.Root.IsZero() {
		t.Errorf("failed response has a result: %+v", response)
	}
}
