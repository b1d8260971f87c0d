package schedule_test

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/schedule"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
	"bifrost.internal/dutyd/test/require"
)

func TestLongListIsPrefetchedEarly(t *testing.T) {
	const epoch, lastPhase = 10, 0.999
	spec := &duty.ChainSpec{
		GenesisTime: time.Unix(0, 0), SlotDuration: 12 * time.Second, SlotsPerEpoch: 32, EpochsPerSyncCommitteePeriod: 256,
		GloasForkEpoch: duty.FarFutureEpoch,
	}
	for validatorCount, expected := range map[duty.ValidatorIndex]time.Duration{4: 56 * time.Second, 640: 16 * time.Second, 40_000: 12 * time.Second} {
		var validators []duty.Validator
		var rows []dutyset.LookupRow
		for index := range validatorCount {
			validators = append(validators, duty.Validator{Index: index})
			rows = append(rows, dutyset.LookupRow{Index: index, PublicKey: duty.PublicKey{1, byte(index), byte(index >> 8)}})
		}
		listed, err := dutyset.NewRegistry(validators)
		require.NoError(t, err)
		s := schedule.New(verifiedChain{}, dutysettest.ApplyLookup(listed, rows), lastPhase)
		s.SetEpoch(spec, epoch, epoch)
		now := clock.NewEstimator(clock.Config{}).Read(clock.Sample{Wall: spec.EpochStart(epoch)})
		_, deadline := s.AppendFetches(nil, &now, 0)
		if actual := deadline.Sub(now.Elapsed).Round(time.Second); actual != expected {
			t.Errorf("%d validators: the prefetch is due after %s, expected %s", validatorCount, actual, expected)
		}
	}
}
