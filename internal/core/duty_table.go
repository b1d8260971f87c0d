package core

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
)

// dutyTable defines each duty type. The offsets are in duty.ChainSpec.
var dutyTable = [duty.TypeCount]struct {
	endpoint dutyset.Endpoint
	// isUniquePerEpoch identifies a duty by (validator, epoch) instead of (validator, slot).
	isUniquePerEpoch bool
	// isFencedFromSlotStart ignores the offset in a fence, because an earlier process may have had a lower one.
	isFencedFromSlotStart bool
	// isRequired refuses a configuration that leaves the type no window, instead of disabling the type.
	isRequired bool
}{
	duty.Proposer:         {endpoint: dutyset.ProposerEndpoint, isRequired: true, isFencedFromSlotStart: true},
	duty.Attester:         {endpoint: dutyset.AttesterEndpoint, isRequired: true, isUniquePerEpoch: true},
	duty.Aggregator:       {endpoint: dutyset.AttesterEndpoint, isRequired: true},
	duty.SyncMessage:      {endpoint: dutyset.SyncEndpoint},
	duty.SyncContribution: {endpoint: dutyset.SyncEndpoint},
	duty.PayloadAttester:  {endpoint: dutyset.PTCEndpoint},
}

// dependency says how an endpoint's duties of one epoch depend on the chain.
type dependency struct {
	// exists is false before the fork that introduces the duties.
	exists bool
	// boundary is b in the dependent root R(b).
	boundary duty.Epoch
	// isRootless is true if no reorg changes the duties. They use the boundary only for its lease.
	isRootless bool
}

func getDependency(spec *duty.ChainSpec, endpoint dutyset.Endpoint, epoch duty.Epoch) dependency {
	result := dependency{exists: true, boundary: getPreviousEpoch(epoch)}
	switch endpoint {
	case dutyset.ProposerEndpoint:
		if epoch <= spec.FuluForkEpoch {
			result.boundary = epoch
		}
	case dutyset.SyncEndpoint:
		result.exists, result.isRootless = epoch >= spec.AltairForkEpoch, true
	case dutyset.PTCEndpoint:
		result.exists = epoch >= spec.GloasForkEpoch
		if epoch == spec.GloasForkEpoch {
			result.boundary = epoch
		}
	}
	return result
}

// getSetEpoch returns the epoch whose set holds the duties of slot. A sync committee member signs in slot s if it
// is in the committee of slot s+1, so the last slot of a period belongs to the next epoch's set.
func getSetEpoch(spec *duty.ChainSpec, endpoint dutyset.Endpoint, slot duty.Slot) duty.Epoch {
	epoch, periodLength := spec.EpochOf(slot), spec.SlotsPerEpoch*spec.EpochsPerSyncCommitteePeriod
	if endpoint == dutyset.SyncEndpoint && epoch >= spec.AltairForkEpoch && uint64(slot)%periodLength == periodLength-1 {
		return epoch + 1
	}
	return epoch
}

func getPreviousEpoch(epoch duty.Epoch) duty.Epoch { return max(epoch, 1) - 1 }
