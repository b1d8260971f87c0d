package schedule_test

import (
	"context"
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
		row := dutyset.LookupRow{
			Index: 1, PublicKey: duty.PublicKey{1}, ActivationEpoch: activationEpoch, ExitEpoch: duty.FarFutureEpoch,
		}
		fetches, _ := schedule.New(nil, dutysettest.ApplyLookup(listed, []dutyset.LookupRow{row}), 0).AppendFetches(nil,
			&clock.Reading{}, 0)
		if len(fetches) != expectedCount || (expectedCount > 0 && fetches[0].Request.Kind != exchange.LookUpValidators) {
			t.Errorf("activation epoch %d: the fetches are %+v, expected %d lookups", activationEpoch, fetches, expectedCount)
		}
	}
}

func TestOvertakingLookupLeavesOnlyNewOmissionsUnconfirmed(t *testing.T) {
	newRow := func(index duty.ValidatorIndex) dutyset.LookupRow {
		return dutyset.LookupRow{Index: index, PublicKey: duty.PublicKey{byte(index)}, ExitEpoch: duty.FarFutureEpoch}
	}
	for name, test := range map[string]struct {
		rows      []dutyset.LookupRow
		isCurrent bool
	}{
		"added validator is found":   {[]dutyset.LookupRow{newRow(3)}, true},
		"added validator is omitted": {nil, false},
	} {
		listed, err := dutyset.NewRegistry([]duty.Validator{{Index: 1}, {Index: 2}})
		require.NoError(t, err)
		s := schedule.New(nil, listed, 0)
		s.ApplyLookup(&exchange.Request{Registry: listed}, dutysettest.ApplyLookup(listed, []dutyset.LookupRow{newRow(1)}), 0,
			0)
		extended, err := s.GetRegistry().
			ReplaceValidators(context.Background(), []duty.Validator{{Index: 1}, {Index: 2}, {Index: 3}})
		require.NoError(t, err)
		s.ReplaceRegistry(extended, 1)
		s.ApplyOvertakingLookup(&exchange.Request{Registry: extended}, dutysettest.ApplyLookup(extended, test.rows), 0, 0, 2)
		if s.IsLookupCurrent() != test.isCurrent {
			t.Errorf("%s: IsLookupCurrent is %t, expected %t", name, s.IsLookupCurrent(), test.isCurrent)
		}
	}
}
