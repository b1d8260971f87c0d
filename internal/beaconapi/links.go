package beaconapi

import (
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
	// readPool bounds the clients' requests that can queue at an upstream ahead of the scheduler's.
	readPool        = connectionPool{"reads", 64}
	publicationPool = connectionPool{"publications", 64}
	streamPool      = connectionPool{"streams", maxFeedCount}
)

const (
	// maxLinkConnections is the sum of one upstream's pools, including the six of settings.
	maxLinkConnections = 256
	// All links together can use an eighth of the file descriptors. See descriptorsPerConnection.
	descriptorsPerLinkConnection = 8
)

// scaleConnectionLimit lowers the limit of a pool in proportion, if the open file limit does not suffice for all.
func (h *handler) scaleConnectionLimit(limit int) int {
	required := uint64(maxLinkConnections * max(len(h.Node.GetView().Upstreams), 1))
	available := min(h.fileLimit/descriptorsPerLinkConnection, required)
	return max(int(uint64(limit)*available/required), 2)
}

// link is the handler's state of one upstream. It is safe for concurrent use.
type link struct {
	mutex      sync.Mutex
	transports map[connectionPool]*http.Transport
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
			transports: map[connectionPool]*http.Transport{}, unansweredResources: map[string]bool{},
		}
	}
	return h.links.links[client]
}

func (h *handler) getTransport(client *beaconhttp.Client, pool connectionPool) http.RoundTripper {
	if h.Transport != nil {
		return h.Transport
	}
	l := h.getLink(client)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.transports[pool] == nil {
		transport := beaconhttp.NewHTTPClient().Transport.(*http.Transport)
		transport.MaxConnsPerHost = pool.maxConnections
		if pool != streamPool { // addSubscriber bounds the streams.
			transport.MaxConnsPerHost = h.scaleConnectionLimit(pool.maxConnections)
		}
		transport.MaxIdleConnsPerHost = transport.MaxConnsPerHost
		l.transports[pool] = transport
	}
	return l.transports[pool]
}

func (t *linkTable) closeIdleConnections() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, l := range t.links {
		l.mutex.Lock()
		for _, transport := range l.transports {
			transport.CloseIdleConnections()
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
