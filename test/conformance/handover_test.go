package conformance_test

import (
	"context"

	"bifrost.internal/dutyd/duty"
)

// fakeHandoverNode sets every field of its results.
type fakeHandoverNode struct{}

func (fakeHandoverNode) IssueHandoverTicket(_ context.Context, key string) (duty.HandoverTicket, error) {
	return duty.HandoverTicket{ID: key, GenesisValidatorsRoot: duty.Root{1}, GenesisUnixSeconds: 1}, nil
}

func (fakeHandoverNode) CheckAcceptance(context.Context, duty.HandoverReceipt) error { return nil }

func (fakeHandoverNode) ReleaseValidators(
	_ context.Context, request duty.ReleaseRequest,
) (duty.HandoverReceipt, error) {
	return duty.HandoverReceipt{
		Ticket:        request.Ticket,
		EndSlot:       101,
		FirstSlot:     101,
		Unfenced:      []duty.ValidatorIndex{7},
		DependentRoot: duty.Root{2},
		Validators:    []duty.ValidatorStatus{{Index: new(duty.ValidatorIndex(7)), State: duty.ValidatorActive}},
	}, nil
}

func (fakeHandoverNode) AcceptValidators(
	_ context.Context, receipt duty.HandoverReceipt,
) (duty.HandoverAcceptance, error) {
	return duty.HandoverAcceptance{FirstSlot: receipt.FirstSlot, FencedCount: 1, UnlistedCount: 1}, nil
}
