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
	view, foreign := waitForForeignValidators(ctx, h, indices, c.hasValidator)
	if len(foreign) > 0 && len(foreign) <= maxLookupCount && c.hasUnconfirmedValidator(&view) {
		// A client can learn the index of a new deposit before the scheduler's next lookup.
		keys, err := h.fetchPublicKeys(ctx, foreign)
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

// waitForForeignValidators returns the names that isOwn refuses. It waits while the first lookup can confirm them.
func waitForForeignValidators[Name any](
	ctx context.Context, h *handler, names []Name, isOwn func(*View, Name) bool,
) (view View, foreign []Name) {
	foreign = slices.Clone(names)
	view, _ = h.waitForView(ctx, voteTimeout, func(view *View) bool {
		count := 0
		foreign = slices.DeleteFunc(foreign, func(name Name) bool {
			if count++; count%elementsPerYield == 0 {
				h.work.YieldProcessor()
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
	ctx context.Context, indices []duty.ValidatorIndex,
) (map[duty.ValidatorIndex]duty.PublicKey, error) {
	ids := make([]string, len(indices))
	for position, index := range indices {
		ids[position] = fmt.Sprint(index)
	}
	body, _ := json.Marshal(map[string][]string{"ids": ids}) // Strings always encode.
	r, err := h.sendWithFailover(ctx, &call{
		route: route{path: "/eth/v1/beacon/states/head/validators"}, policy: policy{lastRank: rankOnBranch},
		method: http.MethodPost, header: http.Header{"Accept": {jsonType}, "Content-Type": {jsonType}}, body: body,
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
	if _, foreign := waitForForeignValidators(ctx, h, keys, c.hasKey); len(foreign) > 0 {
		return newError(http.StatusForbidden, "validator %s is not in the token's clusters", foreign[0])
	}
	return nil
}

func (h *handler) parseSettingKeys(c *call) (keys []duty.PublicKey, err error) {
	path, isRegistration := "proposer_pubkey", c.getResource() == "validator/register_validator"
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
		for encoded := range slices.Chunk(c.body, registrationBytes) {
			keys = append(keys, duty.PublicKey(encoded[registrationKeyOffset:]))
		}
		return keys, nil
	}
	c.header.Set("Content-Type", jsonType)
	decoder := jx.DecodeBytes(c.body)
	err = decoder.Arr(func(decoder *jx.Decoder) error {
		keys = append(keys, duty.PublicKey{})
		if len(keys)%elementsPerYield == 0 {
			h.work.YieldProcessor()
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
