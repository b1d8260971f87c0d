package beaconnode_test

import (
	"encoding/json"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/beaconnode"
	"bifrost.internal/dutyd/internal/sim/chain"
	"bifrost.internal/dutyd/test/require"
)

func TestRequestFaultsApplyUntilTheirEnd(t *testing.T) {
	for _, test := range []struct {
		kind       beaconnode.FaultKind
		path, body string
		statusCode int
		text       string
		isJSON     bool
	}{
		{beaconnode.FaultHang, syncingPath, "", 0, "", false},
		{beaconnode.FaultCutOff, syncingPath, "", 0, "", false},
		{beaconnode.FaultError, syncingPath, "", 500, "injected", true},
		{beaconnode.FaultSyncing, syncingPath, "", 200, `"is_syncing":true`, true},
		{beaconnode.FaultSyncing, attesterPath, `["1"]`, 503, "syncing", true},
		{beaconnode.FaultFrozen, syncingPath, "", 200, `"head_slot":"99","sync_distance":"3","is_syncing":false`, true},
		{beaconnode.FaultMinorityFork, attesterPath, `["1"]`, 200, "dependent_root", true},
		{beaconnode.FaultOtherChain, "/eth/v1/beacon/genesis", "", 200, "genesis_validators_root", true},
		{beaconnode.FaultTruncatedBody, attesterPath, `["1"]`, 200, "dependent_root", false},
		{beaconnode.FaultOversizedBody, attesterPath, `["1"]`, 200, strings.Repeat(" ", maxReadBytes), false},
		{beaconnode.FaultInconsistentBody, "/eth/v1/validator/duties/proposer/3", "", 200, `"slot":"128"`, true},
	} {
		t.Run(string(test.kind), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				node, healthyNode := newNode(t, newConfig()), newNode(t, newConfig())
				require.NoError(t, node.AddFault(beaconnode.Fault{Kind: test.kind, End: time.Now().Add(3 * slotDuration)}))
				time.Sleep(2 * slotDuration)
				healthy, actual := sendRequest(healthyNode, test.path, test.body, time.Second), sendRequest(node, test.path, test.body, time.Second)
				if actual == healthy || actual.statusCode != test.statusCode || !strings.Contains(actual.body, test.text) || json.Valid([]byte(actual.body)) != test.isJSON {
					t.Errorf("during the fault: status %d, body %.300q", actual.statusCode, actual.body)
				}
				time.Sleep(slotDuration)
				assertResponse(t, node, test.path, test.body, 200, sendRequest(healthyNode, test.path, test.body, time.Second).body)
			})
		})
	}
}

func TestClearFaultsReleasesHungRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node, start := newNode(t, newConfig()), time.Now()
		require.NoError(t, node.AddFault(beaconnode.Fault{Kind: beaconnode.FaultHang}))
		time.AfterFunc(30*time.Second, node.ClearFaults)
		assertResponse(t, node, syncingPath, "", 200, `"head_slot":"102"`)
		if elapsed := time.Since(start); elapsed != 30*time.Second {
			t.Errorf("response after %s, expected 30s", elapsed)
		}
	})
}

func TestOldBranchIsServedForDelayAfterReorg(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		node := newNode(t, newConfig())
		require.NoError(t, node.AddFault(beaconnode.Fault{Kind: beaconnode.FaultOldBranch, Delay: time.Second}))
		oldRoot := node.GetChain().GetCanonicalRoot(duty.Attester, 3, time.Now())
		assertResponse(t, node, "/admin/reorgs", `{"depth":70}`, 200, "time")
		assertResponse(t, node, attesterPath, `["1"]`, 200, oldRoot.String())
		time.Sleep(time.Second)
		newRoot := node.GetChain().GetCanonicalRoot(duty.Attester, 3, time.Now())
		assertResponse(t, node, attesterPath, `["1"]`, 200, newRoot.String())
		if newRoot == oldRoot {
			t.Error("the reorg kept the dependent root")
		}
	})
}

// The stream is open for slots 100 to 102. The fault covers slot 101, which has a block and then a reorg.
func TestStreamFaults(t *testing.T) {
	topicPattern := regexp.MustCompile(`event: (\w+)\ndata: .*\n\n`)
	for kind, expected := range map[beaconnode.FaultKind]string{
		beaconnode.FaultOldBranch:        "head head chain_reorg head head",
		beaconnode.FaultReorgWithoutHead: "head head chain_reorg head",
		beaconnode.FaultFrozen:           "head chain_reorg head head",
		beaconnode.FaultMinorityFork:     "head chain_reorg head head chain_reorg head head",
		beaconnode.FaultStreamStalled:    "head head",
		beaconnode.FaultStreamLossy:      "head head",
		beaconnode.FaultHang:             "head head",
		beaconnode.FaultStreamDropped:    "head",
		beaconnode.FaultCutOff:           "head",
		beaconnode.FaultOtherChain:       "head",
	} {
		synctest.Test(t, func(t *testing.T) {
			node, start := newNode(t, newConfig()), time.Now()
			require.NoError(t, node.AddFault(beaconnode.Fault{Kind: kind, Start: start.Add(slotDuration), End: start.Add(2 * slotDuration), Probability: 1}))
			time.AfterFunc(18*time.Second, func() {
				if err := node.InjectReorg(chain.Reorg{Depth: 3}); err != nil {
					t.Error(err)
				}
			})
			body := sendRequest(node, eventsPath, "", 3*slotDuration).body
			if actual := strings.TrimSpace(topicPattern.ReplaceAllString(body, "$1 ")); actual != expected {
				t.Errorf("%s: events %q, expected %q", kind, actual, expected)
			}
		})
	}
}
