package adapter_test

import (
	"context"
	"encoding/binary"
	"net/http"
	"slices"
	"strings"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/adapter"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/test/require"
	"bifrost.internal/dutyd/upstream"
)

// The decoding and validation of single responses are tested over HTTP, in internal/beaconhttp.

const validatorCount = 1000

var (
	errRateLimit = &upstream.StatusError{StatusCode: http.StatusTooManyRequests}
	errRejected  = &upstream.StatusError{StatusCode: http.StatusBadRequest}
)

// stubClient knows every index. Validator 0 has exited in epoch 1.
type stubClient struct {
	upstream.Client
	root duty.Root
	// callCount counts the calls so far, and requestedIndices holds their indices.
	callCount        int
	requestedIndices []duty.ValidatorIndex
	// errors holds the results of calls by their number. isTruncated returns them after the rows.
	errors      map[int]error
	isTruncated bool
	// rejected holds the indices that fail a whole request with status 400, and unscheduled those without an activation
	// epoch.
	rejected, unscheduled []duty.ValidatorIndex
}

func getPublicKey(index duty.ValidatorIndex) (key duty.PublicKey) {
	binary.BigEndian.PutUint64(key[40:], uint64(index)+1)
	return key
}

func (c *stubClient) serveRows(indices []duty.ValidatorIndex, addRow func(duty.ValidatorIndex) error) error {
	c.callCount++
	if err := c.errors[c.callCount]; err != nil && !c.isTruncated {
		return err
	}
	if slices.ContainsFunc(c.rejected, func(index duty.ValidatorIndex) bool { return slices.Contains(indices, index) }) {
		return errRejected
	}
	c.requestedIndices = append(c.requestedIndices, indices...)
	for _, index := range indices {
		if err := addRow(index); err != nil {
			return err
		}
	}
	return c.errors[c.callCount]
}

func (c *stubClient) PostValidators(
	_ context.Context, ids []upstream.ValidatorID, addRow func(*upstream.Validator) error,
) error {
	var indices []duty.ValidatorIndex
	for _, id := range ids {
		indices = append(indices, id.Index)
	}
	return c.serveRows(indices, func(index duty.ValidatorIndex) error {
		row := upstream.Validator{Index: index, PublicKey: getPublicKey(index), ExitEpoch: duty.FarFutureEpoch}
		if index == 0 {
			row.ExitEpoch = 1
		} else if slices.Contains(c.unscheduled, index) {
			row.ActivationEpoch = duty.FarFutureEpoch
		}
		return addRow(&row)
	})
}

func (c *stubClient) GetAttesterDuties(
	_ context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex, addRow upstream.AddDutyFunc,
) (duty.Root, error) {
	return c.root, c.serveRows(indices, func(index duty.ValidatorIndex) error {
		return addRow(&duty.Definition{
			PublicKey: getPublicKey(index), ValidatorIndex: index, Slot: duty.Slot(epoch)*32 + duty.Slot(index%32),
			CommitteeLength: 1, CommitteesAtSlot: 1,
		})
	})
}

func (c *stubClient) GetSyncDuties(
	_ context.Context, _ duty.Epoch, indices []duty.ValidatorIndex, _ upstream.AddDutyFunc,
) error {
	return c.serveRows(indices, func(duty.ValidatorIndex) error { return nil })
}

func newLookupRequest(t *testing.T) exchange.Request {
	validators := make([]duty.Validator, validatorCount)
	for index := range validators {
		validators[index].Index = duty.ValidatorIndex(index)
	}
	registry, err := dutyset.NewRegistry(validators)
	require.NoError(t, err)
	return exchange.Request{Kind: exchange.LookUpValidators, Registry: registry}
}

func newAttesterRequest(t *testing.T) exchange.Request {
	registry := executeRequest(t, &stubClient{}, newLookupRequest(t)).Registry
	return exchange.Request{
		Kind: exchange.FetchDuties, Endpoint: dutyset.AttesterEndpoint,
		Spec: &duty.ChainSpec{SlotsPerEpoch: 32, EpochsPerSyncCommitteePeriod: 4}, Registry: registry,
	}
}

func executeRequest(t *testing.T, client *stubClient, request exchange.Request) exchange.Response {
	t.Helper()
	response := adapter.Execute(t.Context(), client, request, nil)
	require.NoError(t, response.Err)
	return response
}

func countResults(response exchange.Response) int {
	if response.Set != nil {
		return response.Set.GetDutyCount()
	}
	return len(response.Registry.GetIndices())
}

func TestTentativeLimitEndsWithTheFirstAcceptedBatch(t *testing.T) {
	for _, request := range []exchange.Request{newLookupRequest(t), newAttesterRequest(t)} {
		request.MaxIDCount, request.IsLimitTentative = 100, true
		client := &stubClient{root: duty.Root{1}}
		if count := countResults(executeRequest(t, client, request)); count != validatorCount || client.callCount != 2 {
			t.Errorf("%s: %d results after %d calls, expected %d after 2", request.Kind, count, client.callCount, validatorCount)
		}
	}
}

