//go:build helm

package helm_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"syscall"
	"testing"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// maintenanceValues fit harness.NewBeaconNode, on whose chain validator 0 proposes often.
const maintenanceValues = "maintenance: {duration: 1s, maxWaitSeconds: 50, extraArgs: [--max-proposals=9, --restart-only]}\n"

func formatRequiredValues(beaconURL string) string {
	return fmt.Sprintf("image: {repository: registry.test/dutyd}\nbeaconNodes: [%q]\n", beaconURL)
}

func TestChart(t *testing.T) {
	server := startAPIServer(t)
	for name, test := range map[string]func(*testing.T, apiServer){
		"invalid values are refused":               testInvalidValues,
		"a wiped node is not initialized again":    testSingleNode,
		"a gateway outlasts the stop of a replica": testReplicas,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, server)
		})
	}
}

func testInvalidValues(t *testing.T, server apiServer) {
	values := formatRequiredValues("http://beacon.test") + "access: {secretName: tokens}\n"
	const list = "validators: {configMaps: [list]}\n"
	_, err := server.runHelm(values+list, "lint", "--strict", chartPath)
	require.NoError(t, err)
	for index, c := range [][2]string{
		{"", "either validators.configMaps or validators.url"},
		{list + "replicas: 2", "replicas"},
		{list + "replica: 3", "replica"},
		{list + "settings: {data-dir: /tmp}", "which the chart sets"},
		{list + "replicas: 3\nbeaconAPI: {enabled: true}", "needs replicas 1"},
		// These show that the API server checks fields, values and the Pod Security Standard.
		{list + "node: {tolerations: [{keyword: a}]}", "keyword"},
		{list + "node: {extraVolumeMounts: [{name: absent, mountPath: /a}]}", "absent"},
		{list + "node: {extraVolumes: [{name: host, hostPath: {path: /a}}]}", "PodSecurity"},
	} {
		_, err := server.runHelm(values+c[0], "install", fmt.Sprint("invalid-", index), chartPath)
		harness.AssertContains(t, fmt.Sprint(err), c[1])
	}
}

func newFiles(certificate harness.Certificate) map[string]map[string]string {
	return map[string]map[string]string{
		"tokens": {"admin": "admin-token", "gateway": "gateway-token", "signer": "signer-token", "keys": "keys-token"},
		"tls": {
			"tls.crt": certificate.CertificatePEM, "tls.key": certificate.KeyPEM, "ca.crt": certificate.CertificatePEM,
		},
		"first": {"alpha.csv": "0,alpha\n1,alpha\n"}, "second": {"beta.csv": "2,beta\n"},
	}
}

// initializeStore runs the command that the chart's notes print for a pod.
func (p *pod) initializeStore(name, notes string) {
	waiter := p.startContainer(&p.spec.InitContainers[0])
	waiter.WaitForOutput("waiting for")
	command := regexp.MustCompile(`exec ` + name + ` -c await-init -- (\S+) (\S+)\n`).FindStringSubmatch(notes)
	harness.AssertContains(p.t, p.runCommand(&p.spec.InitContainers[0], command[1:]...), "created an empty store")
	harness.WaitUntil(p.t, "the end of await-init", func() bool {
		select {
		case <-waiter.Done():
			return true
		default:
			return false
		}
	})
	p.runInitContainer()
}

