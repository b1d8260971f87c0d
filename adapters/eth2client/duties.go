package eth2client

import (
	"context"

	eth2 "github.com/attestantio/go-eth2-client"
	"github.com/attestantio/go-eth2-client/api"
	apiv1 "github.com/attestantio/go-eth2-client/api/v1"
	"github.com/attestantio/go-eth2-client/spec/phase0"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/upstream"
)

func (c client) GetProposerDutiesV2(ctx context.Context, epoch duty.Epoch, addRow upstream.AddDutyFunc) (duty.Root, error) {
	provider, isSupported := c.provider.(eth2.ProposerDutiesV2Provider)
	if !isSupported {
		return duty.Root{}, upstream.ErrUnsupported
	}
	response, err := fetchDuties(ctx, c, provider.ProposerDutiesV2, &api.ProposerDutiesOpts{Common: commonOptions, Epoch: phase0.Epoch(epoch)})
	return addDuties(response, err, convertProposerDuty, addRow)
}

func (c client) GetProposerDutiesV1(ctx context.Context, epoch duty.Epoch, addRow upstream.AddDutyFunc) (duty.Root, error) {
	response, err := fetchDuties(ctx, c, c.provider.ProposerDuties, &api.ProposerDutiesOpts{Common: commonOptions, Epoch: phase0.Epoch(epoch)})
	return addDuties(response, err, convertProposerDuty, addRow)
}

func (c client) GetAttesterDuties(ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex, addRow upstream.AddDutyFunc) (duty.Root, error) {
	response, err := fetchDuties(ctx, c, c.provider.AttesterDuties, &api.AttesterDutiesOpts{Common: commonOptions, Epoch: phase0.Epoch(epoch), Indices: convertIndices[phase0.ValidatorIndex](indices)})
	return addDuties(response, err, func(row *apiv1.AttesterDuty) duty.Definition {
		definition := newDefinition(row.PubKey, row.ValidatorIndex, row.Slot)
		definition.CommitteeIndex, definition.CommitteeLength = uint64(row.CommitteeIndex), row.CommitteeLength
		definition.CommitteesAtSlot, definition.ValidatorCommitteeIndex = row.CommitteesAtSlot, row.ValidatorCommitteeIndex
		return definition
	}, addRow)
}

func (c client) GetPTCDuties(ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex, addRow upstream.AddDutyFunc) (duty.Root, error) {
	provider, isSupported := c.provider.(eth2.PTCDutiesProvider)
	if !isSupported {
		return duty.Root{}, upstream.ErrUnsupported
	}
	response, err := fetchDuties(ctx, c, provider.PTCDuties, &api.PTCDutiesOpts{Common: commonOptions, Epoch: phase0.Epoch(epoch), Indices: convertIndices[phase0.ValidatorIndex](indices)})
	return addDuties(response, err, func(row *apiv1.PTCDuty) duty.Definition {
		return newDefinition(row.PubKey, row.ValidatorIndex, row.Slot)
	}, addRow)
}

func (c client) GetSyncDuties(ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex, addRow upstream.AddDutyFunc) error {
	response, err := fetchDuties(ctx, c, c.provider.SyncCommitteeDuties, &api.SyncCommitteeDutiesOpts{Common: commonOptions, Epoch: phase0.Epoch(epoch), Indices: convertIndices[phase0.ValidatorIndex](indices)})
	_, err = addDuties(response, err, func(row *apiv1.SyncCommitteeDuty) duty.Definition {
		definition := newDefinition(row.PubKey, row.ValidatorIndex, 0)
		definition.SyncCommitteeIndices = convertIndices[duty.SyncCommitteeIndex](row.ValidatorSyncCommitteeIndices)
		return definition
	}, addRow)
	return err
}

// addDuties passes the rows of a response to addRow and returns its dependent root, or zero if it names none.
func addDuties[Row any](response *api.Response[[]*Row], requestErr error, convertRow func(*Row) duty.Definition, addRow upstream.AddDutyFunc) (duty.Root, error) {
	if requestErr != nil {
		return duty.Root{}, requestErr
	}
	for _, row := range response.Data {
		if row == nil {
			return duty.Root{}, newMissingError("a duty")
		}
		if err := addRow(new(convertRow(row))); err != nil {
			return duty.Root{}, err
		}
	}
	dependentRoot, _ := response.Metadata["dependent_root"].(phase0.Root)
	return duty.Root(dependentRoot), nil
}

func convertProposerDuty(row *apiv1.ProposerDuty) duty.Definition {
	return newDefinition(row.PubKey, row.ValidatorIndex, row.Slot)
}

func newDefinition(publicKey phase0.BLSPubKey, index phase0.ValidatorIndex, slot phase0.Slot) duty.Definition {
	return duty.Definition{PublicKey: duty.PublicKey(publicKey), ValidatorIndex: duty.ValidatorIndex(index), Slot: duty.Slot(slot)}
}

func convertIndices[To, From ~uint64](indices []From) []To {
	converted := make([]To, len(indices))
	for rowIndex, index := range indices {
		converted[rowIndex] = To(index)
	}
	return converted
}
