package inspect

import "bifrost.internal/dutyd/duty"

// batchKey identifies the duties of one slot and type.
type batchKey struct {
	slot     duty.Slot
	dutyType duty.Type
}

// findUnresolvedBatches returns the nodes that cannot name the duties of each batch: true for one that missed it as
// unresolved, and false for one without records of the slot. The attestations stand for such a slot.
func findUnresolvedBatches(nodes []*nodeState) map[batchKey]map[*nodeState]bool {
	unresolved := map[batchKey]map[*nodeState]bool{}
	addNode := func(key batchKey, node *nodeState, hasMissed bool) {
		if unresolved[key] == nil {
			unresolved[key] = map[*nodeState]bool{}
		}
		unresolved[key][node] = hasMissed
	}
	for _, node := range nodes {
		for slot := range node.incompleteSlots {
			addNode(batchKey{slot, duty.Attester}, node, false)
		}
		for _, event := range node.events {
			// A standby or a lost process can have fired what the node has no record of. incompleteSlots has that slot.
			mayHaveFired := event.Reason == duty.ReasonHistoryUnknown || event.Reason == duty.ReasonNoRecord
			if event.Status == duty.Missed && len(event.Validators) == 0 && !mayHaveFired {
				addNode(batchKey{event.Slot, event.Type}, node, true)
			}
		}
	}
	return unresolved
}

// listUnresolvedBatches returns a shortfall without validators for each slot and type whose duties no operator of a
// cluster can name, because each one missed them as unresolved, lacks its records or is unread.
func listUnresolvedBatches(
	unresolved map[batchKey]map[*nodeState]bool, clusters []*fleetCluster,
) (shortfalls []Shortfall) {
	for key, isUnresolved := range unresolved {
		clusterCount, shortfall := 0, Shortfall{Slot: key.slot, Type: key.dutyType, Validators: []duty.ValidatorIndex{}}
		for _, cluster := range clusters {
			if !isBatchUnknown(cluster.members, key.slot, isUnresolved) {
				continue
			}
			if clusterCount++; clusterCount > 1 {
				shortfall.Cluster = ""
				break
			}
			shortfall.Cluster = cluster.id
		}
		if clusterCount > 0 {
			shortfalls = append(shortfalls, shortfall)
		}
	}
	return shortfalls
}

func isBatchUnknown(operators *operatorSet, slot duty.Slot, isUnresolved map[*nodeState]bool) (isUnknown bool) {
	for _, operator := range operators.members {
		node := operator.node
		if !isUnresolved[node] && node.hasHistory(slot) {
			return false
		}
		_, hasEntry := isUnresolved[node]
		isUnknown = isUnknown || hasEntry
	}
	return isUnknown
}
