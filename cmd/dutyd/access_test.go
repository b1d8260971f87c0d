package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

const (
	tenantEntry = "- {token-file: tenant, role: read, clusters: [alpha, gamma]}\n"
	readerEntry = "- {token-file: reader, role: read}\n"
	accessFlags = "--access-file access.yaml --tls-cert-file tls.crt --tls-key-file tls.key"
)

// newProtectedNode has the tokens admin, reader and tenant, each in the file of its name. Validators 2 and 3 are in
// cluster beta, which the tenant must not see.
func newProtectedNode(t *testing.T, beaconURL string, certificate harness.Certificate) *node {
	n := newNode(t, beaconURL)
	n.writeFile("validators.txt", "0,alpha\n1,gamma\n2,beta\n3,beta\n")
	n.writeFile("access.yaml", "- {token-file: admin, role: admin}\n"+tenantEntry+readerEntry)
	for _, token := range []string{"admin", "reader", "tenant"} {
		n.writeFile(token, token)
	}
	n.writeCertificate(certificate)
	n.environment = append(n.environment, "DUTYD_TLS_CA_FILE=tls.crt")
	return n
}

func (n *node) writeCertificate(certificate harness.Certificate) {
	n.writeFile("tls.crt", certificate.CertificatePEM)
	n.writeFile("tls.key", certificate.KeyPEM)
}

func fetchWithToken(t *testing.T, certificate harness.Certificate, url, token string) (statusCode int, body string) {
	t.Helper()
	response := harness.SendRequest(t, certificate.NewHTTPClient(), http.MethodGet, url, "Authorization", "Bearer "+token)
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.Code, string(content)
}

func newTLSClient(t *testing.T, certificate harness.Certificate, url, token string) *client.Client {
	api, err := client.New(url, client.Options{AuthToken: token, RootCAs: certificate.NewRootCAs()})
	require.NoError(t, err)
	return api
}

// foreignPattern matches cluster beta and its validators, in every form of the API.
var foreignPattern = regexp.MustCompile(
	fmt.Sprintf(`beta|(index|validator)":"[23]"|"(validators|proposers)":\[[^\]]*"[23]"|%s|%s`,
		beacontest.GetPublicKey(2), beacontest.GetPublicKey(3)),
)

// checkTenantIsolation requests an epoch live, and then every route for its slots, with and without the scope.
func checkTenantIsolation(t *testing.T, certificate harness.Certificate, url string) {
	api := newTLSClient(t, certificate, url, "reader")
	foreign, err := api.Subscribe(t.Context(), duty.SubscribeOptions{Name: "signer of beta", Cluster: "beta"})
	require.NoError(t, err)
	defer foreign.Close()
	shared, err := api.Subscribe(t.Context(),
		duty.SubscribeOptions{Name: "alpha and beta", Clusters: []string{"alpha", "beta"}})
	require.NoError(t, err)
	defer shared.Close()
	readAttestation(t, shared, duty.Fired)
	slot := readAttestation(t, foreign, duty.Fired).Slot
	bodies := map[string]string{}
	fetchTargets := func(token string, targets ...string) {
		for _, target := range targets {
			statusCode, body := fetchWithToken(t, certificate, url+target, token)
			if statusCode != http.StatusOK {
				t.Errorf("%s with token %s: %d %s", target, token, statusCode, body)
			}
			bodies[token] += body
		}
	}
	events := fmt.Sprintf("/v1/events?from_slot=%d&to_slot=%d&cluster_keys=true", slot-40, slot+4)
	fetchTargets("tenant", events+"&notices=epoch,upcoming,head,batch_end,heartbeat")
	slot += 5
	for _, token := range []string{"tenant", "reader"} {
		fetchTargets(token, events, "/v1/status", "/v1/validators", "/v1/upcoming")
		for offset := range duty.Slot(4) {
			fetchTargets(token, fmt.Sprint("/v1/duties/attester/", slot+offset), fmt.Sprint("/v1/duties/proposer/", slot+offset),
				fmt.Sprint("/v1/explain/", slot-1-offset))
		}
	}
	if leak := foreignPattern.FindString(bodies["tenant"]); leak != "" || !foreignPattern.MatchString(bodies["reader"]) {
		t.Errorf("the tenant has received %q, expected only the reader to see cluster beta", leak)
	}
	harness.AssertContains(t, bodies["tenant"], `"validators":["0"]`, `"validators":["1"]`, `"cluster":"gamma"`,
		"event: upcoming")

	query := fmt.Sprintf("%s/v1/duties/attester/%d/", url, slot)
	for _, validator := range []string{"2", beacontest.GetPublicKey(3).String(), "99"} {
		harness.WaitUntil(t, "a refusal of validator "+validator, func() bool { // A gateway can be unresolved under load.
			statusCode, body := fetchWithToken(t, certificate, query+validator, "tenant")
			if statusCode == http.StatusOK && !strings.Contains(body, "unresolved") {
				t.Fatalf("validator %s: %s", validator, body)
			}
			return body == `{"code":403,"message":"the validator is not in the token's clusters"}`+"\n"
		})
	}
	fetchTargets("tenant", strings.TrimPrefix(query, url)+"1")
	for _, target := range []string{"/metrics", "/v1/validators?cluster=beta", "/v1/validators?cluster=absent"} {
		if statusCode, body := fetchWithToken(t, certificate, url+target, "tenant"); statusCode != http.StatusForbidden {
			t.Errorf("%s: %d %.200s, expected 403", target, statusCode, body)
		}
	}
}

