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
	"path/filepath"
	"slices"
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
	// With longSlotDuration, the validator client keeps its duties through a stall of the host of about 1 s.
	longSlotDuration = 4 * time.Second
)

// dutyObject is a duty as generic JSON, so that the comparison shares no type or decoder with dutyd.
type dutyObject map[string]any

// chainConfig holds what the nodes and the validator clients of one chain share. Fulu starts at genesis.
type chainConfig struct {
	genesisTime  time.Time
	slotDuration time.Duration
	gloasEpoch   int
	// preset is mainnet, or minimal for epochs of 8 slots.
	preset string
}

// beaconNode is a Lodestar process on loopback, which discovers no peers.
type beaconNode struct {
	chainConfig
	url     string
	process *harness.Process
}

func computeGenesisTime(delay time.Duration) time.Time {
	return time.Now().Add(delay).Truncate(time.Second)
}

// newLodestarCommand runs in an empty directory, because a node writes genesis.ssz there and reuses it.
func (c chainConfig) newLodestarCommand(t *testing.T, arguments ...string) *exec.Cmd {
	command := exec.Command(*lodestarPath, slices.Concat(arguments, []string{
		"--params.SLOT_DURATION_MS", fmt.Sprint(c.slotDuration.Milliseconds()),
		"--params.SECONDS_PER_SLOT", fmt.Sprint(c.slotDuration.Seconds()),
		"--params.GLOAS_FORK_EPOCH", strconv.Itoa(c.gloasEpoch),
	})...)
	command.Dir = t.TempDir()
	command.Env = append(os.Environ(), "LODESTAR_PRESET="+c.preset)
	return command
}

func startBeaconNode(
	t *testing.T, cancel context.CancelCauseFunc, gloasEpoch int, extraArguments ...string,
) beaconNode {
	t.Helper()
	chain := chainConfig{computeGenesisTime(genesisDelay), slotDuration, gloasEpoch, "mainnet"}
	return chain.startNode(t, cancel, extraArguments...)
}

func (c chainConfig) startNode(t *testing.T, cancel context.CancelCauseFunc, extraArguments ...string) beaconNode {
	t.Helper()
	port := getPort(harness.FindFreeAddress(t))
	node := beaconNode{chainConfig: c, url: "http://127.0.0.1:" + port}
	arguments := slices.Concat([]string{
		"dev", "--dataDir", "node",
		"--genesisTime", strconv.FormatInt(c.genesisTime.Unix(), 10), "--genesisValidators", strconv.Itoa(validatorCount),
		"--rest.address", "127.0.0.1", "--rest.port", port, "--rest.namespace", "all",
		"--listenAddress", "127.0.0.1", "--port", getPort(harness.FindFreeAddress(t)),
		"--targetPeers", "1", "--discv5", "false", "--quic", "false",
	}, extraArguments)
	if !slices.Contains(arguments, "--server") { // The validator client in the process must not use its default address.
		arguments = append(arguments, "--server", node.url)
	}
	command := c.newLodestarCommand(t, arguments...)
	preloadPath, err := filepath.Abs("empty_blobs.js")
	require.NoError(t, err)
	command.Env = append(command.Env, fmt.Sprintf("NODE_OPTIONS=--import=%q", preloadPath))
	node.process = startMonitoredProcess(t, command, cancel)
	return node
}

func (c chainConfig) getCurrentSlot() int {
	return int(max(time.Since(c.genesisTime), 0) / c.slotDuration)
}

func (n beaconNode) waitForSlot(ctx context.Context, t *testing.T, slot int) {
	t.Helper()
	select {
	case <-ctx.Done():
		t.Fatalf("wait for slot %d: %v", slot, context.Cause(ctx))
	case <-time.After(time.Until(n.genesisTime.Add(time.Duration(slot) * n.slotDuration))):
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
	waitUntil(ctx, t, func() error {
		return fetchJSON(ctx, n.url+"/eth/v1/beacon/states/head/validators", nil, &response)
	})
	publicKeys := map[string]string{}
	for _, row := range response.Data {
		publicKeys[row.Index] = row.Validator.Pubkey
	}
	return publicKeys
}

// fetchDuties returns the duties of epoch by endpoint. The proposer endpoint lists all validators.
func (n beaconNode) fetchDuties(
	ctx context.Context, t *testing.T, epoch int, indices []string,
) map[string][]dutyObject {
	t.Helper()
	duties := map[string][]dutyObject{}
	bodies := map[string][]string{"proposer": nil, "attester": indices, "sync": indices}
	if epoch >= n.gloasEpoch {
		bodies["ptc"] = indices
	}
	for endpoint, body := range bodies {
		var response struct{ Data []dutyObject }
		require.NoError(t,
			fetchJSON(ctx, fmt.Sprintf("%s/eth/v1/validator/duties/%s/%d", n.url, endpoint, epoch), body, &response))
		duties[endpoint] = response.Data
	}
	return duties
}

// fetchBlockRoots returns the roots of the head block and its ancestors by slot, down to genesis.
func (n beaconNode) fetchBlockRoots(ctx context.Context, t *testing.T) map[int]string {
	t.Helper()
	roots := map[int]string{}
	for blockID := "head"; ; {
		var response struct {
			Data struct {
				Root   string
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
		roots[block.Slot] = response.Data.Root
		if block.Slot <= 1 {
			return roots
		}
		blockID = block.ParentRoot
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
