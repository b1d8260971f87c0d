//go:build deploy

package deploy_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/internal/inspect"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

const (
	repositoryRoot = "../.."
	slotDuration   = 2 * time.Second
	// timeScale converts the shipped durations, which are for 12 s slots.
	timeScale = 12 * time.Second / slotDuration
)

func readRepositoryFile(t *testing.T, path string) string {
	return harness.ReadFile(t, filepath.Join(repositoryRoot, path))
}

func buildDaemon(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "dutyd")
	harness.RunCommand(t, repositoryRoot, "go", "build", "-o", path, "./cmd/dutyd")
	return path
}

// operator is a dutyd process with deploy/dutyd.yaml, redirected to temporary paths and an upstream of its own.
type operator struct {
	t                          *testing.T
	binary, directory, address string
	upstream                   *beacontest.Node
	upstreamURL                string
	process                    *harness.Process
}

func startOperator(t *testing.T, binary string, upstream *beacontest.Node, validators string) *operator {
	o := &operator{
		t: t, binary: binary, directory: t.TempDir(), address: harness.FindFreeAddress(t), upstream: upstream,
		upstreamURL: harness.ServeHandler(t, upstream),
	}
	harness.WriteFile(t, o.directory, "dutyd.yaml", readRepositoryFile(t, "deploy/dutyd.yaml"))
	harness.WriteFile(t, o.directory, "validators", validators)
	require.NoError(t, o.newCommand("init").Run())
	o.startProcess()
	harness.WaitForOK(t, o.getURL()+"/readyz")
	return o
}

func (o *operator) getURL() string { return "http://" + o.address }

func (o *operator) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(o.binary, arguments...)
	command.Dir, command.Env = o.directory, []string{
		"DUTYD_CONFIG=dutyd.yaml", "DUTYD_DATA_DIR=data", "DUTYD_RUNTIME_DIR=runtime", "DUTYD_VALIDATORS=validators",
		"DUTYD_LISTEN=" + o.address, "DUTYD_BEACON_NODES=" + o.upstreamURL,
	}
	return command
}

func (o *operator) startProcess() {
	o.process = harness.StartProcess(o.t, o.newCommand("run"))
	o.process.WaitForURL()
}

// reboot loses the runtime directory, as a host's reboot does.
func (o *operator) reboot() {
	o.process.Kill()
	require.NoError(o.t, os.RemoveAll(filepath.Join(o.directory, "runtime")))
	o.startProcess()
}

// runQuorum returns the report of "dutyd quorum" and its exit status.
func runQuorum(t *testing.T, operators []*operator) (quorum inspect.Quorum, exitStatus int) {
	command := operators[0].newCommand("quorum", "--json", "--timeout", "500ms")
	for _, o := range operators {
		command.Args = append(command.Args, o.getURL())
	}
	output, err := command.Output()
	if json.Unmarshal(output, &quorum) != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
	return quorum, command.ProcessState.ExitCode()
}

// prometheusServer runs the files of deploy/prometheus beside a quorum exporter,
// with their intervals and "for" durations divided by timeScale.
type prometheusServer struct {
	t   *testing.T
	url string
}

func scaleDurations(t *testing.T, text string) string {
	return regexp.MustCompile(`(?m)(_interval|for): \w+$`).ReplaceAllStringFunc(text, func(setting string) string {
		key, value, _ := strings.Cut(setting, ": ")
		duration, err := time.ParseDuration(value)
		require.NoError(t, err)
		return fmt.Sprintf("%s: %dms", key, (duration / timeScale).Milliseconds())
	})
}

func startPrometheus(t *testing.T, operators ...*operator) prometheusServer {
	var targets []string
	exporter := operators[0].newCommand("quorum", "--exporter-listen", "127.0.0.1:0", "--timeout", "500ms")
	for _, o := range operators {
		targets = append(targets, o.address)
		exporter.Args = append(exporter.Args, o.getURL())
	}
	exporterAddress := strings.TrimPrefix(harness.StartProcess(t, exporter).WaitForURL(), "http://")
	directory, address := t.TempDir(), harness.FindFreeAddress(t)
	config := strings.ReplaceAll(readRepositoryFile(t, "deploy/prometheus/prometheus.yaml"), "127.0.0.1:3700",
		strings.Join(targets, `", "`))
	config = strings.ReplaceAll(config, "127.0.0.1:3702", exporterAddress)
	harness.WriteFile(t, directory, "alerts.yaml",
		scaleDurations(t, readRepositoryFile(t, "deploy/prometheus/alerts.yaml")))
	harness.StartProcess(t,
		exec.Command("prometheus", "--config.file",
			harness.WriteFile(t, directory, "prometheus.yaml", scaleDurations(t, config)),
			"--storage.tsdb.path", filepath.Join(directory, "data"), "--web.listen-address", address))
	harness.WaitForOK(t, "http://"+address+"/-/ready")
	return prometheusServer{t, "http://" + address}
}

type sample struct {
	Metric map[string]string
	// Value holds a timestamp and a number's text.
	Value [2]any
}

func (p prometheusServer) runQuery(query string) []sample {
	p.t.Helper()
	statusCode, body := harness.FetchURL(p.url + "/api/v1/query?query=" + url.QueryEscape(query))
	var response struct{ Data struct{ Result []sample } }
	if statusCode != http.StatusOK || json.Unmarshal([]byte(body), &response) != nil {
		p.t.Fatalf("%s: HTTP %d: %s", query, statusCode, body)
	}
	return response.Data.Result
}

// waitForSample waits until query returns a number.
func (p prometheusServer) waitForSample(query string) {
	p.t.Helper()
	harness.WaitUntil(p.t, query, func() bool {
		return slices.ContainsFunc(p.runQuery(query), func(result sample) bool { return result.Value[1] != "NaN" })
	})
}
