package httpapi

import (
	"net/http"
	"strings"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog/eventlogtest"
	"bifrost.internal/dutyd/internal/rowdigest"
)

// The slot's only duty event has no validator of cluster alpha.
func TestOnlyAnUnscopedTokenReceivesRowDigests(t *testing.T) {
	f := newFixture(t)
	f.setTenantPolicy()
	f.startServer()
	f.node.PublishDuty(duty.Attester, eventlogtest.NewRows(100, 6, 3))
	f.node.PublishSlot(101)
	const history = "/v1/events?cluster=alpha&definitions=false&cluster_keys=true&from_slot=100&to_slot=100"
	for _, c := range []struct {
		token, header string
		expectedCount int
	}{{"reader", "true", 1}, {"reader", "false", 0}, {"tenant", "true", 0}} {
		response := f.sendRequest(
			http.MethodGet,
			history,
			"Authorization",
			"Bearer "+c.token,
			rowdigest.RequestHeader,
			c.header,
		)
		body := f.readText(response.Body)
		if response.Code != http.StatusOK || strings.Count(body, "event: duty") != c.expectedCount {
			t.Errorf("token %s with the header value %s received %q, expected %d duty events",
				c.token, c.header, body, c.expectedCount)
		}
	}
}
