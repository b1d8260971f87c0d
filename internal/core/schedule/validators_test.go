package schedule_test

import (
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/core/schedule"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/test/require"
)

func TestStoredLookupWithoutAnActivationEpochIsRepeatedAtTheStart(t *testing.T) {
	listed, err := dutyset.NewRegistry([]duty.Validator{{Index: 1}})
	require.NoError(t, err)
	for activationEpoch, expectedCount := range map[duty.Epoch]int{3: 0, duty.FarFutureEpoch: 1} {
		row := dutyset.LookupRow{Index: 1, PublicKey: duty.PublicKey{1}, ActivationEpoch: activationEpoch, ExitEpoch: duty.FarFutureEpoch}
		fetches, _ := schedule.New(nil, dutysettest.ApplyLookup(listed, []dutyset.LookupRow{row}), 0).AppendFetches(nil, &clock.Reading{}, 0)
		if len(fetches) != expectedCount || (expectedCount > 0 && fetches[0].Request.Kind != exchange.LookUpValidators) {
			t.Errorf("activation epoch %d: the fetches are %+v, expected %d lookups", activationEpoch, fetches, expectedCount)
		}
	}
}
