package main

import (
	"io"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

func TestBeaconAPIHasTheAccessRulesOfTheHTTPAPI(t *testing.T) {
	t.Parallel()
	n := newNodeWithUpstream(t)
	harness.AssertContains(t, n.runFailingCommand("run --beacon-api-gate"), "needs --beacon-api-listen")
	harness.AssertContains(t, n.runFailingCommand("run --beacon-api-listen :0"), "--beacon-api-listen",
		"--auth-token-file")
	n.runCommand("init")
	daemon, url := n.startDaemon("--beacon-api-listen 127.0.0.1:0")
	apiURL := daemon.WaitForOutput(`beacon API started.*(http://[0-9.:]+)`)
	genesisURL := apiURL + "/eth/v1/beacon/genesis"
	harness.WaitForOK(t, genesisURL)
	expectStatus := func(expected int, url string, headers ...string) harness.Response {
		t.Helper()
		response := harness.SendRequest(t, http.DefaultClient, http.MethodGet, url, headers...)
		if response.Code != expected {
			t.Errorf("%s with %q: status %d, expected %d", url, headers, response.Code, expected)
		}
		return response
	}
	expectStatus(http.StatusForbidden, genesisURL, "Origin", "http://page.test")
	expectStatus(http.StatusNotFound, apiURL+"/v1/status")
	_, metrics := harness.FetchURL(url + "/metrics")
	harness.AssertContains(t, metrics, `dutyd_beacon_api_requests_total{outcome="forwarded"}`,
		`dutyd_beacon_api_upstream_requests_total{result="answered"`)
	stream := expectStatus(http.StatusOK, apiURL+"/eth/v1/events?topics=head")

	n.writeFile("token", "secret\n")
	n.writeFile("dutyd.yaml", harness.ReadFile(t, n.directory+"/dutyd.yaml")+"auth-token-file: token\n")
	n.runCommand("reload")
	_, err := io.Copy(io.Discard, stream.Body)
	require.NoError(t, err)
	expectStatus(http.StatusUnauthorized, genesisURL)
	expectStatus(http.StatusUnauthorized, strings.Replace(genesisURL, "//", "//secret:wrong@", 1))
	expectStatus(http.StatusOK, strings.Replace(genesisURL, "//", "//client:secret@", 1))
	expectStatus(http.StatusOK, apiURL+"/eth/v1/events?topics=head", "Authorization", "Bearer secret")
	daemon.Stop(syscall.SIGTERM)
}
