// Package eth2client lets the scheduler use a host's go-eth2-client service as an upstream:
//
//	config.Upstreams = []scheduler.Upstream{{Name: "beacon", Client: eth2client.New(service)}}
//
// Pass one node per service, not a multi client: the scheduler counts each upstream as one vote.
//
// go-eth2-client hides some of what [upstream.Client] asks for, so a URL in Config.BeaconNodes is the better choice:
//
//   - Its event stream reconnects by itself, drops undecodable events and reports neither. After a reorg in such a gap,
//     queries can be stale, and duties of the orphaned branch can fire, until the next head event or for one lease:
//     a slot plus 3 s. The status shows the stream as open until probes find it silent.
//   - Its head and chain_reorg events lack execution_optimistic, so an optimistic node keeps its vote while it sends them.
//   - It refuses every request once its health check has exceeded the service's timeout, 2 s by default, so create the service
//     with http.WithTimeout(2*time.Minute). The adapter repeats a duty request that this timeout has ended.
//   - An inactive service runs one health check at a time. The adapter replaces a lost one of its own, if provider implements
//     eth2.Service. A lost one of the service or the host blocks every request until the service's timeout.
//   - Its decoding ignores a cancellation, and can outlive Run by over a second with 40,000 validators.
//   - It caches the genesis and the spec for five minutes, so the adapter identifies the chain by the genesis block, or else by a
//     finalized one. A node that loses both, as in a checkpoint sync, is refused until the cache expires. If it never
//     serves either and its address starts to serve another chain, that chain's duties can fire.
//   - It returns no rows for an envelope without data, so two such responses in a row mean that there are no duties.
//   - A stream that is cancelled during an outage leaves a goroutine for up to 15 minutes.
//   - It exposes neither Date nor Retry-After.
//   - It refuses attester and PTC requests while the node reports is_syncing, and has no GET validator lookup.
package eth2client

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"strconv"
	"time"

	eth2 "github.com/attestantio/go-eth2-client"
	"github.com/attestantio/go-eth2-client/api"
	apiv1 "github.com/attestantio/go-eth2-client/api/v1"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/upstream"
)

// Provider is the part of a service that the scheduler needs. It also uses each of BeaconBlockHeadersProvider,
// FinalityProvider, ProposerDutiesV2Provider, PTCDutiesProvider and EventsProvider that the service implements.
type Provider interface {
	eth2.GenesisProvider
	eth2.SpecProvider
	eth2.NodeSyncingProvider
	eth2.ValidatorsProvider
	eth2.ProposerDutiesProvider
	eth2.AttesterDutiesProvider
	eth2.SyncCommitteeDutiesProvider
}

type client struct {
	provider Provider
	pin      *genesisPin
}

// New returns an upstream that sends its requests through provider.
func New(provider Provider) upstream.Client { return client{provider, &genesisPin{}} }

// GetSpec undoes go-eth2-client's parsing of the integers, the durations and their schedule. The scheduler needs no other value.
func (c client) GetSpec(ctx context.Context) (map[string]string, error) {
	response, err := c.fetchSpec(ctx)
	if err != nil {
		return nil, err
	}
	values := map[string]string{}
	for key, value := range response.Data {
		switch value := value.(type) {
		case time.Duration:
			values[key] = strconv.FormatFloat(value.Seconds(), 'f', -1, 64)
		case float64: // An unquoted number. The far future epoch has been rounded up.
			if values[key] = strconv.FormatFloat(value, 'f', -1, 64); value == math.MaxUint64 {
				values[key] = fmt.Sprint(duty.FarFutureEpoch)
			}
		case uint64, string:
			values[key] = fmt.Sprint(value)
		case []any:
			if key == upstream.SlotDurationScheduleKey {
				text, err := json.Marshal(value)
				if err != nil {
					return nil, fmt.Errorf("%w: %s: %w", upstream.ErrInvalidResponse, key, err)
				}
				values[key] = string(text)
			}
		}
	}
	return values, nil
}

func (c client) GetHeadHeader(ctx context.Context) (upstream.Header, error) {
	return c.getHeader(ctx, "head")
}

