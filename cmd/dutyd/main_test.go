package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

func decodeJSON[T any](t *testing.T, text string) (value T) {
	t.Helper()
	if err := json.Unmarshal([]byte(text), &value); err != nil {
		t.Fatalf("decode %q: %v", text, err)
	}
	return value
}

func assertNoCredential(t *testing.T, text string) {
	t.Helper()
	if strings.Contains(text, "secret") {
		t.Errorf("credential in:\n%s", text)
	}
}

func TestCommandsAgreeOnAProposal(t *testing.T) {
	t.Parallel()
	n := newNodeWithUpstream(t)
	n.runCommand("init")
	n.runFailingCommand("init")
	daemon, _ := n.startDaemon("")
	daemon.WaitForOutput("msg=ready")
	slot := daemon.WaitForOutput(`"proposal fired" slot=(\d+)`)

	stored := decodeJSON[duty.Event](t, n.runCommand("records --type proposer --slot "+slot))
	if stored.Status != duty.Fired || stored.DueAt.IsZero() || stored.FiredAt.IsZero() || stored.ClockLatest.IsZero() ||
		stored.DependentRoot.IsZero() {
		t.Fatalf("record %+v does not explain the proposal", stored)
	}
	index, key := stored.Validators[0], stored.Definitions[0].PublicKey
	clusters := []string{"alpha", "beta"}
	cluster, otherCluster := " --cluster "+clusters[index/2], " --cluster "+clusters[1-index/2]
	query := "query proposer " + slot
	for _, filter := range []string{"", cluster, fmt.Sprint(" ", index), fmt.Sprint(" ", key)} {
		harness.AssertContains(t, n.runCommand(query+filter), stored.DependentRoot.String(), key.String())
	}
	harness.AssertContains(t, n.runCommand(query+otherCluster+" --json"), `"status":"not_assigned"`)
	harness.AssertContains(t, n.runCommand("query attester 999999"), "unresolved (beyond_lookahead)")
	harness.AssertContains(t, n.runCommand("status"), "4: 4 active", "UPSTREAM")
	watch := fmt.Sprintf("watch --types proposer --from-slot %s --to-slot %s", slot, slot)
	harness.AssertContains(t, n.runCommand(watch), slot+"  slot", slot+"  proposer",
		fmt.Sprintf("validators=%d due=+0.5000s", index))
	harness.AssertContains(t, n.runCommand(watch+" --json"), fmt.Sprintf(`"validators":["%d"]`, index))

	harness.AssertContains(t, n.runCommand("backup --output-dir backup"), "copied the store to backup")
	harness.AssertContains(t, n.runFailingCommand("backup --output-dir backup"), "expected an empty or missing directory")
	harness.AssertContains(t, n.runFailingCommand("backup"), "--output-dir is required")

	daemon.Stop(syscall.SIGTERM)
	records := "records --text --type proposer --slot " + slot
	if copied := n.runCommand(records + " --data-dir backup"); copied != n.runCommand(records) {
		t.Errorf("the backup has the records %q, expected those of the node", copied)
	}
	harness.AssertContains(t, n.runCommand(records+cluster), "fired=+", "clock=[", "root=0x")
	if output := n.runCommand(records + otherCluster); output != "" {
		t.Errorf("records of the other cluster: %s", output)
	}
}

func TestReloadAppliesAValidListAndKeepsTheOldOneOnError(t *testing.T) {
	t.Parallel()
	n := newNodeWithUpstream(t)
	n.runCommand("init")
	daemon, url := n.startDaemon("")
	harness.WaitForOK(t, url+"/readyz")

	n.writeFile("validators.txt", "0,alpha\n1,alpha\n2,beta\n77,gamma\n")
	harness.AssertContains(t, n.runCommand("reload"),
		"1 added, 1 removed, 1 not confirmed by the chain yet", "added        77", "unconfirmed  77")

	n.writeFile("validators.txt", "0\nseven\n")
	harness.AssertContains(t, n.runFailingCommand("reload"), "validators.txt:2:", "previous validator list stays")
	if total := decodeJSON[duty.NodeStatus](t, n.runCommand("status --json")).Validators.Total; total != 4 {
		t.Errorf("%d validators after an invalid list, expected 4", total)
	}

	_, metrics := harness.FetchURL(url + "/metrics")
	harness.AssertContains(t, metrics, "\ndutyd_reload_failed 1\n")

	n.writeFile("validators.txt", "0,alpha\n")
	daemon.SendSignal(syscall.SIGHUP)
	daemon.WaitForOutput("total=1 added=0 removed=3")
	_, metrics = harness.FetchURL(url + "/metrics")
	harness.AssertContains(t, metrics, "dutyd_reload_failed 0")
	daemon.Stop(syscall.SIGINT)
}

