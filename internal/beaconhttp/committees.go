package beaconhttp

import (
	"context"
	"fmt"

	"github.com/go-faster/jx"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/upstream"
)

// maxCommitteeRowCount allows a body of 64 MiB, or 6,000,000 active validators.
const maxCommitteeRowCount = 64 << 20 / maxRowBytes

// GetCommittees implements upstream.CommitteeProvider.
func (c *Client) GetCommittees(ctx context.Context, epoch duty.Epoch, addRow func(*upstream.Committee) error) error {
	var row upstream.Committee
	readValidator := func(d *jx.Decoder) error {
		text, err := readScalar(d)
		if err != nil {
			return err
		}
		row.Validators = append(row.Validators, 0)
		return row.Validators[len(row.Validators)-1].UnmarshalText(text)
	}
	rowMembers := []member{
		newIntegerMember("index", &row.Index), newTextMember("slot", &row.Slot),
		{name: "validators", read: func(d *jx.Decoder) error {
			row.Validators = row.Validators[:0]
			return readArray(d, readValidator)
		}},
	}
	call := httpCall{path: "/eth/v1/beacon/states/head/committees", query: fmt.Sprint("epoch=", uint64(epoch))}
	return c.fetchJSON(ctx, call, maxCommitteeRowCount, func(body *responseBody) []member {
		return []member{body.newRowsMember(rowMembers, func() error { return addRow(&row) })}
	})
}
