package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// readAttestation returns the next attester event with status. harness.ValidatorList has one attestation per slot.
func readAttestation(t *testing.T, subscription *client.Subscription, status duty.Status) duty.Event {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for {
		event, err := subscription.Next(ctx)
		require.NoError(t, err)
		if event.Type == duty.Attester && event.Status == status {
			return event
		}
	}
}

func TestGatewayFiresWhileTwoReplicasRun(t *testing.T) {
	t.Parallel()
	beaconURL := harness.ServeHandler(t, harness.NewBeaconNode(t))
	var processes []*harness.Process
	var urls []string
	for range 3 {
		replica := newNode(t, beaconURL)
		replica.writeFile("token", "secret")
		replica.runCommand("init")
		process, url := replica.startDaemon("--auth-token-file token")
		processes, urls = append(processes, process), append(urls, url)
	}
	host, address := newNode(t, beaconURL), harness.FindFreeAddress(t)
	arguments := "gateway --replica-token-files token --listen " + address + " --replicas " + strings.Join(urls, ",")
	host.writeFile("token", "outdated")
	gateway := harness.StartProcess(t, host.newCommand(arguments))
	url := gateway.WaitForURL()
	gateway.WaitForOutput("unreachable.*HTTP 401")
	host.writeFile("token", "secret")
	gateway.SendSignal(syscall.SIGHUP)
	harness.WaitUntil(t, "three voting replicas", func() bool {
		_, metrics := harness.FetchURL(url + "/metrics")
		return strings.Contains(metrics, "dutyd_gateway_voting_replicas 3")
	})
	_, metrics := harness.FetchURL(url + "/metrics")
	_, heapGoalLine, _ := strings.Cut(metrics, "\ngo_memstats_next_gc_bytes ")
	var heapGoal float64
	if _, err := fmt.Sscan(heapGoalLine, &heapGoal); err != nil || heapGoal < 64<<20 {
		t.Errorf("the heap goal is %g bytes with error %v, expected at least 64 MiB", heapGoal, err)
	}
	harness.AssertContains(t, host.runCommand("status --url "+url), "DISAGREEMENTS", urls[2]+"  voting")
	harness.AssertContains(t, host.runCommand("validators --url "+url), "beta")

	api, err := client.New(url, client.Options{})
	require.NoError(t, err)
	subscription, err := api.Subscribe(t.Context(), duty.SubscribeOptions{})
	require.NoError(t, err)
	defer subscription.Close()
	first := readAttestation(t, subscription, duty.Fired)
	result, err := api.QueryDuty(t.Context(), duty.Attester, first.Slot, first.Validators[0])
	require.NoError(t, err)
	if result.Status != duty.Unresolved && !result.Definition.Equal(&first.Definitions[0]) {
		t.Errorf("the query's result is %+v, expected the definition %+v", result, first.Definitions[0])
	}

	rangeURL := fmt.Sprintf("%s/v1/events?from_slot=%d&to_slot=%[2]d", url, first.Slot)
	_, stream := harness.FetchURL(rangeURL)
	endID := fmt.Sprintf("%d-1-4294967295", first.Slot)
	harness.AssertContains(t, stream, "\n\nid: "+endID+"\nevent: end\ndata:\n\n: end\n")
	if code, _ := harness.FetchURL(rangeURL + "&lastEventId=" + endID); code != http.StatusNoContent {
		t.Errorf("the status after the range's last ID is %d, expected 204", code)
	}

	processes[0].Kill()
	gateway.Kill()
	gateway = harness.StartProcess(t, host.newCommand(arguments))
	for event := first; event.Slot == first.Slot; event = readAttestation(t, subscription, duty.Fired) {
		if event.ID != first.ID {
			t.Fatalf("the attestation has the IDs %s and %s", first.ID, event.ID)
		}
	}
	_, readiness := harness.FetchURL(url + "/readyz")
	harness.AssertContains(t, readiness, `"ready":true`, "no_spare_replica")

	processes[1].Kill()
	if event := readAttestation(t, subscription, duty.Missed); event.Reason != duty.ReasonNoQuorum {
		t.Errorf("the reason is %q, expected no_quorum", event.Reason)
	}
	_, readiness = harness.FetchURL(url + "/readyz")
	harness.AssertContains(t, readiness, `"code":503`, "1 of 3 replicas are voting")
	gateway.Stop(syscall.SIGTERM)
}

func TestGatewayNamesARepeatedURL(t *testing.T) {
	t.Parallel()
	command := newNode(t, "").newCommand("gateway --replicas http://127.0.0.1:1,http://127.0.0.1:2,http://127.0.0.1:1/")
	output, _ := command.CombinedOutput()
	if command.ProcessState.Success() {
		t.Error("the exit status is 0")
	}
	harness.AssertContains(t, string(output), "URL 3 repeats http://127.0.0.1:1")
}

func TestReplicaIDSurvivesARestartButNoBackup(t *testing.T) {
	t.Parallel()
	n := newNodeWithUpstream(t)
	n.runCommand("init")
	readID := func(dataDir string) (id string) {
		process, url := n.startDaemon("--data-dir " + dataDir)
		for _, path := range []string{"/livez", "/unknown", "/v1/events"} {
			response, err := http.Get(url + path)
			require.NoError(t, err)
			response.Body.Close()
			actual := response.Header.Get(duty.ReplicaIDHeader)
			if actual == "" || (id != "" && actual != id) {
				t.Fatalf("%s has replica ID %q after %q, expected one ID", path, actual, id)
			}
			id = actual
		}
		harness.WaitUntil(t, "the stored replica ID", func() bool {
			content, _ := os.ReadFile(filepath.Join(n.directory, dataDir, "replica-id"))
			return strings.TrimSpace(string(content)) == id
		})
		process.Stop(syscall.SIGTERM)
		return id
	}
	first := readID("dutyd-data")
	if second := readID("dutyd-data"); second != first {
		t.Errorf("the replica ID changed from %s to %s in a restart", first, second)
	}
	n.runCommand("backup --output-dir copy")
	if readID("copy") == first {
		t.Errorf("the backup has the replica ID %s of its source", first)
	}
}
