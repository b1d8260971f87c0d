package beaconapi

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"sync"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/beaconhttp"
)

// connectionPool identifies connections to an upstream that no other kind of request can occupy.
type connectionPool struct {
	name           string
	maxConnections int
}

var (
	// The pools bound the clients' requests that can queue at an upstream ahead of the scheduler's. One flow gets two
	// thirds of each, so a client can ask for the data of all 64 committees at once.
	readPool        = connectionPool{"reads", 64}
	dataPool        = connectionPool{"data to sign", 96}
	blockPool       = connectionPool{"blocks", 16}
	publicationPool = connectionPool{"publications", 96}
	streamPool      = connectionPool{"streams", maxFeedCount}
)

const (
	// maxLinkConnections is the sum of one upstream's pools, including the six of settings.
	maxLinkConnections = 464
	// All links together can use an eighth of the file descriptors. See descriptorsPerConnection.
	descriptorsPerLinkConnection = 8
)

// scaleConnectionLimit lowers the limit of a pool in proportion, if the open file limit does not suffice for all.
func (h *handler) scaleConnectionLimit(limit int) int {
	required := uint64(maxLinkConnections * max(len(h.Node.GetView().Upstreams), 1))
	available := min(h.fileLimit/descriptorsPerLinkConnection, required)
	return max(int(uint64(limit)*available/required), 2)
}

// poolState holds the connections of one pool to one upstream.
type poolState struct {
	// permits has one for each connection. A stream needs none, because addSubscriber bounds those.
	permits   *permitPool
	transport http.RoundTripper
	// closeIdleConnections does nothing if transport is Options.Transport itself.
	closeIdleConnections func()
}

// link is the handler's state of one upstream. It is safe for concurrent use.
type link struct {
	mutex sync.Mutex
	pools map[connectionPool]*poolState
	// unansweredResources holds each resource whose last request was abandoned by its client before the answer.
	unansweredResources map[string]bool
	// builtSlots holds the recent slots for which a client has received a block of this upstream.
	builtSlots []duty.Slot
}

// linkTable has a link for each upstream. Upstreams with one host and port share no connection.
type linkTable struct {
	mutex sync.Mutex
	links map[*beaconhttp.Client]*link
}

// getLink also deletes the links of the upstreams that a reload has removed, whenever it creates one.
func (h *handler) getLink(client *beaconhttp.Client) *link {
	h.links.mutex.Lock()
	defer h.links.mutex.Unlock()
	if h.links.links[client] == nil {
		view := h.Node.GetView()
		maps.DeleteFunc(h.links.links, func(other *beaconhttp.Client, _ *link) bool {
			return view.findUpstream(other) == nil
		})
		h.links.links[client] = &link{
			pools: map[connectionPool]*poolState{}, unansweredResources: map[string]bool{},
		}
	}
	return h.links.links[client]
}

func (h *handler) getPoolState(client *beaconhttp.Client, pool connectionPool) *poolState {
	l := h.getLink(client)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.pools[pool] != nil {
		return l.pools[pool]
	}
	limit := pool.maxConnections
	if pool != streamPool {
		limit = h.scaleConnectionLimit(limit)
	}
	state := &poolState{permits: newPermitPool(limit), transport: h.Transport, closeIdleConnections: func() {}}
	defaults := beaconhttp.NewHTTPClient().Transport.(*http.Transport)
	if template, canClone := cmp.Or[http.RoundTripper](h.Transport, defaults).(*http.Transport); canClone {
		transport := template.Clone()
		// The clone of a transport that has enabled HTTP/2 by default offers that protocol, but would not speak it.
		transport.ForceAttemptHTTP2 = template.ForceAttemptHTTP2 || template.TLSNextProto["h2"] != nil
		transport.MaxConnsPerHost = limit
		transport.MaxIdleConnsPerHost = limit
		transport.IdleConnTimeout = cmp.Or(transport.IdleConnTimeout, defaults.IdleConnTimeout)
		state.transport = transport
		state.closeIdleConnections = transport.CloseIdleConnections
	}
	l.pools[pool] = state
	return state
}

func (t *linkTable) closeIdleConnections() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, l := range t.links {
		l.mutex.Lock()
		for _, pool := range l.pools {
			pool.closeIdleConnections()
		}
		l.mutex.Unlock()
	}
}

func (l *link) setUnanswered(resource string, isUnanswered bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.unansweredResources[resource] = isUnanswered
}

func (l *link) isUnanswered(resource string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.unansweredResources[resource]
}

// recordBlock keeps only the slots next to currentSlot.
func (l *link) recordBlock(slot, currentSlot duty.Slot) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !slices.Contains(l.builtSlots, slot) {
		l.builtSlots = append(l.builtSlots, slot)
	}
	l.builtSlots = slices.DeleteFunc(l.builtSlots, func(built duty.Slot) bool {
		return built > currentSlot+1 || built+1 < currentSlot
	})
}

func (l *link) hasBuiltBlock(slot duty.Slot) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return slices.Contains(l.builtSlots, slot)
}
