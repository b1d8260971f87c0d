package inspect

import "bifrost.internal/dutyd/duty"

// batchKey identifies the duties of one slot and type.
type batchKey struct {
	slot     duty.Slot
	dutyType duty.Type
}

// listUnresolvedBatches returns a shortfall without validators for each slot and type whose duties no operator of a
// cluster can name, because one missed them as unresolved and the others did too or are unread.
func listUnresolvedBatches(nodes []*nodeState, members map[string][]*nodeState) (shortfalls []Shortfall) {
	unresolved := map[batchKey]map[*nodeState]bool{}
	for _, node := range nodes {
		for _, event := range node.events {
			if key := (batchKey{event.Slot, event.Type}); event.Status == duty.Missed && len(event.Validators) == 0 {
				if unresolved[key] == nil {
					unresolved[key] = map[*nodeState]bool{}
				}
				unresolved[key][node] = true
			}
		}
	}
	for key, isUnresolved := range unresolved {
		clusterCount, shortfall := 0, Shortfall{Slot: key.slot, Type: key.dutyType, Validators: []duty.ValidatorIndex{}}
		for cluster, operators := range members {
			if !isBatchUnknown(operators, key.slot, isUnresolved) {
				continue
			}
			if clusterCount++; clusterCount > 1 {
				shortfall.Cluster = ""
				break
			}
			shortfall.Cluster = cluster
		}
		if clusterCount > 0 {
			shortfalls = append(shortfalls, shortfall)
		}
	}
	return shortfalls
}

func isBatchUnknown(operators []*nodeState, slot duty.Slot, isUnresolved map[*nodeState]bool) (isUnknown bool) {
	for _, node := range operators {
		if !isUnresolved[node] && node.hasHistory(slot) {
			return false
		}
		isUnknown = isUnknown || isUnresolved[node]
	}
	return isUnknown
}
