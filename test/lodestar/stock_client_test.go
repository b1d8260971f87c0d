//go:build lodestar

package lodestar

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

func TestStockClientLosesNoDutyWhileABeaconNodeIsKilled(t *testing.T) {
	t.Parallel()
	t.Run("without the gate, before Gloas", func(t *testing.T) { runUnmodifiedClient(t, 24) })
	t.Run("with the gate, in Gloas", func(t *testing.T) { runUnmodifiedClient(t, 44, "--beacon-api-gate") })
}

// runUnmodifiedClient runs Lodestar's validator client on dutyd alone, for an epoch of Fulu and one of Gloas. Its token
// is limited to its cluster.
func runUnmodifiedClient(t *testing.T, killSlot int, daemonArguments ...string) {
	t.Parallel()
	const forkEpoch, endSlot = 1, 2 * slotsPerEpoch
	ctx, startCtx, cancel := newRunContexts(t, endSlot*longSlotDuration/slotDuration)
	// The client starts after the nodes.
	chain := chainConfig{computeGenesisTime(2 * genesisDelay), longSlotDuration, forkEpoch, "mainnet"}
	first, second := chain.startNode(t, func(error) {}), chain.startNode(t, cancel)
	connectPeers(startCtx, t, first, second)

	var indices []string
	for index := range validatorCount {
		indices = append(indices, strconv.Itoa(index))
	}
	apiAddress, directory := harness.FindFreeAddress(t), t.TempDir()
	apiURL := "http://client:tenant@" + apiAddress
	harness.WriteFile(t, directory, "tenant", "tenant")
	harness.WriteFile(t, directory, "reader", "reader")
	const grants = "[{token-file: tenant, role: read, clusters: [alpha]}, {token-file: reader, role: read}]"
	daemonURL := startDaemon(t, t.TempDir(), cancel, append(daemonArguments,
		"--beacon-nodes", first.url+","+second.url, "--beacon-api-listen", apiAddress, "--max-drift", "100ms",
		"--access-file", harness.WriteFile(t, directory, "access.yaml", grants),
		"--validators", harness.WriteFile(t, directory, "validators.txt", strings.Join(indices, ",alpha\n")+",alpha"))...)
	client := startMonitoredProcess(t, chain.newLodestarCommand(t,
		"validator", "--network", "dev", "--dataDir", "client", "--beaconNodes", apiURL,
		"--interopIndexes", fmt.Sprintf("0..%d", validatorCount-1),
	), cancel)

	runCommand := func(arguments ...string) string {
		flags := []string{"--url", daemonURL, "--auth-token-file", "reader"}
		executable, err := filepath.Abs(*dutydPath)
		require.NoError(t, err)
		return harness.RunCommand(t, directory, executable, append(arguments, flags...)...)
	}
	for slot := 1; slot <= endSlot+2; slot++ {
		second.waitForSlot(ctx, t, slot)
		if slot%slotsPerEpoch == 20 {
			compareDutyResponses(ctx, t, apiURL, second, slot/slotsPerEpoch, indices)
			harness.AssertContains(t, runCommand("status", "--json"), "Beacon API client 127.0.0.1")
		}
		if slot+1 == killSlot {
			// By then the node has sent its peer all that it has accepted in this slot.
			time.Sleep(time.Until(chain.genesisTime.Add(time.Duration(killSlot)*chain.slotDuration - 100*time.Millisecond)))
			first.process.Kill()
		}
	}
	checkEveryDutyIsOnChain(ctx, t, second, endSlot, func(slot int) string {
		return runCommand("explain", strconv.Itoa(slot))
	})
	if _, message, found := strings.Cut(client.ReadOutput(), "dutyd: "); found {
		t.Errorf("the client has logged an error of dutyd: %.300s", message)
	}
	response := harness.SendRequest(t, http.DefaultClient, http.MethodGet, daemonURL+"/metrics",
		"Authorization", "Bearer reader")
	metrics, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	harness.AssertContains(t, string(metrics), `dutyd_beacon_api_requests_total{outcome="stream"} 1`+"\n",
		`dutyd_beacon_api_requests_total{outcome="snapshot"}`)
}

