package inspect

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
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
	// Cluster restricts the report to one cluster, unless it is empty.
	Cluster string
	// SlotCount is the number of past slots whose duties are checked.
	SlotCount uint64
	// Timeout is the time in which a node that is up sends its status.
	Timeout time.Duration
}

// Quorum is the state of the clusters that a set of operators serves.
type Quorum struct {
	Threshold int `json:"threshold"`
	// Slot and Epoch are the median of the operators', or zero if none knows the chain.
	Slot      duty.Slot  `json:"slot"`
	Epoch     duty.Epoch `json:"epoch"`
	Operators []Operator `json:"operators"`
	Clusters  []Cluster  `json:"clusters"`
	// DutiesWithoutQuorum is ordered by slot.
	DutiesWithoutQuorum []Shortfall `json:"duties_without_quorum"`
}

// ClusterState says whether a cluster can sign.
type ClusterState string

// The states of a cluster.
const (
	ClusterHealthy    ClusterState = "healthy"     // It can lose another operator.
	ClusterNoMargin   ClusterState = "no_margin"   // It needs every operator that is left.
	ClusterQuorumLost ClusterState = "quorum_lost" // Fewer operators than the threshold can fire the same duties.
	ClusterIdle       ClusterState = "idle"        // The operators that have looked up its validators show none with duties.
	ClusterUnknown    ClusterState = "unknown"     // Its margin depends on a ready operator whose validators could not be read.
)

// Cluster describes the validators with one cluster ID. Those without an ID form the cluster "".
type Cluster struct {
	ID    string       `json:"id"`
	State ClusterState `json:"state"`
	// Margin is the number of Available operators minus the threshold.
	Margin int `json:"margin"`
	// Operators holds the URLs of the nodes that are up and list a validator of the cluster. A node that is down cannot say which
	// clusters it serves, and counts for none.
	Operators []string `json:"operators"`
	// Available holds those of Operators that are on the most common chain and root, and are ready for the duty type and
	// active validator for which the fewest of those are. A type that all disable does not count.
	Available []string `json:"available"`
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
	quorum.DutiesWithoutQuorum = slices.DeleteFunc(quorum.DutiesWithoutQuorum, func(s Shortfall) bool { return s.Slot < firstSlot })
	if err := quorum.checkClusterID(options.Cluster, nodes); err != nil {
		return Quorum{}, err
	}
	return quorum, nil
}

// checkClusterID returns an error if cluster is set, all nodes have answered, and none lists it.
func (q *Quorum) checkClusterID(cluster string, nodes []*nodeState) error {
	if len(q.Clusters) == 0 && cluster != "" && len(listStartedNodes(nodes)) == len(nodes) {
		return NewUnknownClusterError(cluster)
	}
	return nil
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
		nodes[index] = &nodeState{Operator: Operator{URL: target.URL}, client: target.Client, timeout: options.Timeout}
		if previous != nil {
			nodes[index].listState = previous[index].listState
		}
	}
	fetchConcurrently(ctx, nodes, func(ctx context.Context, node *nodeState) error { return node.fetchState(ctx, options) })
	quorum := Quorum{Threshold: options.Threshold}
	started := listStartedNodes(nodes)
	if len(started) > 0 {
		slices.SortFunc(started, func(a, b *nodeState) int { return cmp.Compare(a.status.Slot, b.status.Slot) })
		median := &started[(len(started)-1)/2].status
		quorum.Slot, quorum.Epoch = median.Slot, median.Epoch
	}
	firstSlot := quorum.getFirstSlot(options)
	if quorum.Slot > 0 { // The margin needs recent events also if SlotCount is 0.
		fetchConcurrently(ctx, started, func(ctx context.Context, node *nodeState) error {
			if node.hasEvents && node.lastEventSlot == quorum.Slot-1 {
				return nil
			}
			node.eventState = eventState{lastEventSlot: quorum.Slot - 1}
			if node.status.Slot+1 < quorum.Slot {
				return fmt.Errorf("its clock is in slot %d, so its events are not read", node.status.Slot)
			}
			return node.fetchWindow(ctx, options.Cluster, min(firstSlot, quorum.Slot-1), quorum.Slot-1)
		})
	}
	fetchConcurrently(ctx, nodes, func(ctx context.Context, node *nodeState) error { return node.recheckStatus(ctx) })
	return quorum, nodes, checkNodesAreDistinct(nodes)
}

