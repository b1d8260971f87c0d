//go:build lodestar

package lodestar

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

const (
	// The validators below offlineCount are listed, and have no signer.
	offlineCount     = 12
	explainForkEpoch = 1
	// explainEndSlot follows the inclusion window of epoch 0.
	explainEndSlot = 2*slotsPerEpoch + 4
)

// blockDelayProxy is the validator client's beacon node. It publishes one block only after the next, which orphans it.
type blockDelayProxy struct {
	api         http.Handler
	node        atomic.Pointer[beaconNode]
	delayedSlot atomic.Int64
	// publishDelayed is set between the two blocks.
	publishDelayed atomic.Pointer[func()]
}

func (p *blockDelayProxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	isBlock := request.Method == http.MethodPost && request.URL.Path == "/eth/v2/beacon/blocks"
	if isBlock && int64(p.node.Load().getCurrentSlot()) == p.delayedSlot.Load() {
		body, _ := io.ReadAll(request.Body) // The beacon node refuses a partial block, which fails the test.
		delayed := request.Clone(context.Background())
		delayed.Body = io.NopCloser(bytes.NewReader(body))
		p.publishDelayed.Store(new(sync.OnceFunc(func() { p.api.ServeHTTP(httptest.NewRecorder(), delayed) })))
		return
	}
	p.api.ServeHTTP(writer, request)
	if publish := p.publishDelayed.Load(); isBlock && publish != nil {
		(*publish)()
	}
}

func TestExplainNamesAnOrphanedBlockAndAnOfflineSigner(t *testing.T) {
	t.Parallel()
	ctx, startCtx, cancel := newRunContexts(t, explainEndSlot)
	apiURL := &url.URL{Scheme: "http", Host: harness.FindFreeAddress(t)}
	reverseProxy := httputil.NewSingleHostReverseProxy(apiURL)
	reverseProxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) {
		w.WriteHeader(http.StatusBadGateway)
	}
	proxy := &blockDelayProxy{api: reverseProxy}
	proxy.delayedSlot.Store(-1)
	// The node's own process is the validator client, and reaches the node only through dutyd.
	node := startBeaconNode(t, cancel, explainForkEpoch, "--server", harness.ServeHandler(t, proxy),
		"--startValidators", fmt.Sprintf("%d..%d", offlineCount, validatorCount-1))
	proxy.node.Store(&node)
	var list strings.Builder
	for index := range validatorCount {
		fmt.Fprintf(&list, "%d,cluster%d\n", index, index/4)
	}
	daemonURL := startDaemon(t, t.TempDir(), cancel, "--beacon-nodes", node.url, "--beacon-api-listen", apiURL.Host,
		"--beacon-api-gate", "--max-drift", "100ms",
		"--validators", harness.WriteFile(t, t.TempDir(), "validators.txt", list.String()))
	waitUntil(startCtx, t, func() error { return fetchJSON(startCtx, daemonURL+"/readyz", nil, new(any)) })
	firstSlot := node.getCurrentSlot() + 4
	orphanSlot := selectOrphanSlot(ctx, t, node, firstSlot)
	proxy.delayedSlot.Store(int64(orphanSlot))

	node.waitForSlot(ctx, t, explainEndSlot)
	roots, counts := node.fetchBlockRoots(ctx, t), map[string]int{}
	for slot := firstSlot; slot < explainEndSlot-6; slot++ {
		var explanation duty.Explanation
		output := harness.RunCommand(t, "", *dutydPath, "explain", strconv.Itoa(slot), "--url", daemonURL, "--json")
		require.NoError(t, json.Unmarshal([]byte(output), &explanation))
		for _, outcome := range explanation.Duties {
			checkOutcome(t, slot, outcome, roots, orphanSlot)
			signer := [...]string{"absent", "present"}[min(*outcome.Validator/offlineCount, 1)]
			fork := [...]string{"Fulu", "Gloas"}[slot/slotsPerEpoch]
			counts[fmt.Sprint(fork, " ", signer, " ", outcome.Type, " ", outcome.Delivery.Status, " ", outcome.Chain.Status)]++
		}
	}
	t.Logf("outcomes: %v\n%s", counts,
		harness.RunCommand(t, "", *dutydPath, "explain", strconv.Itoa(orphanSlot), "--url", daemonURL))
	for _, expected := range []string{
		"Fulu present proposer released included", "Fulu present proposer released orphaned",
		"Fulu present attester in_time included", "Fulu absent attester released never_seen",
		"Fulu present sync_message released included", "Fulu present sync_message released orphaned",
		"Fulu absent proposer not_delivered never_seen",
		"Fulu absent sync_message released never_seen", "Fulu present aggregator released unknown",
		"Gloas present proposer released included", "Gloas present attester in_time included",
		"Gloas absent attester released pending", "Gloas present sync_message released included",
		"Gloas present payload_attester released included", "Gloas absent payload_attester released never_seen",
	} {
		if counts[expected] == 0 {
			t.Errorf("no duty has the outcome %q", expected)
		}
	}
}