func (c client) getHeader(ctx context.Context, blockID string) (upstream.Header, error) {
	provider, isSupported := c.provider.(eth2.BeaconBlockHeadersProvider)
	if !isSupported {
		return upstream.Header{}, upstream.ErrUnsupported
	}
	response, err := fetchObject(ctx, c, provider.BeaconBlockHeader, &api.BeaconBlockHeaderOpts{Common: commonOptions, Block: blockID})
	if err != nil {
		return upstream.Header{}, err
	}
	header := response.Data.Header
	if header == nil || header.Message == nil {
		return upstream.Header{}, newMissingError("header")
	}
	return upstream.Header{
		Root: duty.Root(response.Data.Root), Slot: duty.Slot(header.Message.Slot), ParentRoot: duty.Root(header.Message.ParentRoot),
		IsOptimistic: isOptimistic(response.Metadata),
	}, nil
}

func (c client) GetSyncStatus(ctx context.Context) (upstream.SyncStatus, error) {
	response, err := fetchObject(ctx, c, c.provider.NodeSyncing, &api.NodeSyncingOpts{Common: commonOptions})
	if err != nil {
		return upstream.SyncStatus{}, err
	}
	state := response.Data
	return upstream.SyncStatus{HeadSlot: duty.Slot(state.HeadSlot), SyncDistance: uint64(state.SyncDistance), IsSyncing: state.IsSyncing, IsOptimistic: state.IsOptimistic}, nil
}

func (c client) GetFinalityCheckpoints(ctx context.Context) (upstream.FinalityCheckpoints, error) {
	provider, isSupported := c.provider.(eth2.FinalityProvider)
	if !isSupported {
		return upstream.FinalityCheckpoints{}, upstream.ErrUnsupported
	}
	response, err := fetchObject(ctx, c, provider.Finality, &api.FinalityOpts{Common: commonOptions, State: "head"})
	if err != nil {
		return upstream.FinalityCheckpoints{}, err
	}
	finality := response.Data
	if finality.PreviousJustified == nil || finality.Justified == nil || finality.Finalized == nil {
		return upstream.FinalityCheckpoints{}, newMissingError("a checkpoint")
	}
	return upstream.FinalityCheckpoints{
		PreviousJustified: convertCheckpoint(finality.PreviousJustified), CurrentJustified: convertCheckpoint(finality.Justified),
		Finalized: convertCheckpoint(finality.Finalized), IsOptimistic: isOptimistic(response.Metadata),
	}, nil
}

func convertCheckpoint(checkpoint *phase0.Checkpoint) upstream.Checkpoint {
	return upstream.Checkpoint{Epoch: duty.Epoch(checkpoint.Epoch), Root: duty.Root(checkpoint.Root)}
}

func isOptimistic(metadata map[string]any) bool { return metadata["execution_optimistic"] == true }

func (c client) PostValidators(ctx context.Context, ids []upstream.ValidatorID, addRow func(*upstream.Validator) error) error {
	options := &api.ValidatorsOpts{Common: commonOptions, State: "head"}
	for _, id := range ids {
		if id.PublicKey.IsZero() {
			options.Indices = append(options.Indices, phase0.ValidatorIndex(id.Index))
		} else {
			options.PubKeys = append(options.PubKeys, phase0.BLSPubKey(id.PublicKey))
		}
	}
	response, err := fetchRows(ctx, c, c.provider.Validators, options, func(rows map[phase0.ValidatorIndex]*apiv1.Validator) int { return len(rows) })
	if err != nil {
		return err
	}
	for index, row := range response.Data {
		if row == nil || row.Validator == nil {
			return newMissingError("a validator")
		}
		validator := upstream.Validator{
			Index: duty.ValidatorIndex(index), PublicKey: duty.PublicKey(row.Validator.PublicKey),
			ActivationEpoch: duty.Epoch(row.Validator.ActivationEpoch), ExitEpoch: duty.Epoch(row.Validator.ExitEpoch),
		}
		if err := addRow(&validator); err != nil {
			return err
		}
	}
	return nil
}

func (client) GetValidators(context.Context, []upstream.ValidatorID, func(*upstream.Validator) error) error {
	return upstream.ErrUnsupported
}
