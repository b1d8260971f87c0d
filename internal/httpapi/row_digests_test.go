package httpapi

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/access"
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

func TestReloadEndsAStreamOfRowDigestsWhenItsTokenBecomesScoped(t *testing.T) {
	f := newFixture(t)
	f.setTenantPolicy()
	f.startServer()
	const history = "/v1/events?cluster=alpha&definitions=false&cluster_keys=true&from_slot=100&to_slot=100"
	response := f.sendRequest(http.MethodGet, history, "Authorization", "Bearer reader", rowdigest.RequestHeader, "true")
	if response.Code != http.StatusOK {
		t.Fatalf("the status code is %d, expected 200", response.Code)
	}
	scoped := &access.Grant{Role: access.Read, Clusters: []string{"alpha"}}
	f.Guard.SetPolicy(access.NewPolicy(map[string]*access.Grant{"reader": scoped}))
	f.node.PublishDuty(duty.Attester, eventlogtest.NewRows(100, 6, 3))
	f.node.PublishSlot(101)
	body, _ := io.ReadAll(response.Body) // A revoked stream has no last chunk.
	if strings.Contains(string(body), "event: duty") {
		t.Errorf("the stream has %q, expected no duty event of another cluster", body)
	}
}
