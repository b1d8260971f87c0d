package inspect

import (
	"cmp"
	"slices"

	"bifrost.internal/dutyd/duty"
)

// Shortfall holds a cluster's duties of one slot and type that fewer operators than the threshold are known to have
// fired under one root.
type Shortfall struct {
	Slot       duty.Slot             `json:"slot"`
	Type       duty.Type             `json:"type"`
	Cluster    string                `json:"cluster"`
	Validators []duty.ValidatorIndex `json:"validators"`
	FiredCount int                   `json:"fired_count"`
	// Certain is false if the operators that are down, or whose events are unread, can have completed the quorum.
	Certain bool `json:"certain"`
}

// dutyKey identifies a duty. An attestation or aggregation has slot 0, because a reorg can move it within its epoch.
type dutyKey struct {
	epoch     duty.Epoch
	slot      duty.Slot
	dutyType  duty.Type
	validator duty.ValidatorIndex
}

// assignment is a duty with the slot and dependent root of one branch. Only firings of equal assignments form a quorum.
type assignment struct {
	dutyKey
	assignedSlot duty.Slot
	root         duty.Root
}

// dutyOutcome is the assignment of a duty that most operators have fired.
type dutyOutcome struct {
	slot       duty.Slot
	firedCount int
}

func listShortfalls(nodes []*nodeState, members map[string][]*nodeState, threshold int) []Shortfall {
	clusters, downCount := map[duty.ValidatorIndex]string{}, 0
	for _, node := range nodes {
		if !node.Up {
			downCount++
		}
		for _, validator := range node.validators {
			if validator.Index != nil {
				clusters[*validator.Index] = validator.Cluster
			}
		}
	}
	type groupKey struct {
		dutyOutcome
		dutyType duty.Type
		cluster  string
	}
	groups := map[groupKey][]duty.ValidatorIndex{}
	for key, outcome := range countFirings(nodes) {
		if cluster, isListed := clusters[key.validator]; isListed && outcome.firedCount < threshold {
			group := groupKey{outcome, key.dutyType, cluster}
			groups[group] = append(groups[group], key.validator)
		}
	}
	shortfalls := []Shortfall{}
	for group, validators := range groups {
		unreadCount := downCount
		for _, node := range members[group.cluster] {
			if !node.hasEvents {
				unreadCount++
			}
		}
		slices.Sort(validators)
		shortfalls = append(shortfalls, Shortfall{group.slot, group.dutyType, group.cluster, validators, group.firedCount, group.firedCount+unreadCount < threshold})
	}
	slices.SortFunc(shortfalls, func(a, b Shortfall) int {
		return cmp.Or(cmp.Compare(a.Slot, b.Slot), cmp.Compare(a.Type, b.Type), cmp.Compare(a.Cluster, b.Cluster), cmp.Compare(a.FiredCount, b.FiredCount))
	})
	return shortfalls
}

// countFirings returns the outcome of each duty that an event names. A replay delivers a fired duty as expired.
func countFirings(nodes []*nodeState) map[dutyKey]dutyOutcome {
	firedCounts, outcomes := map[assignment]int{}, map[dutyKey]dutyOutcome{}
	for _, node := range nodes {
		for _, event := range node.events {
			if event.Reason == duty.ReasonAlreadyFired || event.Reason == duty.ReasonReorg {
				continue // The duty belongs to another slot, or no longer exists.
			}
			for _, validator := range event.Validators {
				key := dutyKey{event.Epoch, event.Slot, event.Type, validator}
				if event.Type == duty.Attester || event.Type == duty.Aggregator {
					key.slot = 0
				}
				assigned := assignment{key, event.Slot, event.DependentRoot}
				if event.Status == duty.Fired || event.Status == duty.Expired {
					firedCounts[assigned]++
				}
				if firedCounts[assigned] >= outcomes[key].firedCount {
					outcomes[key] = dutyOutcome{event.Slot, firedCounts[assigned]}
				}
			}
		}
	}
	return outcomes
}
