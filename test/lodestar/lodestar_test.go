//go:build lodestar

package lodestar

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
	"github.com/tmaxmax/go-sse"
	"golang.org/x/sync/errgroup"
)

const (
	// The chain has a Fulu epoch after the first, the fork's epoch, and a Gloas epoch after that.
	gloasEpoch   = 2
	slotCount    = 4 * slotsPerEpoch
	startTimeout = 3 * time.Minute
)

var (
	lodestarPath = flag.String("lodestar", "lodestar", "absolute path of the Lodestar 2.2.0 executable")
	dutydPath    = flag.String("dutyd", "../../bin/dutyd", "path of the dutyd executable")

	// typesByEndpoint lists every duty type.
	typesByEndpoint = map[string][]string{
		"proposer": {"proposer"},
		"attester": {"attester", "aggregator"},
		"sync":     {"sync_message", "sync_contribution"},
		"ptc":      {"payload_attester"},
	}
)

type event struct {
	Slot                 int `json:"slot,string"`
	Type, Status, Reason string
	Validators           []string
	Definitions          []dutyObject
}

// dutyCounts counts the occurrences of each duty, by its type, its slot and all members of its object.
type dutyCounts map[string]int

func (counts dutyCounts) addDuty(dutyType string, slot int, object dutyObject) {
	counts[fmt.Sprintf("%s in slot %d: %q", dutyType, slot, object)]++
}

func TestFiredDutiesEqualListedDuties(t *testing.T) {
	t.Parallel()
	ctx, startCtx, cancel := newRunContexts(t, slotCount)
	node := startBeaconNode(t, cancel, gloasEpoch, "--startValidators", fmt.Sprintf("0..%d", validatorCount-1))
	validatorsPath, indices := writeValidatorList(t, node.waitForPublicKeys(startCtx, t))
	dataDirectory := t.TempDir()
	// A payload attestation is due 500 ms before its slot ends, so the default of max-drift leaves it no window.
	daemonURL := startDaemon(t, dataDirectory, cancel,
		"--beacon-nodes", node.url, "--validators", validatorsPath, "--max-drift", "250ms")
	waitUntil(startCtx, t, func() error { return fetchJSON(startCtx, daemonURL+"/readyz", nil, new(any)) })

	firstSlot := node.getCurrentSlot() + 2
	t.Logf("following slots %d to %d", firstSlot, firstSlot+slotCount-1)
	checkPayloadNotices := recordPayloadNotices(ctx, t, daemonURL, node)
	var received []event
	var subscriber errgroup.Group
	subscriber.Go(func() (err error) {
		received, err = receiveDutyEvents(ctx, daemonURL, firstSlot)
		return err
	})
	subscriber.Go(func() error { return checkHeadEvents(ctx, daemonURL, node, firstSlot) })
	expected := listExpectedDuties(ctx, t, node, indices, firstSlot)
	require.NoError(t, subscriber.Wait())
	checkPayloadNotices()
	checkBlockRoutes(ctx, t, node, firstSlot)
	compareDuties(t, "event stream", received, expected)
	compareDuties(t, "records", readRecords(t, dataDirectory, firstSlot), expected)
}

// writeValidatorList lists three quarters of the validators, alternately by index and by public key, and a key and an
// index that the chain does not know. It returns the indices that the chain knows.
func writeValidatorList(t *testing.T, publicKeys map[string]string) (path string, indices []string) {
	t.Helper()
	lines := []string{"0x" + strings.Repeat("ab", 48), "9999999"}
	for number := range validatorCount * 3 / 4 {
		index := strconv.Itoa(number)
		indices, lines = append(indices, index), append(lines, [...]string{index, publicKeys[index]}[number%2])
	}
	return harness.WriteFile(t, t.TempDir(), "validators.txt", strings.Join(lines, "\n")), indices
}

func startDaemon(t *testing.T, dataDirectory string, cancel context.CancelCauseFunc, arguments ...string) (url string) {
	t.Helper()
	directories := []string{"--data-dir", dataDirectory, "--runtime-dir", filepath.Join(t.TempDir(), "runtime")}
	harness.RunCommand(t, "", *dutydPath, append([]string{"init"}, directories...)...)
	address := harness.FindFreeAddress(t)
	startMonitoredProcess(t,
		exec.Command(*dutydPath, slices.Concat([]string{"run", "--listen", address}, directories, arguments)...), cancel)
	return "http://" + address
}

