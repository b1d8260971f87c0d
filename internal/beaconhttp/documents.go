package beaconhttp

import (
	"bytes"
	"context"
	"encoding/hex"
	"fmt"
	"math"
	"time"

	"github.com/go-faster/jx"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/upstream"
)

// GetGenesis implements upstream.Client.
func (c *Client) GetGenesis(ctx context.Context) (genesis upstream.Genesis, err error) {
	var seconds uint64
	err = c.fetchDocument(ctx, httpCall{path: "/eth/v1/beacon/genesis"},
		newObjectMember("data", newIntegerMember("genesis_time", &seconds),
			newTextMember("genesis_validators_root", &genesis.ValidatorsRoot)))
	genesis.Time = time.Unix(int64(min(seconds, math.MaxInt64)), 0)
	return genesis, err
}

// GetSpec implements upstream.Client. It returns the keys whose values are strings or numbers, and the slot
// duration schedule.
func (c *Client) GetSpec(ctx context.Context) (map[string]string, error) {
	values := map[string]string{}
	readValue := func(d *jx.Decoder, key string) error {
		if key == upstream.SlotDurationScheduleKey && d.Next() == jx.Array {
			text, err := d.Raw()
			values[key] = string(text)
			return err
		}
		if valueType := d.Next(); valueType != jx.String && valueType != jx.Number {
			return d.Skip()
		}
		text, err := readScalar(d)
		values[key] = string(text)
		return err
	}
	err := c.fetchDocument(ctx, httpCall{path: "/eth/v1/config/spec"},
		member{name: "data", read: func(d *jx.Decoder) error { return d.Obj(readValue) }})
	return values, err
}

// GetHeadHeader implements upstream.Client.
func (c *Client) GetHeadHeader(ctx context.Context) (upstream.Header, error) {
	return c.fetchHeader(ctx, "head")
}

// GetHeader implements upstream.HeaderProvider.
func (c *Client) GetHeader(ctx context.Context, root duty.Root) (upstream.Header, error) {
	return c.fetchHeader(ctx, root.String())
}

// GetBlockRoot implements upstream.BlockRootProvider.
func (c *Client) GetBlockRoot(ctx context.Context, slot duty.Slot) (root duty.Root, err error) {
	call := httpCall{path: fmt.Sprintf("/eth/v1/beacon/blocks/%d/root", uint64(slot))}
	err = c.fetchDocument(ctx, call, newObjectMember("data", newTextMember("root", &root)))
	return root, err
}

// GetSyncCommitteeBits implements upstream.SyncAggregateProvider. The route of blinded blocks ends with Gloas.
func (c *Client) GetSyncCommitteeBits(ctx context.Context, root duty.Root) (bits []byte, err error) {
	aggregate := newObjectMember("sync_aggregate", newScalarMember("sync_committee_bits", func(text []byte) (err error) {
		bits, err = hex.AppendDecode(nil, bytes.TrimPrefix(text, []byte("0x")))
		return err
	}))
	data := newObjectMember("data", newObjectMember("message", newObjectMember("body", makeOptional(aggregate))))
	err = c.fetchJSON(ctx, httpCall{path: "/eth/v2/beacon/blocks/" + root.String()}, 0, func(body *responseBody) []member {
		body.extraByteCount = maxBlockBytes
		return []member{data}
	})
	return bits, err
}

func (c *Client) fetchHeader(ctx context.Context, blockID string) (header upstream.Header, err error) {
	message := newObjectMember("message", newTextMember("slot", &header.Slot),
		newTextMember("parent_root", &header.ParentRoot),
		makeOptional(newTextMember("state_root", &header.StateRoot)))
	err = c.fetchDocument(ctx, httpCall{path: "/eth/v1/beacon/headers/" + blockID, date: &header.Date},
		newFlagMember("execution_optimistic", &header.IsOptimistic),
		newObjectMember("data", newTextMember("root", &header.Root), newObjectMember("header", message)))
	return header, err
}

// GetSyncStatus implements upstream.Client.
func (c *Client) GetSyncStatus(ctx context.Context) (status upstream.SyncStatus, err error) {
	err = c.fetchDocument(ctx, httpCall{path: "/eth/v1/node/syncing", date: &status.Date}, newObjectMember("data",
		newTextMember("head_slot", &status.HeadSlot), newIntegerMember("sync_distance", &status.SyncDistance),
		newFlagMember("is_syncing", &status.IsSyncing), newFlagMember("is_optimistic",
			&status.IsOptimistic), newFlagMember("el_offline", &status.IsExecutionOffline)))
	return status, err
}

// GetFinalityCheckpoints implements upstream.Client.
func (c *Client) GetFinalityCheckpoints(ctx context.Context) (checkpoints upstream.FinalityCheckpoints, err error) {
	newCheckpointMember := func(name string, target *upstream.Checkpoint) member {
		return newObjectMember(name, newTextMember("epoch", &target.Epoch), newTextMember("root", &target.Root))
	}
	err = c.fetchDocument(ctx, httpCall{path: "/eth/v1/beacon/states/head/finality_checkpoints"},
		newFlagMember("execution_optimistic", &checkpoints.IsOptimistic),
		newObjectMember("data", newCheckpointMember("previous_justified", &checkpoints.PreviousJustified),
			newCheckpointMember("current_justified", &checkpoints.CurrentJustified), newCheckpointMember("finalized",
				&checkpoints.Finalized)))
	return checkpoints, err
}
