package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"

	"bifrost.internal/dutyd/duty"
)

// ReadFilteredDuty is ReadDuty as if only the validators of clusterIDs were listed, or all if that is empty.
func (c *Client) ReadFilteredDuty(
	ctx context.Context, dutyType duty.Type, slot duty.Slot, validator duty.Validator, clusterIDs []string,
) (duty.Result, error) {
	target := addClusters(fmt.Sprintf("/v1/duties/%s/%d/%s", dutyType, slot, validator), clusterIDs)
	result, err := fetchJSON[duty.Result](ctx, c, http.MethodGet, target)
	return result, classifyError(ctx, err)
}

// ReadFilteredDuties is ReadDuties for several clusters, or for all validators if clusterIDs is empty.
func (c *Client) ReadFilteredDuties(
	ctx context.Context, dutyType duty.Type, slot duty.Slot, clusterIDs []string,
) (duty.SetResult, error) {
	target := addClusters(fmt.Sprintf("/v1/duties/%s/%d", dutyType, slot), clusterIDs)
	result, err := fetchJSON[duty.SetResult](ctx, c, http.MethodGet, target)
	return result, classifyError(ctx, err)
}

func addClusters(path string, clusterIDs []string) string {
	if len(clusterIDs) == 0 {
		return path
	}
	return path + "?" + url.Values{"cluster": clusterIDs}.Encode()
}
