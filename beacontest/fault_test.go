package beacontest_test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
	"bifrost.internal/dutyd/upstream"
)

func TestRequestFaultsApplyUntilTheirEnd(t *testing.T) {
	for _, test := range []struct {
		kind       beacontest.FaultKind
		path, body string
		statusCode int
		text       string
		isJSON     bool
	}{
		{beacontest.FaultHang, syncingPath, "", 0, "", false},
		{beacontest.FaultCutOff, syncingPath, "", 0, "", false},
		{beacontest.FaultError, syncingPath, "", 500, "injected", true},
		{beacontest.FaultSyncing, syncingPath, "", 200, `"is_syncing":true`, true},
		{beacontest.FaultSyncing, attesterPath, `["1"]`, 503, "syncing", true},
		{
			beacontest.FaultFrozen, syncingPath, "", 200,
			`"head_slot":"99","is_optimistic":false,"is_syncing":false,"sync_distance":"3"`, true,
		},
		{beacontest.FaultMinorityFork, attesterPath, `["1"]`, 200, "dependent_root", true},
		{beacontest.FaultOtherChain, "/eth/v1/beacon/genesis", "", 200, "genesis_validators_root", true},
		{beacontest.FaultTruncatedBody, attesterPath, `["1"]`, 200, "dependent_root", false},
		{beacontest.FaultOversizedBody, attesterPath, `["1"]`, 200, strings.Repeat(" ", maxReadBytes), false},
		{beacontest.FaultInconsistentBody, "/eth/v1/validator/duties/proposer/3", "", 200, `"slot":"128"`, true},
	} {
		t.Run(string(test.kind), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				node, healthyNode := newNode(t, newConfig()), newNode(t, newConfig())
				require.NoError(t, node.AddFault(beacontest.Fault{Kind: test.kind, End: node.Now() + 3*slotDuration}))
				time.Sleep(2 * slotDuration)
				healthy, actual := sendRequest(healthyNode, test.path, test.body, time.Second), sendRequest(node, test.path,
					test.body, time.Second)
				if actual == healthy || actual.statusCode != test.statusCode || !strings.Contains(actual.body, test.text) ||
					json.Valid([]byte(actual.body)) != test.isJSON {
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
		require.NoError(t, node.AddFault(beacontest.Fault{Kind: beacontest.FaultHang}))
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
		require.NoError(t, node.AddFault(beacontest.Fault{Kind: beacontest.FaultOldBranch, Delay: time.Second}))
		oldRoot := node.GetChain().GetCanonicalRoot(duty.Attester, 3, node.Now())
		assertResponse(t, node, "/admin/reorgs", `{"depth":70}`, 200, "time")
		assertResponse(t, node, attesterPath, `["1"]`, 200, oldRoot.String())
		time.Sleep(time.Second)
		newRoot := node.GetChain().GetCanonicalRoot(duty.Attester, 3, node.Now())
		assertResponse(t, node, attesterPath, `["1"]`, 200, newRoot.String())
		if newRoot == oldRoot {
			t.Error("the reorg kept the dependent root")
		}
	})
}

// The stream is open for slots 100 to 102. The fault covers slot 101, which has a block and then a reorg.
func TestStreamLosesOrClosesAsItsFaultSays(t *testing.T) {
	topicPattern := regexp.MustCompile(`event: (\w+)\ndata: .*\n\n`)
	for kind, expected := range map[beacontest.FaultKind]string{
		beacontest.FaultOldBranch:        "head head chain_reorg head head",
		beacontest.FaultReorgWithoutHead: "head head chain_reorg head",
		beacontest.FaultFrozen:           "head chain_reorg head head",
		beacontest.FaultMinorityFork:     "head chain_reorg head head chain_reorg head head",
		beacontest.FaultStreamStalled:    "head head",
		beacontest.FaultStreamLossy:      "head head",
		beacontest.FaultHang:             "head head",
		beacontest.FaultStreamDropped:    "head",
		beacontest.FaultCutOff:           "head",
		beacontest.FaultOtherChain:       "head",
		beacontest.FaultWrongSpec:        "head",
		beacontest.FaultRestarted:        "head",
	} {
		synctest.Test(t, func(t *testing.T) {
			node := newNode(t, newConfig())
			require.NoError(t,
				node.AddFault(beacontest.Fault{Kind: kind, Start: 101 * slotDuration, End: 102 * slotDuration, Probability: 1}))
			time.AfterFunc(18*time.Second, func() {
				if err := node.InjectReorg(beacontest.Reorg{Depth: 3}); err != nil {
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

// newFaultyClient returns a node whose faults cover slots 100 to 109, and a client whose clock is in the middle of slot
// 104.
func newFaultyClient(
	t *testing.T, config beacontest.Config, faults ...beacontest.Fault,
) (*beacontest.Node, upstream.Client, *manualClock) {
	for _, fault := range faults {
		fault.Start, fault.End = 100*slotDuration, 110*slotDuration
		config.Faults = append(config.Faults, fault)
	}
	node, clock := newNode(t, config), &manualClock{now: 104*slotDuration + slotDuration/2}
	return node, node.NewClientWithClock(clock), clock
}

func TestSyncStatusUnderFaults(t *testing.T) {
	type fault = beacontest.Fault
	for name, test := range map[string]struct {
		faults    []fault
		expected  upstream.SyncStatus
		dateError time.Duration
	}{
		"lagging": {
			[]fault{{Kind: beacontest.FaultLagging, Delay: 2 * slotDuration}},
			upstream.SyncStatus{HeadSlot: 102, SyncDistance: 2}, 0,
		},
		"restarted": {
			[]fault{{Kind: beacontest.FaultRestarted, Depth: 40}}, upstream.SyncStatus{HeadSlot: 82, SyncDistance: 22}, 0,
		},
		"zero distance": {
			[]fault{{Kind: beacontest.FaultFrozen}, {Kind: beacontest.FaultSyncDistanceChange}},
			upstream.SyncStatus{HeadSlot: 99}, 0,
		},
		"syncing flag": {
			[]fault{{Kind: beacontest.FaultSyncingFlag}}, upstream.SyncStatus{HeadSlot: 104, IsSyncing: true}, 0,
		},
		"optimistic": {
			[]fault{{Kind: beacontest.FaultOptimisticFork}}, upstream.SyncStatus{HeadSlot: 104, IsOptimistic: true}, 0,
		},
		"wrong clock": {
			[]fault{{Kind: beacontest.FaultWrongClock, Step: time.Minute}}, upstream.SyncStatus{HeadSlot: 104, SyncDistance: 5},
			time.Minute,
		},
	} {
		config := newConfig()
		_, client, clock := newFaultyClient(t, config, test.faults...)
		status, err := client.GetSyncStatus(t.Context())
		test.expected.Date = config.Chain.GenesisTime.Add(clock.now + test.dateError).UTC()
		if err != nil || status != test.expected {
			t.Errorf("%s: %+v, error %v; expected %+v", name, status, err, test.expected)
		}
	}
}

func TestExitedValidatorIsRejectedOnlyAtTheFaultsEndpoint(t *testing.T) {
	for _, test := range []struct {
		fault                  beacontest.Fault
		attesterCode, syncCode int
	}{
		{beacontest.Fault{}, 500, 200},
		{beacontest.Fault{StatusCode: 404}, 404, 200},
		{beacontest.Fault{StatusCode: 400, Endpoint: beacontest.EndpointSync}, 200, 400},
	} {
		synctest.Test(t, func(t *testing.T) {
			config := newConfig()
			config.Chain.Lifecycles = map[duty.ValidatorIndex]beacontest.Lifecycle{1: {ExitEpoch: 1}}
			test.fault.Kind = beacontest.FaultRejectsExited
			config.Faults = []beacontest.Fault{test.fault}
			node := newNode(t, config)
			assertResponse(t, node, attesterPath, `["1"]`, test.attesterCode, "")
			assertResponse(t, node, "/eth/v1/validator/duties/sync/3", `["1"]`, test.syncCode, "")
		})
	}
}

func TestSpecSchedulesGloasFromTheUpgradeTime(t *testing.T) {
	for outdatedEpoch, expected := range map[duty.Epoch]string{0: "18446744073709551615", 5: "5"} {
		config := newConfig()
		config.Chain.GloasEpoch, config.OutdatedGloasEpoch, config.UpgradeTime = 7, outdatedEpoch, 104*slotDuration+
			slotDuration/2+1
		_, client, clock := newFaultyClient(t, config)
		for _, expected := range []string{expected, "7"} {
			if spec, err := client.GetSpec(t.Context()); err != nil || spec["GLOAS_FORK_EPOCH"] != expected {
				t.Errorf("GLOAS_FORK_EPOCH at %s is %q with error %v, expected %s",
					clock.now, spec["GLOAS_FORK_EPOCH"], err, expected)
			}
			clock.now++
		}
	}
}

func TestForkCommitteeCanBeNamedByTheEarlierRoot(t *testing.T) {
	for namesEarlierRoot, boundary := range map[bool]duty.Epoch{false: 3, true: 2} {
		config := newConfig()
		config.Chain.GloasEpoch, config.NamesEarlierForkRoot = 3, namesEarlierRoot
		node, client, clock := newFaultyClient(t, config)
		root, err := client.GetPTCDuties(t.Context(), 3, []duty.ValidatorIndex{1}, func(*duty.Definition) error {
			return nil
		})
		expected := node.GetChain().GetBoundaryRoot(node.GetChain().GetHead(clock.now), boundary)
		if err != nil || root != expected {
			t.Errorf("the dependent root is %s with error %v, expected R(%d) = %s", root, err, boundary, expected)
		}
	}
}

func TestBriefFlagFollowsEachLateImport(t *testing.T) {
	config := newConfig()
	config.ImportDelay = 2 * time.Second
	node, _, clock := newFaultyClient(t, config, beacontest.Fault{Kind: beacontest.FaultBriefOptimistic})
	before := node.GetState(clock.now)
	during := node.GetState(before.Until)
	if before.Until != node.GetChain().GetNextHeadTime(clock.now)+config.ImportDelay ||
		during.Until != before.Until+400*time.Millisecond ||
		before.IsOptimistic || !during.IsOptimistic || node.GetState(during.Until).IsOptimistic {
		t.Errorf("state %+v before the import and %+v after it", before, during)
	}
}

func TestBalancerAnswersFromBothBackends(t *testing.T) {
	node, client, clock := newFaultyClient(t, newConfig(), beacontest.Fault{Kind: beacontest.FaultFrozen, Backend: 2})
	counts := map[duty.Slot]int{}
	for range 100 {
		header, err := client.GetHeadHeader(t.Context())
		require.NoError(t, err)
		counts[header.Slot]++
	}
	state := node.GetState(clock.now)
	if counts[99] < 35 || counts[104] < 35 || len(state.Heads) != 2 || state.ImportedHead.Slot != 104 {
		t.Errorf("responses by head slot %v, state %+v", counts, state)
	}
}

func TestRateLimitLatencyAndCostDelayOrRejectRequests(t *testing.T) {
	config := newConfig()
	config.Capacity.Costs = map[beacontest.Endpoint]beacontest.Cost{
		beacontest.EndpointAttester: {PerRequest: 160 * time.Millisecond, PerRow: time.Millisecond},
	}
	_, client, clock := newFaultyClient(t, config, beacontest.Fault{Kind: beacontest.FaultSlow},
		beacontest.Fault{Kind: beacontest.FaultRateLimited, Rate: 0.6})
	for index, expected := range []struct {
		latency    time.Duration
		isRejected bool
	}{{1062 * time.Millisecond, false}, {900 * time.Millisecond, true}, {1062 * time.Millisecond, false}} {
		sentAt := clock.now
		_, err := client.GetAttesterDuties(t.Context(), 3, []duty.ValidatorIndex{1, 2}, func(*duty.Definition) error {
			return nil
		})
		if clock.now-sentAt != expected.latency || (err != nil) != expected.isRejected {
			t.Errorf("request %d: error %v after %s, expected %+v", index, err, clock.now-sentAt, expected)
		}
	}
}

func TestStreamAnnouncesSlotsUnderFaults(t *testing.T) {
	for kind, expected := range map[beacontest.FaultKind]string{
		beacontest.FaultStreamBuffered:   "[[100 101 102 103 104 105 106] [107 108 109]]",
		beacontest.FaultFutureHead:       "[[1100] [101] [102] [103] [104] [105] [106] [107] [108] [109]]",
		beacontest.FaultLagging:          "[[100] [101] [102] [103] [104] [109]]",
		beacontest.FaultStreamUnanswered: "[]",
	} {
		var batches [][]duty.Slot
		synctest.Test(t, func(t *testing.T) {
			config := newConfig()
			config.Faults = []beacontest.Fault{{Kind: kind, Start: 100 * slotDuration, End: 110 * slotDuration}}
			node, batchTime := newNode(t, config), time.Duration(0)
			ctx, cancel := context.WithTimeout(t.Context(), 10*slotDuration+time.Millisecond)
			defer cancel()
			_ = node.NewClient().FollowEvents(ctx, []upstream.Topic{upstream.HeadV2Topic}, func() {},
				func(event upstream.Event) {
					if node.Now() != batchTime {
						batches, batchTime = append(batches, nil), node.Now()
					}
					batches[len(batches)-1] = append(batches[len(batches)-1], event.Slot)
				})
		})
		if actual := fmt.Sprint(batches); actual != expected {
			t.Errorf("%s: batches %s, expected %s", kind, actual, expected)
		}
	}
}

// The checker relies on State: it is constant until its Until, and each response comes from one of its heads.
func TestStateDescribesResponsesUnderDrawnFaults(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		c, end := drawChain(t)
		chainConfig, random := c.GetConfig(), rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "fault_seed"), 0))
		config := beacontest.NodeConfig{ImportDelay: time.Duration(random.IntN(3)) * time.Second}
		for _, kind := range rapid.SliceOfN(rapid.SampledFrom(beacontest.ListFaultKinds()), 0, 4).Draw(t, "kinds") {
			fault := beacontest.DrawFault(random, kind, &chainConfig)
			fault.Start = time.Duration(random.Int64N(int64(end)))
			fault.End = fault.Start + 1 + time.Duration(random.Int64N(int64(end)))
			config.Faults = append(config.Faults, fault)
		}
		node, err := beacontest.NewNode(c, config)
		if err != nil {
			t.Fatal(err)
		}
		for at := time.Duration(0); at < end; {
			state := node.GetState(at)
			if state.Until <= at || !reflect.DeepEqual(node.GetState(state.Until-1), state) {
				t.Fatalf("state at %s is %+v, and %+v just before its end", at, state, node.GetState(state.Until-1))
			}
			clock := &manualClock{now: at}
			header, err := node.NewClientWithClock(clock).GetHeadHeader(t.Context())
			isListed := slices.ContainsFunc(state.Heads, func(head beacontest.Block) bool { return head.Root == header.Root })
			if clock.now == at && !state.IsOtherChain && !state.HasFault(beacontest.FaultRateLimited) &&
				(err == nil && !isListed || err != nil && state.AnswersAll) {
				t.Fatalf("header %+v and error %v in state %+v", header, err, state)
			}
			at = state.Until
		}
	})
}

func BenchmarkAttesterRequestFor16Validators(b *testing.B) {
	client := newNode(b, newConfig()).NewClientWithClock(&manualClock{now: 100 * slotDuration})
	indices := []duty.ValidatorIndex{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15}
	for b.Loop() {
		_, err := client.GetAttesterDuties(b.Context(), 3, indices, func(*duty.Definition) error { return nil })
		require.NoError(b, err)
	}
}
