package beaconhttp

import (
	"context"
	"fmt"

	"github.com/go-faster/jx"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/upstream"
)

// dutyCall is one duty request and the targets of its response.
type dutyCall struct {
	path string
	// indices is nil for the proposer endpoints, whose rows fit into the base size of a response.
	indices []duty.ValidatorIndex
	// row is reused for every row.
	row           duty.Definition
	dependentRoot duty.Root
}

func newDutyCall(version, endpoint string, epoch duty.Epoch, indices []duty.ValidatorIndex) *dutyCall {
	return &dutyCall{path: fmt.Sprintf("/eth/%s/validator/duties/%s/%d", version, endpoint, epoch), indices: indices}
}

// GetProposerDutiesV1 implements upstream.Client.
func (c *Client) GetProposerDutiesV1(
	ctx context.Context, epoch duty.Epoch, addRow upstream.AddDutyFunc,
) (duty.Root, error) {
	return c.fetchSlotDuties(ctx, newDutyCall("v1", "proposer", epoch, nil), addRow)
}

// GetProposerDutiesV2 implements upstream.Client.
func (c *Client) GetProposerDutiesV2(
	ctx context.Context, epoch duty.Epoch, addRow upstream.AddDutyFunc,
) (duty.Root, error) {
	return c.fetchSlotDuties(ctx, newDutyCall("v2", "proposer", epoch, nil), addRow)
}

// GetPTCDuties implements upstream.Client.
func (c *Client) GetPTCDuties(
	ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex, addRow upstream.AddDutyFunc,
) (duty.Root, error) {
	return c.fetchSlotDuties(ctx, newDutyCall("v1", "ptc", epoch, indices), addRow)
}

// GetAttesterDuties implements upstream.Client.
func (c *Client) GetAttesterDuties(
	ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex, addRow upstream.AddDutyFunc,
) (duty.Root, error) {
	call := newDutyCall("v1", "attester", epoch, indices)
	return c.fetchSlotDuties(ctx, call, addRow,
		newIntegerMember("committee_index", &call.row.CommitteeIndex), newIntegerMember("committee_length",
			&call.row.CommitteeLength),
		newIntegerMember("committees_at_slot", &call.row.CommitteesAtSlot), newIntegerMember("validator_committee_index",
			&call.row.ValidatorCommitteeIndex))
}

// GetSyncDuties implements upstream.Client.
func (c *Client) GetSyncDuties(
	ctx context.Context, epoch duty.Epoch, indices []duty.ValidatorIndex, addRow upstream.AddDutyFunc,
) error {
	call := newDutyCall("v1", "sync", epoch, indices)
	positions := &call.row.SyncCommitteeIndices
	position := newScalarMember("", func(text []byte) error {
		*positions = append(*positions, 0)
		return (*positions)[len(*positions)-1].UnmarshalText(text)
	})
	return c.fetchDuties(ctx, call, addRow, []member{{name: "validator_sync_committee_indices",
		read: func(d *jx.Decoder) error {
			*positions = (*positions)[:0]
			return readArray(d, position.read)
		}}})
}

// fetchSlotDuties fetches from an endpoint whose rows have a slot and whose response has a dependent root.
func (c *Client) fetchSlotDuties(
	ctx context.Context, call *dutyCall, addRow upstream.AddDutyFunc, rowMembers ...member,
) (duty.Root, error) {
	err := c.fetchDuties(ctx, call, addRow, append(rowMembers, newTextMember("slot", &call.row.Slot)),
		newTextMember("dependent_root", &call.dependentRoot))
	return call.dependentRoot, err
}

func (c *Client) fetchDuties(
	ctx context.Context, call *dutyCall, addRow upstream.AddDutyFunc, rowMembers []member, responseMembers ...member,
) error {
	request := httpCall{path: call.path}
	if call.indices != nil {
		request.body = newIndexList(call.indices)
	}
	rowMembers = append([]member{
		newTextMember("pubkey", &call.row.PublicKey), newTextMember("validator_index", &call.row.ValidatorIndex),
	}, rowMembers...)
	return c.fetchJSON(ctx, request, len(call.indices), func(body *responseBody) []member {
		return append(responseMembers, body.newRowsMember(rowMembers, func() error { return addRow(&call.row) }))
	})
}
