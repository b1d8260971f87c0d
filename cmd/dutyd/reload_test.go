package main

import (
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"bifrost.internal/dutyd/test/harness"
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
		"retention: 7d": "retention", "log-level: warning": "log-level", "network: mainet": "mainet", "network: hoodi": "the data directory is of",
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
	n.runCommand("reload")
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
	n.writeFile("dutyd.yaml", strings.ReplaceAll(harness.ReadFile(t, filepath.Join(n.directory, "dutyd.yaml")), "validators.txt", "remaining.txt"))
	harness.AssertContains(t, n.runCommand("reload"), "0 added, 3 removed")
	daemon.Stop(syscall.SIGTERM)
}
