package eventlog

import (
	"math"

	"bifrost.internal/dutyd/duty"
)

// describeFilter returns nil for a cursor that delivers every duty and has no last slot. It is safe for concurrent use.
func (c *Cursor) describeFilter() *duty.SubscriberFilter {
	clusterIDs, hasLastSlot := c.GetClusterIDs(), c.lastSlot != math.MaxUint64
	if clusterIDs == nil && c.filter.typeMask == 0 && !hasLastSlot {
		return nil
	}
	described := &duty.SubscriberFilter{Clusters: clusterIDs}
	for dutyType := range duty.TypeCount {
		if c.filter.typeMask != 0 && c.filter.matchesType(dutyType) {
			described.Types = append(described.Types, dutyType)
		}
	}
	if hasLastSlot {
		described.ToSlot = new(c.lastSlot)
	}
	return described
}
