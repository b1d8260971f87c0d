// Package inspect derives the reports of "dutyd quorum" from the HTTP API. It only reads.
package inspect

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/capacity"
)

// transferTimeout bounds the reading of a node's validators, and of its events. A list of 400,000 has about 70 MiB.
const transferTimeout = 30 * time.Second

// Target is one operator's API.
type Target struct {
	URL    string
	Client *client.Client
}

// QuorumOptions configures FetchQuorum.
type QuorumOptions struct {
	// Threshold is the number of operators that must fire a duty.
	Threshold int
	// Clusters restricts the report to these clusters, unless it is empty.
	Clusters []string
	// SlotCount is the number of past slots whose duties are checked.
	SlotCount uint64
	// Timeout is the time in which a node that is up sends its status.
	Timeout time.Duration
	// RoundTripTimeout is zero, or ends the wait for a node's first status once one round trip of that request has
	// taken this long. The node is then unknown instead of down.
	RoundTripTimeout time.Duration
	// IsStopping can be nil. An operator for which it is true counts in no margin. It is called concurrently.
	IsStopping func(url string, status *duty.NodeStatus) bool

	omitsShortfalls bool
}

// Quorum is the state of the clusters that a set of operators serves.
type Quorum struct {
	Threshold int `json:"threshold"`
	// Slot and Epoch are the median of the operators', or zero if none knows the chain.
	Slot  duty.Slot  `json:"slot"`
	Epoch duty.Epoch `json:"epoch"`
	// NextEpochStart is the end of Epoch, or zero.
	NextEpochStart time.Time  `json:"-"`
	Totals         Totals     `json:"totals"`
	Operators      []Operator `json:"operators"`
	Clusters       []Cluster  `json:"clusters"`
	// DutiesWithoutQuorum is ordered by slot.
	DutiesWithoutQuorum []Shortfall `json:"duties_without_quorum"`

	// incompleteErr says why Clusters can lack a cluster, or is nil.
	incompleteErr error
}

// ClusterState says whether a cluster can sign.
type ClusterState string

// The states of a cluster.
const (
	ClusterHealthy    ClusterState = "healthy"     // It can lose another operator.
	ClusterNoMargin   ClusterState = "no_margin"   // It needs every operator that is left.
	ClusterQuorumLost ClusterState = "quorum_lost" // Fewer operators than the threshold can fire the same duties.
	ClusterIdle       ClusterState = "idle"        // The operators that have looked up its validators show none with duties.
	ClusterUnknown    ClusterState = "unknown"     // Its margin depends on an operator whose validators are unread or hidden.
)

// Cluster describes the validators with one cluster ID. Those without an ID form the cluster "".
type Cluster struct {
	ID    string       `json:"id"`
	State ClusterState `json:"state"`
	// Margin is the number of Available operators minus the threshold.
	Margin int `json:"margin"`
	// Operators holds the URLs of the nodes that are up and list a validator of the cluster. A node that is down cannot
	// say which clusters it serves, and counts for none.
	Operators []string `json:"operators"`
	// Available holds those of Operators that are on the most common chain and root, and are ready and have a signer
	// for the duty type and active validator for which the fewest do. A type that all disable does not count.
	Available []string `json:"available"`
	// WithoutSigner holds those of Operators at which no signer receives some duty that counts.
	WithoutSigner []string `json:"without_signer,omitempty"`
	// Dissenting holds those of Operators that can fire, but on another chain or root than the most common one.
	Dissenting []string `json:"dissenting,omitempty"`
}

// FetchQuorum reads all targets concurrently. A target that does not answer is reported as down.
func FetchQuorum(ctx context.Context, targets []Target, options QuorumOptions) (Quorum, error) {
	quorum, nodes, err := fetchNodes(ctx, targets, &options, nil)
	if err != nil {
		return Quorum{}, err
	}
	quorum.summarizeNodes(nodes)
	firstSlot := quorum.getFirstSlot(&options)
	quorum.DutiesWithoutQuorum = slices.DeleteFunc(quorum.DutiesWithoutQuorum, func(s Shortfall) bool {
		return s.Slot < firstSlot
	})
	if err := quorum.checkClusterIDs(options.Clusters, nodes); err != nil {
		return Quorum{}, err
	}
	unreadCount := len(slices.DeleteFunc(slices.Clone(nodes), func(node *nodeState) bool { return node.hasValidators }))
	quorum.incompleteErr = quorum.checkCompleteness(&options, unreadCount, len(nodes))
	quorum.Totals = quorum.computeTotals()
	return quorum, nil
}