func testSingleNode(t *testing.T, server apiServer) {
	listURL := harness.ServeHandler(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") == "Bearer keys-token" {
			_, _ = io.WriteString(writer, harness.ValidatorList)
		}
	}))
	values := formatRequiredValues(harness.ServeHandler(t, harness.NewBeaconNode(t))) + maintenanceValues + fmt.Sprintf(`
access: {secretName: tokens}
validators: {url: %q, tokenKey: keys}
beaconAPI: {enabled: true, gate: true}
settings: {retention: 24h}
storage: {className: local}
awaitInit: true
`, listURL)
	notes, err := server.runHelm(values, "install", "single", chartPath)
	require.NoError(t, err)
	installed := server.readObjects(t, "single")
	p := newRelease(t, installed, newFiles(harness.Certificate{})).pods["single-node-0"]
	p.initializeStore("single-node-0", notes)
	c := &p.spec.Containers[0]
	process := p.startContainer(c)
	p.waitForProbes()
	harness.WaitForOK(t, "http://client:signer-token@"+p.beaconAPIAddress+"/eth/v1/beacon/genesis")
	harness.AssertContains(t, p.runCommand(c, "dutyd", "validators"), "beta")
	// The old pod's hook must still reach its node after an upgrade that turns TLS on.
	_, err = server.runHelm(values, "upgrade", "single", chartPath, "--set", "tls.secretName=tls")
	require.NoError(t, err)
	p.files = newRelease(t, server.readObjects(t, "single"), newFiles(harness.Certificate{})).files
	p.mountVolumes(c)
	harness.AssertContains(t, p.runCommand(c, c.Lifecycle.PreStop.Exec.Command...), "Run again by")
	process.Stop(syscall.SIGTERM)
	const lostHistory = "history unknown"
	if output := process.ReadOutput(); regexp.MustCompile(lostHistory).MatchString(output) {
		t.Errorf("the first start is fenced like a lost disk:\n%s", output)
	}

	_, err = server.runHelm(values, "upgrade", "single", chartPath, "--set",
		"replicas=3,beaconAPI.enabled=false,beaconAPI.gate=false")
	harness.AssertContains(t, fmt.Sprint(err), "this release has 1")
	_, err = server.runHelm(values, "upgrade", "single", chartPath)
	require.NoError(t, err)
	upgraded := server.readObjects(t, "single")
	if !reflect.DeepEqual(installed["StatefulSet/single-node"], upgraded["StatefulSet/single-node"]) {
		t.Error("an upgrade with the same values restarts the node")
	}
	// The new pod has neither the store nor the marker, and awaitInit is still set.
	p = newRelease(t, upgraded, newFiles(harness.Certificate{})).pods["single-node-0"]
	p.runInitContainer()
	if entries, err := os.ReadDir(filepath.Join(p.directory, "data")); err != nil || len(entries) > 0 {
		t.Errorf("the wiped volume has %v, %v; expected no store", entries, err)
	}
	p.startContainer(&p.spec.Containers[0]).WaitForOutput(lostHistory)
}

func testReplicas(t *testing.T, server apiServer) {
	values := formatRequiredValues(harness.ServeHandler(t, harness.NewBeaconNode(t))) + maintenanceValues + `
replicas: 3
access: {secretName: tokens, tokens: [{key: signer, role: read, clusters: [beta]}]}
tls: {secretName: tls}
validators: {configMaps: [first, second], pollInterval: 200ms}
awaitInit: true
`
	notes, err := server.runHelm(values, "install", "triple", chartPath)
	require.NoError(t, err)
	certificate := harness.NewCertificate(t, "dutyd")
	r := newRelease(t, server.readObjects(t, "triple"), newFiles(certificate))
	r.certificate = certificate
	var nodes []*pod
	var processes []*harness.Process
	for index := range 3 {
		name := fmt.Sprint("triple-node-", index)
		p := r.pods[name]
		p.initializeStore(name, notes)
		nodes, processes = append(nodes, p), append(processes, p.startContainer(&p.spec.Containers[0]))
	}
	gateway := r.pods["triple-gateway"]
	gateway.startContainer(&gateway.spec.Containers[0])
	for _, p := range r.pods {
		p.waitForProbes()
	}
	gateway.waitForText("/metrics", "admin-token", "dutyd_gateway_voting_replicas 3")
	gateway.waitForText("/v1/validators?cluster=alpha", "signer-token", "HTTP/1.1 403")
	r.files["second"] = map[string]string{"beta.csv": "2,beta\n3,beta\n"}
	for _, p := range nodes {
		p.mountVolumes(&p.spec.Containers[0])
	}
	gateway.waitForText("/v1/validators", "signer-token", `"index":"3"`)

	c := &nodes[0].spec.Containers[0]
	nodes[0].runCommand(c, c.Lifecycle.PreStop.Exec.Command...)
	processes[0].Stop(syscall.SIGTERM)
	gateway.waitForText("/readyz", "", "no_spare_replica")
	output, err := nodes[1].newCommand(c, append(c.Lifecycle.PreStop.Exec.Command, "--max-wait=3s")...).CombinedOutput()
	if err == nil {
		t.Error("the hook lets a second replica stop")
	}
	harness.AssertContains(t, string(output), "the gateway would have 1")
}
