package client

import (
	"context"
	"fmt"
	"io"
	"net/http"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clusterset"
)

// maxListBytes bounds a validator list. One of 1,000,000 validators has about 190 MiB.
const maxListBytes = 1 << 30

// ListValidators returns the managed validators with their states, or one cluster's if cluster is not empty.
func (c *Client) ListValidators(ctx context.Context, cluster string) ([]duty.ValidatorStatus, error) {
	return c.ListFilteredValidators(ctx, clusterset.ListID(cluster))
}

// ListFilteredValidators is ListValidators for several clusters, or for all validators if clusterIDs is empty.
func (c *Client) ListFilteredValidators(ctx context.Context, clusterIDs []string) ([]duty.ValidatorStatus, error) {
	validators := []duty.ValidatorStatus{}
	err := c.VisitValidators(ctx, ValidatorQuery{Clusters: clusterIDs}, func(validator *duty.ValidatorStatus) {
		validators = append(validators, validator.Clone())
	})
	if err != nil {
		return nil, err
	}
	return validators, nil
}

// ValidatorQuery configures VisitValidators.
type ValidatorQuery struct {
	// Clusters selects all validators if it is empty.
	Clusters []string
	// PrefersMinimal lets the daemon omit the epochs and the public key of a validator with an index, which are two
	// thirds of the bytes. It is off because most callers print them. See journal/fleet-commands.md.
	PrefersMinimal bool
}

// VisitValidators calls visit for each validator while the list arrives, so it needs no memory for the list. visit must
// clone a validator to retain it. After an error, it has seen only a part of the list.
func (c *Client) VisitValidators(ctx context.Context, query ValidatorQuery, visit func(*duty.ValidatorStatus)) error {
	const path = "/v1/validators"
	request, err := c.newRequest(ctx, http.MethodGet, addClusters(path, query.Clusters))
	if err != nil {
		return err
	}
	if query.PrefersMinimal {
		request.Header.Set("Prefer", duty.MinimalPreference)
	}
	response, err := c.options.HTTPClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err := checkStatus(response); err != nil {
		return err
	}
	if err := duty.DecodeValidators(io.LimitReader(response.Body, maxListBytes), visit); err != nil {
		return fmt.Errorf("read response to GET %s, of at most %d bytes: %w", path, maxListBytes, err)
	}
	return nil
}
