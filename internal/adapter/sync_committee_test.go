package adapter_test

import (
	"context"
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/adapter"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/test/require"
	"bifrost.internal/dutyd/upstream"
)

// committeeClient serves a sync committee, whose members have their index in the slice as their position.
type committeeClient struct {
	stubClient
	members []duty.ValidatorIndex
}

func (c *committeeClient) GetSyncDuties(
	_ context.Context, _ duty.Epoch, indices []duty.ValidatorIndex, addRow upstream.AddDutyFunc,
) error {
	return c.serveRows(indices, func(index duty.ValidatorIndex) error {
		position := slices.Index(c.members, index)
		if position < 0 {
			return nil
		}
		positions := []duty.SyncCommitteeIndex{duty.SyncCommitteeIndex(position)}
		return addRow(&duty.Definition{
			PublicKey: getPublicKey(index), ValidatorIndex: index, SyncCommitteeIndices: positions,
		})
	})
}

// newRenewalRequest returns a request that expects validators 7 and 5, and the result of a full request to members.
func newRenewalRequest(t *testing.T, members []duty.ValidatorIndex) (exchange.Request, *dutyset.Set) {
	request := newAttesterRequest(t)
	request.Endpoint = dutyset.SyncEndpoint
	expected := adapter.Execute(t.Context(), &committeeClient{members: members}, request, nil).Set
	request.Committee = adapter.Execute(t.Context(), &committeeClient{members: []duty.ValidatorIndex{7, 5}}, request,
		nil).Set
	request.Epoch++
	return request, expected
}

func TestCommitteeIsRenewedByItsMembersUnlessTheyDiffer(t *testing.T) {
	for name, test := range map[string]struct {
		members        []duty.ValidatorIndex
		requestedCount int
	}{
		"equal":           {[]duty.ValidatorIndex{7, 5}, 2},
		"other positions": {[]duty.ValidatorIndex{5, 7, 9}, 2 + validatorCount},
		"other member":    {[]duty.ValidatorIndex{7, 9}, 2 + validatorCount},
		"no member":       {nil, 2 + validatorCount},
	} {
		request, expected := newRenewalRequest(t, test.members)
		client := &committeeClient{members: test.members}
		response := adapter.Execute(t.Context(), client, request, nil)
		require.NoError(t, response.Err)
		set := response.Set
		if !set.HasSameSyncCommittee(expected) || set.Epoch != request.Epoch || !set.IsOneResponseFor(request.Registry) {
			t.Errorf("%s: the set is %+v, expected %+v in epoch %d", name, set, expected, request.Epoch)
		}
		if len(client.requestedIndices) != test.requestedCount {
			t.Errorf("%s: %d indices were requested, expected %d", name, len(client.requestedIndices), test.requestedCount)
		}
	}
}

// A rate limit without a burst refuses each request that follows another at once.
func TestContradictedCommitteeIsReplacedBehindARateLimit(t *testing.T) {
	members := []duty.ValidatorIndex{9}
	request, expected := newRenewalRequest(t, members)
	var negotiation exchange.Negotiation
	var response exchange.Response
	for range 2 {
		client := &committeeClient{stubClient{errors: map[int]error{2: errRateLimit}}, members}
		negotiation.PrepareRequest(&request, 0)
		response = adapter.Execute(t.Context(), client, request, nil)
		negotiation.ObserveResponse(&request, &response, 0)
	}
	require.NoError(t, response.Err)
	if !response.Set.HasSameSyncCommittee(expected) {
		t.Errorf("the set is %+v, expected %+v", response.Set, expected)
	}
}

// A part of such a committee can be another chain's, and the members of the other parts would confirm it for a whole
// period.
func TestCommitteeOfSeveralResponsesIsNotRenewedByItsMembers(t *testing.T) {
	request, whole := newRenewalRequest(t, []duty.ValidatorIndex{7, 5})
	request.Committee = nil
	split, merged := request, request
	split.MaxIDCount = validatorCount / 2
	merged.Indices, merged.Base = []duty.ValidatorIndex{9}, whole
	stored, _, err := dutyset.DecodeSet(whole.Encode(), request.Registry)
	require.NoError(t, err)
	for name, set := range map[string]*dutyset.Set{
		"whole": whole, "stored": stored,
		"split":  adapter.Execute(t.Context(), &committeeClient{members: []duty.ValidatorIndex{7, 5}}, split, nil).Set,
		"merged": adapter.Execute(t.Context(), &committeeClient{}, merged, nil).Set,
	} {
		if actual := set.IsOneResponseFor(request.Registry); actual != (name == "whole") {
			t.Errorf("the %s committee counts as one response: %t", name, actual)
		}
	}
}
