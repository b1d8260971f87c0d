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
	"bifrost.internal/dutyd/internal/record"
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
	// maxBackgroundRecordings bounds the lists of indices that outlive their requests.
	maxBackgroundRecordings = 2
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
	// lastEpochs holds, by cluster, the last epoch for which the client has requested a validator's attester duty.
	lastEpochs map[duty.ClusterKey]duty.Epoch
	// clusterIDs has the keys of lastEpochs.
	clusterIDs map[duty.ClusterKey]string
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
	if resource := target.getResource(); resource != eventsResource && !strings.HasPrefix(resource, "validator/") {
		return func() {}
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	host := getHost(request)
	client := t.byHost[host]
	if client == nil {
		client = &clientActivity{lastEpochs: map[duty.ClusterKey]duty.Epoch{}, clusterIDs: map[duty.ClusterKey]string{}}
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

// recordAttesters takes up to 150 ns per index. For a batch or more, it runs beside the client's next request, unless
// maxBackgroundRecordings others do.
func (h *handler) recordAttesters(request *http.Request, o *origin, query *dutyQuery) {
	view, host := h.Node.GetView(), getHost(request)
	if query.dutyType != duty.Attester || query.epoch > view.GetEpoch()+1 {
		return
	}
	if len(query.indices) < dutyset.BatchLength {
		h.Clients.addAttesters(host, view.Registry, query.indices, query.epoch)
		return
	}
	addBatches := func() {
		for batch := range slices.Chunk(query.indices, dutyset.BatchLength) {
			h.recordWork.RunFlowTask(o.flow, func() { h.Clients.addAttesters(host, view.Registry, batch, query.epoch) })
		}
	}
	if !h.recordings.TryGo(func() error { addBatches(); return nil }) {
		addBatches()
	}
}

func (t *ClientTable) addAttesters(
	host string, registry *dutyset.Registry, batch []duty.ValidatorIndex, epoch duty.Epoch,
) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	client := t.byHost[host]
	if client == nil {
		return
	}
	if epoch > t.unlistedEpoch { // A request is for the next epoch at the latest.
		t.unlistedEpoch = epoch
		maps.DeleteFunc(t.unlisted, func(_ unlistedRequest, last duty.Epoch) bool { return last+1 < epoch })
	}
	getID := registry.GetClusterID
	registry.FindClusters(batch, func(index duty.ValidatorIndex, cluster duty.ClusterKey, isListed bool) {
		if isListed {
			client.addCluster(cluster, epoch, getID)
		} else if request := (unlistedRequest{client, index}); len(t.unlisted) < maxUnlistedCount {
			t.unlisted[request] = max(t.unlisted[request], epoch)
		}
	})
}

// addCluster calls getID only for a new cluster, because finding an ID costs several cache misses.
func (c *clientActivity) addCluster(key duty.ClusterKey, epoch duty.Epoch, getID func(duty.ClusterKey) string) {
	last, isKnown := c.lastEpochs[key]
	if !isKnown {
		c.filter = nil
		c.clusterIDs[key] = strings.Clone(getID(key)) // A substring would retain the IDs of a replaced list.
	}
	if !isKnown || epoch > last {
		c.lastEpochs[key] = epoch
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
			request.client.addCluster(record.NewClusterKey(id), epoch, func(duty.ClusterKey) string { return id })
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
		for key, last := range c.lastEpochs {
			if last < epoch {
				delete(c.lastEpochs, key)
				delete(c.clusterIDs, key)
			}
		}
		c.filter = &duty.SubscriberFilter{Clusters: slices.Sorted(maps.Values(c.clusterIDs))}
		c.filterEpoch = epoch
	}
	return c.filter
}
