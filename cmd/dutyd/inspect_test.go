package main

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// startSigner returns once a subscriber that counts as a signer has received a slot.
func (n *node) startSigner(flags string) *harness.Process {
	signer := harness.StartProcess(n.t, n.newCommand(strings.TrimSpace("watch --subscriber signer "+flags)))
	signer.WaitForOutput("slot")
	return signer
}

func TestValidatorsAndUpcomingDuties(t *testing.T) {
	t.Parallel()
	n, depositKey := newNodeWithUpstream(t), "0x"+strings.Repeat("ab", 48)
	n.writeFile("validators.txt", harness.ValidatorList+depositKey+",gamma\n")
	n.runCommand("init")
	_, url := n.startDaemon("")
	harness.WaitForOK(t, url+"/readyz")

	var states []duty.ValidatorState
	for _, validator := range decodeJSON[[]duty.ValidatorStatus](t, n.runCommand("validators --json")) {
		states = append(states, validator.State)
	}
	expected := append(slices.Repeat([]duty.ValidatorState{duty.ValidatorActive}, 4), duty.ValidatorUnknown)
	if !slices.Equal(states, expected) {
		t.Errorf("states are %v, expected %v", states, expected)
	}
	harness.AssertContains(t, n.runCommand("validators --cluster gamma"), "-      unknown  gamma", depositKey, "deposit")

	// The list has every validator of the chain, so each slot has a proposal. Cluster gamma has none.
	all := decodeJSON[duty.Upcoming](t, n.runCommand("duties --json"))
	if len(all.Slots) < 5 || len(all.Slots[0].Proposers) != 1 {
		t.Errorf("duties are %+v, expected over an epoch of slots and a proposer", all)
	}
	harness.AssertContains(t, n.runCommand("duties"), "PROPOSER", "validator ")
	if output := n.runCommand("duties --cluster gamma"); strings.Contains(output, "validator ") {
		t.Errorf("cluster gamma has the duties\n%s\nexpected no proposal", output)
	}
	for _, command := range []string{"duties", "validators", "quorum " + url} {
		harness.AssertContains(t, n.runFailingCommand(command+" --cluster alpha --cluster delta"),
			`no listed validator has cluster ID "delta"`)
	}
}

// At 2 s slots, the default max-drift leaves payload attestations no window.
func TestTypeThatAllDisableCostsReadinessButNoMargin(t *testing.T) {
	t.Parallel()
	config := beacontest.NewChainConfig(1, time.Now().Add(-200*time.Second).Truncate(time.Second), 4)
	config.SlotDuration, config.SlotsPerEpoch, config.GloasEpoch = 2*time.Second, 4, 1
	upstream, err := beacontest.New(beacontest.Config{Chain: config})
	require.NoError(t, err)
	beaconURL, quorum := harness.ServeHandler(t, upstream), "quorum --threshold 1"
	for range 2 {
		n := newNode(t, beaconURL)
		n.runCommand("init")
		_, url := n.startDaemon("")
		harness.WaitUntil(t, "a disabled type as the only reason", func() bool {
			status := decodeJSON[duty.NodeStatus](t, n.runCommand("status --json"))
			return len(status.NotReadyReasons) == 1 && strings.HasPrefix(status.NotReadyReasons[0], "disabled: ")
		})
		if statusCode, body := harness.FetchURL(url + "/readyz"); statusCode != http.StatusServiceUnavailable {
			t.Errorf("/readyz has status %d and body %s, expected 503", statusCode, body)
		}
		n.startSigner("")
		quorum += " " + url
	}
	harness.AssertContains(t, newNode(t, beaconURL).runCommand(quorum), "healthy")
}

