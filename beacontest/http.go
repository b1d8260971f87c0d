package beacontest

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"time"

	"bifrost.internal/dutyd/upstream"
)

const (
	// maxRequestBytes permits a lookup of 1,000,000 public keys.
	maxRequestBytes    = 128 << 20
	oversizedBodyBytes = 1 << 30
)

var padding = bytes.Repeat([]byte{' '}, chunkBytes)

// ServeHTTP serves the Beacon API under /eth and, to loopback peers, the admin API under /admin.
func (n *Node) ServeHTTP(w http.ResponseWriter, r *http.Request) { n.getMux().ServeHTTP(w, r) }

// encodeFunc writes the members of a response's JSON object. It refuses a request only before it writes anything.
type encodeFunc func(*encoder, nodeState) error

// parseFunc reads a request, and returns its number of rows and the function that answers it.
type parseFunc func(*http.Request) (rowCount int, encode encodeFunc, err error)

func (n *Node) buildMux() *http.ServeMux {
	mux := http.NewServeMux()
	addRoute := func(pattern string, endpoint Endpoint, parse parseFunc) {
		mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
			writeError(w, n.serveRequest(w, r, endpoint, parse))
		})
	}
	addStaticRoute := func(path string, endpoint Endpoint, getBody func(nodeState) object) {
		addRoute("GET /eth/v1/"+path, endpoint, func(*http.Request) (int, encodeFunc, error) {
			return 0, func(e *encoder, s nodeState) error { return e.writeMembers(getBody(s)) }, nil
		})
	}
	addStaticRoute("beacon/genesis", EndpointGenesis, buildGenesisBody)
	addStaticRoute("config/spec", EndpointSpec, buildSpecBody)
	addStaticRoute("node/syncing", EndpointSyncing, buildSyncStatusBody)
	addStaticRoute("node/version", EndpointVersion, func(nodeState) object {
		return object{"data": object{"version": "dutysim"}}
	})
	addStaticRoute("beacon/headers/head", EndpointHeader, buildHeadHeaderBody)
	addRoute("GET /eth/v1/beacon/headers/{id}", EndpointHeaderByRoot, parseHeaderRequest)
	addStaticRoute("beacon/headers/genesis", EndpointGenesis, buildGenesisHeaderBody)
	addStaticRoute("beacon/states/head/finality_checkpoints", EndpointFinality, buildCheckpointsBody)
	addRoute("GET /eth/v1/beacon/states/head/validators", EndpointValidators, n.parseLookup)
	addRoute("POST /eth/v1/beacon/states/head/validators", EndpointValidators, n.parseLookup)
	addRoute("POST /eth/v1/beacon/states/{root}/validators", EndpointValidators, n.parseStateLookup)
	addRoute("GET /eth/v1/beacon/states/head/committees", EndpointAttester, n.parseCommitteesRequest)
	for _, endpoint := range []Endpoint{EndpointAttester, EndpointSync, EndpointPTC} {
		addRoute("POST /eth/v1/validator/duties/"+string(endpoint)+"/{epoch}", endpoint,
			n.newDutyParser(dutyRequest{endpoint: endpoint}))
	}
	addRoute("GET /eth/v1/validator/duties/proposer/{epoch}", EndpointProposer,
		n.newDutyParser(dutyRequest{endpoint: EndpointProposer}))
	addRoute("GET /eth/v2/validator/duties/proposer/{epoch}", EndpointProposer,
		n.newDutyParser(dutyRequest{endpoint: EndpointProposer, isV2: true}))
	addBlockRoutes(addRoute)
	mux.HandleFunc("GET /eth/v1/events", func(w http.ResponseWriter, r *http.Request) {
		writeError(w, n.serveEvents(w, r))
	})
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		writeError(w, newStatusError(http.StatusNotFound, "no route for %s %.200q", r.Method, r.URL.Path))
	})
	n.addAdminRoutes(mux)
	return mux
}

func (e *encoder) writeMembers(body object) error {
	data, _ := json.Marshal(body) // Every value is a string, a boolean or an object.
	return e.writeRow(data[1 : len(data)-1])
}

