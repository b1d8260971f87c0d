package eventlog

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// addReplicaFields adds to the event of stored what only a gateway needs, which subscribes with cluster keys.
func (b *batch) addReplicaFields(stored *record.Record) {
	event := &b.delivery.Event
	// Only the head slot shows whether a restart has invalidated a record. A node with a right clock leaves it after
	// its end in true time, so no gateway's window is open then.
	isValidFiring := stored.Header.Status == duty.Fired && !stored.IsExpired && b.position.slot == b.current.headSlot
	if isValidFiring && event.Status == duty.Expired {
		event.Reason = duty.ReasonDeadline
	}
	event.UnresolvedClusterKeys = stored.UnresolvedClusters
	if clusters := b.filter.clusters; clusters != nil {
		event.UnresolvedClusterKeys = slices.DeleteFunc(slices.Clone(stored.UnresolvedClusters),
			func(key record.ClusterKey) bool { return !clusters.HasKey(key) })
	}
}