func TestExporterNeedsATokenOffLoopback(t *testing.T) {
	t.Parallel()
	n := newNodeWithUpstream(t)
	n.runCommand("init")
	_, url := n.startDaemon("")
	n.startSigner("")
	quorum := "quorum --threshold 1 " + url
	harness.AssertContains(t, n.runFailingCommand(quorum+" --exporter-listen 0.0.0.0:0"), "needs --exporter-token-file")
	n.writeFile("token", "secret")
	exporter := harness.StartProcess(t, n.newCommand(quorum+" --exporter-listen 127.0.0.1:0 --exporter-token-file token"))
	metricsURL := exporter.WaitForURL() + "/metrics"
	if statusCode, _ := harness.FetchURL(metricsURL); statusCode != http.StatusUnauthorized {
		t.Errorf("status %d without the token, expected 401", statusCode)
	}
	harness.WaitUntil(t, "a margin", func() bool {
		response := harness.SendRequest(t, http.DefaultClient, http.MethodGet, metricsURL, "Authorization", "Bearer secret")
		body, _ := io.ReadAll(response.Body)
		return strings.Contains(string(body), `dutyd_quorum_margin{cluster_id="alpha"} 0`)
	})
	exporter.Stop(syscall.SIGTERM)
}

func TestQuorumFailsWhenTheMarginIsGone(t *testing.T) {
	t.Parallel()
	beaconURL := harness.ServeHandler(t, harness.NewBeaconNode(t))
	var daemons []*harness.Process
	observer, quorum := newNode(t, beaconURL), "quorum --threshold 1 --auth-token-files a,b"
	for _, name := range []string{"a", "b"} {
		n := newNode(t, beaconURL)
		n.writeFile("token", "secret-"+name)
		observer.writeFile(name, "secret-"+name)
		n.runCommand("init")
		daemon, url := n.startDaemon("--auth-token-file token")
		daemons, quorum = append(daemons, daemon), quorum+" "+url
		harness.WaitForOK(t, url+"/readyz")
		n.startSigner("--auth-token-file token")
	}
	output := observer.runCommand(quorum)
	harness.AssertContains(t, output, "alpha    healthy  1       #1 #2", "beta     healthy", "0x")
	assertNoCredential(t, output)
	daemons[1].SendSignal(syscall.SIGSTOP)
	harness.AssertContains(t, observer.runFailingCommand(quorum), "alpha    unknown  0       #1 ", "signer, 1 unknown",
		"no answer within 500ms", "2 have an unknown margin")
	harness.AssertContains(t, observer.runFailingCommand(quorum+" --timeout 2s"), "2 have no margin")
	daemons[1].SendSignal(syscall.SIGCONT)
	daemons[1].Stop(syscall.SIGTERM)
	harness.AssertContains(t, observer.runFailingCommand(quorum), "alpha    no_margin  0       #1 ", "connection refused",
		"2 have no margin")
	daemons[0].Stop(syscall.SIGTERM)
	harness.AssertContains(t, observer.runFailingCommand(quorum+" --json"), `"up":false`, "none of the 2 operators")
}

func TestQuorumCountsOnlyClustersWithASigner(t *testing.T) {
	t.Parallel()
	n := newNodeWithUpstream(t)
	n.runCommand("init")
	_, url := n.startDaemon("")
	harness.WaitForOK(t, url+"/readyz")
	harness.StartProcess(t, n.newCommand("watch")).WaitForOutput("slot")
	n.startSigner("--cluster alpha")
	n.startSigner("--cluster beta --types attester")
	harness.AssertContains(t, n.runFailingCommand("quorum --threshold 1 "+url), "2: 1 quorum_lost, 1 no_margin",
		"1 without a signer", "beta     quorum_lost  -1      -          #1", "no signer for 1 clusters")
}

func TestClusterThatATokenHidesIsUnknown(t *testing.T) {
	t.Parallel()
	beaconURL := harness.ServeHandler(t, harness.NewBeaconNode(t))
	observer, quorum := newNode(t, beaconURL), "quorum --threshold 1 --auth-token-files all,tenant"
	for range 2 {
		n := newNode(t, beaconURL)
		for _, name := range []string{"all", "tenant"} {
			n.writeFile(name, "secret-"+name)
			observer.writeFile(name, "secret-"+name)
		}
		n.writeFile("access.yaml", "- {token-file: tenant, role: read, clusters: [alpha]}\n")
		n.runCommand("init")
		_, url := n.startDaemon("--auth-token-file all --access-file access.yaml")
		harness.WaitForOK(t, url+"/readyz")
		n.startSigner("--auth-token-file all")
		quorum += " " + url
	}
	for _, flags := range []string{"", " --cluster alpha --cluster beta"} {
		harness.AssertContains(t, observer.runFailingCommand(quorum+flags), "2: 1 unknown, 1 healthy",
			"its token shows only 1 clusters")
	}
	harness.AssertContains(t, observer.runFailingCommand(quorum+" --cluster beta"), "1: 1 unknown")
	harness.AssertContains(t, observer.runCommand(quorum+" --cluster alpha"), "1: 1 healthy")
	harness.AssertContains(t, observer.runFailingCommand("quorum "+beaconURL+","+beaconURL), "separate them with spaces")
}

