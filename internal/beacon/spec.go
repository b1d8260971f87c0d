package beacon

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"bifrost.internal/dutyd/duty"
)

// Limits of a chain's parameters.
const (
	maxGenesisSeconds   = 1 << 33 // the year 2242, within the range of Unix nanoseconds
	minSlotMilliseconds = 100
	maxSlotSeconds      = 3600
	maxSlotsPerEpoch    = 1024
	maxEpochsPerPeriod  = 1 << 16
	basisPointsPerSlot  = 10_000
	maxDueBasisPoints   = 9_900 // inside even the shortest slot after rounding
)

type genesis struct {
	Time           decimal   `json:"genesis_time"`
	ValidatorsRoot duty.Root `json:"genesis_validators_root"`
}

func (g genesis) validateFields() error {
	if g.Time == 0 || g.Time > maxGenesisSeconds {
		return fmt.Errorf("genesis_time is %d, expected 1 to %d", g.Time, uint64(maxGenesisSeconds))
	}
	if g.ValidatorsRoot.IsZero() {
		return errors.New("genesis_validators_root is missing or zero")
	}
	return nil
}

func (c *Client) fetchSpec(ctx context.Context) (*duty.ChainSpec, error) {
	var chainGenesis genesis
	var spec *duty.ChainSpec
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return fetchData(ctx, c, httpCall{path: "/eth/v1/beacon/genesis"}, func(data genesis) error {
			chainGenesis = data
			return data.validateFields()
		})
	})
	group.Go(func() error {
		return fetchData(ctx, c, httpCall{path: "/eth/v1/config/spec"}, func(values map[string]json.RawMessage) (err error) {
			spec, err = parseSpec(values)
			return err
		})
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	spec.GenesisTime, spec.GenesisValidatorsRoot = time.Unix(int64(chainGenesis.Time), 0).UTC(), chainGenesis.ValidatorsRoot
	return spec, nil
}

// parseSpec fills all fields except those of genesis. It ignores other keys, whose values can have any JSON type.
func parseSpec(values map[string]json.RawMessage) (*duty.ChainSpec, error) {
	parser := specParser{values: values}
	spec := &duty.ChainSpec{
		SlotDuration:                 parser.getSlotDuration(),
		SlotsPerEpoch:                parser.getInteger("SLOTS_PER_EPOCH", 0, 1, maxSlotsPerEpoch),
		EpochsPerSyncCommitteePeriod: parser.getInteger("EPOCHS_PER_SYNC_COMMITTEE_PERIOD", 256, 1, maxEpochsPerPeriod),
		AltairForkEpoch:              parser.getForkEpoch("ALTAIR_FORK_EPOCH"),
		FuluForkEpoch:                parser.getForkEpoch("FULU_FORK_EPOCH"),
		GloasForkEpoch:               parser.getForkEpoch("GLOAS_FORK_EPOCH"),
	}
	parser.setOffsets(spec)
	switch {
	case parser.err != nil:
		return nil, parser.err
	case spec.SlotDuration == 0:
		return nil, errors.New("SLOT_DURATION_MS and SECONDS_PER_SLOT are both missing")
	case spec.SlotsPerEpoch == 0:
		return nil, errors.New("SLOTS_PER_EPOCH is missing")
	}
	return spec, nil
}

// specParser reads the values of /config/spec and keeps the first error.
type specParser struct {
	values map[string]json.RawMessage
	err    error
}

func (p *specParser) getInteger(key string, defaultValue, minimum, maximum uint64) uint64 {
	text, found := p.values[key]
	if !found || string(text) == "null" {
		return defaultValue
	}
	var value decimal
	if err := value.UnmarshalText(bytes.Trim(text, `"`)); err != nil {
		p.err = cmp.Or(p.err, fmt.Errorf("%s: %w", key, err))
	} else if uint64(value) < minimum || uint64(value) > maximum {
		p.err = cmp.Or(p.err, fmt.Errorf("%s is %d, expected %d to %d", key, value, minimum, maximum))
	}
	return uint64(value)
}

func (p *specParser) getForkEpoch(key string) duty.Epoch {
	return duty.Epoch(p.getInteger(key, uint64(duty.FarFutureEpoch), 0, uint64(duty.FarFutureEpoch)))
}

func (p *specParser) getSlotDuration() time.Duration {
	if milliseconds := p.getInteger("SLOT_DURATION_MS", 0, minSlotMilliseconds, 1000*maxSlotSeconds); milliseconds != 0 {
		return time.Duration(milliseconds) * time.Millisecond
	}
	return time.Duration(p.getInteger("SECONDS_PER_SLOT", 0, 1, maxSlotSeconds)) * time.Second
}

// setOffsets leaves the offset of proposals at 0.
func (p *specParser) setOffsets(spec *duty.ChainSpec) {
	getOffset := func(key string, defaultValue uint64) time.Duration {
		basisPoints := p.getInteger(key, defaultValue, 1, maxDueBasisPoints)
		return (spec.SlotDuration * time.Duration(basisPoints) / basisPointsPerSlot).Round(time.Millisecond)
	}
	for _, row := range []struct {
		dutyType                   duty.Type
		key, gloasSuffix           string
		defaultValue, gloasDefault uint64
	}{
		{duty.Attester, "ATTESTATION_DUE_BPS", "_GLOAS", 3333, 2500},
		{duty.Aggregator, "AGGREGATE_DUE_BPS", "_GLOAS", 6667, 5000},
		{duty.SyncMessage, "SYNC_MESSAGE_DUE_BPS", "_GLOAS", 3333, 2500},
		{duty.SyncContribution, "CONTRIBUTION_DUE_BPS", "_GLOAS", 6667, 5000},
		{duty.PayloadAttester, "PAYLOAD_ATTESTATION_DUE_BPS", "", 7500, 7500},
	} {
		spec.Offsets[row.dutyType] = getOffset(row.key, row.defaultValue)
		spec.GloasOffsets[row.dutyType] = getOffset(row.key+row.gloasSuffix, row.gloasDefault)
	}
}
