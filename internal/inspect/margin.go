package inspect

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
)

// requiredTypes count even if no signer of a cluster receives them. A cluster can choose not to perform the others.
var requiredTypes = newTypeMask(duty.Proposer, duty.Attester)

// agreement divides the ready members of a cluster by whether they are on the most common chain and root.
type agreement struct {
	agreeing, conflicting *operatorSet
	// enabledTypes exist in the epoch, and at least one of agreeing has not disabled them.
	enabledTypes typeMask
}

// summarizeClusters sets Clusters, and each node's ClustersWithoutSigner.
func (q *Quorum) summarizeClusters(f *fleet) {
	unlistedCount := 0
	for _, node := range f.nodes {
		node.ClustersWithoutSigner = 0
		if node.maySign() && !node.hasValidators {
			unlistedCount++
		}
	}
	agreements := map[*operatorSet]agreement{}
	q.Clusters = make([]Cluster, len(f.clusters))
	for index, source := range f.clusters {
		agreed, isCached := agreements[source.members]
		if !isCached {
			agreed = f.findAgreement(source.members, q.Epoch)
			agreements[source.members] = agreed
		}
		available, withoutSigner := f.findFewestAvailable(source, agreed)
		cluster := Cluster{
			ID: source.id, Margin: len(available.members) - q.Threshold, Operators: source.members.listURLs(),
			Available: available.listURLs(), Dissenting: agreed.conflicting.listURLs(),
			WithoutSigner: withoutSigner.listURLs(),
		}
		cluster.State = getClusterState(cluster.Margin, unlistedCount+source.hiddenCount)
		if len(source.holderSets) == 0 && len(available.members) > 0 {
			cluster.State = ClusterIdle
		}
		for _, m := range withoutSigner.members {
			m.node.ClustersWithoutSigner++
		}
		q.Clusters[index] = cluster
	}
}

// getClusterState takes the number of operators that may be available, but whose list the report lacks.
func getClusterState(margin, unlistedCount int) ClusterState {
	switch {
	case margin > 0:
		return ClusterHealthy
	case margin+unlistedCount < 0:
		return ClusterQuorumLost
	case unlistedCount > 0:
		return ClusterUnknown
	}
	return ClusterNoMargin
}

func (f *fleet) findAgreement(members *operatorSet, epoch duty.Epoch) agreement {
	var ready []*nodeState
	for _, m := range members.members {
		if len(m.node.ReadyTypes) > 0 {
			ready = append(ready, m.node)
		}
	}
	agreeing := selectAgreeingNodes(ready, epoch)
	result := agreement{agreeing: f.empty, conflicting: f.empty}
	for _, node := range ready {
		if slices.Contains(agreeing, node) {
			result.agreeing = result.agreeing.addNode(node)
			result.enabledTypes |= node.getEnabledTypes(epoch)
		} else {
			result.conflicting = result.conflicting.addNode(node)
		}
	}
	return result
}

// selectAgreeingNodes omits the nodes that have another chain than the most common one, or other roots of epoch.
func selectAgreeingNodes(nodes []*nodeState, epoch duty.Epoch) []*nodeState {
	agreeing := deleteMinorityNodes(slices.Clone(nodes), (*nodeState).getGenesisRoot)
	for _, dutyType := range []duty.Type{duty.Attester, duty.Proposer} {
		agreeing = deleteMinorityNodes(agreeing, func(node *nodeState) duty.Root { return node.findRoot(dutyType, epoch) })
	}
	return agreeing
}

func (n *nodeState) getEnabledTypes(epoch duty.Epoch) typeMask {
	enabled := allTypes &^ newTypeMask(n.status.DisabledTypes...)
	for dutyType := range duty.TypeCount {
		spec := n.status.Chain
		if spec != nil && !dutytable.GetDependency(spec, dutytable.GetEndpoint(dutyType), epoch).Exists {
			enabled &^= newTypeMask(dutyType)
		}
	}
	return enabled
}

// deleteMinorityNodes deletes the nodes that hold another root than the most common one.
func deleteMinorityNodes(nodes []*nodeState, getRoot func(*nodeState) duty.Root) []*nodeState {
	counts, pluralityRoot := map[duty.Root]int{}, duty.Root{}
	for _, node := range nodes {
		if root := getRoot(node); !root.IsZero() {
			counts[root]++
			if counts[root] > counts[pluralityRoot] {
				pluralityRoot = root
			}
		}
	}
	return slices.DeleteFunc(nodes, func(node *nodeState) bool {
		return !getRoot(node).IsZero() && getRoot(node) != pluralityRoot
	})
}

// findFewestAvailable returns the operators that can perform the duty type and validator for which the fewest can, and
// those that lack a signer for any type and validator that counts.
func (f *fleet) findFewestAvailable(cluster *fleetCluster, agreed agreement) (fewest, withoutSigner *operatorSet) {
	fewest, withoutSigner = agreed.agreeing, f.empty
	for _, holders := range cluster.holderSets {
		countedTypes := requiredTypes
		for _, holder := range holders.members {
			countedTypes |= holder.signedTypes
		}
		countedTypes &= agreed.enabledTypes
		var able [duty.TypeCount]*operatorSet
		for dutyType := range able {
			able[dutyType] = f.empty
		}
		for _, holder := range holders.members {
			if countedTypes&^holder.signedTypes != 0 {
				withoutSigner = withoutSigner.addNode(holder.node)
			}
			if !agreed.agreeing.hasNode(holder.node) {
				continue
			}
			for _, dutyType := range holder.node.ReadyTypes {
				if holder.signedTypes.hasType(dutyType) {
					able[dutyType] = able[dutyType].addNode(holder.node)
				}
			}
		}
		for dutyType := range duty.TypeCount {
			if countedTypes.hasType(dutyType) && len(able[dutyType].members) < len(fewest.members) {
				fewest = able[dutyType]
			}
		}
	}
	return fewest, withoutSigner
}