func TestReloadAppliesTheBeaconNodesOfTheConfigurationFile(t *testing.T) {
	t.Parallel()
	upstream := harness.NewBeaconNode(t)
	first, second := harness.ServeHandler(t, upstream), harness.ServeHandler(t, upstream)
	n, fixed := newNode(t, first), newNode(t, first)
	n.runCommand("init")
	daemon, url := n.startDaemon("")
	fixedDaemon, _ := fixed.startDaemon("--beacon-nodes " + first)
	harness.WaitForOK(t, url+"/readyz")

	n.writeConfig(second + ",ftp://user:secret@" + harness.FindFreeAddress(t))
	output := n.runFailingCommand("reload")
	harness.AssertContains(t, output, "beacon-nodes: URL 2")
	assertNoCredential(t, output+daemon.ReadOutput())
	for _, n := range []*node{n, fixed} {
		n.writeConfig(second)
		n.runCommand("reload")
	}
	daemon.WaitForOutput(`(?s)upstream=` + second + ` state=voting.*"proposal fired"[^\n]*verified=true`)
	if status := n.runCommand("status"); strings.Contains(status, first) {
		t.Errorf("the status has the removed node:\n%s", status)
	}
	harness.AssertContains(t, fixed.runCommand("status"), first) // The command line overrides the file.
	daemon.Stop(syscall.SIGTERM)
	fixedDaemon.Stop(syscall.SIGTERM)
}

func TestRecordsExplainAMissedProposal(t *testing.T) {
	t.Parallel()
	n := newNodeWithUpstream(t)
	n.runCommand("init")
	n.writeFile("faults.json", "{}")
	daemon, url := n.startDaemon("--fault-file faults.json")
	harness.WaitForOK(t, url+"/readyz")
	n.writeFile("faults.json", `{"sync_stalled": true}`)
	daemon.SendSignal(syscall.SIGUSR1)
	slot := daemon.WaitForOutput(`"proposal missed" slot=(\d+)`)
	reason := daemon.WaitForOutput(`"proposal missed" .* reason=(\w+)`)
	n.writeFile("faults.json", "{}")
	daemon.SendSignal(syscall.SIGUSR1)
	harness.WaitUntil(t, "the stored outcome", func() bool {
		return strings.Contains(n.runCommand("records --text --type proposer --slot "+slot), "missed ("+reason+")")
	})
	daemon.Stop(syscall.SIGTERM)
}

func TestCredentialsAreSentButNeverPrinted(t *testing.T) {
	t.Parallel()
	beacon := http.StripPrefix("/secret-path", harness.NewBeaconNode(t))
	provider := harness.ServeHandler(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("X-Key") != "secret-header" {
			http.Error(writer, "refused "+request.RequestURI+" with "+request.Header.Get("X-Key"), http.StatusForbidden)
			return
		}
		beacon.ServeHTTP(writer, request)
	}))
	accepted, refused := provider+"/secret-path", provider+"/secret-other?key=secret-query"
	n := newNode(t, accepted+","+refused+",http://user:secret-password@"+harness.FindFreeAddress(t))
	n.writeFile("headers.yaml", accepted+": {X-Key: secret-header}\n"+refused+": {X-Key: secret-expired}\n")
	n.runCommand("init")
	daemon, url := n.startDaemon("--beacon-headers-file headers.yaml --log-level debug --log-format json")
	for _, pattern := range []string{`"msg":"ready"`, `"result":"rejected"`, `"result":"no_response"`} {
		daemon.WaitForOutput(pattern)
	}
	_, metrics := harness.FetchURL(url + "/metrics")
	harness.AssertContains(t, metrics, `dutyd_upstream_state{state="voting"`)
	assertNoCredential(t, metrics+n.runCommand("status --json"))
	daemon.Stop(syscall.SIGTERM)
	for line := range strings.Lines(daemon.ReadOutput()) {
		assertNoCredential(t, fmt.Sprint(decodeJSON[map[string]any](t, line)))
	}
}