// receiveDutyEvents also checks that each slot arrives once, in order.
func receiveDutyEvents(ctx context.Context, daemonURL string, firstSlot int) ([]event, error) {
	body, err := openResponse(ctx,
		fmt.Sprintf("%s/v1/events?from_slot=%d&to_slot=%d", daemonURL, firstSlot, firstSlot+slotCount-1), nil)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	var events []event
	nextSlot := firstSlot
	for message, err := range sse.Read(body, nil) {
		if err != nil {
			return nil, err
		}
		var received event
		switch err := json.Unmarshal([]byte(message.Data), &received); {
		case err != nil:
			return nil, err
		case message.Type == "duty":
			events = append(events, received)
		case received.Slot == nextSlot:
			nextSlot++
		default:
			return nil, fmt.Errorf("received slot %d, expected %d", received.Slot, nextSlot)
		}
	}
	if nextSlot != firstSlot+slotCount {
		return nil, fmt.Errorf("event stream ended before slot %d", nextSlot)
	}
	return events, nil
}

func readRecords(t *testing.T, dataDirectory string, firstSlot int) []event {
	t.Helper()
	output, err := exec.Command(*dutydPath, "records", "--data-dir", dataDirectory).Output()
	if err != nil {
		t.Fatalf("dutyd records: %v", err)
	}
	var events []event
	for line := range bytes.Lines(output) {
		var stored event
		require.NoError(t, json.Unmarshal(line, &stored))
		if stored.Slot >= firstSlot && stored.Slot < firstSlot+slotCount {
			events = append(events, stored)
		}
	}
	return events
}

// listExpectedDuties requests each epoch's duties while it is in progress, since the node does not serve past epochs.
func listExpectedDuties(
	ctx context.Context, t *testing.T, node beaconNode, indices []string, firstSlot int,
) dutyCounts {
	t.Helper()
	expected, countsByEndpoint := dutyCounts{}, map[string]int{}
	var duties map[string][]dutyObject
	for slot := firstSlot; slot < firstSlot+slotCount; slot++ {
		if epoch := slot / slotsPerEpoch; slot == firstSlot || slot%slotsPerEpoch == 0 {
			// By the third slot, no late block of the previous epoch can change the proposers.
			node.waitForSlot(ctx, t, epoch*slotsPerEpoch+2)
			duties = node.fetchDuties(ctx, t, epoch, indices)
		}
		for endpoint, objects := range duties {
			for _, object := range objects {
				if slices.Contains(indices, object["validator_index"].(string)) &&
					(endpoint == "sync" || object["slot"] == strconv.Itoa(slot)) {
					countsByEndpoint[endpoint]++
					for _, dutyType := range typesByEndpoint[endpoint] {
						expected.addDuty(dutyType, slot, object)
					}
				}
			}
		}
	}
	t.Logf("the node lists %d duties; by endpoint: %v", len(expected), countsByEndpoint)
	if len(countsByEndpoint) != len(typesByEndpoint) {
		t.Error("an endpoint lists no duty")
	}
	return expected
}

func compareDuties(t *testing.T, source string, events []event, expected dutyCounts) {
	t.Helper()
	fired := dutyCounts{}
	for _, event := range events {
		if event.Status != "fired" {
			t.Errorf("%s: %s in slot %d is %s (%s) for validators %v",
				source, event.Type, event.Slot, event.Status, event.Reason, event.Validators)
			continue
		}
		for _, object := range event.Definitions {
			fired.addDuty(event.Type, event.Slot, object)
		}
	}
	var differences []string
	for _, key := range slices.Concat(slices.Collect(maps.Keys(expected)), slices.Collect(maps.Keys(fired))) {
		if fired[key] != expected[key] {
			differences = append(differences, fmt.Sprintf("%s fired %d times, expected %d", key, fired[key], expected[key]))
		}
	}
	slices.Sort(differences)
	if differences = slices.Compact(differences); len(differences) > 0 {
		t.Errorf("%s: %d duties differ, among them:\n%s",
			source, len(differences), strings.Join(differences[:min(len(differences), 10)], "\n"))
	}
}