func TestTenantSeesNoOtherClusterOnAnyListener(t *testing.T) {
	t.Parallel()
	beaconURL, certificate := harness.ServeHandler(t, harness.NewBeaconNode(t)), harness.NewCertificate(t, "dutyd")
	var urls []string
	var beaconAPIURL string
	for range 3 {
		replica := newProtectedNode(t, beaconURL, certificate)
		replica.runCommand("init")
		process, url := replica.startDaemon(accessFlags + " --beacon-api-listen 127.0.0.1:0")
		urls, beaconAPIURL = append(urls, url), process.WaitForOutput(`beacon API started.*(https://[0-9.:]+)`)
	}
	host := newProtectedNode(t, beaconURL, certificate)
	startCommand := func(arguments string) string {
		return harness.StartProcess(t, host.newCommand(arguments+" "+accessFlags)).WaitForURL()
	}
	gatewayURL := startCommand("gateway --replica-token-files reader --replicas " + strings.Join(urls, ","))
	exporterURL := startCommand("quorum --exporter-listen 127.0.0.1:0 --threshold 2 --auth-token-file reader " +
		strings.Join(urls, " "))
	for name, url := range map[string]string{"node": urls[0], "gateway": gatewayURL} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			checkTenantIsolation(t, certificate, url)
			harness.AssertContains(t, host.runFailingCommand("reload --auth-token-file reader --url "+url), "HTTP 403", "admin")
			host.runCommand("reload --auth-token-file admin --url " + url)
		})
	}
	for token, expectedCode := range map[string]int{"tenant": http.StatusForbidden, "": http.StatusUnauthorized} {
		url := beaconAPIURL + "/eth/v1/events?topics=payload_attributes"
		if statusCode, body := fetchWithToken(t, certificate, url, token); statusCode != expectedCode {
			t.Errorf("the Beacon API answers token %q with %d %s, expected %d", token, statusCode, body, expectedCode)
		}
	}
	harness.WaitUntil(t, "the margin of beta", func() bool {
		_, metrics := fetchWithToken(t, certificate, exporterURL+"/metrics", "reader")
		return strings.Contains(metrics, `cluster_id="beta"`)
	})
	_, metrics := fetchWithToken(t, certificate, exporterURL+"/metrics", "tenant")
	if strings.Contains(metrics, "beta") || strings.Contains(metrics, "url=") ||
		!strings.Contains(metrics, `cluster_id="alpha"`) {
		t.Errorf("the exporter gives the tenant:\n%s", metrics)
	}
}

func TestReloadRotatesCredentialsUnderOpenStreams(t *testing.T) {
	t.Parallel()
	first, second := harness.NewCertificate(t, "first"), harness.NewCertificate(t, "second")
	n := newProtectedNode(t, harness.ServeHandler(t, harness.NewBeaconNode(t)), first)
	n.runCommand("init")
	process, url := n.startDaemon(accessFlags)
	_, body := harness.FetchURL(strings.Replace(url, "https", "http", 1) + "/livez")
	harness.AssertContains(t, body, "use an https URL")
	n.writeFile("other.crt", second.CertificatePEM)
	harness.AssertContains(t, n.runFailingCommand("status --tls-ca-file other.crt"), "set --tls-ca-file")
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	retained, retainedErr := newTLSClient(t, first, url, "reader").Connect(ctx, duty.SubscribeOptions{})
	revoked, revokedErr := newTLSClient(t, first, url, "tenant").Subscribe(ctx, duty.SubscribeOptions{})
	require.NoError(t, errors.Join(retainedErr, revokedErr))

	// A key that does not fit its certificate must not delay the revocation, or the new admin token.
	n.writeFile("access.yaml", "- {token-file: admin, role: admin}\n"+readerEntry)
	n.writeFile("admin", "next-admin")
	n.writeFile("tls.key", second.KeyPEM)
	harness.AssertContains(t, n.runFailingCommand("reload --auth-token-file admin"), "previous certificate stays in use")
	for revokedErr == nil {
		_, revokedErr = revoked.Next(ctx)
	}
	if !errors.Is(revokedErr, duty.ErrRejected) {
		t.Errorf("the revoked token's subscription ends with %v, expected a rejection", revokedErr)
	}
	n.writeCertificate(second)
	process.SendSignal(syscall.SIGHUP)
	process.WaitForOutput("certificate replaced")
	status := decodeJSON[duty.NodeStatus](t, n.runCommand("status --json --auth-token-file reader"))
	for event := (duty.Event{}); event.Slot <= status.Slot; {
		event, retainedErr = retained.ReadEvent()
		require.NoError(t, retainedErr)
	}
	process.Stop(syscall.SIGTERM)
}

