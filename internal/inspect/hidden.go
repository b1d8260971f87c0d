package inspect

import "slices"

// selectClusters returns those of clusterIDs that the node's token has. isEmpty is true if it has none of them.
func (n *nodeState) selectClusters(clusterIDs []string) (selected []string, isEmpty bool) {
	selected = slices.DeleteFunc(slices.Clone(clusterIDs), n.hidesCluster)
	return selected, len(selected) == 0 && len(clusterIDs) > 0
}

// hidesCluster reports whether the node's token is limited to other clusters. It requires sorted status.Clusters.
func (n *nodeState) hidesCluster(id string) bool {
	_, isInScope := slices.BinarySearch(n.status.Clusters, id)
	return len(n.status.Clusters) > 0 && !isInScope
}

// countHiddenOperators sets each cluster's hiddenCount. Other operators usually limit a token to the clusters that they
// share, so most that hide a cluster are no members. They count only as far as the members and the unread operators are
// too few for a margin. Otherwise each lost quorum of a collective would be unknown.
func (f *fleet) countHiddenOperators(threshold int) {
	var scoped []*nodeState
	unreadCount := 0
	for _, node := range f.nodes {
		if !node.hasValidators {
			unreadCount++
		} else if len(node.status.Clusters) > 0 {
			scoped = append(scoped, node)
		}
	}
	for _, cluster := range f.clusters {
		missingCount := max(threshold+1-len(cluster.members.members)-unreadCount, 0)
		if len(f.nodes) < threshold { // The report lacks operators of every cluster.
			cluster.hiddenCount = missingCount
		}
		for _, node := range scoped {
			if cluster.hiddenCount == missingCount {
				break
			}
			if node.hidesCluster(cluster.id) && !cluster.members.hasNode(node) {
				cluster.hiddenCount++
			}
		}
	}
}