func connectPeers(ctx context.Context, t *testing.T, first, second beaconNode) {
	t.Helper()
	var identity struct {
		Data struct {
			PeerID    string   `json:"peer_id"`
			Addresses []string `json:"p2p_addresses"`
		}
	}
	waitUntil(ctx, t, func() error { return fetchJSON(ctx, second.url+"/eth/v1/node/identity", nil, &identity) })
	query := url.Values{"peerId": {identity.Data.PeerID}, "multiaddr": identity.Data.Addresses}
	waitUntil(ctx, t, func() error {
		body, err := openResponse(ctx, first.url+"/eth/v1/lodestar/connect_peer?"+query.Encode(), []string{})
		if err != nil {
			return err
		}
		return body.Close()
	})
}

// compareDutyResponses compares whole responses, for epoch and the next.
func compareDutyResponses(
	ctx context.Context, t *testing.T, apiURL string, node beaconNode, epoch int, indices []string,
) {
	t.Helper()
	for _, queriedEpoch := range []int{epoch, epoch + 1} {
		bodies := map[string][]string{"v1 proposer": nil, "v2 proposer": nil, "v1 attester": indices, "v1 sync": indices}
		if epoch >= node.gloasEpoch {
			bodies["v1 ptc"] = indices
		}
		for route, body := range bodies {
			version, name, _ := strings.Cut(route, " ")
			path := fmt.Sprintf("/eth/%s/validator/duties/%s/%d", version, name, queriedEpoch)
			var actual, expected any
			require.NoError(t, fetchJSON(ctx, apiURL+path, body, &actual))
			require.NoError(t, fetchJSON(ctx, node.url+path, body, &expected))
			if !reflect.DeepEqual(actual, expected) {
				t.Errorf("%s: dutyd answers %v, expected %v", path, actual, expected)
			}
		}
	}
}

// checkEveryDutyIsOnChain requires a block, its payload and all attestations of each slot from 1 to before endSlot.
func checkEveryDutyIsOnChain(
	ctx context.Context, t *testing.T, node beaconNode, endSlot int, explainSlot func(slot int) string,
) {
	t.Helper()
	// A slot has one committee. The bit list has a bit for each member, and one that marks its end.
	const fullCommitteeBits = 1<<(validatorCount/slotsPerEpoch+1) - 1
	roots, bitsBySlot := node.fetchBlockRoots(ctx, t), map[int]uint64{}
	for slot, root := range roots {
		var response struct {
			Data []struct {
				Bits string `json:"aggregation_bits"`
				Data struct {
					Slot int `json:"slot,string"`
				}
			}
		}
		require.NoError(t, fetchJSON(ctx, node.url+"/eth/v2/beacon/blocks/"+root+"/attestations", nil, &response))
		for _, attestation := range response.Data {
			bits, err := strconv.ParseUint(attestation.Bits, 0, 8)
			require.NoError(t, err)
			bitsBySlot[attestation.Data.Slot] |= bits
		}
		if slot >= node.gloasEpoch*slotsPerEpoch && slot < endSlot {
			if err := fetchJSON(ctx, node.url+"/eth/v1/beacon/execution_payload_envelopes/"+root, nil, new(any)); err != nil {
				t.Errorf("slot %d has no payload: %v", slot, err)
			}
		}
	}
	for slot := 1; slot < endSlot; slot++ {
		if roots[slot] == "" || bitsBySlot[slot] != fullCommitteeBits {
			t.Errorf("slot %d has block %q and attestation bits %b, expected a block and %b\n%s",
				slot, roots[slot], bitsBySlot[slot], fullCommitteeBits, explainSlot(slot))
		}
	}
}