// selectOrphanSlot returns a slot of epoch 0 whose proposer has a signer, as have those before and after it.
func selectOrphanSlot(ctx context.Context, t *testing.T, node beaconNode, firstSlot int) int {
	t.Helper()
	hasSigner := map[int]bool{}
	for _, object := range node.fetchDuties(ctx, t, 0, []string{"0"})["proposer"] {
		slot, _ := strconv.Atoi(object["slot"].(string))
		index, _ := strconv.Atoi(object["validator_index"].(string))
		hasSigner[slot] = index >= offlineCount
	}
	for slot := firstSlot + 4; slot < slotsPerEpoch-1; slot++ {
		if hasSigner[slot-1] && hasSigner[slot] && hasSigner[slot+1] {
			return slot
		}
	}
	t.Fatalf("no three consecutive proposers after slot %d have a signer", firstSlot+3)
	return 0
}

// checkOutcome compares an outcome with the canonical roots, and with what an absent signer cannot have done.
func checkOutcome(t *testing.T, slot int, outcome duty.Outcome, roots map[int]string, orphanSlot int) {
	t.Helper()
	isOffline, chain := *outcome.Validator < offlineCount, outcome.Chain
	expected := []duty.Status{duty.Included, duty.Orphaned, duty.NeverSeen, duty.NotIncluded, duty.Pending}
	switch {
	case outcome.Type == duty.Aggregator, outcome.Type == duty.SyncContribution:
		expected = []duty.Status{duty.Unknown}
	case outcome.Type == duty.Proposer && slot == orphanSlot:
		expected = []duty.Status{duty.Orphaned}
	case outcome.Type == duty.Proposer && roots[slot] != "":
		expected = []duty.Status{duty.Included}
	case outcome.Type == duty.Proposer && isOffline:
		expected = []duty.Status{duty.NeverSeen, duty.NotIncluded} // The latter follows a late block on a slow host.
		if outcome.Firing.Status == duty.Fired && outcome.Delivery.Status != duty.NotDelivered {
			t.Errorf("slot %d: an absent signer's proposal has delivery %v", slot, outcome.Delivery)
		}
	case isOffline:
		expected = []duty.Status{duty.NeverSeen, duty.NotIncluded, duty.Pending}
	}
	isCanonical := roots[int(chain.Block.Slot)] == chain.Block.Root.String()
	if !slices.Contains(expected, chain.Status) || isCanonical != (chain.Status == duty.Included) {
		t.Errorf("slot %d: the %s duty of validator %d has %+v, expected one of %v",
			slot, outcome.Type, *outcome.Validator, chain, expected)
	}
	if isOffline && outcome.Delivery.Status == duty.InTime {
		t.Errorf("slot %d: the %s duty of absent validator %d was delivered", slot, outcome.Type, *outcome.Validator)
	}
}
