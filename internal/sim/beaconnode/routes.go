package beaconnode

import "net/http"

// Endpoint names a group of routes in faults and request counts.
type Endpoint string

// The endpoints.
const (
	EndpointGenesis    Endpoint = "genesis"
	EndpointSpec       Endpoint = "spec"
	EndpointSyncing    Endpoint = "syncing"
	EndpointVersion    Endpoint = "version"
	EndpointHeader     Endpoint = "header"
	EndpointValidators Endpoint = "validators"
	EndpointAttester   Endpoint = "attester"
	EndpointProposer   Endpoint = "proposer"
	EndpointSync       Endpoint = "sync"
	EndpointPTC        Endpoint = "ptc"
	EndpointEvents     Endpoint = "events"
)

// ListEndpoints returns every endpoint.
func ListEndpoints() []Endpoint {
	return []Endpoint{
		EndpointGenesis, EndpointSpec, EndpointSyncing, EndpointVersion, EndpointHeader, EndpointValidators,
		EndpointAttester, EndpointProposer, EndpointSync, EndpointPTC, EndpointEvents,
	}
}

func (n *Node) registerBeaconRoutes() {
	n.registerRoute("GET /eth/v1/beacon/genesis", EndpointGenesis, nil, encodeGenesis)
	n.registerRoute("GET /eth/v1/config/spec", EndpointSpec, nil, encodeSpec)
	n.registerRoute("GET /eth/v1/node/syncing", EndpointSyncing, nil, encodeSyncStatus)
	n.registerRoute("GET /eth/v1/node/version", EndpointVersion, nil, encodeVersion)
	n.registerRoute("GET /eth/v1/beacon/headers/head", EndpointHeader, nil, encodeHeader)
	n.registerRoute("GET /eth/v1/beacon/states/head/validators", EndpointValidators, parseLookupQuery, encodeValidators)
	n.registerRoute("POST /eth/v1/beacon/states/head/validators", EndpointValidators, parseLookupBody, encodeValidators)
	n.registerRoute("POST /eth/v1/validator/duties/attester/{epoch}", EndpointAttester, parseDutyRequest, encodeAttesterDuties)
	n.registerRoute("POST /eth/v1/validator/duties/sync/{epoch}", EndpointSync, parseDutyRequest, encodeSyncDuties)
	n.registerRoute("POST /eth/v1/validator/duties/ptc/{epoch}", EndpointPTC, parseDutyRequest, encodePayloadDuties)
	n.registerRoute("GET /eth/v1/validator/duties/proposer/{epoch}", EndpointProposer, parseEpoch, encodeProposerDutiesV1)
	if !n.config.V1Only {
		n.registerRoute("GET /eth/v2/validator/duties/proposer/{epoch}", EndpointProposer, parseEpoch, encodeProposerDutiesV2)
	}
	n.mux.HandleFunc("GET /eth/v1/events", n.newCountingHandler(EndpointEvents, n.serveEvents))
	n.mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		writeError(w, newAPIError(http.StatusNotFound, "no route for %s %.200q", r.Method, r.URL.Path))
	})
}

func (n *Node) registerRoute(pattern string, endpoint Endpoint, parse parseFunc, encode encodeFunc) {
	n.mux.HandleFunc(pattern, n.newCountingHandler(endpoint, func(w http.ResponseWriter, r *http.Request) error {
		return n.serveRequest(w, r, endpoint, parse, encode)
	}))
}

func (n *Node) newCountingHandler(endpoint Endpoint, serve func(http.ResponseWriter, *http.Request) error) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		n.counter.updateSecond(n.clock.getTime(), func(count *RequestCount) { count.Requests[endpoint]++ })
		if err := serve(w, r); err != nil {
			writeError(w, err)
		}
	}
}