func TestLongAttemptTriesTheFullSizeAgain(t *testing.T) {
	for _, request := range []exchange.Request{newLookupRequest(t), newAttesterRequest(t)} {
		request.MaxIDCount = 20
		client := &stubClient{root: duty.Root{1}}
		if count := countResults(executeRequest(t, client, request)); count != validatorCount || client.callCount != 33 {
			t.Errorf("%s: %d results after %d calls, expected %d after 33",
				request.Kind, count, client.callCount, validatorCount)
		}
	}
}

func TestHedgesResumeFromOneProgress(t *testing.T) {
	for _, request := range []exchange.Request{newLookupRequest(t), newAttesterRequest(t)} {
		request.MaxIDCount = 100
		failure := adapter.Execute(t.Context(), &stubClient{root: duty.Root{1}, errors: map[int]error{4: errRateLimit}},
			request, nil)
		request.Progress = failure.Progress
		if failure.StatusCode != http.StatusTooManyRequests || failure.FailedIDCount != 100 ||
			failure.Progress.IDCount != 300 {
			t.Fatalf("%s: failure = %+v, expected status 429 for 100 IDs after 300", request.Kind, failure)
		}
		for range 2 {
			client := &stubClient{root: duty.Root{1}}
			if count := countResults(executeRequest(t, client, request)); count != validatorCount || client.callCount != 7 {
				t.Errorf("%s: %d results after %d calls, expected %d after 7",
					request.Kind, count, client.callCount, validatorCount)
			}
		}
	}
}

func TestRowsOfAFailedBatchAreNotRetained(t *testing.T) {
	request := newAttesterRequest(t)
	request.MaxIDCount = 100
	client := &stubClient{root: duty.Root{1}, errors: map[int]error{2: upstream.ErrInvalidResponse}, isTruncated: true}
	failure := adapter.Execute(t.Context(), client, request, nil)
	if failure.StatusCode != exchange.StatusInvalidResponse || failure.Progress != nil {
		t.Errorf("failure = %+v, expected an invalid response without progress", failure)
	}
}

func TestReorgBetweenBatchesDiscardsTheProgress(t *testing.T) {
	request := newAttesterRequest(t)
	request.MaxIDCount = 100
	request.Progress = adapter.Execute(t.Context(),
		&stubClient{root: duty.Root{1}, errors: map[int]error{2: errRateLimit}}, request, nil).Progress
	failure := adapter.Execute(t.Context(), &stubClient{root: duty.Root{2}}, request, nil)
	if failure.Err == nil || !strings.Contains(failure.Err.Error(), "between batches") || failure.Progress != nil {
		t.Errorf("failure = %+v, expected a changed root and no progress", failure)
	}
}

func TestSetOfASubsetCoversOnlyIt(t *testing.T) {
	request, client := newAttesterRequest(t), &stubClient{root: duty.Root{1}}
	request.Indices = []duty.ValidatorIndex{5, 900}
	set := executeRequest(t, client, request).Set
	_, found := set.FindDuty(900%32, 900)
	if !found || !slices.Equal(client.requestedIndices, request.Indices) || !set.CoversValidator(request.Registry, 5) ||
		set.CoversValidator(request.Registry, 6) {
		t.Errorf("requested %v, found %t, expected a set of only %v", client.requestedIndices, found, request.Indices)
	}
}

func TestFallbackExcludesValidatorsThatCannotHaveTheDuty(t *testing.T) {
	for _, test := range []struct {
		endpoint   dutyset.Endpoint
		epoch      duty.Epoch
		firstIndex duty.ValidatorIndex
	}{
		{dutyset.AttesterEndpoint, 0, 0}, {dutyset.AttesterEndpoint, 1, 1}, {dutyset.SyncEndpoint, 7, 0},
		{dutyset.SyncEndpoint, 9, 1},
	} {
		request, client := newAttesterRequest(t), &stubClient{root: duty.Root{1}}
		request.Endpoint, request.Epoch, request.IsFallback = test.endpoint, test.epoch, true
		set := executeRequest(t, client, request).Set
		if slices.Min(client.requestedIndices) != test.firstIndex || !set.CoversRegistry(request.Registry) {
			t.Errorf("%+v: the first index is %d, and the set covers the registry: %t",
				test, slices.Min(client.requestedIndices), set.CoversRegistry(request.Registry))
		}
	}
}

// A lookup from a fork can show an exit that the canonical chain lacks.
func TestExcludedValidatorThatTurnsOutActiveIsNotCovered(t *testing.T) {
	request := newAttesterRequest(t)
	request.Epoch, request.IsFallback = 1, true
	set := executeRequest(t, &stubClient{root: duty.Root{1}}, request).Set
	builder := dutyset.NewLookupBuilder(request.Registry)
	require.NoError(t, builder.AddRow(dutyset.LookupRow{PublicKey: getPublicKey(0), ExitEpoch: duty.FarFutureEpoch}))
	registry, err := builder.BuildRegistry(t.Context())
	if require.NoError(t, err); set.CoversValidator(registry, 0) {
		t.Error("the set covers validator 0, which it did not request")
	}
}

func TestArrivingRowsAreReportedRepeatedly(t *testing.T) {
	reportCount := 0
	if adapter.Execute(t.Context(), &stubClient{}, newLookupRequest(t), func() { reportCount++ }); reportCount != 2 {
		t.Errorf("%d rows were reported %d times, expected at rows 1 and 512", validatorCount, reportCount)
	}
}
