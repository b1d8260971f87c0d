//go:build lodestar

package lodestar

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

const (
	validatorCount = 64
	slotsPerEpoch  = 32
	slotDuration   = 2 * time.Second
	genesisDelay   = 25 * time.Second
)

// dutyObject is a duty as generic JSON, so that the comparison shares no type or decoder with dutyd.
type dutyObject map[string]any

// beaconNode is a Lodestar process with its own chain, on loopback and without peers.
type beaconNode struct {
	url         string
	genesisTime time.Time
}

func startBeaconNode(t *testing.T, cancel context.CancelCauseFunc, extraArguments ...string) beaconNode {
	t.Helper()
	port := getPort(harness.FindFreeAddress(t))
	node := beaconNode{url: "http://127.0.0.1:" + port, genesisTime: time.Now().Add(genesisDelay).Truncate(time.Second)}
	command := exec.Command(*lodestarPath, "dev", "--dataDir", t.TempDir(),
		"--genesisTime", strconv.FormatInt(node.genesisTime.Unix(), 10),
		"--genesisValidators", strconv.Itoa(validatorCount),
		"--params.SECONDS_PER_SLOT", fmt.Sprint(slotDuration.Seconds()), "--params.ALTAIR_FORK_EPOCH", "0",
		"--rest.address", "127.0.0.1", "--rest.port", port, "--server", node.url,
		"--listenAddress", "127.0.0.1", "--port", getPort(harness.FindFreeAddress(t)), "--targetPeers", "0",
		// Version 1.5.1 binds the discovery port and polls an execution client even on a chain that needs neither.
		"--discv5", "false", "--discoveryPort", getPort(harness.FindFreeUDPAddress(t)), "--execution.urls", "http://"+harness.FindFreeAddress(t))
	command.Args = append(command.Args, extraArguments...)
	command.Dir = t.TempDir() // Lodestar writes genesis.ssz into its working directory.
	command.Env = append(os.Environ(), "LODESTAR_PRESET=mainnet")
	startMonitoredProcess(t, command, cancel)
	return node
}

func (n beaconNode) getCurrentSlot() int {
	return int(max(time.Since(n.genesisTime), 0) / slotDuration)
}

func (n beaconNode) waitForSlot(ctx context.Context, t *testing.T, slot int) {
	t.Helper()
	select {
	case <-ctx.Done():
		t.Fatalf("wait for slot %d: %v", slot, context.Cause(ctx))
	case <-time.After(time.Until(n.genesisTime.Add(time.Duration(slot) * slotDuration))):
	}
}

// waitForPublicKeys returns the public keys by validator index, once the API answers.
func (n beaconNode) waitForPublicKeys(ctx context.Context, t *testing.T) map[string]string {
	t.Helper()
	var response struct {
		Data []struct {
			Index     string
			Validator struct{ Pubkey string }
		}
	}
	waitUntil(ctx, t, func() error { return fetchJSON(ctx, n.url+"/eth/v1/beacon/states/head/validators", nil, &response) })
	publicKeys := map[string]string{}
	for _, row := range response.Data {
		publicKeys[row.Index] = row.Validator.Pubkey
	}
	return publicKeys
}

// fetchDuties returns the duties of epoch by endpoint. The proposer endpoint lists all validators.
func (n beaconNode) fetchDuties(ctx context.Context, t *testing.T, epoch int, indices []string) map[string][]dutyObject {
	t.Helper()
	duties := map[string][]dutyObject{}
	for endpoint, body := range map[string][]string{"proposer": nil, "attester": indices, "sync": indices} {
		var response struct{ Data []dutyObject }
		require.NoError(t, fetchJSON(ctx, fmt.Sprintf("%s/eth/v1/validator/duties/%s/%d", n.url, endpoint, epoch), body, &response))
		duties[endpoint] = response.Data
	}
	return duties
}

// listBlockSlots returns the slots of the head block and its ancestors, down to genesis.
func (n beaconNode) listBlockSlots(ctx context.Context, t *testing.T) (slots []int) {
	t.Helper()
	for blockID := "head"; ; {
		var response struct {
			Data struct {
				Header struct {
					Message struct {
						Slot       int    `json:"slot,string"`
						ParentRoot string `json:"parent_root"`
					}
				}
			}
		}
		require.NoError(t, fetchJSON(ctx, n.url+"/eth/v1/beacon/headers/"+blockID, nil, &response))
		block := response.Data.Header.Message
		if slots, blockID = append(slots, block.Slot), block.ParentRoot; block.Slot <= 1 {
			return slots
		}
	}
}

func (n beaconNode) fetchFinalizedEpoch(ctx context.Context, t *testing.T) int {
	t.Helper()
	var response struct {
		Data struct {
			Finalized struct {
				Epoch int `json:"epoch,string"`
			}
		}
	}
	require.NoError(t, fetchJSON(ctx, n.url+"/eth/v1/beacon/states/head/finality_checkpoints", nil, &response))
	return response.Data.Finalized.Epoch
}

func fetchJSON(ctx context.Context, url string, indices []string, target any) error {
	body, err := openResponse(ctx, url, indices)
	if err != nil {
		return err
	}
	defer body.Close()
	return json.NewDecoder(body).Decode(target)
}

// openResponse posts indices, or sends a GET if they are nil. It requires status 200.
func openResponse(ctx context.Context, url string, indices []string) (io.ReadCloser, error) {
	method, body := http.MethodGet, ""
	if indices != nil {
		method, body = http.MethodPost, `["`+strings.Join(indices, `","`)+`"]`
	}
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		message, _ := io.ReadAll(response.Body)
		return nil, fmt.Errorf("%s %s: HTTP %d: %s", method, url, response.StatusCode, message)
	}
	return response.Body, nil
}
