package client

import (
	"bytes"
	"context"

	"github.com/go-faster/jx"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clusterset"
)

// ListValidators returns the managed validators with their states, or one cluster's if cluster is not empty.
func (c *Client) ListValidators(ctx context.Context, cluster string) ([]duty.ValidatorStatus, error) {
	return c.ListFilteredValidators(ctx, clusterset.ListID(cluster))
}

// validatorList decodes 1,000,000 validators in a third of the time of encoding/json.
type validatorList []duty.ValidatorStatus

// UnmarshalJSON implements json.Unmarshaler.
func (l *validatorList) UnmarshalJSON(data []byte) error {
	*l = make(validatorList, 0, bytes.Count(data, []byte(`"state"`)))
	return jx.DecodeBytes(data).Arr(func(decoder *jx.Decoder) error {
		object, err := decoder.Raw()
		if err != nil {
			return err
		}
		*l = append(*l, duty.ValidatorStatus{})
		return (*l)[len(*l)-1].UnmarshalJSON(object)
	})
}
