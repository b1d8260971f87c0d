package beaconhttp_test

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/adapter"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/test/require"
)

const chainValidatorCount, longListCount = 110_000, 100_000

// newLongListRequest is for the last validators of the chain, of which the very last has exited.
func newLongListRequest(t *testing.T) (exchange.Request, *beacontest.Node) {
	const lastIndex = chainValidatorCount - 1
	config := beacontest.NewChainConfig(1, time.Now().Add(-time.Hour).Truncate(time.Second), chainValidatorCount)
	config.Lifecycles = map[duty.ValidatorIndex]beacontest.Lifecycle{lastIndex: {ExitEpoch: 1}}
	node, err := beacontest.New(beacontest.Config{Chain: config})
	require.NoError(t, err)
	var validators []duty.Validator
	var rows []dutyset.LookupRow
	for index := duty.ValidatorIndex(chainValidatorCount - longListCount); index <= lastIndex; index++ {
		validators = append(validators, duty.Validator{Index: index})
		exitEpoch := node.GetChain().GetLifecycle(index).ExitEpoch
		rows = append(rows, dutyset.LookupRow{Index: index, PublicKey: beacontest.GetPublicKey(index), ExitEpoch: exitEpoch})
	}
	registry, err := dutyset.NewRegistry(validators)
	require.NoError(t, err)
	return exchange.Request{
		Kind: exchange.FetchDuties, Spec: testSpec, Registry: dutysettest.ApplyLookup(registry, rows),
		Endpoint: dutyset.AttesterEndpoint, Epoch: 8, MayReadCommittees: true,
	}, node
}

func serveCommittees(node *beacontest.Node, epoch string) string {
	recorder := httptest.NewRecorder()
	node.ServeHTTP(recorder,
		httptest.NewRequest(http.MethodGet, "/eth/v1/beacon/states/head/committees?epoch="+epoch, nil))
	return recorder.Body.String()
}

func TestCommitteesYieldTheSetOfTheAttesterEndpointOrAreNotUsed(t *testing.T) {
	request, node := newLongListRequest(t)
	expected := executeRequest(t, newHandlerClient(t, node.ServeHTTP), request).Set.Encode()
	valid, otherEpoch := serveCommittees(node, "8"), serveCommittees(node, "7")
	getSlots := regexp.MustCompile(`"slot":"\d+"`)
	slots := getSlots.FindAllString(valid, -1)
	otherBranch := getSlots.ReplaceAllStringFunc(otherEpoch, func(string) (slot string) {
		slot, slots = slots[0], slots[1:]
		return slot
	})
	firstCommittee := regexp.MustCompile(`\{"index"[^}]*\},`).FindString(valid)
	for name, test := range map[string]struct {
		body              string
		isRetry, isUsable bool
	}{
		"valid":              {body: valid, isUsable: true},
		"retry":              {body: valid, isRetry: true},
		"refused":            {},
		"other epoch":        {body: otherEpoch},
		"other branch":       {body: otherBranch},
		"truncated":          {body: valid[:len(valid)-2]},
		"no committees":      {body: `{"data":[]}`},
		"missing committee":  {body: strings.Replace(valid, firstCommittee, "", 1)},
		"repeated committee": {body: strings.Replace(valid, firstCommittee, firstCommittee+firstCommittee, 1)},
		"wrong index":        {body: strings.Replace(valid, `{"index":"0"`, `{"index":"63"`, 1)},
	} {
		var largestBody atomic.Int64
		client := newHandlerClient(t, func(writer http.ResponseWriter, received *http.Request) {
			switch {
			case received.Method == http.MethodPost:
				largestBody.Store(max(largestBody.Load(), received.ContentLength))
				node.ServeHTTP(writer, received.WithContext(t.Context())) // It would panic to abort a cancelled sample.
			case test.body == "":
				http.NotFound(writer, received)
			default:
				_, _ = writer.Write([]byte(test.body))
			}
		})
		request.MayReadCommittees = !test.isRetry
		response := adapter.ExecuteConcurrently(t.Context(), client.Client, request, func() {})
		if response.Err != nil || !bytes.Equal(response.Set.Encode(), expected) {
			t.Errorf("%s: error %v, or another set than the attester endpoint's", name, response.Err)
		}
		if isUsed := largestBody.Load() < longListCount; isUsed != test.isUsable {
			t.Errorf("%s: the largest request has %d bytes, expected only a sample: %t", name, largestBody.Load(), test.isUsable)
		}
	}
}

// The lookup can be of a branch with other deposits.
func TestSampleOfTheCommitteesDetectsOtherPublicKeys(t *testing.T) {
	request, node := newLongListRequest(t)
	lastActiveKey, otherKey := beacontest.GetPublicKey(chainValidatorCount-2).String(), getPublicKey(1).String()
	client := newHandlerClient(t, func(writer http.ResponseWriter, received *http.Request) {
		recorder := httptest.NewRecorder()
		node.ServeHTTP(recorder, received.WithContext(t.Context()))
		_, _ = writer.Write([]byte(strings.Replace(recorder.Body.String(), lastActiveKey, otherKey, 1)))
	})
	response := adapter.ExecuteConcurrently(t.Context(), client.Client, request, func() {})
	checkFailure(t, response, http.StatusOK, "public key is "+otherKey)
}
