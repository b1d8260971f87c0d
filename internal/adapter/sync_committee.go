package adapter

import (
	"context"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/exchange"
)

// canConfirmCommittee is false after a failure, which the request for all validators knows how to handle.
func (a *attempt) canConfirmCommittee() bool {
	isFirstVariant := !a.request.IsFallback && a.request.MaxIDCount == 0
	return a.request.Committee != nil && a.request.Progress == nil && isFirstVariant
}

// confirmCommittee requests only the members of Request.Committee. Two committees that give them the same positions are
// equal, so that answer stands for all validators. After any other, all are requested.
func (a *attempt) confirmCommittee(ctx context.Context) error {
	request := &a.request
	builder := dutyset.NewBuilder(request.Spec, request.Registry, dutyset.SyncEndpoint, request.Epoch)
	members := request.Committee.ListCommitteeMembers()
	if err := a.fetchBatch(ctx, members, &exchange.Progress{Duties: builder}); err != nil {
		return err
	}
	if set, err := builder.BuildSet(duty.Root{}); err == nil && set.HasSameSyncCommittee(request.Committee) {
		set.IsOneResponse = true
		a.response.Set = set
		return nil
	}
	// If a rate limit refuses this second request, the next attempt starts with it.
	request.Progress = &exchange.Progress{}
	return a.fetchDuties(ctx)
}
