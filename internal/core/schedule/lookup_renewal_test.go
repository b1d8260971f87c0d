package schedule_test

import (
	"runtime"
	"testing"

	"bifrost.internal/dutyd/internal/clock"
)

// The actor calls RefetchFromOutvoted, and sorting 1,000,000 public keys there would pause the firings.
func TestRenewalOfTheLookupStartsWithoutWorkPerValidator(t *testing.T) {
	const validatorCount = 60_000
	s := newScheduleWithoutSets(t, validatorCount)
	s.ResetUpstreams(3)
	s.RecordLookupSource(0)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	s.RefetchFromOutvoted(1, 0b110, 0b001)
	runtime.ReadMemStats(&after)
	if byteCount := after.TotalAlloc - before.TotalAlloc; byteCount >= validatorCount {
		t.Errorf("the start allocates %d bytes, expected under one per validator", byteCount)
	}
	fetches, _ := s.AppendFetches(nil, &clock.Reading{}, 0)
	base := fetches[0].Request.Registry.GetLookupBase()
	if base.GetValidatorCount() != validatorCount || len(base.GetIndices()) != 0 {
		t.Errorf("the renewal has %d validators and %d confirmed ones, expected %d and 0",
			base.GetValidatorCount(), len(base.GetIndices()), validatorCount)
	}
}
