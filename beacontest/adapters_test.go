package beacontest_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/beaconhttp"
	"bifrost.internal/dutyd/test/require"
	"bifrost.internal/dutyd/upstream"
)

// classifyError drops the text, which differs between the adapters.
func classifyError(err error) string {
	if status, ok := errors.AsType[*upstream.StatusError](err); ok {
		return fmt.Sprint("status ", status.StatusCode, " retry after ", status.RetryAfter)
	}
	if errors.Is(err, upstream.ErrInvalidResponse) {
		return "invalid response"
	}
	return "no response"
}

// recordSession calls each method of client, then follows the stream for 12 slots, and returns one line per call.
func recordSession(t *testing.T, node *beacontest.Node, client upstream.Client) (lines []string) {
	var rows []any
	addDuty := func(row *duty.Definition) error {
		rows = append(rows, string(row.AppendJSON(nil)))
		return t.Context().Err()
	}
	addValidator := func(row *upstream.Validator) error {
		rows = append(rows, *row)
		return t.Context().Err()
	}
	indices := []duty.ValidatorIndex{1, 2, 3, 7, 500}
	ids := []upstream.ValidatorID{{Index: 7}, {Index: 5000}, {PublicKey: beacontest.GetPublicKey(2)}}
	type ctx = context.Context
	for _, call := range []func(ctx) (any, error){
		func(c ctx) (any, error) {
			genesis, err := client.GetGenesis(c)
			return []any{genesis.Time.Unix(), genesis.ValidatorsRoot}, err
		},
		func(c ctx) (any, error) { return client.GetSpec(c) },
		func(c ctx) (any, error) { return client.GetHeadHeader(c) },
		func(c ctx) (any, error) {
			return client.(upstream.HeaderProvider).GetHeader(c, node.GetChain().GetHead(90*slotDuration).Root)
		},
		func(c ctx) (any, error) { return client.(upstream.HeaderProvider).GetHeader(c, duty.Root{1}) },
		func(c ctx) (any, error) {
			return client.(upstream.BlockRootProvider).GetBlockRoot(c, node.GetChain().GetHead(90*slotDuration).Slot)
		},
		func(c ctx) (any, error) { return client.(upstream.BlockRootProvider).GetBlockRoot(c, 1_000_000) },
		func(c ctx) (any, error) {
			root := node.GetChain().GetHead(90 * slotDuration).Root
			return client.(upstream.SyncAggregateProvider).GetSyncCommitteeBits(c, root)
		},
		func(c ctx) (any, error) { return client.GetSyncStatus(c) },
		func(c ctx) (any, error) { return client.GetFinalityCheckpoints(c) },
		func(c ctx) (any, error) { return nil, client.PostValidators(c, ids, addValidator) },
		func(c ctx) (any, error) { return nil, client.GetValidators(c, ids, addValidator) },
		func(c ctx) (any, error) { return client.GetProposerDutiesV1(c, 4, addDuty) },
		func(c ctx) (any, error) { return client.GetProposerDutiesV2(c, 3, addDuty) },
		func(c ctx) (any, error) { return client.GetAttesterDuties(c, 3, indices, addDuty) },
		func(c ctx) (any, error) { return client.GetAttesterDuties(c, 9, indices, addDuty) },
		func(c ctx) (any, error) { return client.GetPTCDuties(c, 3, indices, addDuty) },
		func(c ctx) (any, error) { return client.GetPTCDuties(c, 4, indices, addDuty) },
		func(c ctx) (any, error) { return nil, client.GetSyncDuties(c, 3, indices, addDuty) },
		func(c ctx) (any, error) {
			topics := []upstream.Topic{upstream.HeadTopic, upstream.HeadV2Topic, upstream.ChainReorgTopic}
			err := client.FollowEvents(c, topics, func() {
				rows = append(rows, "open")
			}, func(event upstream.Event) { rows = append(rows, node.Now(), event) })
			if len(rows) > 0 { // An open stream always ends with an error.
				err = nil
			}
			return nil, err
		},
	} {
		timeoutContext, cancel := context.WithTimeout(t.Context(), 12*slotDuration)
		response, err := call(timeoutContext)
		if cancel(); err != nil {
			response, rows = classifyError(err), nil
		}
		lines, rows = append(lines, fmt.Sprintf("%s: %+v %+v", node.Now(), response, rows)), nil
	}
	return lines
}

func TestGoAndHTTPAdaptersGiveTheSameResponses(t *testing.T) {
	record := func(kind beacontest.FaultKind, usesHTTP bool) (lines []string) {
		synctest.Test(t, func(t *testing.T) {
			config := newConfig()
			config.Chain.GloasEpoch, config.Chain.Reorgs = 0, []beacontest.Reorg{
				{At: 103*slotDuration + 6*time.Second, Depth: 70},
			}
			config.Chain.Lifecycles = map[duty.ValidatorIndex]beacontest.Lifecycle{7: {ExitEpoch: 3}}
			config.LatencyP50, config.LatencyP99, config.ClockOffset = 20*time.Millisecond, 100*time.Millisecond, 13*time.Second
			if kind != "" {
				config.Faults = []beacontest.Fault{{Kind: kind, Start: 98 * slotDuration, End: 108 * slotDuration}}
			}
			node := newNode(t, config)
			client := node.NewClient()
			if usesHTTP {
				var err error
				client, err = beaconhttp.NewClient("http://node.test", nil, node.NewHTTPClient())
				require.NoError(t, err)
			}
			time.Sleep(node.GetChain().GetNextHeadTime(node.Now()) - node.Now()) // A brief flag is set now.
			lines = recordSession(t, node, client)
		})
		return lines
	}
	healthyLines := record("", false)
	for _, kind := range append(beacontest.ListFaultKinds(), "") {
		goLines, httpLines := record(kind, false), record(kind, true)
		for index := range goLines {
			if goLines[index] != httpLines[index] {
				t.Errorf("fault %q, call %d:\nGo:   %.600s\nHTTP: %.600s", kind, index, goLines[index], httpLines[index])
			}
		}
		// Only requests after a reorg show FaultOldBranch, and TestOldBranchIsServedForDelayAfterReorg sends those.
		if kind != "" && kind != beacontest.FaultOldBranch && slices.Equal(goLines, healthyLines) {
			t.Errorf("fault %q changes no response", kind)
		}
	}
}
