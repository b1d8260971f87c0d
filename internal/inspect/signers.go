package inspect

import (
	"strings"

	"bifrost.internal/dutyd/duty"
)

// maxSignerLagSlots permits a subscriber that is about to receive the slot which has just started.
const maxSignerLagSlots = 1

// typeMask has bit 1 << t for each duty.Type t.
type typeMask uint8

const allTypes typeMask = 1<<duty.TypeCount - 1

func newTypeMask(types ...duty.Type) (mask typeMask) {
	for _, dutyType := range types {
		mask |= 1 << dutyType
	}
	return mask
}

func (m typeMask) hasType(dutyType duty.Type) bool { return m&(1<<dutyType) != 0 }

// signerCoverage holds the duty types that a node's signers receive. The zero value has none.
type signerCoverage struct {
	ofAllClusters typeMask
	byCluster     map[string]typeMask
}

// newSignerCoverage also returns the number of signers.
func newSignerCoverage(status *duty.NodeStatus) (coverage signerCoverage, signerCount int) {
	coverage.byCluster = map[string]typeMask{}
	for _, subscriber := range status.Subscribers {
		if !isSigner(&subscriber, status.Slot) {
			continue
		}
		signerCount++
		var filter duty.SubscriberFilter
		if subscriber.Filter != nil {
			filter = *subscriber.Filter
		}
		types := allTypes
		if len(filter.Types) > 0 {
			types = newTypeMask(filter.Types...)
		}
		if len(filter.Clusters) == 0 {
			coverage.ofAllClusters |= types
		}
		for _, cluster := range filter.Clusters {
			coverage.byCluster[cluster] |= types
		}
	}
	return coverage, signerCount
}

// isSigner reports whether subscriber can perform the duties that follow currentSlot.
func isSigner(subscriber *duty.SubscriberStatus, currentSlot duty.Slot) bool {
	if filter := subscriber.Filter; filter != nil && filter.ToSlot != nil && *filter.ToSlot <= currentSlot {
		return false
	}
	isCurrent := max(subscriber.LagSlots, subscriber.AheadSlots) <= maxSignerLagSlots
	return isCurrent && !strings.HasPrefix(subscriber.Name, duty.ObserverPrefix)
}

// getTypes takes the ID under which the node itself lists the cluster.
func (c *signerCoverage) getTypes(clusterID string) typeMask {
	if c.ofAllClusters == allTypes {
		return allTypes
	}
	return c.ofAllClusters | c.byCluster[clusterID]
}
