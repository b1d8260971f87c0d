package deterministic

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/sim/beaconnode"
	"bifrost.internal/dutyd/internal/sim/chain"
)

func buildSpec(c *chain.Chain) *duty.ChainSpec {
	config := c.GetConfig()
	spec := &duty.ChainSpec{
		GenesisTime: config.GenesisTime, GenesisValidatorsRoot: c.GetGenesisValidatorsRoot(),
		SlotDuration: config.SlotDuration, SlotsPerEpoch: config.SlotsPerEpoch, EpochsPerSyncCommitteePeriod: config.EpochsPerSyncPeriod,
		AltairForkEpoch: config.AltairEpoch, FuluForkEpoch: config.FuluEpoch, GloasForkEpoch: config.GloasEpoch,
	}
	for dutyType := range duty.TypeCount {
		spec.Offsets[dutyType], spec.GloasOffsets[dutyType] = c.GetOffset(dutyType, 0), c.GetOffset(dutyType, config.GloasEpoch)
	}
	return spec
}

func lookUpValidators(request *exchange.Request, view *beaconnode.View) *dutyset.Registry {
	headEpoch := view.Chain.GetEpoch(view.Head.Slot)
	hideUnscheduled := func(epoch duty.Epoch) duty.Epoch {
		if epoch > headEpoch+scheduleLeadEpochs {
			return duty.FarFutureEpoch
		}
		return epoch
	}
	var rows []dutyset.LookupRow
	for validator := range request.Registry.GetLookupIDs(request.Recheck) {
		index, hasKey := chain.GetValidatorIndex(validator.PublicKey)
		if !hasKey {
			index = validator.Index
		}
		if lifecycle := view.Chain.GetLifecycle(index); lifecycle.DepositEpoch <= headEpoch {
			rows = append(rows, dutyset.LookupRow{
				Index: index, PublicKey: chain.GetPublicKey(index),
				ActivationEpoch: hideUnscheduled(lifecycle.ActivationEpoch), ExitEpoch: hideUnscheduled(lifecycle.ExitEpoch),
			})
		}
	}
	return dutysettest.ApplyLookup(request.Registry, rows)
}

// getDutyType returns the first duty type that endpoint serves.
func getDutyType(endpoint dutyset.Endpoint) duty.Type {
	return [...]duty.Type{
		dutyset.ProposerEndpoint: duty.Proposer, dutyset.AttesterEndpoint: duty.Attester,
		dutyset.SyncEndpoint: duty.SyncMessage, dutyset.PTCEndpoint: duty.PayloadAttester,
	}[endpoint]
}

func buildSet(request *exchange.Request, view *beaconnode.View) (*dutyset.Set, error) {
	dutyType, c := getDutyType(request.Endpoint), view.Chain
	root := c.GetDependentRoot(dutyType, request.Epoch, view.Head)
	duties := c.GetDuties(dutyType, request.Epoch, root)
	builder := dutyset.NewBuilder(request.Spec, request.Registry, request.Endpoint, request.Epoch)
	firstSlot, endSlot := c.GetFirstSlot(request.Epoch), c.GetFirstSlot(request.Epoch+1)
	if dutyType == duty.SyncMessage {
		endSlot = firstSlot + 1
	}
	for slot := firstSlot; slot < endSlot; slot++ {
		for index := range duties.GetValidators(slot) {
			if err := builder.AddDuty(new(duties.GetDefinition(slot, index))); err != nil {
				return nil, err
			}
		}
	}
	return builder.BuildSet(root)
}