func TestPollAppliesAChangedAccessFile(t *testing.T) {
	t.Parallel()
	certificate := harness.NewCertificate(t, "dutyd")
	n := newProtectedNode(t, harness.ServeHandler(t, harness.NewBeaconNode(t)), certificate)
	_, url := n.startDaemon(accessFlags + " --access-poll-interval 100ms")
	waitForMetrics := func(token string, parts ...string) {
		harness.WaitUntil(t, fmt.Sprint(parts), func() bool {
			_, metrics := fetchWithToken(t, certificate, url+"/metrics", token)
			return !slices.ContainsFunc(parts, func(part string) bool { return !strings.Contains(metrics, part) })
		})
	}
	entries := harness.ReadFile(t, filepath.Join(n.directory, "access.yaml"))
	n.writeFile("access.yaml", entries+"- {token-file: added, role: read}\n")
	waitForMetrics("reader", "\ndutyd_reload_failed 1\n")
	n.writeFile("added", "added")
	waitForMetrics("added", "dutyd_reload_failed 0", "dutyd_tls_certificate_expiry_timestamp_seconds 1.")
	n.writeFile("access.yaml", "[]")
	waitForMetrics("added", `"code":401`)
	waitForMetrics("", `"code":401`)
}

func TestClusterOfATokenThatNoValidatorHasIsReported(t *testing.T) {
	t.Parallel()
	beaconURL := harness.ServeHandler(t, harness.NewBeaconNode(t))
	const flags = " --auth-token-file admin --access-file access.yaml --access-poll-interval 100ms"
	writeAccessFile := func(n *node, clusters string) {
		n.writeFile("access.yaml", "- {token-file: tenant, role: read, clusters: ["+clusters+"]}\n")
	}
	var nodes []*node
	var processes []*harness.Process
	var urls []string
	for range 4 {
		n := newNode(t, beaconURL)
		n.writeFile("admin", "admin")
		n.writeFile("tenant", "tenant")
		writeAccessFile(n, "alpha, betta")
		arguments := "gateway --replica-token-files admin --replicas " + strings.Join(urls, ",")
		if len(urls) < 3 {
			n.runCommand("init")
			arguments = "run"
		}
		process := harness.StartProcess(t, n.newCommand(arguments+flags))
		nodes, processes, urls = append(nodes, n), append(processes, process), append(urls, process.WaitForURL())
	}
	for _, index := range []int{0, 3} { // A node and the gateway
		n, reload := nodes[index], "reload --auth-token-file admin --url "+urls[index]
		processes[index].WaitForOutput(`no listed validator has.* count=1 clusters=\[betta\]`)
		harness.AssertContains(t, n.runCommand(reload), `1 clusters that no listed validator has: ["betta"]`)
		writeAccessFile(n, "alfa, beta")
		processes[index].WaitForOutput(`count=1 clusters=\[alfa\]`)
		writeAccessFile(n, "alpha, beta")
		if output := n.runCommand(reload + " --json"); strings.Contains(output, "unlisted_clusters") {
			t.Errorf("the reload of correct clusters prints %s, expected no unlisted_clusters", output)
		}
	}
	nodes[0].writeFile("validators.txt", "0,alpha\n")
	output := nodes[0].runCommand("reload --json --auth-token-file admin --url " + urls[0])
	harness.AssertContains(t, output, `"unlisted_clusters":["beta"]`)
}

