//go:build deploy

// Package deploy_test checks the files in deploy/. It needs prometheus, promtool and systemd-analyze on PATH.
package deploy_test

import (
	"encoding/json"
	"net/http"
	"net/url"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

const repositoryRoot = "../.."

func readRepositoryFile(t *testing.T, path string) string {
	return harness.ReadFile(t, filepath.Join(repositoryRoot, path))
}

func buildDaemon(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "dutyd")
	harness.RunCommand(t, repositoryRoot, "go", "build", "-o", path, "./cmd/dutyd")
	return path
}

func TestEachAlertIsTestedAndDocumented(t *testing.T) {
	harness.RunCommand(t, repositoryRoot, "promtool", "check", "config", "deploy/prometheus/prometheus.yaml")
	harness.RunCommand(t, repositoryRoot, "promtool", "test", "rules", "deploy/prometheus/alerts_test.yaml")
	for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(readRepositoryFile(t, "deploy/prometheus/alerts.yaml"), -1) {
		harness.AssertContains(t, readRepositoryFile(t, "deploy/prometheus/alerts_test.yaml"), "alertname: "+match[1]+"\n")
		harness.AssertContains(t, readRepositoryFile(t, "docs/operations.md"), "| `"+match[1]+"` |")
	}
}

func TestSystemdAcceptsTheUnit(t *testing.T) {
	unit := strings.ReplaceAll(readRepositoryFile(t, "deploy/systemd/dutyd.service"), "/usr/local/bin/dutyd", buildDaemon(t))
	// An unknown key is only a warning, which names the unit.
	output := harness.RunCommand(t, ".", "systemd-analyze", "verify", harness.WriteFile(t, t.TempDir(), "dutyd.service", unit))
	if strings.Contains(output, "dutyd.service") {
		t.Error(output)
	}
}

// startDaemon runs dutyd with deploy/dutyd.yaml, redirected to temporary paths, and returns its address.
func startDaemon(t *testing.T) string {
	binary, directory := buildDaemon(t), t.TempDir()
	flags := []string{
		"--config", filepath.Join(repositoryRoot, "deploy/dutyd.yaml"),
		"--data-dir", filepath.Join(directory, "data"), "--runtime-dir", filepath.Join(directory, "runtime"),
	}
	harness.RunCommand(t, ".", binary, append([]string{"init"}, flags...)...)
	daemon := harness.StartProcess(t, exec.Command(binary, append([]string{
		"run", "--listen", "127.0.0.1:0", "--beacon-nodes", harness.ServeHandler(t, harness.NewBeaconNode(t)),
		"--validators", harness.WriteFile(t, directory, "validators", harness.ValidatorList),
	}, flags...)...))
	return strings.TrimPrefix(daemon.WaitForURL(), "http://")
}

// startPrometheus scrapes target with deploy/prometheus, once a second, and returns the server's URL.
func startPrometheus(t *testing.T, target string) string {
	directory, address := t.TempDir(), harness.FindFreeAddress(t)
	config := strings.NewReplacer("127.0.0.1:3700", target, "12s", "1s").Replace(readRepositoryFile(t, "deploy/prometheus/prometheus.yaml"))
	harness.WriteFile(t, directory, "alerts.yaml", readRepositoryFile(t, "deploy/prometheus/alerts.yaml"))
	harness.StartProcess(t, exec.Command("prometheus", "--config.file", harness.WriteFile(t, directory, "prometheus.yaml", config),
		"--storage.tsdb.path", filepath.Join(directory, "data"), "--web.listen-address", address))
	harness.WaitForOK(t, "http://"+address+"/-/ready")
	return "http://" + address
}

// waitForSample waits until query returns a number.
func waitForSample(t *testing.T, serverURL, query string) {
	t.Helper()
	type sample struct{ Value [2]any }
	harness.WaitUntil(t, query, func() bool {
		statusCode, body := harness.FetchURL(serverURL + "/api/v1/query?query=" + url.QueryEscape(query))
		var response struct{ Data struct{ Result []sample } }
		if statusCode != http.StatusOK || json.Unmarshal([]byte(body), &response) != nil {
			t.Fatalf("%s: HTTP %d: %s", query, statusCode, body)
		}
		return slices.ContainsFunc(response.Data.Result, func(result sample) bool { return result.Value[1] != "NaN" })
	})
}

func listDashboardQueries(t *testing.T, target string) (queries []string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	require.NoError(t, json.Unmarshal([]byte(readRepositoryFile(t, "deploy/grafana/dashboard.json")), &dashboard))
	variables := strings.NewReplacer("$instance", target, "$__rate_interval", "1m", "$__range", "3h")
	for _, panel := range dashboard.Panels {
		for _, query := range panel.Targets {
			queries = append(queries, variables.Replace(query.Expr))
		}
	}
	if len(queries) < max(len(dashboard.Panels), 1) {
		t.Fatalf("the dashboard has %d panels and %d queries", len(dashboard.Panels), len(queries))
	}
	return queries
}

func TestQueriesReturnSamplesOfARun(t *testing.T) {
	target := startDaemon(t)
	serverURL := startPrometheus(t, target)
	alertSelectors := regexp.MustCompile(`\b(dutyd_\w+|up\b)(\{[^}]*\})?`).FindAllString(readRepositoryFile(t, "deploy/prometheus/alerts.yaml"), -1)
	for _, query := range slices.Concat(listDashboardQueries(t, target), alertSelectors) {
		waitForSample(t, serverURL, query)
	}
	waitForSample(t, serverURL, `ALERTS{alertname="DutydNoSubscriber"}`)
}