// checkClusterIDs returns an error if all nodes have answered, and none lists one of clusterIDs.
func (q *Quorum) checkClusterIDs(clusterIDs []string, nodes []*nodeState) error {
	if len(listStartedNodes(nodes)) < len(nodes) {
		return nil
	}
	return q.checkClustersAreReported(clusterIDs)
}

// checkCompleteness returns an error if the report can lack a selected cluster, because unreadCount of the operators
// have not sent their validators.
func (q *Quorum) checkCompleteness(options *QuorumOptions, unreadCount, operatorCount int) error {
	if err := q.checkClustersAreReported(options.Clusters); err != nil && unreadCount > 0 {
		return fmt.Errorf("%w, and %d operators have not answered with their validators", err, unreadCount)
	}
	if len(options.Clusters) == 0 && unreadCount >= min(options.Threshold, operatorCount) {
		return fmt.Errorf("%d operators have never answered with their validators, and can be all of a cluster's",
			unreadCount)
	}
	return nil
}

func (q *Quorum) checkClustersAreReported(clusterIDs []string) error {
	return CheckClustersAreListed(clusterIDs, func(id string) bool {
		_, isFound := slices.BinarySearchFunc(q.Clusters, id, func(c Cluster, id string) int { return cmp.Compare(c.ID, id) })
		return isFound
	})
}

func (q *Quorum) getFirstSlot(options *QuorumOptions) duty.Slot {
	return q.Slot - min(duty.Slot(options.SlotCount), q.Slot)
}

// listStartedNodes omits a node without a chain or a confirmed clock. It publishes no events, so its subscription would
// run into transferTimeout.
func listStartedNodes(nodes []*nodeState) []*nodeState {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *nodeState) bool {
		return !node.hasValidators || node.status.Chain == nil || !node.status.Clock.Confirmed
	})
}

// fetchNodes returns a report without a summary. It reuses what has not changed since previous, which can be nil.
func fetchNodes(
	ctx context.Context, targets []Target, options *QuorumOptions, previous []*nodeState,
) (Quorum, []*nodeState, error) {
	nodes := make([]*nodeState, len(targets))
	for index, target := range targets {
		nodes[index] = &nodeState{
			Operator: Operator{URL: target.URL}, index: index, client: target.Client, timeout: options.Timeout,
		}
		if previous != nil && previous[index].client == target.Client { // Another token can have other clusters.
			nodes[index].listState = previous[index].listState
			nodes[index].ClustersWithoutSigner = previous[index].ClustersWithoutSigner
		}
	}
	fetchConcurrently(ctx, nodes, func(ctx context.Context, node *nodeState) error {
		return node.fetchState(ctx, options)
	})
	quorum := Quorum{Threshold: options.Threshold}
	started := listStartedNodes(nodes)
	if len(started) > 0 {
		slices.SortFunc(started, func(a, b *nodeState) int { return cmp.Compare(a.status.Slot, b.status.Slot) })
		median := &started[(len(started)-1)/2].status
		quorum.Slot, quorum.Epoch = median.Slot, median.Epoch
		quorum.NextEpochStart = median.Chain.EpochStart(median.Epoch + 1)
	}
	firstSlot, eventTypes := quorum.getFirstSlot(options), listEventTypes(nodes, options)
	if quorum.Slot > 0 { // The margin needs recent events also if SlotCount is 0.
		fetchConcurrently(ctx, started, func(ctx context.Context, node *nodeState) error {
			if node.hasEvents && node.lastEventSlot == quorum.Slot-1 && slices.Equal(node.eventTypes, eventTypes) {
				return nil
			}
			node.eventState = eventState{lastEventSlot: quorum.Slot - 1, eventTypes: eventTypes}
			if node.status.Slot+1 < quorum.Slot {
				return fmt.Errorf("its clock is in slot %d, so its events are not read", node.status.Slot)
			}
			clusterIDs, _ := node.selectClusters(options.Clusters)
			return node.fetchWindow(ctx, clusterIDs, min(firstSlot, quorum.Slot-1), quorum.Slot-1)
		})
	}
	fetchConcurrently(ctx, nodes, func(ctx context.Context, node *nodeState) error { return node.recheckStatus(ctx) })
	return quorum, nodes, checkNodesAreDistinct(nodes)
}

