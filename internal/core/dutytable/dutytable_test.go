package dutytable_test

import (
	"errors"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
	"bifrost.internal/dutyd/internal/dutyset"
)

const maxDrift = 500 * time.Millisecond

// newSpec returns a chain with 8 slots of 12 s per epoch, sync periods of 4 epochs, and the Altair, Fulu and Gloas
// forks at the epochs 8, 10 and 20.
func newSpec() *duty.ChainSpec {
	spec := &duty.ChainSpec{
		SlotDuration: 12 * time.Second, SlotsPerEpoch: 8, EpochsPerSyncCommitteePeriod: 4,
		AltairForkEpoch: 8, FuluForkEpoch: 10, GloasForkEpoch: 20,
	}
	spec.Offsets[duty.Attester] = 4 * time.Second
	spec.GloasOffsets[duty.Attester] = 3 * time.Second
	spec.GloasOffsets[duty.PayloadAttester] = 9 * time.Second
	return spec
}

func TestGetDependency(t *testing.T) {
	type dependency = dutytable.Dependency
	for name, test := range map[string]struct {
		endpoint dutyset.Endpoint
		epoch    duty.Epoch
		expected dependency
	}{
		"attesters of epoch 0":       {dutyset.AttesterEndpoint, 0, dependency{Exists: true, Boundary: 0}},
		"attesters":                  {dutyset.AttesterEndpoint, 5, dependency{Exists: true, Boundary: 4}},
		"proposers before Fulu":      {dutyset.ProposerEndpoint, 9, dependency{Exists: true, Boundary: 9}},
		"proposers of Fulu's epoch":  {dutyset.ProposerEndpoint, 10, dependency{Exists: true, Boundary: 10}},
		"proposers after Fulu":       {dutyset.ProposerEndpoint, 11, dependency{Exists: true, Boundary: 10}},
		"sync before Altair":         {dutyset.SyncEndpoint, 7, dependency{Boundary: 6, IsRootless: true}},
		"sync of Altair's epoch":     {dutyset.SyncEndpoint, 8, dependency{Exists: true, Boundary: 7, IsRootless: true}},
		"committee before Gloas":     {dutyset.PTCEndpoint, 19, dependency{Boundary: 18}},
		"committee of Gloas's epoch": {dutyset.PTCEndpoint, 20, dependency{Exists: true, Boundary: 20}},
		"committee after Gloas":      {dutyset.PTCEndpoint, 21, dependency{Exists: true, Boundary: 20}},
	} {
		if actual := dutytable.GetDependency(newSpec(), test.endpoint, test.epoch); actual != test.expected {
			t.Errorf("%s: the dependency is %+v, expected %+v", name, actual, test.expected)
		}
	}
}

func TestGetSetEpoch(t *testing.T) {
	for name, test := range map[string]struct {
		endpoint dutyset.Endpoint
		slot     duty.Slot
		expected duty.Epoch
	}{
		"last sync slot of a period":     {dutyset.SyncEndpoint, 95, 12},
		"sync slot before that":          {dutyset.SyncEndpoint, 94, 11},
		"last sync slot of an epoch":     {dutyset.SyncEndpoint, 87, 10},
		"last sync slot before Altair":   {dutyset.SyncEndpoint, 63, 7},
		"last attester slot of a period": {dutyset.AttesterEndpoint, 95, 11},
	} {
		if actual := dutytable.GetSetEpoch(newSpec(), test.endpoint, test.slot); actual != test.expected {
			t.Errorf("%s: the epoch is %d, expected %d", name, actual, test.expected)
		}
	}
}

func TestOnlyAttestationsAreUniquePerEpoch(t *testing.T) {
	for dutyType := range duty.TypeCount {
		if actual := dutytable.IsUniquePerEpoch(dutyType); actual != (dutyType == duty.Attester) {
			t.Errorf("IsUniquePerEpoch(%s) is %t", dutyType, actual)
		}
	}
}

func TestCanFire(t *testing.T) {
	for name, test := range map[string]struct {
		dutyType duty.Type
		slot     duty.Slot
		maxDrift time.Duration
		expected bool
	}{
		"proposal of the genesis slot":    {duty.Proposer, 0, maxDrift, false},
		"attestation of the genesis slot": {duty.Attester, 0, maxDrift, true},
		"first proposal":                  {duty.Proposer, 1, maxDrift, true},
		"type before its fork":            {duty.PayloadAttester, 159, maxDrift, false},
		"type from its fork on":           {duty.PayloadAttester, 160, maxDrift, true},
		"offset at the deadline":          {duty.PayloadAttester, 160, 3 * time.Second, false},
		"drift of half a slot":            {duty.Proposer, 1, 6 * time.Second, false},
	} {
		if actual := dutytable.CanFire(newSpec(), test.dutyType, test.slot, test.maxDrift); actual != test.expected {
			t.Errorf("%s: CanFire is %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestApplyOffsetsRefusesARequiredTypeWithoutAWindow(t *testing.T) {
	const deadline = 12*time.Second - maxDrift
	for name, test := range map[string]struct {
		dutyType duty.Type
		offset   time.Duration
		expected error
	}{
		"attestation before the deadline": {duty.Attester, deadline - 1, nil},
		"attestation at the deadline":     {duty.Attester, deadline, dutytable.ErrNoWindow},
		"proposal at the deadline":        {duty.Proposer, deadline, dutytable.ErrNoWindow},
		"aggregation at the deadline":     {duty.Aggregator, deadline, dutytable.ErrNoWindow},
		"optional type at the deadline":   {duty.SyncContribution, deadline, nil},
	} {
		offsets := map[duty.Type]time.Duration{test.dutyType: test.offset}
		spec, err := dutytable.ApplyOffsets(*newSpec(), offsets, maxDrift)
		if !errors.Is(err, test.expected) {
			t.Errorf("%s: the error is %v, expected %v", name, err, test.expected)
		}
		for _, epoch := range []duty.Epoch{0, spec.GloasForkEpoch} {
			if actual := spec.Offset(test.dutyType, epoch); actual != test.offset {
				t.Errorf("%s: the offset in epoch %d is %s, expected %s", name, epoch, actual, test.offset)
			}
		}
	}
}

func TestCheckWindowsCoversAScheduledFork(t *testing.T) {
	spec := newSpec()
	spec.GloasOffsets[duty.Aggregator] = spec.SlotDuration
	if err := dutytable.CheckWindows(spec, maxDrift); !errors.Is(err, dutytable.ErrNoWindow) {
		t.Errorf("the error is %v, expected %v", err, dutytable.ErrNoWindow)
	}
	spec.GloasForkEpoch = duty.FarFutureEpoch
	if err := dutytable.CheckWindows(spec, maxDrift); err != nil {
		t.Errorf("without the fork, the error is %v, expected nil", err)
	}
}
