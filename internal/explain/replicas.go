package explain

import (
	"cmp"
	"slices"

	"bifrost.internal/dutyd/duty"
)

// ReplicaAnswer is one replica's explanation of the same slot and selection.
type ReplicaAnswer struct {
	Name string
	duty.Explanation
}

// MergeReplicas completes a gateway's outcomes, because a gateway has neither upstreams nor a validator list.
func (b *Builder) MergeReplicas(answers []ReplicaAnswer) (head duty.Block) {
	chainOutcomes := map[dutyKey][]duty.ChainOutcome{}
	unrecorded := duty.FiringOutcome{Status: duty.Unknown, Reason: duty.ReasonNoRecord}
	if b.report.IsInProgress {
		unrecorded = duty.FiringOutcome{Status: duty.Pending}
	}
	for _, answer := range answers {
		if answer.Head.Slot >= head.Slot && !answer.Head.Root.IsZero() {
			head = answer.Head
		}
		for rowIndex, outcome := range answer.Duties {
			b.yieldAtRow(rowIndex + 1)
			key := getKey(&outcome)
			if _, exists := b.indices[key]; !exists {
				b.AddOutcome(duty.Outcome{Type: outcome.Type, Validator: outcome.Validator, Firing: unrecorded})
			}
			own, firing := &b.outcomes[b.indices[key]], &outcome.Firing
			own.Cluster = cmp.Or(own.Cluster, outcome.Cluster)
			own.Replicas = append(own.Replicas,
				duty.ReplicaOutcome{Name: answer.Name, Status: firing.Status, Reason: firing.Reason})
			chainOutcomes[key] = append(chainOutcomes[key], outcome.Chain)
		}
	}
	for key, index := range b.indices {
		b.yieldAtRow(index + 1)
		b.outcomes[index].Chain = electChainOutcome(chainOutcomes[key], len(answers))
		if !key.hasValidator {
			b.outcomes[index].Chain = duty.ChainOutcome{Status: duty.Unknown, Reason: duty.ReasonUnresolved}
		}
	}
	return head
}

// notIncludedOrder ranks the statuses that all mean "not in the canonical chain", from the one that says most.
var notIncludedOrder = []duty.Status{duty.Orphaned, duty.NeverSeen, duty.NotIncluded}

func areCompatible(a, b duty.ChainOutcome) bool {
	areNotIncluded := slices.Contains(notIncludedOrder, a.Status) && slices.Contains(notIncludedOrder, b.Status)
	return areNotIncluded || (a.Status == b.Status && a.Block == b.Block)
}

// electChainOutcome returns the outcome of most of the replicas that know one, because a replica can follow a fork.
// Those of answerCount replicas that do not name the duty count against each outcome: their branch lacks it.
func electChainOutcome(outcomes []duty.ChainOutcome, answerCount int) duty.ChainOutcome {
	known := slices.DeleteFunc(slices.Clone(outcomes), func(o duty.ChainOutcome) bool { return o.Status == duty.Unknown })
	if len(known) == 0 && len(outcomes) > 0 {
		return outcomes[0]
	}
	slices.SortStableFunc(known, func(a, b duty.ChainOutcome) int {
		return slices.Index(notIncludedOrder, a.Status) - slices.Index(notIncludedOrder, b.Status)
	})
	for _, candidate := range known {
		voteCount := 0
		for _, other := range known {
			if areCompatible(candidate, other) {
				voteCount++
			}
		}
		if 2*voteCount > len(known)+answerCount-len(outcomes) {
			return candidate
		}
	}
	return duty.ChainOutcome{Status: duty.Unknown, Reason: duty.ReasonNoQuorum}
}