// listEventTypes returns nil for all types. A margin needs only those that fleet.applyEvents reads.
func listEventTypes(nodes []*nodeState, options *QuorumOptions) []duty.Type {
	if !options.omitsShortfalls {
		return nil
	} else if slices.ContainsFunc(nodes, func(node *nodeState) bool { return node.Fenced }) {
		return []duty.Type{duty.Attester, duty.SyncMessage}
	}
	return []duty.Type{duty.SyncMessage}
}

// checkNodesAreDistinct returns an error if two URLs serve the same slot event, whose ID identifies the process that
// created it, or are gateways of the same replica.
func checkNodesAreDistinct(nodes []*nodeState) error {
	indices, indicesByReplicaID := map[duty.EventID]int{}, map[string]int{}
	for index, node := range nodes {
		if node.IsStopping {
			continue
		}
		if previous, isRepeated := indices[node.lastEventID]; isRepeated && !node.lastEventID.IsZero() {
			return fmt.Errorf("URLs %d and %d both serve event %s, which would count one operator twice",
				previous+1, index+1, node.lastEventID)
		}
		indices[node.lastEventID] = index
		for _, replica := range node.status.Replicas {
			if previous, isRepeated := indicesByReplicaID[replica.ID]; isRepeated && previous != index && replica.ID != "" {
				return fmt.Errorf("URLs %d and %d are gateways of replica %s, which would count one operator twice",
					previous+1, index+1, replica.ID)
			}
			indicesByReplicaID[replica.ID] = index
		}
	}
	return nil
}

// fetchConcurrently calls fetch for all nodes at once, and stores each error in its node.
func fetchConcurrently(ctx context.Context, nodes []*nodeState, fetch func(context.Context, *nodeState) error) {
	ctx, cancel := context.WithTimeout(ctx, transferTimeout)
	defer cancel()
	var requests sync.WaitGroup
	for _, node := range nodes {
		requests.Go(func() {
			if err := fetch(ctx, node); err != nil {
				node.Error = err.Error()
			}
		})
	}
	requests.Wait()
}

// summarizeNodes sets Operators, Clusters and DutiesWithoutQuorum.
func (q *Quorum) summarizeNodes(nodes []*nodeState) {
	joined := newFleet(nodes, q.Threshold)
	q.summarizeClusters(joined)
	q.summarizeOperators(nodes)
	q.DutiesWithoutQuorum = joined.listShortfalls(q.Threshold)
}

// summarizeOperators is called after summarizeClusters.
func (q *Quorum) summarizeOperators(nodes []*nodeState) {
	agreeing := selectAgreeingNodes(nodes, q.Epoch+1)
	for _, node := range nodes {
		node.DependentRoot = node.findRoot(duty.Attester, q.Epoch)
		node.LacksNextEpoch = len(capacity.ListTypes(&node.status, q.Epoch+1)) == 0 || !slices.Contains(agreeing, node)
		q.Operators = append(q.Operators, node.Operator)
	}
}

// CheckClustersAreListed returns an error that names the first of clusterIDs for which isListed is false.
func CheckClustersAreListed(clusterIDs []string, isListed func(id string) bool) error {
	for _, id := range clusterIDs {
		if !isListed(id) {
			return fmt.Errorf("--cluster: no listed validator has cluster ID %.300q", id)
		}
	}
	return nil
}
