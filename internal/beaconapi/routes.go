package beaconapi

import (
	"net/http"
	"net/url"
	"regexp"
	"strings"
)

const maxTargetBytes = 32 << 10

// pathPattern permits no dot, escape or empty segment, so that no upstream's normalization can lead to another route.
var pathPattern = regexp.MustCompile(`^/eth/v[0-9]{1,3}(/[0-9A-Za-z_-]+)+$`)

// route is a validated path and query.
type route struct {
	path string
	// segments holds the parts of path after /eth/, in lower case, because some servers ignore case.
	segments []string
	query    url.Values
}

func parseRoute(request *http.Request) (route, error) {
	path := strings.TrimSuffix(request.URL.EscapedPath(), "/")
	if length := len(path) + len(request.URL.RawQuery); length > maxTargetBytes {
		return route{}, newError(http.StatusRequestURITooLong, "path and query have %d bytes, the limit is %d",
			length, maxTargetBytes)
	}
	if !pathPattern.MatchString(path) {
		return route{}, newError(http.StatusNotFound, "path is %.200q, expected /eth/vN/ and a route",
			request.URL.EscapedPath())
	}
	if request.Method != http.MethodGet && request.Method != http.MethodPost {
		return route{}, newError(http.StatusMethodNotAllowed, "method is %.20q, expected GET or POST", request.Method)
	}
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return route{}, newError(http.StatusBadRequest, "query: %.200v", err)
	}
	return route{path, strings.Split(strings.ToLower(path), "/")[2:], query}, nil
}

// getResource returns the one or two segments after the version, such as "validator/duties".
func (r *route) getResource() string { return strings.Join(r.segments[1:min(len(r.segments), 3)], "/") }

// routeClass selects the rule by which a request is forwarded. Each request can be sent again, because it either reads,
// or submits a signed message or a setting whose repetition has no effect.
type routeClass int

const (
	classRead        routeClass = iota // Data to sign, and any other answer that depends on the upstream. See read.
	classPublication                   // A signed message. See sendPublication.
	classSetting                       // State that each upstream needs before it can take over. See sendSetting.
)

// policy says how a request is forwarded.
type policy struct {
	class routeClass
	// lastRank is the worst rank of an upstream that gets the request. Signed messages do not wait for the vote.
	lastRank upstreamRank
	// isMerged lets concurrent identical requests share one response, which must fit into maxMergedBytes.
	isMerged bool
	// isUrgent is true if a client's timeout can be shorter than the hedge delay.
	isUrgent bool
	// isSelfVerifying is true if a success is right whichever upstream has sent it.
	isSelfVerifying bool
	// needsVotedSpec excludes the upstreams whose spec has lost the vote.
	needsVotedSpec bool
	// isProduction is true for a request that makes an upstream build a block. That upstream keeps the payload and the
	// blobs, so it comes first for the requests with followsProduction.
	isProduction, followsProduction bool
}

func (r *route) getPolicy(method string) policy {
	resource := r.getResource()
	if p, isSubmission := submissionPolicies[resource]; isSubmission && method == http.MethodPost {
		return p
	}
	switch resource {
	case "beacon/genesis":
		return policy{lastRank: rankSameChain, isMerged: true, isSelfVerifying: true}
	case "config/spec", "config/fork_schedule":
		return policy{lastRank: rankSameChain, isMerged: true, isSelfVerifying: true, needsVotedSpec: true}
	case "node/syncing":
		return policy{lastRank: rankSameChain, isMerged: true, isUrgent: true}
	case "validator/duties": // fetchDuties checks the dependent root.
		return policy{lastRank: rankOnBranch, isMerged: true, isSelfVerifying: true}
	case "beacon/headers":
		return policy{lastRank: rankOnBranch, isMerged: true, isUrgent: true}
	case "beacon/states":
		return policy{lastRank: rankOnBranch, isMerged: strings.HasSuffix(r.path, "/finality_checkpoints")}
	case "validator/attestation_data", "validator/payload_attestation_data", "validator/aggregate_attestation",
		"validator/sync_committee_contribution":
		return policy{lastRank: rankOtherHead, isUrgent: true}
	case "beacon/blocks":
		if strings.HasSuffix(r.path, "/head/root") { // A sync committee message signs it.
			return policy{lastRank: rankOtherHead, isUrgent: true}
		}
		return policy{lastRank: rankOnBranch, isUrgent: strings.HasSuffix(r.path, "/root")}
	case "validator/blocks", "validator/blinded_blocks":
		return policy{lastRank: rankOtherHead, isProduction: true}
	case "validator/execution_payload_envelopes": // The path names the block's root.
		return policy{lastRank: rankSameChain, isSelfVerifying: true, followsProduction: true}
	}
	if r.segments[1] == "config" || r.segments[1] == "node" {
		return policy{lastRank: rankSameChain}
	}
	return policy{lastRank: rankOnBranch}
}

var (
	messagePolicy = policy{class: classPublication, lastRank: rankSameChain}
	blockPolicy   = policy{class: classPublication, lastRank: rankSameChain, followsProduction: true}
	settingPolicy = policy{class: classSetting, lastRank: rankSameChain}
)

// submissionPolicies has the resources whose POST is no read.
var submissionPolicies = map[string]policy{
	"beacon/blocks":                      blockPolicy,
	"beacon/blinded_blocks":              blockPolicy,
	"beacon/execution_payload_envelopes": blockPolicy,

	"beacon/pool":                       messagePolicy,
	"beacon/execution_payload_bids":     messagePolicy,
	"validator/aggregate_and_proofs":    messagePolicy,
	"validator/contribution_and_proofs": messagePolicy,

	"validator/prepare_beacon_proposer":        settingPolicy,
	registrationResource:                       settingPolicy,
	"validator/proposer_preferences":           settingPolicy,
	"validator/builder_preferences":            settingPolicy,
	"validator/beacon_committee_subscriptions": settingPolicy,
	"validator/sync_committee_subscriptions":   settingPolicy,
}

// isSigning reports whether a duty waits for the request.
func (p policy) isSigning() bool {
	return p.class == classPublication || p.isUrgent || p.isProduction || p.followsProduction
}

func (c *call) getConnectionPool() connectionPool {
	switch {
	case c.class == classSetting:
		return connectionPool{c.getResource(), maxSettingConnections}
	case c.isProduction, c.followsProduction:
		return blockPool
	case c.class == classPublication:
		return publicationPool
	case c.isUrgent:
		return dataPool
	}
	return readPool
}
