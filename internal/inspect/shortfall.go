package inspect

import (
	"cmp"
	"slices"

	"bifrost.internal/dutyd/duty"
)

// Shortfall holds a cluster's duties of one slot and type that fewer operators than the threshold are known to have
// fired under one root. If no operator resolved the duties, Validators is empty, and so is Cluster if several are affected.
type Shortfall struct {
	Slot       duty.Slot             `json:"slot"`
	Type       duty.Type             `json:"type"`
	Cluster    string                `json:"cluster"`
	Validators []duty.ValidatorIndex `json:"validators"`
	FiredCount int                   `json:"fired_count"`
	// Certain is false if operators whose outcome is unknown can have completed the quorum, or if Validators is empty.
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

// nodeDuty identifies one operator's part in a duty.
type nodeDuty struct {
	node *nodeState
	dutyKey
}

func listShortfalls(nodes []*nodeState, members map[string][]*nodeState, threshold int) []Shortfall {
	clusters, downCount := map[duty.ValidatorIndex]string{}, 0
	for _, node := range nodes {
		if !node.hasValidators {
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
		dutyType  duty.Type
		cluster   string
		isCertain bool
	}
	groups := map[groupKey][]duty.ValidatorIndex{}
	outcomes, isKnown := countFirings(nodes)
	unresolved := findUnresolvedBatches(nodes)
	for key, outcome := range outcomes {
		cluster, isListed := clusters[key.validator]
		if !isListed || outcome.firedCount >= threshold {
			continue
		}
		unknownCount := downCount
		for _, node := range members[cluster] {
			// A node without an event for the duty can have taken over the validator from another since.
			known, hasEvent := isKnown[nodeDuty{node, key}]
			if !known && (hasEvent || !node.hasHistory(outcome.slot) || !unresolved[batchKey{outcome.slot, key.dutyType}][node]) {
				unknownCount++
			}
		}
		group := groupKey{outcome, key.dutyType, cluster, outcome.firedCount+unknownCount < threshold}
		groups[group] = append(groups[group], key.validator)
	}
	shortfalls := append([]Shortfall{}, listUnresolvedBatches(unresolved, members)...)
	for group, validators := range groups {
		slices.Sort(validators)
		shortfalls = append(shortfalls, Shortfall{group.slot, group.dutyType, group.cluster, validators, group.firedCount, group.isCertain})
	}
	slices.SortFunc(shortfalls, func(a, b Shortfall) int {
		return cmp.Or(cmp.Compare(a.Slot, b.Slot), cmp.Compare(a.Type, b.Type), cmp.Compare(a.Cluster, b.Cluster), cmp.Compare(a.FiredCount, b.FiredCount),
			slices.Compare(a.Validators, b.Validators))
	})
	return shortfalls
}

// countFirings returns the outcome of each duty that an event names. A replay delivers a fired duty as expired.
// isKnown has an entry for each duty that a node has fired or missed (true), or may have fired without a record of it (false).
func countFirings(nodes []*nodeState) (outcomes map[dutyKey]dutyOutcome, isKnown map[nodeDuty]bool) {
	firedCounts := map[assignment]int{}
	outcomes, isKnown = map[dutyKey]dutyOutcome{}, map[nodeDuty]bool{}
	for _, node := range nodes {
		for _, event := range node.events {
			// An attestation that a reorg has voided exists on every branch, and its record bars the new one.
			if event.Reason == duty.ReasonAlreadyFired || event.Reason == duty.ReasonReorg && event.Type != duty.Attester {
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
					isKnown[nodeDuty{node, key}] = true
				} else if _, hasEvent := isKnown[nodeDuty{node, key}]; !hasEvent {
					// The operator's standby can have fired in a downtime.
					isKnown[nodeDuty{node, key}] = event.Status != duty.Unconfirmed && event.Reason != duty.ReasonHistoryUnknown && event.Reason != duty.ReasonDowntime
				}
				if firedCounts[assigned] >= outcomes[key].firedCount {
					outcomes[key] = dutyOutcome{event.Slot, firedCounts[assigned]}
				}
			}
		}
	}
	return outcomes, isKnown
}
