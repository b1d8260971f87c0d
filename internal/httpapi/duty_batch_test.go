package httpapi

import (
	"net/http"
	"strings"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
)

func (f *fixture) sendBatch(token, body string) harness.Response {
	return harness.SendBody(f.t, f.httpClient, http.MethodPost, "http://"+f.address+batchPath, strings.NewReader(body),
		"Authorization", "Bearer "+token)
}

func TestEachLineOfABatchHasTheBodyOfItsGETOrIsEmpty(t *testing.T) {
	targets := []string{
		"/v1/duties/attester/5/7", "/v1/duties/proposer/6/8?cluster=alpha", "/v1/duties/attester/5?cluster=gamma",
		"/v1/duties/attester/5?cluster=beta", "/v1/duties/attester/5/7?cluster=beta", "/v1/duties/attester/6",
		"/v1/duties/attester/5/7/8", "/v1/duties/attester/5/", "/v1/duties/other/5/7", "/v1/duties/attester",
		"/v1/duties/attester/5/7?unknown=1", "/v1/other", "/v1/duties/attester/5?cluster=" + strings.Repeat("a", 3000),
	}
	f := newFixture(t)
	f.setTenantPolicy()
	f.startServer()
	for _, token := range []string{"reader", "tenant"} {
		var expected strings.Builder
		for _, target := range targets {
			response := f.sendRequest(http.MethodGet, target, "Authorization", "Bearer "+token)
			if response.Code == http.StatusOK {
				expected.WriteString(f.readText(response.Body))
			} else {
				expected.WriteString("\n")
			}
		}
		for _, body := range []string{strings.Join(targets, "\n"), strings.Join(targets, "\r\n") + "\r\n"} {
			if actual := f.readText(f.sendBatch(token, body).Body); actual != expected.String() {
				t.Errorf("with token %s the response is\n%s\nexpected\n%s", token, actual, &expected)
			}
		}
		harness.AssertContains(t, expected.String(), `"validator_index":"8"`)
	}
}

func TestBatchIsBounded(t *testing.T) {
	const line = "/v1/duties/attester/5\n"
	f := newFixture(t)
	f.node.rowCount = maxInlineRowCount + 1
	f.setTenantPolicy()
	f.startServer()
	body := f.readText(f.sendBatch("reader", strings.Repeat(line, maxBatchSize)).Body)
	if body != strings.Repeat("\n", maxBatchSize) {
		t.Errorf("the response to large sets is %.50q, expected empty lines", body)
	}
	for _, body := range []string{strings.Repeat(line, maxBatchSize+1), strings.Repeat("x", maxBatchBytes+1)} {
		if code := f.sendBatch("reader", body).Code; code != http.StatusRequestEntityTooLarge {
			t.Errorf("a body of %d bytes has status %d, expected 413", len(body), code)
		}
	}
}

func TestNodeRepeatsTheRequestID(t *testing.T) {
	f := newFixture(t)
	f.startServer()
	for _, target := range []string{"/v1/duties/attester/5/1", "/v1/unknown"} {
		response := f.sendRequest(http.MethodGet, target, duty.RequestIDHeader, "a7")
		if actual := response.Header.Get(duty.RequestIDHeader); actual != "a7" {
			t.Errorf("the response to %s has the request ID %q, expected a7", target, actual)
		}
	}
}
