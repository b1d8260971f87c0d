package beaconapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"

	"github.com/go-faster/jx"

	"bifrost.internal/dutyd/duty"
)

// scopeRule says what a client that is limited to some clusters can do on a resource.
type scopeRule int

const (
	// A resource that scopeRules lacks has the zero rule, and is refused.
	_ scopeRule = iota
	// ruleOpen is for data that every beacon node has, and for messages whose signature it verifies.
	ruleOpen
	// ruleOwnDuties is for the routes of dutyEndpoints, where serveDuties checks the indices.
	ruleOwnDuties
	// ruleOwnValidators is for unsigned settings, such as a fee recipient, in a list of objects with a validator_index.
	ruleOwnValidators
	// ruleOwnKeys is for settings that name a public key, and whose signature a beacon node leaves to the builder.
	ruleOwnKeys
	// ruleOwnProposal is for what is built with the settings of the proposer of the slot in the path.
	ruleOwnProposal
)

var scopeRules = map[string]scopeRule{
	"config/spec": ruleOpen, "config/fork_schedule": ruleOpen, "config/deposit_contract": ruleOpen,
	"node/syncing": ruleOpen, "node/version": ruleOpen, "node/health": ruleOpen, "node/peer_count": ruleOpen,
	"beacon/genesis": ruleOpen, "beacon/states": ruleOpen, "beacon/headers": ruleOpen, "beacon/pool": ruleOpen,
	"beacon/blocks": ruleOpen, "beacon/blinded_blocks": ruleOpen, "beacon/execution_payload_envelopes": ruleOpen,
	"beacon/execution_payload_bids": ruleOpen,

	"validator/attestation_data": ruleOpen, "validator/payload_attestation_data": ruleOpen,
	"validator/aggregate_attestation": ruleOpen, "validator/aggregate_and_proofs": ruleOpen,
	"validator/sync_committee_contribution": ruleOpen, "validator/contribution_and_proofs": ruleOpen,
	"validator/proposer_preferences": ruleOpen, "validator/liveness": ruleOpen,

	"validator/duties": ruleOwnDuties,

	"validator/prepare_beacon_proposer":        ruleOwnValidators,
	"validator/beacon_committee_subscriptions": ruleOwnValidators,
	"validator/sync_committee_subscriptions":   ruleOwnValidators,

	registrationResource: ruleOwnKeys, "validator/builder_preferences": ruleOwnKeys,

	"validator/blocks":                      ruleOwnProposal,
	"validator/blinded_blocks":              ruleOwnProposal,
	"validator/execution_payload_envelopes": ruleOwnProposal,
}

// openTopics holds the topics that describe only the chain. Others, such as payload_attributes or single_attestation,
// show which validators use the beacon node.
var openTopics = []string{
	"head", "head_v2", "block", "block_gossip", "chain_reorg", "finalized_checkpoint",
	"execution_payload", "execution_payload_available", "execution_payload_gossip", "fast_confirmation",
	"attester_slashing", "proposer_slashing",
}

var errScopedMediaType = newError(http.StatusUnsupportedMediaType, "a token with clusters must send uncompressed %s",
	jsonType)

// checkScope returns an error for a call that concerns other clusters than c.clusterIDs.
func (h *handler) checkScope(ctx context.Context, c *call) error {
	if len(c.clusterIDs) == 0 {
		return nil
	}
	_, isDutyRoute := findDutyEndpoint(c)
	switch rule := scopeRules[c.getResource()]; {
	case rule == ruleOpen, rule == ruleOwnDuties && isDutyRoute:
		return nil
	case rule == ruleOwnValidators:
		indices, err := h.parseSettingIndices(c)
		if err != nil {
			return err
		}
		return h.checkIndices(ctx, c, indices)
	case rule == ruleOwnKeys:
		return h.checkKeys(ctx, c)
	case rule == ruleOwnProposal && len(c.segments) > 3:
		return h.checkProposal(c)
	}
	return newError(http.StatusForbidden, "path %.200q needs a token without clusters", c.path)
}

func (c *call) hasValidator(view *View, index duty.ValidatorIndex) bool {
	return len(c.clusterIDs) == 0 || c.hasCluster(view.Registry.FindClusterID(duty.Validator{Index: index}))
}

func (c *call) hasCluster(id string) bool {
	_, found := slices.BinarySearch(c.clusterIDs, id)
	return found && id != ""
}

// parseSettingIndices returns every index that an upstream could read from the body, whatever the spelling of its key.
func (h *handler) parseSettingIndices(c *call) (indices []duty.ValidatorIndex, err error) {
	if isSSZ(c.header) || c.header.Get("Content-Encoding") != "" {
		return nil, errScopedMediaType
	}
	c.header.Set("Content-Type", jsonType)
	decodeIndex := func(decoder *jx.Decoder, key []byte) error {
		if !isKeyOf(key, "validator_index") {
			return decoder.Skip()
		}
		indices = append(indices, 0)
		if len(indices)%elementsPerYield == 0 {
			h.yieldProcessor(c.origin)
		}
		return decodeInteger(decoder, &indices[len(indices)-1])
	}
	decoder := jx.DecodeBytes(c.body)
	err = decoder.Arr(func(decoder *jx.Decoder) error {
		count := len(indices)
		if err := decoder.ObjBytes(decodeIndex); err != nil || len(indices) > count {
			return err
		}
		return errors.New("an element has no validator_index")
	})
	if err != nil || !errors.Is(decoder.Skip(), io.EOF) {
		return nil, newError(http.StatusBadRequest, "expected one JSON array of objects with a validator_index: %.200v",
			cmp.Or(err, errors.New("data follows the array")))
	}
	return indices, nil
}

// checkAccessAgain returns the present clusters of the token of request, which a reload can change during a wait.
func (h *handler) checkAccessAgain(request *http.Request) (clusterIDs []string, err error) {
	clusterIDs, statusCode, err := h.CheckAccess(request)
	if err != nil {
		return nil, newError(statusCode, "%v", err)
	}
	return clusterIDs, nil
}

func checkTopics(clusterIDs, topics []string) error {
	for _, topic := range topics {
		if len(clusterIDs) > 0 && !slices.Contains(openTopics, topic) {
			return newError(http.StatusForbidden, "topic %s needs a token without clusters", topic)
		}
	}
	return nil
}

// isNarrowed reports whether current lacks a cluster of previous. Both are sorted, and an empty list has all clusters.
func isNarrowed(previous, current []string) bool {
	isLost := func(id string) bool {
		_, found := slices.BinarySearch(current, id)
		return !found
	}
	return len(current) > 0 && (len(previous) == 0 || slices.ContainsFunc(previous, isLost))
}