func TestBearerTokenWithoutUpstream(t *testing.T) {
	t.Parallel()
	n := newNode(t, "http://"+harness.FindFreeAddress(t))
	n.writeFile("token", "secret-token\r\n")
	daemon, url := n.startDaemon("--auth-token-file token")
	harness.WaitForOK(t, url+"/livez")
	harness.AssertContains(t, n.runFailingCommand("status"), "401", "--auth-token-file")
	harness.AssertContains(t, n.runCommand("status --auth-token-file token"), "no: starting")
	daemon.Stop(syscall.SIGTERM)
	harness.AssertContains(t, n.runFailingCommand("status"), "connection refused at "+url)
}

func TestUnusableStderrStopsNeitherDutiesNorShutdown(t *testing.T) {
	t.Parallel()
	for name, breakPipe := range map[string]func(reader, writer *os.File) error{
		"closed": func(reader, _ *os.File) error { return reader.Close() },
		"full": func(_, writer *os.File) error {
			err := writer.SetWriteDeadline(time.Now().Add(time.Second))
			_, _ = writer.Write(make([]byte, 4<<20)) // It fills the pipe and times out.
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reader, writer, err := os.Pipe()
			require.NoError(t, err)
			defer reader.Close()
			defer writer.Close()
			require.NoError(t, breakPipe(reader, writer))
			n, address := newNodeWithUpstream(t), harness.FindFreeAddress(t)
			n.environment = append(n.environment, "DUTYD_LISTEN="+address)
			n.runCommand("init")
			command := n.newCommand("run --log-level debug")
			command.Stderr = writer
			daemon := harness.StartProcess(t, command)
			harness.WaitForOK(t, "http://"+address+"/readyz")

			watch := harness.StartProcess(t, n.newCommand("watch")) // Its URL follows DUTYD_LISTEN.
			watch.WaitForOutput(`proposer +fired`)
			watch.Stop(syscall.SIGINT)
			harness.AssertContains(t, n.runCommand("reload"), "0 added")
			daemon.Stop(syscall.SIGTERM)
		})
	}
}

func TestInvalidInputIsNamed(t *testing.T) {
	t.Parallel()
	address := harness.FindFreeAddress(t)
	n, secretURL := newNode(t, "http://"+address), "http://user:secret@"+address
	n.writeFile("empty", "")
	n.writeFile("typo.yaml", "max-drfit: 1s\n")
	for arguments, expected := range map[string]string{
		"run --config empty":                                    `"beacon-nodes", "validators" not set`,
		"init --config typo.yaml":                               `typo.yaml:1: unknown key "max-drfit"`,
		"run --config absent.yaml":                              "absent.yaml",
		"run --max-drift 500":                                   "--max-drift",
		"run --retention -1h":                                   "--retention",
		"run --log-format xml":                                  "--log-format",
		"run --log-level loud":                                  "--log-level",
		"run --duty-offsets attester=-1s":                       "duty-offsets",
		"run --time-sources gps":                                "time-sources",
		"run --network holesky":                                 "expected gnosis, hoodi, mainnet, sepolia or",
		"run --fault-file absent":                               "fault-file",
		"run --validators absent":                               "--validators",
		"run --listen 0.0.0.0:0":                                "needs --auth-token-file",
		"run --listen 3700":                                     "--listen",
		"run --auth-token-file empty":                           "--auth-token-file",
		"run --beacon-headers-file typo.yaml":                   "--beacon-headers-file: typo.yaml:1:",
		"run --beacon-nodes " + secretURL + "x":                 "beacon",
		"run --beacon-nodes a, " + secretURL:                    "takes only flags",
		"run -beacon-nodes=" + secretURL:                        "two dashes",
		"run ---beacon-nodes=" + secretURL:                      "two dashes",
		"run --beacon-node=" + secretURL:                        "unknown flag: --beacon-node",
		"records --data-dir absent":                             "absent",
		"records --type block":                                  `unknown duty type "block"`,
		"query proposer":                                        "TYPE SLOT [VALIDATOR]",
		"query proposer soon":                                   `slot "soon"`,
		"query proposer 1 2 --cluster a":                        "either VALIDATOR or --cluster",
		"quorum":                                                "one URL per operator",
		"quorum " + secretURL:                                   "URL 1",
		"quorum --threshold 0 " + secretURL:                     "--threshold",
		"quorum --auth-token-files a,b " + secretURL:            "2 files for 1 URLs",
		"quorum http://" + address + " http://" + address + "/": "URL 2 is repeated",
		"status --url " + secretURL:                             "--url",
	} {
		output := n.runFailingCommand(arguments)
		harness.AssertContains(t, output, expected)
		assertNoCredential(t, output)
	}
}