// checkNodesAreDistinct returns an error if two URLs serve the same slot event. Its ID identifies the process that created it.
func checkNodesAreDistinct(nodes []*nodeState) error {
	indices := map[duty.EventID]int{}
	for index, node := range nodes {
		if previous, isRepeated := indices[node.lastEventID]; isRepeated && !node.lastEventID.IsZero() {
			return fmt.Errorf("URLs %d and %d both serve event %s, which would count one operator twice", previous+1, index+1, node.lastEventID)
		}
		indices[node.lastEventID] = index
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
	q.summarizeOperators(nodes)
	q.DutiesWithoutQuorum = listShortfalls(nodes, q.summarizeClusters(nodes), q.Threshold)
}

func (q *Quorum) summarizeOperators(nodes []*nodeState) {
	for _, node := range nodes {
		node.DependentRoot = node.findRoot(duty.Attester, q.Epoch)
		q.Operators = append(q.Operators, node.Operator)
	}
}

// summarizeClusters sets Clusters, and returns the result of listMembers.
func (q *Quorum) summarizeClusters(nodes []*nodeState) map[string][]*nodeState {
	members, activeIndices := listMembers(nodes), map[string][]duty.ValidatorIndex{}
	holders, isSyncMember, unlistedCount := listHolders(nodes), findSyncMembers(nodes), 0
	for _, node := range nodes {
		if len(node.ReadyTypes) > 0 && !node.hasValidators {
			unlistedCount++
		}
		for _, validator := range node.validators {
			if validator.Index != nil && (validator.State == duty.ValidatorActive || isSyncMember[*validator.Index]) {
				activeIndices[validator.Cluster] = append(activeIndices[validator.Cluster], *validator.Index)
			}
		}
	}
	q.Clusters = []Cluster{}
	for _, id := range slices.Sorted(maps.Keys(members)) {
		cluster := q.newCluster(id, members[id], activeIndices[id], holders)
		if cluster.State != ClusterIdle && cluster.Margin <= 0 && unlistedCount > 0 && cluster.Margin+unlistedCount >= 0 {
			cluster.State = ClusterUnknown
		}
		q.Clusters = append(q.Clusters, cluster)
	}
	return members
}

// findSyncMembers returns the validators with a recent sync message. They keep that duty after their exit.
func findSyncMembers(nodes []*nodeState) map[duty.ValidatorIndex]bool {
	isMember := map[duty.ValidatorIndex]bool{}
	for _, node := range nodes {
		for _, event := range node.events {
			if event.Type == duty.SyncMessage {
				for _, index := range event.Validators {
					isMember[index] = true
				}
			}
		}
	}
	return isMember
}

// listMembers returns the nodes that list a validator of each cluster, also under another cluster ID.
func listMembers(nodes []*nodeState) map[string][]*nodeState {
	clusterIDs := map[duty.ValidatorIndex][]string{}
	for _, node := range nodes {
		for _, validator := range node.validators {
			if validator.Index != nil && !slices.Contains(clusterIDs[*validator.Index], validator.Cluster) {
				clusterIDs[*validator.Index] = append(clusterIDs[*validator.Index], validator.Cluster)
			}
		}
	}
	members := map[string][]*nodeState{}
	for _, node := range nodes {
		for _, validator := range node.validators {
			ids := []string{validator.Cluster}
			if validator.Index != nil {
				ids = clusterIDs[*validator.Index]
			}
			for _, id := range ids {
				if !slices.Contains(members[id], node) {
					members[id] = append(members[id], node)
				}
			}
		}
	}
	return members
}

// listHolders returns the nodes that know each validator and have not fenced it. One that all have fenced and none has attested for
// is new to the cluster, and has no attestation that the loss of an operator could cost. Its other duties fire before its fence ends.
func listHolders(nodes []*nodeState) map[duty.ValidatorIndex][]*nodeState {
	holders := map[bool]map[duty.ValidatorIndex][]*nodeState{false: {}, true: {}}
	for _, node := range nodes {
		for _, validator := range node.validators {
			if validator.Index != nil && validator.State != duty.ValidatorUnknown {
				holders[validator.Fenced][*validator.Index] = append(holders[validator.Fenced][*validator.Index], node)
			}
		}
	}
	for _, node := range nodes {
		for _, event := range node.events {
			if event.Type == duty.Attester && (event.Status == duty.Fired || event.Status == duty.Expired) {
				for _, index := range event.Validators {
					delete(holders[true], index)
				}
			}
		}
	}
	maps.Copy(holders[true], holders[false])
	return holders[true]
}

// newCluster takes from holders the nodes that can fire for each validator.
func (q *Quorum) newCluster(id string, members []*nodeState, activeIndices []duty.ValidatorIndex, holders map[duty.ValidatorIndex][]*nodeState) Cluster {
	ready := slices.DeleteFunc(slices.Clone(members), func(node *nodeState) bool { return len(node.ReadyTypes) == 0 })
	dissenting := slices.Clone(ready)
	ready = deleteDissenters(ready, (*nodeState).getGenesisRoot)
	for _, dutyType := range []duty.Type{duty.Attester, duty.Proposer} {
		ready = deleteDissenters(ready, func(node *nodeState) duty.Root { return node.findRoot(dutyType, q.Epoch) })
	}
	available := findFewestAvailable(ready, activeIndices, holders)
	cluster := Cluster{ID: id, Operators: listURLs(members), Available: listURLs(available)}
	dissenting = slices.DeleteFunc(dissenting, func(node *nodeState) bool { return slices.Contains(ready, node) })
	cluster.Dissenting = listURLs(dissenting)
	cluster.Margin = len(cluster.Available) - q.Threshold
	switch {
	case len(activeIndices) == 0 && len(cluster.Available) > 0:
		cluster.State = ClusterIdle
	case cluster.Margin > 0:
		cluster.State = ClusterHealthy
	case cluster.Margin == 0:
		cluster.State = ClusterNoMargin
	default:
		cluster.State = ClusterQuorumLost
	}
	return cluster
}

// findFewestAvailable returns those of nodes that can fire the duty type and validator for which the fewest can.
func findFewestAvailable(
	nodes []*nodeState, indices []duty.ValidatorIndex, holders map[duty.ValidatorIndex][]*nodeState,
) []*nodeState {
	fewest := nodes
	var able []*nodeState
	for dutyType := range duty.TypeCount {
		isEnabled := func(node *nodeState) bool { return !slices.Contains(node.status.DisabledTypes, dutyType) }
		if !slices.ContainsFunc(nodes, isEnabled) {
			continue
		}
		for _, index := range indices {
			able = slices.DeleteFunc(append(able[:0], nodes...), func(node *nodeState) bool {
				return !slices.Contains(node.ReadyTypes, dutyType) || !slices.Contains(holders[index], node)
			})
			if len(able) < len(fewest) {
				fewest = slices.Clone(able)
			}
		}
	}
	return fewest
}

func listURLs(nodes []*nodeState) []string {
	urls := make([]string, len(nodes))
	for index, node := range nodes {
		urls[index] = node.URL
	}
	return urls
}

// deleteDissenters deletes the nodes that hold another root than the most common one.
func deleteDissenters(nodes []*nodeState, getRoot func(*nodeState) duty.Root) []*nodeState {
	counts, pluralityRoot := map[duty.Root]int{}, duty.Root{}
	for _, node := range nodes {
		if root := getRoot(node); !root.IsZero() {
			counts[root]++
			if counts[root] > counts[pluralityRoot] {
				pluralityRoot = root
			}
		}
	}
	return slices.DeleteFunc(nodes, func(node *nodeState) bool { return !getRoot(node).IsZero() && getRoot(node) != pluralityRoot })
}

// CheckMargins returns an error if a cluster with duties cannot lose another operator.
func (q *Quorum) CheckMargins() error {
	counts := map[ClusterState]int{}
	for _, cluster := range q.Clusters {
		counts[cluster.State]++
	}
	if counts[ClusterQuorumLost]+counts[ClusterNoMargin] > 0 {
		return fmt.Errorf("of %d clusters, %d have no quorum and %d have no margin", len(q.Clusters), counts[ClusterQuorumLost], counts[ClusterNoMargin])
	}
	if counts[ClusterUnknown] > 0 {
		return fmt.Errorf("of %d clusters, %d have an unknown margin", len(q.Clusters), counts[ClusterUnknown])
	}
	if len(q.Clusters) == 0 {
		return fmt.Errorf("none of the %d operators has answered with a validator", len(q.Operators))
	}
	return nil
}
