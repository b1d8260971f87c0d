package adapter

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/upstream"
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

const slotDurationKey = "SLOT_DURATION_MS"

func (a *attempt) fetchGenesis(ctx context.Context) error {
	genesis, err := a.client.GetGenesis(ctx)
	switch seconds := genesis.Time.Unix(); {
	case errors.Is(err, upstream.ErrOtherChain):
		return nil // The zero genesis is that of no chain in use.
	case err != nil:
		return err
	case seconds <= 0 || seconds > maxGenesisSeconds:
		return wrapInvalidResponse(fmt.Errorf("genesis_time is %d, expected 1 to %d", seconds, int64(maxGenesisSeconds)))
	case genesis.ValidatorsRoot.IsZero():
		return wrapInvalidResponse(errors.New("genesis_validators_root is zero"))
	}
	// Specs are compared with ==, so the time must have no location and no monotonic reading.
	a.response.Genesis = exchange.Genesis{Time: genesis.Time.Round(0).UTC(), ValidatorsRoot: genesis.ValidatorsRoot}
	return nil
}

func (a *attempt) fetchSpec(ctx context.Context) error {
	values, err := a.client.GetSpec(ctx)
	if err != nil {
		return err
	}
	a.response.Parameters, err = parseSpec(values)
	return wrapInvalidResponse(err)
}

// parseSpec ignores the keys that scheduling does not depend on.
func parseSpec(values map[string]string) (*exchange.Parameters, error) {
	parser := specParser{values: values}
	durations := parser.listSlotDurations()
	spec := &exchange.Parameters{
		SlotDuration:                 cmp.Or(durations[0], parser.getSlotDuration()),
		SlotsPerEpoch:                parser.getInteger("SLOTS_PER_EPOCH", 0, 1, maxSlotsPerEpoch),
		EpochsPerSyncCommitteePeriod: parser.getInteger("EPOCHS_PER_SYNC_COMMITTEE_PERIOD", 256, 1, maxEpochsPerPeriod),
		AltairForkEpoch:              parser.getForkEpoch("ALTAIR_FORK_EPOCH"),
		FuluForkEpoch:                parser.getForkEpoch("FULU_FORK_EPOCH"),
		GloasForkEpoch:               parser.getForkEpoch("GLOAS_FORK_EPOCH"),
	}
	spec.SlotSchedule = parser.buildSlotSchedule(spec.SlotDuration, durations)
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
	values map[string]string
	err    error
}

func (p *specParser) getInteger(key string, defaultValue, minimum, maximum uint64) uint64 {
	text, found := p.values[key]
	if !found {
		return defaultValue
	}
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		// The error does not quote text: a server can echo a credential, and only the client can redact one.
		p.err = cmp.Or(p.err, fmt.Errorf("%s is not an unsigned 64-bit decimal integer", key))
	} else if value < minimum || value > maximum {
		p.err = cmp.Or(p.err, fmt.Errorf("%s is %d, expected %d to %d", key, value, minimum, maximum))
	}
	return value
}

func (p *specParser) getForkEpoch(key string) duty.Epoch {
	return duty.Epoch(p.getInteger(key, uint64(duty.FarFutureEpoch), 0, uint64(duty.FarFutureEpoch)))
}

func (p *specParser) getSlotDuration() time.Duration {
	if duration := p.getMilliseconds(slotDurationKey); duration != 0 {
		return duration
	}
	return time.Duration(p.getInteger("SECONDS_PER_SLOT", 0, 1, maxSlotSeconds)) * time.Second
}

func (p *specParser) getMilliseconds(key string) time.Duration {
	return time.Duration(p.getInteger(key, 0, minSlotMilliseconds, 1000*maxSlotSeconds)) * time.Millisecond
}

// listSlotDurations returns the slot durations that start at an epoch: those of the schedule, and each
// SLOT_DURATION_MS_NAME with a NAME_FORK_EPOCH.
func (p *specParser) listSlotDurations() map[duty.Epoch]time.Duration {
	durations := map[duty.Epoch]time.Duration{}
	for _, key := range slices.Sorted(maps.Keys(p.values)) {
		fork, isOfFork := strings.CutPrefix(key, slotDurationKey+"_")
		if isOfFork && p.getForkEpoch(fork+"_FORK_EPOCH") != duty.FarFutureEpoch {
			durations[p.getForkEpoch(fork+"_FORK_EPOCH")] = p.getMilliseconds(key)
		}
	}
	var entries []struct {
		Epoch        json.Number `json:"EPOCH"`
		Milliseconds json.Number `json:"SLOT_DURATION_MS"`
	}
	if text, found := p.values[upstream.SlotDurationScheduleKey]; found && json.Unmarshal([]byte(text), &entries) != nil {
		p.err = cmp.Or(p.err,
			fmt.Errorf("%s is not an array of objects with EPOCH and %s", upstream.SlotDurationScheduleKey, slotDurationKey))
	}
	const epochKey, durationKey = upstream.SlotDurationScheduleKey + ".EPOCH", upstream.SlotDurationScheduleKey + "." +
		slotDurationKey
	for _, entry := range entries {
		entryParser := specParser{
			values: map[string]string{epochKey: entry.Epoch.String(), durationKey: entry.Milliseconds.String()},
		}
		durations[entryParser.getForkEpoch(epochKey)] = entryParser.getMilliseconds(durationKey)
		p.err = cmp.Or(p.err, entryParser.err)
	}
	return durations
}

// buildSlotSchedule omits the durations that are not scheduled or change nothing.
func (p *specParser) buildSlotSchedule(
	first time.Duration, durations map[duty.Epoch]time.Duration,
) (schedule duty.SlotSchedule) {
	entries := []duty.SlotScheduleEntry{{SlotDuration: first}}
	for _, epoch := range slices.Sorted(maps.Keys(durations)) {
		if epoch != duty.FarFutureEpoch && durations[epoch] != entries[len(entries)-1].SlotDuration {
			entries = append(entries, duty.SlotScheduleEntry{Epoch: epoch, SlotDuration: durations[epoch]})
		}
	}
	if len(entries) > len(schedule) {
		const format = "the slot duration changes %d times, expected at most %d"
		p.err = cmp.Or(p.err, fmt.Errorf(format, len(entries)-1, len(schedule)-1))
	} else if len(entries) > 1 {
		copy(schedule[:], entries)
	}
	return schedule
}

// setOffsets leaves the offset of proposals at 0.
func (p *specParser) setOffsets(spec *exchange.Parameters) {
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
