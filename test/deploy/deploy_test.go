//go:build deploy

// Package deploy_test checks the files in deploy/. It needs prometheus, promtool and systemd-analyze on PATH.
package deploy_test

import (
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

type rule struct {
	Alert, Expr string
	Annotations map[string]string
}

func listRules(t *testing.T) (rules []rule) {
	var file struct{ Groups []struct{ Rules []rule } }
	require.NoError(t, yaml.Unmarshal([]byte(readRepositoryFile(t, "deploy/prometheus/alerts.yaml")), &file))
	for _, group := range file.Groups {
		rules = append(rules, group.Rules...)
	}
	return rules
}

func TestEachAlertIsTestedAndLinksToItsRunbookItem(t *testing.T) {
	harness.RunCommand(t, repositoryRoot, "promtool", "check", "config", "deploy/prometheus/prometheus.yaml")
	harness.RunCommand(t, repositoryRoot, "promtool", "test", "rules", "deploy/prometheus/alerts_test.yaml")
	for _, rule := range slices.DeleteFunc(listRules(t), func(r rule) bool { return r.Alert == "" }) {
		harness.AssertContains(t, readRepositoryFile(t, "deploy/prometheus/alerts_test.yaml"), "alertname: "+rule.Alert+"\n")
		page, anchor, _ := strings.Cut(rule.Annotations["runbook_url"], "#")
		item := fmt.Sprintf("<a id=%q></a>`%s`", anchor, rule.Alert)
		if !strings.Contains(readRepositoryFile(t, page), item) {
			t.Errorf("%s lacks %s", page, item)
		}
	}
}

func TestSystemdAcceptsTheUnits(t *testing.T) {
	binary, directory, arguments := buildDaemon(t), t.TempDir(), []string{"verify"}
	names := []string{"dutyd.service", "dutyd-time-sync.service", "dutyd-quorum.service", "dutyd-gateway.service"}
	for _, name := range names {
		unit := strings.ReplaceAll(readRepositoryFile(t, "deploy/systemd/"+name), "/usr/local/bin/dutyd", binary)
		arguments = append(arguments, harness.WriteFile(t, directory, name, unit))
	}
	// An unknown key is only a warning, which names the unit.
	if output := harness.RunCommand(t, ".", "systemd-analyze", arguments...); strings.Contains(output, "dutyd") {
		t.Error(output)
	}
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
	binary, upstream := buildDaemon(t), harness.NewBeaconNode(t)
	var operators []*operator
	for range 4 {
		operators = append(operators, startOperator(t, binary, upstream, harness.ValidatorList))
	}
	gateway := &operator{t: t, binary: binary, directory: operators[0].directory, address: harness.FindFreeAddress(t)}
	harness.StartProcess(t, gateway.newCommand("gateway", "--replicas",
		operators[1].getURL()+","+operators[2].getURL()+","+operators[3].getURL())).WaitForURL()
	server, queries := startPrometheus(t, append(operators, gateway)...), listDashboardQueries(t, operators[0].address)
	for _, rule := range listRules(t) {
		queries = append(queries, regexp.MustCompile(`\b(dutyd[_:][\w:]+|up\b)(\{[^}]*\})?`).FindAllString(rule.Expr, -1)...)
	}
	for _, withoutSigner := range []*operator{operators[0], gateway} {
		queries = append(queries, fmt.Sprintf(`ALERTS{alertname="DutydNoSubscriber",instance=%q}`, withoutSigner.address))
	}
	for _, query := range queries {
		server.waitForSample(query)
	}
}
