package eth2client_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	eth2http "github.com/attestantio/go-eth2-client/http"

	"bifrost.internal/dutyd/adapters/eth2client"
	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
	"bifrost.internal/dutyd/upstream"
)

func (f *fixture) newAttesterClient(t *testing.T, body string) upstream.Client {
	return eth2client.New(f.newProxiedService(t, "duties/attester", newBodyHandler(body), eth2http.WithTimeout(time.Minute)))
}

func TestResponseAboveTheLibraryLimitHalvesTheBatch(t *testing.T) {
	f := newFixture(t, time.Hour)
	err := sendRequest(f.ctx, f.newAttesterClient(t, strings.Repeat(" ", 64<<20+1)), "duties/attester")
	if status, _ := errors.AsType[*upstream.StatusError](err); status == nil || status.StatusCode != http.StatusRequestEntityTooLarge {
		t.Errorf("error %v, expected status 413", err)
	}
}

func TestCancellationEndsTheDecoding(t *testing.T) {
	knownbug.ExpectFailure(t, "adapter-decoding-outlives-run", "after the cancellation")
	f := newFixture(t, time.Hour)
	row := fmt.Sprintf(`{"pubkey":"0x%096d","validator_index":"1","slot":"%d","committee_index":"0","committee_length":"1","committees_at_slot":"1","validator_committee_index":"0"}`, 1, 32*epoch)
	client := f.newAttesterClient(t, `{"data":[`+strings.Repeat(row+",", 100_000)+row+`]}`)
	_, err := client.GetSpec(f.ctx) // Fills the cache, so that the next response is that of the duties.
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(f.ctx)
	defer cancel()
	var cancelledAt atomic.Pointer[time.Time]
	_ = sendRequest(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{PutIdleConn: func(error) {
		time.AfterFunc(10*time.Millisecond, func() {
			cancelledAt.Store(new(time.Now()))
			cancel()
		})
	}}), client, "duties/attester")
	<-ctx.Done()
	if delay := time.Since(*cancelledAt.Load()); delay > 100*time.Millisecond {
		t.Errorf("the request returned %s after the cancellation, expected at most 100ms", delay)
	}
}
