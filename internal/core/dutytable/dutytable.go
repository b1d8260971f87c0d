// Package dutytable defines each duty type: its endpoint, its identity and the root that it depends on. A new type
// is a row in the table. The offsets are in duty.ChainSpec.
//
// Invariant: a duty set depends on the boundary that its fork prescribes, a duty fires only from that fork on and with
// a window before its deadline, and no accepted spec leaves a required type without a window.
package dutytable

import (
	"errors"
	"fmt"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
)

var table = [duty.TypeCount]struct {
	endpoint         dutyset.Endpoint
	isUniquePerEpoch bool
	// isRequired refuses a configuration that leaves the type no window, instead of disabling the type.
	isRequired bool
}{
	duty.Proposer:         {endpoint: dutyset.ProposerEndpoint, isRequired: true},
	duty.Attester:         {endpoint: dutyset.AttesterEndpoint, isRequired: true, isUniquePerEpoch: true},
	duty.Aggregator:       {endpoint: dutyset.AttesterEndpoint, isRequired: true},
	duty.SyncMessage:      {endpoint: dutyset.SyncEndpoint},
	duty.SyncContribution: {endpoint: dutyset.SyncEndpoint},
	duty.PayloadAttester:  {endpoint: dutyset.PTCEndpoint},
}

// GetEndpoint returns the endpoint whose sets hold the duties of dutyType.
func GetEndpoint(dutyType duty.Type) dutyset.Endpoint { return table[dutyType].endpoint }

// IsUniquePerEpoch reports whether a duty is identified by (validator, epoch) instead of (validator, slot).
func IsUniquePerEpoch(dutyType duty.Type) bool { return table[dutyType].isUniquePerEpoch }

// Dependency says how an endpoint's duties of one epoch depend on the chain.
type Dependency struct {
	// Exists is false before the fork that introduces the duties.
	Exists bool
	// Boundary is b in the dependent root R(b), the root of the last block before epoch b.
	Boundary duty.Epoch
	// IsRootless is true if no reorg changes the duties. They use Boundary only for its lease.
	IsRootless bool
}

// GetDependency returns the dependency of the endpoint's duties of epoch.
func GetDependency(spec *duty.ChainSpec, endpoint dutyset.Endpoint, epoch duty.Epoch) Dependency {
	result := Dependency{Exists: true, Boundary: GetPreviousEpoch(epoch)}
	switch endpoint {
	case dutyset.ProposerEndpoint:
		if epoch <= spec.FuluForkEpoch {
			result.Boundary = epoch
		}
	case dutyset.SyncEndpoint:
		result.Exists, result.IsRootless = epoch >= spec.AltairForkEpoch, true
	case dutyset.PTCEndpoint:
		result.Exists = epoch >= spec.GloasForkEpoch
		if epoch == spec.GloasForkEpoch {
			result.Boundary = epoch
		}
	}
	return result
}

// CanFire reports whether the chain can assign a duty of dutyType in slot, and that duty has a window. Slot 0 holds the
// genesis block, although beacon nodes list a proposer for it.
func CanFire(spec *duty.ChainSpec, dutyType duty.Type, slot duty.Slot, maxDrift time.Duration) bool {
	exists := GetDependency(spec, GetEndpoint(dutyType), spec.EpochOf(slot)).Exists &&
		(slot > 0 || dutyType != duty.Proposer)
	return exists && HasWindow(spec, dutyType, spec.EpochOf(slot), maxDrift)
}

// GetSetEpoch returns the epoch whose set holds the duties of slot. A sync committee member signs in slot s if it
// is in the committee of slot s+1, so the last slot of a period belongs to the next epoch's set.
func GetSetEpoch(spec *duty.ChainSpec, endpoint dutyset.Endpoint, slot duty.Slot) duty.Epoch {
	epoch, periodLength := spec.EpochOf(slot), spec.SlotsPerEpoch*spec.EpochsPerSyncCommitteePeriod
	if endpoint == dutyset.SyncEndpoint && epoch >= spec.AltairForkEpoch && uint64(slot)%periodLength == periodLength-1 {
		return epoch + 1
	}
	return epoch
}

// GetPreviousEpoch returns the epoch before epoch, or 0 for epoch 0.
func GetPreviousEpoch(epoch duty.Epoch) duty.Epoch { return max(epoch, 1) - 1 }

// HasWindow reports whether a duty is due before its deadline without the help of time sources.
func HasWindow(spec *duty.ChainSpec, dutyType duty.Type, epoch duty.Epoch, maxDrift time.Duration) bool {
	return max(spec.Offset(dutyType, epoch), maxDrift) < spec.GetSlotDuration(epoch)-maxDrift
}

// ErrNoWindow is wrapped by the errors of CheckWindows.
var ErrNoWindow = errors.New("have no window")

// ApplyOffsets returns spec with offsets in every fork, and the result of CheckWindows for that.
func ApplyOffsets(
	spec duty.ChainSpec, offsets map[duty.Type]time.Duration, maxDrift time.Duration,
) (duty.ChainSpec, error) {
	for dutyType, offset := range offsets {
		spec.Offsets[dutyType] = offset
		spec.GloasOffsets[dutyType] = offset
	}
	return spec, CheckWindows(&spec, maxDrift)
}

// CheckWindows refuses a configuration in which a required duty type cannot fire, in any scheduled fork. It ignores a
// change of the slot duration, which must be followed even if it disables a type.
func CheckWindows(chainSpec *duty.ChainSpec, maxDrift time.Duration) error {
	spec := new(*chainSpec)
	spec.SlotDuration = spec.GetSlotDuration(0)
	spec.SlotSchedule = duty.SlotSchedule{}
	for _, epoch := range [...]duty.Epoch{0, duty.FarFutureEpoch - 1} {
		for dutyType := range duty.TypeCount {
			if table[dutyType].isRequired && !HasWindow(spec, dutyType, epoch, maxDrift) {
				return fmt.Errorf("%s duties %w: offset %s and max-drift %s leave no time that is certainly inside a slot of %s",
					dutyType, ErrNoWindow, spec.Offset(dutyType, epoch), maxDrift, spec.SlotDuration)
			}
		}
	}
	return nil
}
