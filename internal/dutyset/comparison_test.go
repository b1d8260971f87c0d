package dutyset_test

import (
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/test/require"
)

func TestSetsAgreeOnTheValidatorsThatBothDetermine(t *testing.T) {
	var indices []duty.ValidatorIndex
	for index := range duty.ValidatorIndex(1000) {
		indices = append(indices, index+1)
	}
	whole := confirmIndices(t, newRegistry(t), indices...)
	sampleIndices := whole.SelectSample(indices, 0)
	if len(sampleIndices) != dutyset.SampleCount {
		t.Fatalf("the sample has %d validators, expected %d", len(sampleIndices), dutyset.SampleCount)
	}
	sample := whole.SelectValidators(sampleIndices)
	// buildSet changes the row of the last validator, which is in the sample, and omits it if change returns false.
	buildSet := func(registry *dutyset.Registry, endpoint dutyset.Endpoint, change func(*duty.Definition) bool) *dutyset.Set {
		builder := dutyset.NewBuilder(testSpec, registry, endpoint, 0)
		for _, index := range registry.GetIndices() {
			row := duty.Definition{
				ValidatorIndex: index, PublicKey: getPublicKey(index), Slot: duty.Slot(index % 4),
				CommitteeLength: 2, CommitteesAtSlot: 1,
			}
			if index != slices.Max(indices) || change(&row) {
				require.NoError(t, builder.AddDuty(&row))
			}
		}
		set, err := builder.BuildSet(duty.Root{1})
		require.NoError(t, err)
		return set
	}
	keepRow := func(*duty.Definition) bool { return true }
	omitRow := func(*duty.Definition) bool { return false }
	for name, test := range map[string]struct {
		endpoint dutyset.Endpoint
		change   func(*duty.Definition) bool
		agrees   bool
	}{
		"equal attesters":        {dutyset.AttesterEndpoint, keepRow, true},
		"omitted attester":       {dutyset.AttesterEndpoint, omitRow, true},
		"other slot":             {dutyset.AttesterEndpoint, func(d *duty.Definition) bool { d.Slot++; return true }, false},
		"other committee length": {dutyset.AttesterEndpoint, func(d *duty.Definition) bool { d.CommitteeLength++; return true }, false},
		"equal committee":        {dutyset.PTCEndpoint, keepRow, true},
		"truncated committee":    {dutyset.PTCEndpoint, omitRow, false},
	} {
		reference := buildSet(whole, test.endpoint, keepRow)
		for _, registry := range []*dutyset.Registry{whole, sample} {
			other := buildSet(registry, test.endpoint, test.change)
			if reference.AgreesWith(other) != test.agrees || other.AgreesWith(reference) != test.agrees {
				t.Errorf("%s for %d validators: expected agreement %t", name, len(registry.GetIndices()), test.agrees)
			}
		}
	}
}
