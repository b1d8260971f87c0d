package client

import (
	"context"
	"net/http"
	"net/url"

	"bifrost.internal/dutyd/duty"
)

// ListValidators returns the managed validators with their states, or one cluster's if cluster is not empty.
func (c *Client) ListValidators(ctx context.Context, cluster string) ([]duty.ValidatorStatus, error) {
	target := "/v1/validators"
	if cluster != "" {
		target += "?cluster=" + url.QueryEscape(cluster)
	}
	return fetchJSON[[]duty.ValidatorStatus](ctx, c, http.MethodGet, target)
}
