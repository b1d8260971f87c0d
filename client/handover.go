package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/directjson"
)

var _ duty.HandoverNode = (*Client)(nil)

// IssueHandoverTicket implements [duty.HandoverNode].
func (c *Client) IssueHandoverTicket(ctx context.Context, key string) (duty.HandoverTicket, error) {
	return postJSON[duty.HandoverTicket](ctx, c, "/v1/handover/ticket", map[string]string{"key": key})
}

// CheckAcceptance implements [duty.HandoverNode].
func (c *Client) CheckAcceptance(ctx context.Context, draft duty.HandoverReceipt) error {
	_, err := postJSON[struct{}](ctx, c, "/v1/handover/check", draft)
	return err
}

// ReleaseValidators implements [duty.HandoverNode]. The Timeout of Options.HTTPClient must cover the wait and eight
// slots.
func (c *Client) ReleaseValidators(ctx context.Context, request duty.ReleaseRequest) (duty.HandoverReceipt, error) {
	return postJSON[duty.HandoverReceipt](ctx, c, "/v1/handover/release", request)
}

// AcceptValidators implements [duty.HandoverNode].
func (c *Client) AcceptValidators(ctx context.Context, receipt duty.HandoverReceipt) (duty.HandoverAcceptance, error) {
	return postJSON[duty.HandoverAcceptance](ctx, c, "/v1/handover/accept", receipt)
}

func postJSON[T any](ctx context.Context, client *Client, path string, argument any) (result T, err error) {
	body, err := directjson.Marshal(argument)
	if err != nil {
		return result, fmt.Errorf("encode request to %s: %w", path, err)
	}
	request, err := client.newRequest(ctx, http.MethodPost, path)
	if err != nil {
		return result, err
	}
	request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	request.Header.Set("Content-Type", "application/json")
	if body, err = sendRequest(client.options.HTTPClient, request); err != nil {
		return result, err
	}
	if err := directjson.Unmarshal(body, &result); err != nil {
		return result, fmt.Errorf("decode response to POST %s: %w", path, err)
	}
	return result, nil
}
