package integration

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// eventSourceScript uses npm's eventsource. The experimental one of Node.js 20 stops after one refused connection.
const eventSourceScript = `
const { EventSource } = require("eventsource");
const source = new EventSource(process.argv[1]);
for (const kind of ["slot", "duty"]) source.addEventListener(kind, (event) => console.log(event.data));
setInterval(() => {}, 1000); // EventSource's reconnection timer does not keep the process alive.
`

func TestCurlReadsSlotRange(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed")
	}
	t.Parallel()
	node := newDaemon(t)
	slot := node.getSlot() + 2
	url := fmt.Sprintf("http://%s/v1/events?from_slot=%d&to_slot=%d", node.address, slot-50, slot)
	output := harness.RunCommand(t, "", "curl", "--silent", "--show-error", "--fail", "--noproxy", "127.0.0.1",
		"--max-time", fmt.Sprint(testTimeout.Seconds()), url)
	if strings.Count(output, "event: slot\n") != 51 || !strings.Contains(output, `"status":"fired"`) {
		t.Errorf("output %s, expected 51 slot events and a fired duty", output)
	}
}

func TestEventSourceResumesAcrossRestart(t *testing.T) {
	if exec.Command("node", "--eval", `require("eventsource")`).Run() != nil {
		t.Skip("the npm package eventsource is not on NODE_PATH: run make test-eventsource")
	}
	t.Parallel()
	node := newDaemon(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, "node", "--eval", eventSourceScript, "http://"+node.address+"/v1/events")
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	harness.StartProcess(t, command)
	decoder := json.NewDecoder(output)
	checkResumption(t, node, func() (event duty.Event, err error) {
		err = decoder.Decode(&event)
		return event, err
	})
}

func TestClientResumesAcrossRestart(t *testing.T) {
	t.Parallel()
	node := newDaemon(t)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	apiClient, err := client.New("http://"+node.address, client.Options{})
	require.NoError(t, err)
	subscription, err := apiClient.Subscribe(ctx, duty.SubscribeOptions{})
	require.NoError(t, err)
	defer subscription.Close()
	checkResumption(t, node, func() (duty.Event, error) { return subscription.Next(ctx) })
}

// checkResumption kills the daemon after a fired duty, and checks the stream's order until the next process fires one.
func checkResumption(t *testing.T, node *daemon, readEvent func() (duty.Event, error)) {
	var killedAt duty.EventID
	previous, err := readEvent()
	require.NoError(t, err)
	for {
		event, err := readEvent()
		require.NoError(t, err)
		expectedSlot := previous.Slot
		if event.Kind == duty.SlotEvent {
			expectedSlot++
		}
		if event.Slot != expectedSlot || event.ID.Compare(previous.ID) <= 0 {
			t.Fatalf("event %s follows %s, expected a later event of slot %d", event.ID, previous.ID, expectedSlot)
		}
		switch previous = event; {
		case event.Status != duty.Fired:
		case killedAt.IsZero():
			killedAt = event.ID
			node.process.Kill()
			harness.WaitUntil(t, "a whole slot of downtime", func() bool { return node.getSlot() > killedAt.Slot+1 })
			node.startProcess()
		case event.ID.Incarnation != killedAt.Incarnation:
			return
		}
	}
}
