package main

import (
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/spf13/pflag"

	"bifrost.internal/dutyd/internal/daemon"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

func TestReloadRefusesWhatAStartWouldRefuse(t *testing.T) {
	t.Parallel()
	n := newNodeWithUpstream(t)
	n.runCommand("init")
	config := harness.ReadFile(t, filepath.Join(n.directory, "dutyd.yaml")) + "duty-offsets: aggregator=100ms\n"
	n.writeFile("dutyd.yaml", config)
	daemon, url := n.startDaemon("--log-format text --retention= --time-sources=")
	harness.WaitForOK(t, url+"/readyz")
	for line, expected := range map[string]string{
		"retention: 7d": "retention", "log-level: warning": "log-level", "network: mainet": "mainet",
		"network: hoodi":          "the data directory is of",
		"auth-token-file: absent": "auth-token-file", "beacon-headers-file: absent": "beacon-headers-file",
	} {
		n.writeFile("dutyd.yaml", config+line+"\n")
		harness.AssertContains(t, n.runFailingCommand("reload"), expected)
	}
	n.writeFile("dutyd.yaml", config+"network: https://user:secret@signer.test/key\n")
	if output := n.runFailingCommand("reload"); !strings.Contains(output, "[redacted]") {
		t.Errorf("dutyd reload printed %q, expected a redacted URL", output)
	}
	n.writeFile("dutyd.yaml", config+"retention: 24h\nlog-format: overridden\n")
	harness.AssertContains(t, n.runCommand("reload"), "until a restart:  retention\n")
	daemon.Stop(syscall.SIGTERM)
	if log := daemon.ReadOutput(); !strings.Contains(log, "reload failed") || strings.Contains(log, "secret") {
		t.Errorf("expected failed reloads without the URL's password in the log:\n%s", log)
	}
}

func TestReloadReadsTheListAtAChangedPath(t *testing.T) {
	t.Parallel()
	n := newNodeWithUpstream(t)
	n.runCommand("init")
	daemon, url := n.startDaemon("")
	harness.WaitForOK(t, url+"/readyz")
	n.writeFile("remaining.txt", "0,alpha\n")
	n.writeFile("dutyd.yaml",
		strings.ReplaceAll(harness.ReadFile(t, filepath.Join(n.directory, "dutyd.yaml")), "validators.txt", "remaining.txt"))
	harness.AssertContains(t, n.runCommand("reload"), "0 added, 3 removed")
	daemon.Stop(syscall.SIGTERM)
}

func TestReloadReplacesTheToken(t *testing.T) {
	t.Parallel()
	n := newNodeWithUpstream(t)
	n.runCommand("init")
	n.writeFile("token", "first")
	n.environment = append(n.environment, "DUTYD_AUTH_TOKEN_FILE=token")
	process, url := n.startDaemon("")
	sendRequest := func(method, path, token string) harness.Response {
		return harness.SendRequest(t, http.DefaultClient, method, url+path, "Authorization", "Bearer "+token)
	}
	assertCode := func(method, path, token string, expected int) {
		t.Helper()
		if actual := sendRequest(method, path, token).Code; actual != expected {
			t.Errorf("%s %s with token %q has status %d, expected %d", method, path, token, actual, expected)
		}
	}
	current := "first"
	for next, reload := range map[string]func(){
		"by-signal":  func() { process.SendSignal(syscall.SIGHUP) },
		"by-command": func() { n.runCommand("reload") },
	} {
		stream, hasEnded := sendRequest(http.MethodGet, "/v1/events", current), make(chan error, 1)
		go func() {
			_, err := io.Copy(io.Discard, stream.Body)
			hasEnded <- err
		}()
		n.runCommand("reload")
		n.writeFile("token", next)
		assertCode(http.MethodGet, "/v1/status", next, http.StatusUnauthorized)
		assertCode(http.MethodPost, "/v1/reload", "other", http.StatusUnauthorized)
		if len(hasEnded) > 0 {
			t.Fatal("a reload with an unchanged token has ended the stream")
		}
		reload()
		harness.WaitUntil(t, "the end of the old token's stream", func() bool { return len(hasEnded) > 0 })
		assertCode(http.MethodGet, "/v1/status", current, http.StatusUnauthorized)
		assertCode(http.MethodPost, "/v1/reload", current, http.StatusUnauthorized)
		assertCode(http.MethodGet, "/v1/status", next, http.StatusOK)
		current = next
	}
	n.writeFile("token", current+" # two words")
	assertCode(http.MethodPost, "/v1/reload", "", http.StatusUnauthorized)
	assertCode(http.MethodPost, "/v1/reload", current, http.StatusUnprocessableEntity)
	metrics, err := io.ReadAll(sendRequest(http.MethodGet, "/metrics", current).Body)
	require.NoError(t, err)
	harness.AssertContains(t, string(metrics), "\ndutyd_reload_failed 1\n")
	status, err := io.ReadAll(sendRequest(http.MethodGet, "/v1/status", current).Body)
	require.NoError(t, err)
	harness.AssertContains(t, string(status), `"kind":"reload_failed"`)
	process.WaitForOutput("1 of 1 tokens stay in use")
	for _, revokeToken := range []func(){
		func() { n.writeFile("token", "") },
		func() { n.writeFile("token", "two words") },
		func() { require.NoError(t, os.Remove(filepath.Join(n.directory, "token"))) },
	} {
		revokeToken()
		assertCode(http.MethodPost, "/v1/reload", "", http.StatusUnauthorized)
		assertCode(http.MethodPost, "/v1/reload", current, http.StatusUnprocessableEntity)
		assertCode(http.MethodGet, "/v1/status", current, http.StatusUnauthorized)
		assertCode(http.MethodGet, "/v1/status", "", http.StatusUnauthorized)
		n.writeFile("token", current)
		n.runCommand("reload")
	}
}

func TestReloadRefusesTheRemovalOfANeededOffset(t *testing.T) {
	t.Parallel()
	n := newNodeWithUpstream(t)
	n.runCommand("init")
	config := harness.ReadFile(t, filepath.Join(n.directory, "dutyd.yaml")) + "max-drift: 700ms\n"
	n.writeFile("dutyd.yaml", config+"duty-offsets: aggregator=1s,sync_contribution=1s\n")
	_, url := n.startDaemon("")
	harness.WaitForOK(t, url+"/readyz")
	n.writeFile("dutyd.yaml", config)
	harness.AssertContains(t, n.runFailingCommand("reload"), "aggregator duties have no window")
}

func TestReloadAppliesOrReportsEachFlag(t *testing.T) {
	var options daemon.Options
	var flags pflag.FlagSet
	addRunFlags(&flags, &options)
	applied := []string{beaconNodesFlag, authTokenFlag, "access-file", "validators", "beacon-headers-file",
		"validators-token-file", "validators-ca-file", "validators-cert-file", "validators-key-file"}
	flags.VisitAll(func(flag *pflag.Flag) {
		if _, isReported := options.FormatRestartSettings()[flag.Name]; isReported == slices.Contains(applied, flag.Name) {
			t.Errorf("--%s: expected a reload to either apply or report it", flag.Name)
		}
	})
}

func TestGatewayReloadAppliesOrReportsEachFlag(t *testing.T) {
	var options daemon.GatewayOptions
	var flags pflag.FlagSet
	addGatewayFlags(&flags, &options)
	applied := []string{authTokenFlag, "access-file", "replica-token-files", "tls-ca-file"}
	flags.VisitAll(func(flag *pflag.Flag) {
		if _, isReported := options.FormatRestartSettings()[flag.Name]; isReported == slices.Contains(applied, flag.Name) {
			t.Errorf("--%s: expected a reload to either apply or report it", flag.Name)
		}
	})
}
