package eventlog

import (
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clusterset"
	"bifrost.internal/dutyd/internal/record"
)

// A gateway can read a slot for a few clusters in a fraction of the time of a whole slot. Only the first selection that
// needs a slot does, and any other one reads the whole slot for all. So 10,000 streams that resume together cause at most
// two reads per slot. See journal/gateway-replays.md.

// ClusterReader returns at least one record, with the rows of clusterIDs, or false if the whole slot must be read.
type ClusterReader func(spec *duty.ChainSpec, slot duty.Slot, clusterIDs []string) ([]record.Record, bool)

// SetClusterReader must precede Start.
func (l *Log) SetClusterReader(readClusters ClusterReader) { l.readClusters = readClusters }

// EnableRowDigests makes a node's cursor deliver as package rowdigest describes, if its options are those of a
// gateway's history with clusters. The events then depend on all clusters.
func (c *Cursor) EnableRowDigests() {
	isHistory := c.filter.hasClusterKeys && c.filter.omitDefinitions && c.requested.slot == c.lastSlot
	c.filter.hasRowDigests = isHistory && c.filter.clusters != nil && !c.log.isPerValidator
}

// getNeededClusters returns nil if the cursor needs the whole slot. Only that proves the order of the slot in which it
// resumes, most subscribers resume in the recent ones, and the cursors that wait for the same range need it next.
func (b *batch) getNeededClusters(slot duty.Slot) *clusterset.Set {
	if b.log.readClusters == nil || b.resumesInSlot(slot) || slot+ResumeSlotCount >= b.current.headSlot {
		return nil
	} else if b.replay.lockedQueue.hasActiveWaiters() {
		return nil
	}
	return b.filter.clusters
}

// coversClusters reports whether a read of available has the rows of needed. Nil stands for the whole slot in both.
func coversClusters(available, needed *clusterset.Set) bool {
	return available == nil || (needed != nil && slices.Equal(available.GetKeys(), needed.GetKeys()))
}

// hasOtherClusters requires the cache's mutex.
func (c *slotCache) hasOtherClusters(slot duty.Slot, needed *clusterset.Set) bool {
	element := c.elements[slot]
	return element != nil && !coversClusters(element.Value.(slotEvents).clusters, needed)
}

// readClusterSlot is readSlot for a read that can be limited to clusters.
func (c *slotCache) readClusterSlot(slot duty.Slot, clusters *clusterset.Set) slotEvents {
	if cached, found := c.findSlot(slot, clusters); found {
		return cached
	}
	generation := c.generation.Load()
	if clusters != nil {
		if records, isDecided := c.readClusters(slot, clusters.GetIDs()); isDecided {
			return c.addSlot(slotEvents{slot: slot, records: records, clusters: clusters}, generation)
		}
	}
	return c.readSlot(slot)
}
