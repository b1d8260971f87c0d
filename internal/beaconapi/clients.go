package beaconapi

import (
	"maps"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
)

const (
	// clientIdleSlots is how long a client without an event stream counts after its last validator request.
	clientIdleSlots = 2
	// clientLearningEpochs is how long a new process assumes that a client serves every cluster. The client has fetched
	// the duties of up to two epochs from the previous process.
	clientLearningEpochs = 2
	// maxClientCount bounds the table, at the number of connections that the daemon accepts.
	maxClientCount = 4096
	// maxUnlistedCount bounds the requested validators that the table keeps for a handover, at about 25 MiB.
	maxUnlistedCount = 500_000
)

// ClientTable describes the validator clients as subscribers, so that "dutyd quorum" counts them as signers. The
// Beacon API has no client identity, so the clients of one IP address share an entry. It is safe for concurrent use.
type ClientTable struct {
	createdAt time.Time
	mutex     sync.Mutex
	byHost    map[string]*clientActivity
	// unlisted holds the last epoch for which a client has requested the attester duty of a validator that the node does
	// not list, and so has no cluster ID. unlistedEpoch is the epoch of its last pruning.
	unlisted      map[unlistedRequest]duty.Epoch
	unlistedEpoch duty.Epoch
}

type unlistedRequest struct {
	client *clientActivity
	index  duty.ValidatorIndex
}

type clientActivity struct {
	openRequestCount int
	lastRequestAt    time.Time
	// lastEpochs holds, by cluster ID, the last epoch for which the client has requested a validator's attester duty.
	lastEpochs map[string]duty.Epoch
	// filter is nil, or lists the clusters of lastEpochs that were current in filterEpoch.
	filter      *duty.SubscriberFilter
	filterEpoch duty.Epoch
}

// NewClientTable returns an empty table.
func NewClientTable() *ClientTable {
	return &ClientTable{
		createdAt: time.Now(),
		byHost:    map[string]*clientActivity{},
		unlisted:  map[unlistedRequest]duty.Epoch{},
	}
}

func getHost(request *http.Request) string {
	host, _, _ := net.SplitHostPort(request.RemoteAddr) // The clients of a listener without addresses share "".
	return host
}

// trackRequest ignores the routes that a monitor uses too. The caller must call the result when the request ends.
func (t *ClientTable) trackRequest(request *http.Request, target route) (endRequest func()) {
	if resource := target.getResource(); resource != "events" && !strings.HasPrefix(resource, "validator/") {
		return func() {}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	host := getHost(request)
	client := t.byHost[host]
	if client == nil {
		client = &clientActivity{lastEpochs: map[string]duty.Epoch{}}
		if len(t.byHost) < maxClientCount {
			t.byHost[host] = client
		}
	}
	client.openRequestCount++
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		client.openRequestCount--
		client.lastRequestAt = time.Now()
	}
}

// recordAttesters takes up to 300 ns per index. For a batch or more, it follows the response, at a lower priority.
func (h *handler) recordAttesters(request *http.Request, query *dutyQuery) {
	view, host := h.Node.GetView(), getHost(request)
	if query.dutyType != duty.Attester || query.epoch > view.GetEpoch()+1 {
		return
	}
	registry, seen := view.Registry, map[duty.ClusterKey]struct{}{}
	if len(query.indices) < dutyset.BatchLength {
		h.Clients.addClusters(host, registry.AppendClusterIDs(nil, query.indices, seen), query.epoch)
		h.Clients.addUnlisted(host, registry, query.indices, query.epoch)
		return
	}
	go func() {
		var ids []string
		for batch := range slices.Chunk(query.indices, dutyset.BatchLength) {
			h.work.RunTask(func() {
				ids = registry.AppendClusterIDs(ids[:0], batch, seen)
				h.Clients.addClusters(host, ids, query.epoch)
				h.Clients.addUnlisted(host, registry, batch, query.epoch)
			})
		}
	}()
}

func (t *ClientTable) addClusters(host string, ids []string, epoch duty.Epoch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	client := t.byHost[host]
	if client == nil {
		return
	}
	for _, id := range ids {
		client.addCluster(id, epoch)
	}
}

func (c *clientActivity) addCluster(id string, epoch duty.Epoch) {
	last, isKnown := c.lastEpochs[id]
	if !isKnown {
		c.filter = nil
		id = strings.Clone(id) // A substring would retain the IDs of a replaced list.
	}
	if !isKnown || epoch > last {
		c.lastEpochs[id] = epoch
	}
}

func (t *ClientTable) addUnlisted(
	host string, registry *dutyset.Registry, indices []duty.ValidatorIndex, epoch duty.Epoch,
) {
	indices = slices.DeleteFunc(slices.Clone(indices), func(index duty.ValidatorIndex) bool {
		_, isListed := registry.FindCluster(index)
		return isListed
	})
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if epoch > t.unlistedEpoch { // A request is for the next epoch at the latest.
		t.unlistedEpoch = epoch
		maps.DeleteFunc(t.unlisted, func(_ unlistedRequest, last duty.Epoch) bool { return last+1 < epoch })
	}
	client := t.byHost[host]
	for _, index := range indices {
		if request := (unlistedRequest{client, index}); client != nil && len(t.unlisted) < maxUnlistedCount {
			t.unlisted[request] = max(t.unlisted[request], epoch)
		}
	}
}

// AssignClusters counts the earlier requests for validators, which a handover is about to add, for their clusters.
func (t *ClientTable) AssignClusters(validators []duty.ValidatorStatus) {
	clusterIDs := make(map[duty.ValidatorIndex]string, len(validators))
	for _, validator := range validators {
		if validator.Index != nil {
			clusterIDs[*validator.Index] = validator.Cluster
		}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for request, epoch := range t.unlisted {
		if id, isAdded := clusterIDs[request.index]; isAdded {
			request.client.addCluster(id, epoch)
		}
	}
}

// ListSubscribers returns an entry for each active client that has requested attester duties of status.Epoch or later.
func (t *ClientTable) ListSubscribers(status *duty.NodeStatus) (subscribers []duty.SubscriberStatus) {
	if status.Chain == nil {
		return nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	slotDuration := status.Chain.SlotDuration
	learningTime := clientLearningEpochs * time.Duration(status.Chain.SlotsPerEpoch) * slotDuration
	for _, host := range slices.Sorted(maps.Keys(t.byHost)) {
		client := t.byHost[host]
		filter := client.getFilter(status.Epoch)
		isActive := client.openRequestCount > 0 || time.Since(client.lastRequestAt) < clientIdleSlots*slotDuration
		subscriber := duty.SubscriberStatus{Name: "Beacon API client " + host, Slot: status.Slot}
		switch {
		case !isActive && len(filter.Clusters) == 0:
			delete(t.byHost, host)
		case isActive && time.Since(t.createdAt) < learningTime:
			subscribers = append(subscribers, subscriber)
		case isActive && len(filter.Clusters) > 0:
			subscriber.Filter = filter
			subscribers = append(subscribers, subscriber)
		}
	}
	return subscribers
}

func (c *clientActivity) getFilter(epoch duty.Epoch) *duty.SubscriberFilter {
	if c.filter == nil || c.filterEpoch != epoch {
		maps.DeleteFunc(c.lastEpochs, func(_ string, last duty.Epoch) bool { return last < epoch })
		c.filter = &duty.SubscriberFilter{Clusters: slices.Sorted(maps.Keys(c.lastEpochs))}
		c.filterEpoch = epoch
	}
	return c.filter
}
