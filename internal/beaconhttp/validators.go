package beaconhttp

import (
	"context"
	"encoding/hex"
	"strconv"

	"bifrost.internal/dutyd/upstream"
)

const validatorsPath = "/eth/v1/beacon/states/head/validators"

// PostValidators implements upstream.Client.
func (c *Client) PostValidators(ctx context.Context, ids []upstream.ValidatorID, addRow func(*upstream.Validator) error) error {
	body, err := encodeIDs(ctx, `{"ids":["`, `","`, `"]}`, ids, appendValidatorID)
	if err != nil {
		return err
	}
	return c.fetchValidators(ctx, httpCall{path: validatorsPath, body: body}, len(ids), addRow)
}

// GetValidators implements upstream.Client. It repeats "id=", since not all servers split at commas.
func (c *Client) GetValidators(ctx context.Context, ids []upstream.ValidatorID, addRow func(*upstream.Validator) error) error {
	query, err := encodeIDs(ctx, "id=", "&id=", "", ids, appendValidatorID)
	if err != nil {
		return err
	}
	return c.fetchValidators(ctx, httpCall{path: validatorsPath, query: string(query)}, len(ids), addRow)
}

func (c *Client) fetchValidators(ctx context.Context, call httpCall, idCount int, addRow func(*upstream.Validator) error) error {
	var row upstream.Validator
	rowMembers := []member{
		newTextMember("index", &row.Index),
		newObjectMember("validator", newTextMember("pubkey", &row.PublicKey), newTextMember("activation_epoch", &row.ActivationEpoch), newTextMember("exit_epoch", &row.ExitEpoch)),
	}
	return c.fetchJSON(ctx, call, idCount, func(body *responseBody) []member {
		return []member{body.newRowsMember(rowMembers, func() error { return addRow(&row) })}
	})
}

func appendValidatorID(buffer []byte, id upstream.ValidatorID) []byte {
	if id.PublicKey.IsZero() {
		return strconv.AppendUint(buffer, uint64(id.Index), 10)
	}
	return hex.AppendEncode(append(buffer, "0x"...), id.PublicKey[:])
}

// encodeIDs joins ids, which are not empty. A million take tens of milliseconds, so it stops when ctx is cancelled.
func encodeIDs[T any](ctx context.Context, prefix, separator, suffix string, ids []T, appendID func([]byte, T) []byte) ([]byte, error) {
	// Indices are sorted, and public keys precede them, so one of the outer IDs is usually the longest.
	idBytes := max(len(appendID(nil, ids[0])), len(appendID(nil, ids[len(ids)-1])))
	buffer := make([]byte, 0, len(prefix)+len(ids)*(idBytes+len(separator))+len(suffix))
	for _, id := range ids {
		if ctx.Err() != nil {
			return nil, context.Cause(ctx)
		}
		buffer, prefix = appendID(append(buffer, prefix...), id), separator
	}
	return append(buffer, suffix...), nil
}
