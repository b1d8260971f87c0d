package adapter_test

import (
	"context"
	"errors"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/adapter"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/test/require"
	"bifrost.internal/dutyd/upstream"
)

const (
	batchSize, batchCount = 41_000, 5
	usualLatency          = 200 * time.Millisecond
)

// batchClient knows every index. It calls delayResponse with the number of a batch, and of the request for that batch.
type batchClient struct {
	upstream.Client
	delayResponse func(ctx context.Context, batch, repetition int) error
	// rejected holds the indices that fail a whole request.
	rejected []duty.ValidatorIndex

	mutex                                          sync.Mutex
	repetitions                                    [batchCount]int
	requestCount, inFlightCount, peakInFlightCount int
}

func (c *batchClient) PostValidators(
	ctx context.Context, ids []upstream.ValidatorID, addRow func(*upstream.Validator) error,
) error {
	batch := int(ids[0].Index / batchSize)
	c.mutex.Lock()
	repetition := c.repetitions[batch]
	c.repetitions[batch]++
	c.requestCount++
	c.inFlightCount++
	c.peakInFlightCount = max(c.peakInFlightCount, c.inFlightCount)
	c.mutex.Unlock()
	defer func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.inFlightCount--
	}()
	if err := c.delayResponse(ctx, batch, repetition); err != nil {
		return err
	}
	if slices.ContainsFunc(ids, func(id upstream.ValidatorID) bool { return slices.Contains(c.rejected, id.Index) }) {
		return errRejected
	}
	for _, id := range ids {
		if err := addRow(&upstream.Validator{Index: id.Index, PublicKey: getPublicKey(id.Index)}); err != nil {
			return err
		}
	}
	return nil
}

func sleepUntilCancelled(ctx context.Context, delay time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(delay):
		return nil
	}
}

func newLongLookup(t *testing.T) exchange.Request {
	validators := make([]duty.Validator, batchSize*batchCount)
	for index := range validators {
		validators[index].Index = duty.ValidatorIndex(index)
	}
	registry, err := dutyset.NewRegistry(validators)
	require.NoError(t, err)
	return exchange.Request{Kind: exchange.LookUpValidators, Registry: registry}
}

// executeLookup runs for at most a minute of virtual time, and fails if a request outlasts the attempt.
func executeLookup(
	t *testing.T, client *batchClient, request exchange.Request,
) (response exchange.Response, duration time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		start := time.Now()
		response = adapter.ExecuteConcurrently(ctx, client, request, func() {})
		duration = time.Since(start)
		if client.inFlightCount != 0 {
			t.Errorf("%d requests are in flight after the attempt", client.inFlightCount)
		}
	})
	return response, duration
}

func TestBatchesOfALookupAreConcurrentWhereThatIsFaster(t *testing.T) {
	var workerIdleAt time.Time
	var workerMutex sync.Mutex
	for name, test := range map[string]struct {
		getLatency                      func(batch, repetition int) time.Duration
		duration                        time.Duration
		requestCount, peakInFlightCount int
	}{
		"constant latency": {
			func(int, int) time.Duration { return usualLatency }, 2 * usualLatency, batchCount, batchCount - 1,
		},
		"slow uplink": {
			func(int, int) time.Duration { return 9 * time.Second }, batchCount * 9 * time.Second, batchCount, 1,
		},
		"long latency": {func(int, int) time.Duration { return 7 * time.Second }, 3 * 7 * time.Second, batchCount, 2},
		"one batch hangs": {func(batch, repetition int) time.Duration {
			if batch == 2 && repetition == 0 {
				return time.Hour
			}
			return usualLatency
		}, 3*usualLatency + usualLatency*5/4, batchCount + 1, batchCount - 1},
		"one batch at a time": {func(int, int) time.Duration {
			workerMutex.Lock()
			defer workerMutex.Unlock()
			workerIdleAt = time.Now().Add(max(time.Until(workerIdleAt), 0) + usualLatency)
			return time.Until(workerIdleAt)
		}, batchCount * usualLatency, batchCount, batchCount - 1},
	} {
		client := &batchClient{delayResponse: func(ctx context.Context, batch, repetition int) error {
			return sleepUntilCancelled(ctx, test.getLatency(batch, repetition))
		}}
		response, duration := executeLookup(t, client, newLongLookup(t))
		require.NoError(t, response.Err)
		if count := len(response.Registry.GetIndices()); count != batchSize*batchCount || duration != test.duration {
			t.Errorf("%s: %d validators after %s, expected all after %s", name, count, duration, test.duration)
		}
		// The first batch can still be delivering its rows.
		excess := client.peakInFlightCount - test.peakInFlightCount
		if client.requestCount != test.requestCount || excess < 0 || excess > 1 {
			t.Errorf("%s: %d requests with %d in flight, expected %d and %d",
				name, client.requestCount, client.peakInFlightCount, test.requestCount, test.peakInFlightCount)
		}
	}
}

func TestRateLimitedLookupResumesOneBatchAtATime(t *testing.T) {
	client, request := &batchClient{}, newLongLookup(t)
	client.delayResponse = func(ctx context.Context, batch, repetition int) error {
		if batch == 2 && repetition == 0 {
			return errRateLimit
		}
		return sleepUntilCancelled(ctx, usualLatency)
	}
	failure, _ := executeLookup(t, client, request)
	if failure.StatusCode != exchange.StatusTooManyRequests || failure.Progress == nil ||
		failure.Progress.IDCount != 2*batchSize {
		t.Fatalf("the failure is %+v, expected status 429 after two batches", failure)
	}
	request.Progress, client.peakInFlightCount = failure.Progress, 0
	response, _ := executeLookup(t, client, request)
	require.NoError(t, response.Err)
	if count := len(response.Registry.GetIndices()); count != batchSize*batchCount || client.peakInFlightCount != 1 {
		t.Errorf("%d validators with %d requests in flight, expected all with 1", count, client.peakInFlightCount)
	}
}

func TestRejectedValidatorOfAPrefetchedBatchIsIsolated(t *testing.T) {
	const rejected = 2*batchSize + 7
	client := &batchClient{rejected: []duty.ValidatorIndex{rejected}}
	client.delayResponse = func(ctx context.Context, _, _ int) error { return sleepUntilCancelled(ctx, usualLatency) }
	response, _ := executeLookup(t, client, newLongLookup(t))
	require.NoError(t, response.Err)
	count := len(response.Registry.GetIndices())
	if count != batchSize*batchCount-1 || !response.Registry.IsUnconfirmed(duty.Validator{Index: rejected}) {
		t.Errorf("%d validators are confirmed, expected all but %d", count, rejected)
	}
}

func TestCancellationEndsPrefetchedBatches(t *testing.T) {
	client := &batchClient{delayResponse: func(ctx context.Context, batch, _ int) error {
		return sleepUntilCancelled(ctx, time.Duration(batch)*time.Hour)
	}}
	response, duration := executeLookup(t, client, newLongLookup(t))
	if !errors.Is(response.Err, context.DeadlineExceeded) || duration != time.Minute ||
		client.requestCount >= 2*batchCount {
		t.Errorf("error %v after %s and %d requests, expected the timeout and one hedge per batch",
			response.Err, duration, client.requestCount)
	}
}