func parseHeaderRequest(r *http.Request) (int, encodeFunc, error) {
	return 0, func(e *encoder, s nodeState) error {
		block, err := s.findBlock(r.PathValue("id"))
		if err != nil {
			return err
		}
		return e.writeMembers(buildHeaderBody(s, block))
	}, nil
}

func (n *Node) serveRequest(w http.ResponseWriter, r *http.Request, endpoint Endpoint, parse parseFunc) error {
	// net/http detects a closed connection only after the body is read, so parsing precedes every wait.
	r.Body = http.MaxBytesReader(w, r.Body, maxRequestBytes)
	rowCount, encode, err := parse(r)
	if err != nil {
		return newStatusError(http.StatusBadRequest, "%v", err)
	}
	c := &client{n, hostClock{node: n}}
	state, err := c.sendRequest(r.Context(), endpoint, rowCount)
	w.Header()["Date"] = nil // Otherwise net/http sends the host's time.
	if state.view != nil && !n.config.OmitsDate {
		w.Header().Set("Date", state.getDate().Format(http.TimeFormat))
	}
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	var stalledBody bytes.Buffer
	e := &encoder{Writer: bufio.NewWriterSize(w, min(chunkBytes, 512*(1+rowCount)))}
	if state.hasFault(FaultStalledBody) {
		e.Reset(&stalledBody)
	}
	for size := 0; state.hasFault(FaultOversizedBody) && size < oversizedBodyBytes && err == nil; size += chunkBytes {
		_, err = w.Write(padding)
	}
	fmt.Fprint(e, "{")
	if err := encode(e, state); errors.Is(err, errNoResponse) {
		return c.waitForCancellation(r.Context())
	} else if err != nil {
		return err
	}
	if !state.hasFault(FaultTruncatedBody) {
		fmt.Fprint(e, "}")
	}
	if err := e.Flush(); err != nil || stalledBody.Len() == 0 {
		return err
	}
	// A failed write means that the client has disconnected, which cancels the request's context.
	_, _ = w.Write(stalledBody.Next(stalledBody.Len() / 2))
	_ = http.NewResponseController(w).Flush()
	return c.waitForCancellation(r.Context())
}

func (n *Node) serveEvents(w http.ResponseWriter, r *http.Request) error {
	var topics []upstream.Topic
	for _, topic := range getQueryList(r, "topics") {
		topics = append(topics, upstream.Topic(topic))
	}
	// A failed write means that the client has disconnected, which cancels the request's context.
	controller, isOpen := http.NewResponseController(w), false
	err := n.NewClient().FollowEvents(r.Context(), topics, func() {
		isOpen = true
		w.Header().Set("Content-Type", "text/event-stream")
		w.Header().Set("Cache-Control", "no-cache")
		_ = controller.Flush()
	}, func(event upstream.Event) {
		data, _ := json.Marshal(buildEventBody(n.GetChain(), event)) // Every value is a string, a boolean or an object.
		_, _ = w.Write([]byte("event: " + string(event.Topic) + "\ndata: " + string(data) + "\n\n"))
		_ = controller.Flush()
	})
	if isOpen {
		return nil
	}
	return err
}

// getQueryList returns the values of a query parameter that is repeated, comma-separated or both.
func getQueryList(r *http.Request, name string) (values []string) {
	for _, value := range r.URL.Query()[name] {
		values = append(values, strings.Split(value, ",")...)
	}
	return values
}

// writeError sends a *upstream.StatusError. Any other error closes the connection without a response.
func writeError(w http.ResponseWriter, err error) {
	if err == nil {
		return
	}
	status, ok := errors.AsType[*upstream.StatusError](err)
	if !ok {
		panic(http.ErrAbortHandler)
	}
	if status.RetryAfter > 0 {
		w.Header().Set("Retry-After", strconv.Itoa(int(status.RetryAfter/time.Second)))
	}
	writeJSON(w, status.StatusCode, object{"code": status.StatusCode, "message": status.Message})
}

func writeJSON(w http.ResponseWriter, statusCode int, value any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(statusCode)
	_ = json.NewEncoder(w).Encode(value) // It fails only if the client has disconnected.
}
