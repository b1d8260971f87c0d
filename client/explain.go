package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"bifrost.internal/dutyd/duty"
)

// Explain says what became of the duties of a slot that has begun. The daemon reads the chain for up to 10 s.
func (c *Client) Explain(ctx context.Context, slot duty.Slot, options duty.ExplainOptions) (duty.Explanation, error) {
	query := url.Values{"cluster": options.Clusters}
	if options.Validator != nil {
		query.Set("validator", options.Validator.String())
	}
	target := fmt.Sprintf("/v1/explain/%d?%s", slot, query.Encode())
	explanation, err := fetchJSON[duty.Explanation](ctx, c, http.MethodGet, target)
	return explanation, classifyError(ctx, err)
}
