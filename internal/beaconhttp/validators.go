package beaconhttp

import (
	"context"
	"io"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/upstream"
)

const validatorsPath = "/eth/v1/beacon/states/head/validators"

// PostValidators implements upstream.Client.
func (c *Client) PostValidators(
	ctx context.Context, ids []upstream.ValidatorID, addRow func(*upstream.Validator) error,
) error {
	return c.fetchValidators(ctx, httpCall{path: validatorsPath, body: newLookupList(`{"ids":["`, `","`, `"]}`, ids)},
		len(ids), addRow)
}

// PostStateValidators implements upstream.StateLookupProvider.
func (c *Client) PostStateValidators(
	ctx context.Context, stateRoot duty.Root, ids []upstream.ValidatorID, addRow func(*upstream.Validator) error,
) error {
	path := "/eth/v1/beacon/states/" + stateRoot.String() + "/validators"
	call := httpCall{path: path, body: newLookupList(`{"ids":["`, `","`, `"]}`, ids)}
	return c.fetchValidators(ctx, call, len(ids), addRow)
}

// GetValidators implements upstream.Client. It repeats "id=", since not all servers split at commas.
func (c *Client) GetValidators(
	ctx context.Context, ids []upstream.ValidatorID, addRow func(*upstream.Validator) error,
) error {
	query, err := io.ReadAll(newLookupList("id=", "&id=", "", ids).newReader())
	if err != nil {
		return err
	}
	return c.fetchValidators(ctx, httpCall{path: validatorsPath, query: string(query)}, len(ids), addRow)
}

func (c *Client) fetchValidators(
	ctx context.Context, call httpCall, idCount int, addRow func(*upstream.Validator) error,
) error {
	var row upstream.Validator
	rowMembers := []member{
		newTextMember("index", &row.Index),
		newObjectMember("validator", newTextMember("pubkey", &row.PublicKey),
			newTextMember("activation_epoch", &row.ActivationEpoch), newTextMember("exit_epoch", &row.ExitEpoch)),
	}
	return c.fetchJSON(ctx, call, idCount, func(body *responseBody) []member {
		return []member{body.newRowsMember(rowMembers, func() error { return addRow(&row) })}
	})
}