func TestExporterRereadsTheOperatorsTokens(t *testing.T) {
	t.Parallel()
	n := newNodeWithUpstream(t)
	n.runCommand("init")
	n.writeFile("token", "new")
	n.writeFile("copy", "old")
	_, url := n.startDaemon("--auth-token-file token")
	exporter := harness.StartProcess(t, n.newCommand("quorum --exporter-listen 127.0.0.1:0 --auth-token-files copy "+url))
	metricsURL := exporter.WaitForURL() + "/metrics"
	waitForMetric := func(sample string) {
		harness.WaitUntil(t, sample, func() bool {
			_, body := harness.FetchURL(metricsURL)
			return strings.Contains(body, sample)
		})
	}
	waitForMetric(`dutyd_quorum_operator_up{url="` + url + `"} 0`)
	n.writeFile("copy", "new")
	exporter.SendSignal(syscall.SIGHUP)
	waitForMetric(`dutyd_quorum_operators_without_signer{cluster_id="alpha"} 1`)
	n.writeFile("copy", "")
	exporter.SendSignal(syscall.SIGHUP)
	exporter.WaitForOutput("previous tokens stay in use")
	waitForMetric(`dutyd_quorum_operator_up{url="` + url + `"} 1`)
	exporter.Stop(syscall.SIGTERM)
}

func TestQuorumRefusesTwoURLsOfOneNode(t *testing.T) {
	t.Parallel()
	n := newNodeWithUpstream(t)
	n.runCommand("init")
	_, url := n.startDaemon("")
	harness.WaitForOK(t, url+"/readyz")
	output := n.runFailingCommand("quorum --threshold 1 --slot-count 0 " + url + " " + strings.Replace(url, "127.0.0.1",
		"localhost", 1))
	harness.AssertContains(t, output, "URLs 1 and 2 both serve event")
}

// serveTokenEcho returns the URL of a server that answers 401 with the request's Authorization header in its message.
func serveTokenEcho(t *testing.T) string {
	return harness.ServeHandler(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		http.Error(writer, `{"message":"received [`+request.Header.Get("Authorization")+`]"}`, http.StatusUnauthorized)
	}))
}

func TestQuorumDoesNotSendTheConfiguredToken(t *testing.T) {
	t.Parallel()
	url := serveTokenEcho(t)
	n := newNode(t, url)
	n.writeFile("token", "abc")
	n.writeFile("dutyd.yaml", "auth-token-file: token\n")
	harness.AssertContains(t, n.runFailingCommand("quorum "+url), "received []")
	harness.AssertContains(t, n.runFailingCommand("quorum --auth-token-file token "+url), "received [Bearer abc]")
}

func TestQuorumExpandsTheHomeDirectoryInTokenPaths(t *testing.T) {
	t.Parallel()
	firstURL, secondURL := serveTokenEcho(t), serveTokenEcho(t)
	n, home := newNode(t, firstURL), t.TempDir()
	n.environment = append(n.environment, "HOME="+home)
	harness.WriteFile(t, home, "a", "first")
	harness.WriteFile(t, home, "b", "second")
	harness.AssertContains(t, n.runFailingCommand("quorum --auth-token-files ~/a,~/b "+firstURL+" "+secondURL),
		"[Bearer first]", "[Bearer second]")
	harness.AssertContains(t, n.runFailingCommand("quorum --auth-token-file=~/b "+firstURL), "[Bearer second]")
}
