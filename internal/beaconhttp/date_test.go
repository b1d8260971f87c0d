package beaconhttp_test

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/exchange"
)

func TestSyncStatusHasTheDateHeaderUnlessItIsMalformed(t *testing.T) {
	for header, expected := range map[string]time.Time{
		"Tue, 01 Dec 2020 12:00:23 GMT": time.Unix(1606824023, 0), "": {}, "1606824023": {},
	} {
		client := newHandlerClient(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Date", header)
			fmt.Fprint(w, healthBody)
		})
		head := executeRequest(t, client, exchange.Request{Kind: exchange.FetchHead, IsFallback: true}).Head
		if !head.Date.Equal(expected) || head.Slot != 71 {
			t.Errorf("Date %q: head = %+v, expected head slot 71 and date %s", header, head, expected)
		}
	}
}
