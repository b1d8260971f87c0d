package gateway

import (
	"context"
	"fmt"
	"slices"
	"time"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/replicas"
)

// upcomingTimeout bounds a replica's summary, which takes up to 256 queries for each selected cluster.
const upcomingTimeout = 10 * time.Second

// GetUpcoming summarizes the duties up to the end of the next epoch: those of clusterIDs, or all if that is empty. A
// type and slot on which no two replicas agree is unresolved. The result must not be modified. The error wraps
// [duty.ErrUnavailable] if the chain is not known yet, or if too many other summaries are waiting.
func (g *Gateway) GetUpcoming(ctx context.Context, clusterIDs []string) (duty.Upcoming, error) {
	clusterIDs = slices.Clone(clusterIDs)
	return g.summaries.runRequest(ctx, formatClusterKey(clusterIDs), false,
		func(ctx context.Context, policy bodyPolicy) (duty.Upcoming, error) {
			return g.fetchUpcoming(ctx, policy, clusterIDs)
		})
}

func (g *Gateway) fetchUpcoming(ctx context.Context, policy bodyPolicy, clusterIDs []string) (duty.Upcoming, error) {
	status := *g.status.Load()
	if status.Chain == nil {
		return duty.Upcoming{}, fmt.Errorf("%w: the chain is not known yet", duty.ErrUnavailable)
	}
	replicas.SetTime(&status, g.readClock())
	var summaries replicas.UpcomingAnswers
	_, err := mergeAnswers(ctx, g, upcomingTimeout,
		func(ctx context.Context, replica *client.Client) (duty.Upcoming, error) {
			return replica.GetUpcoming(withBodyPolicy(ctx, policy), clusterIDs)
		},
		func(answers []replicas.Answer[duty.Upcoming]) (duty.Upcoming, bool) {
			summaries = answers
			return duty.Upcoming{}, summaries.IsSufficient()
		})
	if err != nil {
		return duty.Upcoming{}, err
	}
	upcoming := summaries.Merge(status.Chain, status.Slot, func(dutyType duty.Type, slot duty.Slot) duty.SetResult {
		result, _ := g.ReadFilteredDuties(ctx, dutyType, slot, clusterIDs) // checkAvailable repeats its error.
		return result
	})
	return upcoming, g.checkAvailable(ctx)
}
