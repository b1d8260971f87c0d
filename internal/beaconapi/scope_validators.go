package beaconapi

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"github.com/go-faster/jx"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

const (
	// maxLookupCount bounds the indices of one request that the list does not have yet.
	maxLookupCount = 16384
	// The layout of a SignedValidatorRegistration in SSZ.
	registrationBytes, registrationKeyOffset = 180, 36
)

// checkIndices refuses a validator of another cluster and one that is not listed in the same way.
func (h *handler) checkIndices(ctx context.Context, c *call, indices []duty.ValidatorIndex) error {
	if len(c.clusterIDs) == 0 {
		return nil
	}
	view, foreign := waitForForeignValidators(ctx, h, c, h.omitOwnIndices(c, indices), c.hasValidator)
	if len(foreign) > 0 && len(foreign) <= maxLookupCount && c.hasUnconfirmedValidator(&view) {
		// A client can learn the index of a new deposit before the scheduler's next lookup.
		keys, err := h.fetchPublicKeys(ctx, c.origin, foreign)
		if err != nil {
			return err
		}
		foreign = slices.DeleteFunc(foreign, func(index duty.ValidatorIndex) bool { return c.hasKey(&view, keys[index]) })
	}
	if len(foreign) > 0 {
		return newError(http.StatusForbidden, "validator %d is not in the token's clusters", foreign[0])
	}
	return nil
}

// omitOwnIndices omits the confirmed validators of the call's clusters, unless hashing the cluster IDs would take longer
// than finding the ID of each validator's cluster.
func (h *handler) omitOwnIndices(c *call, indices []duty.ValidatorIndex) (others []duty.ValidatorIndex) {
	const hashesPerLookup = 4
	if len(c.clusterIDs) > hashesPerLookup*len(indices) {
		return indices
	}
	ownClusters, registry := make(map[duty.ClusterKey]struct{}, len(c.clusterIDs)), h.Node.GetView().Registry
	for position, id := range c.clusterIDs {
		ownClusters[record.NewClusterKey(id)] = struct{}{}
		if (position+1)%elementsPerYield == 0 {
			h.yieldProcessor(c.origin)
		}
	}
	delete(ownClusters, record.NewClusterKey("")) // That is the key of a validator without a cluster.
	for batch := range slices.Chunk(indices, dutyset.BatchLength) {
		registry.FindClusters(batch, func(index duty.ValidatorIndex, cluster duty.ClusterKey, isConfirmed bool) {
			if _, isOwn := ownClusters[cluster]; !isOwn || !isConfirmed {
				others = append(others, index)
			}
		})
		if len(batch) == dutyset.BatchLength {
			h.yieldProcessor(c.origin)
		}
	}
	return others
}

// waitForForeignValidators returns the names that isOwn refuses. It waits while the first lookup can confirm them.
func waitForForeignValidators[Name any](
	ctx context.Context, h *handler, c *call, names []Name, isOwn func(*View, Name) bool,
) (view View, foreign []Name) {
	foreign = slices.Clone(names)
	view, _ = h.waitForView(ctx, voteTimeout, func(view *View) bool {
		count := 0
		foreign = slices.DeleteFunc(foreign, func(name Name) bool {
			if count++; count%elementsPerYield == 0 {
				h.yieldProcessor(c.origin)
			}
			return isOwn(view, name)
		})
		return len(foreign) == 0 || (view.Spec != nil && !view.Registry.IsLookupPending())
	})
	return view, foreign
}

func (c *call) hasKey(view *View, key duty.PublicKey) bool {
	return !key.IsZero() && c.hasCluster(view.Registry.FindClusterID(duty.Validator{PublicKey: key}))
}

func (c *call) hasUnconfirmedValidator(view *View) bool {
	return slices.ContainsFunc(c.clusterIDs, func(id string) bool {
		hasUnconfirmed, _ := view.Registry.GetClusterLookupState(record.NewClusterKey(id))
		return hasUnconfirmed
	})
}

// fetchPublicKeys omits the indices that the winning branch does not have.
func (h *handler) fetchPublicKeys(
	ctx context.Context, o *origin, indices []duty.ValidatorIndex,
) (map[duty.ValidatorIndex]duty.PublicKey, error) {
	ids := make([]string, len(indices))
	for position, index := range indices {
		ids[position] = fmt.Sprint(index)
	}
	body, _ := json.Marshal(map[string][]string{"ids": ids}) // Strings always encode.
	r, err := h.sendWithFailover(ctx, &call{
		route: route{path: "/eth/v1/beacon/states/head/validators"}, policy: policy{lastRank: rankOnBranch},
		method: http.MethodPost, header: http.Header{"Accept": {jsonType}, "Content-Type": {jsonType}}, body: body,
		origin: o,
	})
	var document struct {
		Data []struct {
			Index     duty.ValidatorIndex
			Validator struct{ Pubkey duty.PublicKey }
		}
	}
	if err != nil || r.statusCode != http.StatusOK || json.Unmarshal(r.body, &document) != nil {
		return nil, newError(http.StatusServiceUnavailable, "the lookup of validator %d has failed", indices[0])
	}
	keys := map[duty.ValidatorIndex]duty.PublicKey{}
	for _, row := range document.Data {
		keys[row.Index] = row.Validator.Pubkey
	}
	return keys, nil
}

// checkKeys refuses a registration or a builder preference of another cluster's validator.
func (h *handler) checkKeys(ctx context.Context, c *call) error {
	keys, err := h.parseSettingKeys(c)
	if err != nil {
		return err
	}
	if _, foreign := waitForForeignValidators(ctx, h, c, keys, c.hasKey); len(foreign) > 0 {
		return newError(http.StatusForbidden, "validator %s is not in the token's clusters", foreign[0])
	}
	return nil
}

func (h *handler) parseSettingKeys(c *call) (keys []duty.PublicKey, err error) {
	path, isRegistration := "proposer_pubkey", c.getResource() == registrationResource
	if isRegistration {
		path = "message.pubkey"
	}
	switch {
	case c.header.Get("Content-Encoding") != "", isSSZ(c.header) && !isRegistration:
		return nil, errScopedMediaType
	case isSSZ(c.header) && len(c.body)%registrationBytes != 0:
		return nil, newError(http.StatusBadRequest, "the body has %d bytes, expected a multiple of %d", len(c.body),
			registrationBytes)
	case isSSZ(c.header):
		keys = make([]duty.PublicKey, 0, len(c.body)/registrationBytes)
		for encoded := range slices.Chunk(c.body, registrationBytes) {
			keys = append(keys, duty.PublicKey(encoded[registrationKeyOffset:]))
			if len(keys)%(8*elementsPerYield) == 0 {
				h.yieldProcessor(c.origin)
			}
		}
		return keys, nil
	}
	c.header.Set("Content-Type", jsonType)
	decoder := jx.DecodeBytes(c.body)
	err = decoder.Arr(func(decoder *jx.Decoder) error {
		keys = append(keys, duty.PublicKey{})
		if len(keys)%elementsPerYield == 0 {
			h.yieldProcessor(c.origin)
		}
		element, err := decoder.Raw()
		return cmp.Or(err, decodeMember(element, &keys[len(keys)-1], path))
	})
	if err != nil || !errors.Is(decoder.Skip(), io.EOF) {
		return nil, newError(http.StatusBadRequest, "expected one JSON array of objects with %s: %.200v", path,
			cmp.Or(err, errors.New("data follows the array")))
	}
	return keys, nil
}