func TestGatewayTrustsANewCAAfterAReload(t *testing.T) {
	t.Parallel()
	beaconURL, certificate := harness.ServeHandler(t, harness.NewBeaconNode(t)), harness.NewCertificate(t, "replica")
	_, url := newProtectedNode(t, beaconURL, certificate).startDaemon(accessFlags)
	host := newProtectedNode(t, beaconURL, harness.NewCertificate(t, "other"))
	gateway := harness.StartProcess(t, host.newCommand(fmt.Sprintf(
		"gateway --replica-token-files reader --replicas %s,https://%s,https://%s",
		url, harness.FindFreeAddress(t), harness.FindFreeAddress(t))))
	gateway.WaitForOutput("unknown authority")
	host.writeFile("tls.crt", harness.ReadFile(t, filepath.Join(host.directory, "tls.crt"))+certificate.CertificatePEM)
	host.runCommand("reload --url " + gateway.WaitForURL())
	harness.WaitUntil(t, "the replica's ID", func() bool {
		return decodeJSON[duty.NodeStatus](t,
			host.runCommand("status --json --url "+gateway.WaitForURL())).Replicas[0].ID != ""
	})
}

func TestEachProcessReloadsFromThePathsOfItsConfiguration(t *testing.T) {
	t.Parallel()
	beaconURL := harness.ServeHandler(t, harness.NewBeaconNode(t))
	replica := newNode(t, beaconURL)
	replica.writeFile("new", "new")
	_, replicaURL := replica.startDaemon("--auth-token-file new")
	replicaURLs := fmt.Sprintf(
		"%s,http://%s,http://%s",
		replicaURL,
		harness.FindFreeAddress(t),
		harness.FindFreeAddress(t),
	)
	for name, test := range map[string]struct{ arguments, path, expectedPart string }{
		"node":     {"run", "/v1/status", `"ready"`},
		"gateway":  {"gateway --replicas " + replicaURLs, "/v1/status", `"id":`},
		"exporter": {"quorum --exporter-listen 127.0.0.1:0 " + replicaURL, "/metrics", `up{url="` + replicaURL + `"} 1`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := newNode(t, beaconURL)
			config := harness.ReadFile(t, filepath.Join(n.directory, "dutyd.yaml"))
			writeConfig := func(token, otherSettings string) {
				n.writeFile(token, token)
				n.writeFile(token+".yaml", "- {token-file: "+token+", role: admin}\n")
				n.writeFile("dutyd.yaml", config+otherSettings+
					fmt.Sprintf("access-file: %s.yaml\nreplica-token-files: %[1]s\nauth-token-files: %[1]s\n", token))
			}
			writeConfig("old", "")
			process := harness.StartProcess(t, n.newCommand(test.arguments))
			url := process.WaitForURL()
			waitForBody := func(token, expectedPart string) {
				harness.WaitUntil(t, expectedPart+" for token "+token, func() bool {
					response := harness.SendRequest(t, http.DefaultClient, http.MethodGet, url+test.path,
						"Authorization", "Bearer "+token)
					body, err := io.ReadAll(response.Body)
					return err == nil && strings.Contains(string(body), expectedPart)
				})
			}
			writeConfig("new", "max-drift: 400ms\n")
			if name == "exporter" {
				process.SendSignal(syscall.SIGHUP)
			} else {
				harness.AssertContains(t, n.runCommand("reload --auth-token-file new --url "+url), "restart:  max-drift")
			}
			waitForBody("new", test.expectedPart)
			waitForBody("old", `"code":401`)

			writeConfig("new", "misspelled: 1\n")
			n.writeFile("new.yaml", "[]")
			process.SendSignal(syscall.SIGHUP)
			waitForBody("new", `"code":401`)
		})
	}
}

func TestHalfWrittenConfigurationKeepsTheTokens(t *testing.T) {
	t.Parallel()
	beaconURL := harness.ServeHandler(t, harness.NewBeaconNode(t))
	for _, command := range []string{"run", "gateway"} {
		n := newNode(t, beaconURL)
		n.writeFile("token", "secret")
		n.writeFile("dutyd.yaml", harness.ReadFile(t, filepath.Join(n.directory, "dutyd.yaml"))+
			fmt.Sprintf("auth-token-file: token\nreplicas: http://%s,http://%s,http://%s\n",
				harness.FindFreeAddress(t), harness.FindFreeAddress(t), harness.FindFreeAddress(t)))
		process := harness.StartProcess(t, n.newCommand(command))
		url := process.WaitForURL()
		n.writeFile("dutyd.yaml", "")
		process.SendSignal(syscall.SIGHUP)
		process.WaitForOutput("reload failed")
		response := harness.SendRequest(t, http.DefaultClient, http.MethodGet, url+"/v1/status")
		if response.Code != http.StatusUnauthorized {
			t.Errorf("%s: a request without a token has status %d, expected 401", command, response.Code)
		}
	}
}
