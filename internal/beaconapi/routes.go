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

// policy says how a request is forwarded. Each one can be sent again, because a request of the Beacon API
// either reads, or submits a signed message or a setting whose repetition has no effect.
type policy struct {
	// lastRank is the worst rank of an upstream that gets the request. Signed messages do not wait for the vote.
	lastRank upstreamRank
	// isMerged lets concurrent identical requests share one response, which must fit into maxMergedBytes.
	isMerged bool
	// isBroadcast sends the request to every upstream, because each needs it before it can take over.
	isBroadcast bool
	// isProduction is true for a request that makes an upstream build a block. That upstream keeps the payload and the
	// blobs, so it comes first for the requests with followsProduction.
	isProduction, followsProduction bool
}

func (r *route) getPolicy(method string) policy {
	switch r.getResource() {
	case "beacon/genesis", "config/spec", "node/syncing":
		return policy{lastRank: rankSameChain, isMerged: true}
	case "beacon/headers", "validator/duties":
		return policy{lastRank: rankOnBranch, isMerged: true}
	case "beacon/states":
		return policy{lastRank: rankOnBranch, isMerged: strings.HasSuffix(r.path, "/finality_checkpoints")}
	case "validator/prepare_beacon_proposer", "validator/register_validator", "validator/proposer_preferences",
		"validator/beacon_committee_subscriptions", "validator/sync_committee_subscriptions":
		return policy{lastRank: rankSameChain, isBroadcast: true}
	case "validator/blocks", "validator/blinded_blocks":
		return policy{lastRank: rankOnBranch, isProduction: true}
	case "validator/execution_payload_envelopes":
		return policy{lastRank: rankSameChain, followsProduction: true}
	case "beacon/blocks", "beacon/blinded_blocks", "beacon/execution_payload_envelopes":
		if method == http.MethodPost {
			return policy{lastRank: rankSameChain, followsProduction: true}
		}
	case "beacon/pool", "validator/aggregate_and_proofs", "validator/contribution_and_proofs":
		if method == http.MethodPost {
			return policy{lastRank: rankSameChain}
		}
	}
	if r.segments[1] == "config" || r.segments[1] == "node" {
		return policy{lastRank: rankSameChain}
	}
	return policy{lastRank: rankOnBranch}
}
