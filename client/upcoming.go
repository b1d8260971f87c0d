package client

import (
	"context"
	"net/http"

	"bifrost.internal/dutyd/duty"
)

// GetUpcoming summarizes the duties up to the end of the next epoch: those of clusterIDs, or all if that is empty.
func (c *Client) GetUpcoming(ctx context.Context, clusterIDs []string) (duty.Upcoming, error) {
	return fetchJSON[duty.Upcoming](ctx, c, http.MethodGet, addClusters("/v1/upcoming", clusterIDs))
}
