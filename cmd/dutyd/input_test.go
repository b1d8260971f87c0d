package main

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// startWithListDirectory starts a daemon without an upstream, whose list is the directory "lists".
func startWithListDirectory(t *testing.T, list string) (*node, *harness.Process) {
	n := newNode(t, "http://"+harness.FindFreeAddress(t))
	require.NoError(t, os.Mkdir(filepath.Join(n.directory, "lists"), 0o700))
	n.writeFile("lists/list", list)
	daemon, _ := n.startDaemon("--validators lists")
	daemon.WaitForOutput("validators loaded") // The daemon listens before it reads the list.
	return n, daemon
}

func TestReloadReadsListsAsToolsExportThem(t *testing.T) {
	t.Parallel()
	key, owner := "0x"+strings.Repeat("a1", 48), "0x"+strings.Repeat("ef", 20)
	for name, test := range map[string]struct{ list, expected string }{
		"an error value in an ignored column": {"note,index,cluster\n#N/A,12,a\n", "12=a"},
		"a hashtag in an ignored column":      {"index,note,cluster\n11,gm #staking,a\n", "11=a"},
		"row numbers under Validator":         {"Validator,Index\n1,500\n2,501\n", "500= 501="},
		"a line break in an ignored column":   {"index,note,cluster\n1,\"first\n2,second\",a\n", "1=a"},
		"a quote in an ignored column":        {"index,note,cluster\n1,19\" rack,a\n2,,b\n", "1=a 2=b"},
		"one SSV share": {
			`{"data":{"ownerAddress":"` + owner + `"},"payload":{"publicKey":"` + key + `","operatorIds":[2,1]}}`,
			key + "=" + owner + "-1-2",
		},
		"Web3Signer's keys":         {`["` + key + `"]`, key + "="},
		"the Keymanager API's keys": {`{"data":[{"validating_pubkey":"` + key + `","readonly":false}]}`, key + "="},
	} {
		t.Run(name, func(t *testing.T) {
			n, _ := startWithListDirectory(t, "# none\n")
			n.writeFile("lists/list", test.list)
			var added []string
			for _, validator := range decodeJSON[duty.ValidatorChanges](t, n.runCommand("reload --json")).Added {
				added = append(added, validator.String()+"="+validator.Cluster)
			}
			if actual := strings.Join(added, " "); actual != test.expected {
				t.Errorf("added %q, expected %q", actual, test.expected)
			}
		})
	}
}

func TestSecretFileAmongTheListsIsNeverQuoted(t *testing.T) {
	t.Parallel()
	n, daemon := startWithListDirectory(t, "1\n")
	for _, content := range []string{
		"my-secret", "abandon secret ability about\n", "12\nsecret\n", "12,secret\x1b", `["secret"]`,
		`{"shares":[{"payload":{"publicKey":"secret"}}]}`,
	} {
		n.writeFile("lists/password.txt", content)
		for _, output := range []string{
			n.runFailingCommand("reload"), n.runFailingCommand("run --data-dir other --validators lists"),
		} {
			harness.AssertContains(t, output, "password.txt:")
			assertNoCredential(t, output)
		}
	}
	daemon.Stop(syscall.SIGTERM)
	assertNoCredential(t, daemon.ReadOutput())
}

func TestRenamingTheLastListToABackupRemovesItsValidators(t *testing.T) {
	t.Parallel()
	n, _ := startWithListDirectory(t, "1\n2\n")
	require.NoError(t, os.Rename(filepath.Join(n.directory, "lists/list"), filepath.Join(n.directory, "lists/list.bak")))
	n.runCommand("reload")
	if total := decodeJSON[duty.NodeStatus](t, n.runCommand("status --json")).Validators.Total; total != 0 {
		t.Errorf("%d validators, expected 0", total)
	}
}

func TestUsageErrorsPrintNoCredential(t *testing.T) {
	t.Parallel()
	address := harness.FindFreeAddress(t)
	n := newNode(t, "http://"+address)
	for _, url := range []string{
		"http://user:secret@" + address, "http://" + address + "/v3/secret", "http://" + address + "?key=secret",
		"http://user:secret" + strings.Repeat("x", 80) + "@" + address,
	} {
		for prefix, expected := range map[string]string{
			"run --retention --beacon-nodes=": "--retention needs a value",
			"init --data-dir --beacon-nodes=": "--data-dir needs a value",
			"run --retention ":                "--retention", "status --json=": "--json", "run --time-sources ": "time-sources",
			"run --listen ": "--listen", "run --config ": "no such file",
			"": "unknown command", "query ": "TYPE",
		} {
			output := n.runFailingCommand(prefix + url)
			harness.AssertContains(t, output, expected)
			assertNoCredential(t, output)
		}
		// A list whose server is down is no usage error.
		process, nodeURL := n.startDaemon("--validators " + url)
		process.WaitForOutput("poll failed")
		_, readiness := harness.FetchURL(nodeURL + "/readyz")
		process.Stop(syscall.SIGTERM)
		assertNoCredential(t, readiness+process.ReadOutput())
	}
}

func TestHomeDirectoryInAPathIsExpandedOrRefused(t *testing.T) {
	t.Parallel()
	n, home := newNode(t, "http://"+harness.FindFreeAddress(t)), t.TempDir()
	n.environment = append(n.environment, "HOME="+home)
	harness.WriteFile(t, home, "dutyd.yaml", "data-dir: ~/store\nruntime-dir: runtime\n")
	harness.AssertContains(t, n.runCommand("init --config=~/dutyd.yaml"), filepath.Join(home, "store"))
	harness.AssertContains(t, n.runFailingCommand("init --data-dir=$HOME/store"), `--data-dir: "$HOME" is not expanded`)
	n.runCommand("init --data-dir=./~/store")
	harness.AssertContains(t, n.runFailingCommand("init --config=~/dutyd.yaml"), `write "./~/store"`)
}

func TestEscapeCharacterInAFileNameDoesNotReachTheTerminal(t *testing.T) {
	t.Parallel()
	n, _ := startWithListDirectory(t, "1\n")
	n.writeFile("lists/\x1b[2J", "1\nx\n")
	for _, output := range []string{
		n.runFailingCommand("reload"), n.runFailingCommand("run --data-dir other --validators lists"),
		n.runCommand("init --data-dir \x1b[2J"),
	} {
		if strings.Contains(output, "\x1b") || !strings.Contains(output, "[2J") {
			t.Errorf("output %q, expected the name with an escaped ESC", output)
		}
	}
}
