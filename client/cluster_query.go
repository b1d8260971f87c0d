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
	result, err := fetchJSON[duty.SetResult](ctx, c, http.MethodGet, formatSetTarget(dutyType, slot, clusterIDs))
	return result, classifyError(ctx, err)
}

// OpenFilteredDuties sends the request of ReadFilteredDuties with knownTags as its header If-None-Match. The response
// has status 200 or 304, and the caller must close its body.
func (c *Client) OpenFilteredDuties(
	ctx context.Context, dutyType duty.Type, slot duty.Slot, clusterIDs []string, knownTags string,
) (*http.Response, error) {
	request, err := c.newRequest(ctx, http.MethodGet, formatSetTarget(dutyType, slot, clusterIDs))
	if err != nil {
		return nil, err
	}
	request.Header.Set("If-None-Match", knownTags)
	response, err := c.requestClient.Do(request)
	if err != nil || response.StatusCode == http.StatusNotModified {
		return response, classifyError(ctx, err)
	}
	if err := checkStatus(response); err != nil {
		response.Body.Close()
		return nil, err
	}
	return response, nil
}

func formatSetTarget(dutyType duty.Type, slot duty.Slot, clusterIDs []string) string {
	return addClusters(fmt.Sprintf("/v1/duties/%s/%d", dutyType, slot), clusterIDs)
}

func addClusters(path string, clusterIDs []string) string {
	if len(clusterIDs) == 0 {
		return path
	}
	return path + "?" + url.Values{"cluster": clusterIDs}.Encode()
}
