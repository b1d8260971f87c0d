package main

import (
	"regexp"
	"testing"

	"bifrost.internal/dutyd/test/harness"
)

func TestVersionNamesTheReleaseOfTheChangelogAndTheChart(t *testing.T) {
	t.Parallel()
	expected := regexp.MustCompile(`(?m)^## ([0-9.]+)`).FindStringSubmatch(harness.ReadFile(t, "../../CHANGELOG.md"))[1]
	n := newNode(t, "")
	harness.AssertContains(t, n.runCommand("version"), "dutyd v"+expected)
	if build := decodeJSON[buildVersion](t, n.runCommand("version --json")); build.Release != expected {
		t.Errorf("the version is %+v, expected release %s", build, expected)
	}
	harness.AssertContains(t, harness.ReadFile(t, "../../deploy/helm/dutyd/Chart.yaml"), "appVersion: "+expected+"\n")
}
