package inspect

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/duty"
)

const (
	// readsPerSlot leaves most of the two slots in which a lost quorum must alert to Prometheus.
	readsPerSlot = 6
	// defaultSlotDuration applies while no operator knows the chain.
	defaultSlotDuration = 12 * time.Second
)

// Monitor computes the margins repeatedly. It reads a list again only if its node's status shows a change, and the
// events once per slot. Only SetTargets is safe for concurrent use.
type Monitor struct {
	targets atomic.Pointer[[]Target]
	options QuorumOptions
	// nodes and clusters are those of the previous report.
	nodes    []*nodeState
	clusters []Cluster
	// summaryInputs is the result of formatSummaryInputs for clusters.
	summaryInputs string
	// wasListed holds the URLs whose validators have ever been read.
	wasListed map[string]bool
}

// NewMonitor returns a monitor that has not read any target.
func NewMonitor(targets []Target, options QuorumOptions) *Monitor {
	options.omitsShortfalls = true
	m := &Monitor{options: options, wasListed: map[string]bool{}}
	m.SetTargets(targets)
	return m
}

// FetchMargins is FetchQuorum without Totals and DutiesWithoutQuorum. It also reports a cluster whose last operators
// have gone down. After an error, the report can lack a cluster or its margin, and the rest of it is valid.
func (m *Monitor) FetchMargins(ctx context.Context) (Quorum, error) {
	quorum, nodes, err := fetchNodes(ctx, *m.targets.Load(), &m.options, m.nodes)
	m.nodes = nodes
	if err != nil {
		return Quorum{}, err
	}
	if inputs := formatSummaryInputs(nodes, quorum.Epoch); inputs != m.summaryInputs {
		m.summaryInputs = inputs
		m.updateClusters(&quorum, nodes)
	}
	quorum.Clusters = m.clusters
	quorum.summarizeOperators(nodes)
	return quorum, m.checkCompleteness(&quorum)
}

func (m *Monitor) updateClusters(quorum *Quorum, nodes []*nodeState) {
	quorum.summarizeClusters(newFleet(nodes, quorum.Threshold))
	unlistedCount := 0
	isUnread := map[string]bool{}
	for _, node := range nodes {
		isUnread[node.URL] = !node.hasValidators
		if node.hasValidators {
			m.wasListed[node.URL] = true
		} else if node.maySign() {
			unlistedCount++
		}
	}
	quorum.addUnreadClusters(m.clusters, isUnread, unlistedCount)
	m.clusters = quorum.Clusters
}

// formatSummaryInputs identifies everything that summarizeClusters reads.
func formatSummaryInputs(nodes []*nodeState, epoch duty.Epoch) string {
	var text strings.Builder
	for _, node := range nodes {
		fmt.Fprintf(&text, "%d %d %d %#v ", node.ReadyTypes, node.status.DisabledTypes, node.eventTypes, node.signers)
		fmt.Fprintln(&text, node.IsUnknown, node.Fenced, node.hasValidators, node.version, node.hasEvents, node.lastEventSlot,
			node.getGenesisRoot(), node.findRoot(duty.Attester, epoch), node.findRoot(duty.Proposer, epoch))
	}
	return text.String()
}

// addUnreadClusters adds those of previous that had duties, and of whose operators none has answered with a list.
// unlistedCount counts the operators that can sign, but whose list could not be read.
func (q *Quorum) addUnreadClusters(previous []Cluster, isUnread map[string]bool, unlistedCount int) {
	isListed := map[string]bool{}
	for _, cluster := range q.Clusters {
		isListed[cluster.ID] = true
	}
	for _, cluster := range previous {
		hasAnswered := slices.ContainsFunc(cluster.Operators, func(url string) bool { return !isUnread[url] })
		if isListed[cluster.ID] || cluster.State == ClusterIdle || hasAnswered {
			continue
		}
		lost := Cluster{ID: cluster.ID, Margin: -q.Threshold, Operators: cluster.Operators}
		lost.State = getClusterState(lost.Margin, unlistedCount)
		q.Clusters = append(q.Clusters, lost)
	}
	slices.SortFunc(q.Clusters, func(a, b Cluster) int { return strings.Compare(a.ID, b.ID) })
}

func (m *Monitor) checkCompleteness(quorum *Quorum) error {
	if err := quorum.checkCompleteness(&m.options, len(m.nodes)-len(m.wasListed), len(m.nodes)); err != nil {
		return err
	}
	if err := quorum.checkClusterIDs(m.options.Clusters, m.nodes); err != nil {
		return err
	}
	if len(quorum.Clusters) == 0 {
		return errors.New("no operator has answered with a validator")
	}
	for _, cluster := range quorum.Clusters {
		if cluster.State == ClusterUnknown {
			return fmt.Errorf("the margin of cluster %q depends on a list that is unread or that a token hides", cluster.ID)
		}
	}
	return nil
}

// SetTargets replaces the clients of the same URLs, in the same order.
func (m *Monitor) SetTargets(targets []Target) { m.targets.Store(&targets) }

// GetInterval returns the time to wait before the next FetchMargins.
func (m *Monitor) GetInterval() time.Duration {
	for _, node := range m.nodes {
		if chain := node.status.Chain; chain != nil && chain.SlotDuration > 0 {
			return chain.SlotDuration / readsPerSlot
		}
	}
	return defaultSlotDuration / readsPerSlot
}

// listVersion differs between two statuses of a node if its response to /v1/validators can differ.
type listVersion struct {
	// snapshotVersion starts again with each process, so counts and fenceEnd show a change across a restart.
	snapshotVersion uint64
	counts          duty.ValidatorCounts
	// scope holds the token's clusters, which a reload of the node can change.
	scope    string
	epoch    duty.Epoch
	fenceEnd int64
	// fencedSlot is the current slot during a fence, because fenceEnd is only that of the last of several.
	fencedSlot duty.Slot
	// replicaStates is set for a gateway, whose status has the other fields of only one replica.
	replicaStates string
}

func getListVersion(status *duty.NodeStatus) listVersion {
	version := listVersion{snapshotVersion: status.SnapshotVersion, counts: status.Validators, epoch: status.Epoch}
	version.scope = strings.Join(status.Clusters, "\n")
	if end := status.Store.FencedUntil; !end.IsZero() {
		version.fenceEnd = end.UnixNano()
		version.fencedSlot = status.Slot
	}
	for _, replica := range status.Replicas {
		version.replicaStates += string(replica.State) + " "
	}
	// Without two equal lists, a gateway's list depends on each replica, and its status is that of one.
	if len(status.Replicas) > 0 && len(status.ReadyTypes) > 0 && status.CountVotingReplicas() <= len(status.Replicas)/2 {
		version.fencedSlot = status.Slot
	}
	return version
}
