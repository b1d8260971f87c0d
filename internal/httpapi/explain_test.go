package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"bifrost.internal/dutyd/duty"
)

func TestExplanationBeyondTheWaitingOnesIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		explain := func(ctx context.Context, _ duty.Slot, _ duty.ExplainOptions) (duty.Explanation, error) {
			<-ctx.Done()
			return duty.Explanation{}, ctx.Err()
		}
		handler := newServer(Options{Explain: explain}, limits{}).newHandler()
		codes := make(chan int, maxExplanationCount+maxWaitingLongCount+1)
		for range cap(codes) {
			go func() {
				request, response := httptest.NewRequest(
					http.MethodGet,
					"http://localhost/v1/explain/1",
					nil,
				), httptest.NewRecorder()
				handler.ServeHTTP(response, request.WithContext(attachConnection(t.Context(), &connection{})))
				codes <- response.Code
			}()
			synctest.Wait()
		}
		if len(codes) != 1 || <-codes != http.StatusServiceUnavailable {
			t.Errorf("%d further requests have ended, expected only one with status 503", len(codes))
		}
	})
}

func TestFurtherExplanationsWaitForTheirTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var startedCount atomic.Int64
		results := make(chan duty.Explanation)
		explain := func(context.Context, duty.Slot, duty.ExplainOptions) (duty.Explanation, error) {
			startedCount.Add(1)
			return <-results, nil
		}
		handler := newServer(Options{Explain: explain}, limits{}).newHandler()
		for range maxExplanationCount + 1 {
			request := httptest.NewRequest(http.MethodGet, "http://localhost/v1/explain/1", nil)
			go handler.ServeHTTP(httptest.NewRecorder(), request.WithContext(attachConnection(t.Context(), &connection{})))
		}
		synctest.Wait()
		firstCount := startedCount.Load()
		close(results)
		synctest.Wait()
		if firstCount != maxExplanationCount || startedCount.Load() != maxExplanationCount+1 {
			t.Errorf("%d and then %d explanations have started, expected %d and one more",
				firstCount, startedCount.Load(), maxExplanationCount)
		}
	})
}
