package beaconapi

import (
	"slices"
	"sync"
	"weak"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clusterset"
	"bifrost.internal/dutyd/internal/core"
)

const (
	// maxSmallScopeClusters is the number of clusters up to which each request can afford work for each of them.
	maxSmallScopeClusters = 64
	maxSharedDutySetCount = 1024
)

// sharedDutyTable lets the requests of a token with many clusters share its duties of one slot for each type. Its zero
// value is ready for concurrent use.
type sharedDutyTable struct {
	mutex sync.Mutex
	sets  map[sharedDutyKey]*sharedDutySet
}

type sharedDutyKey struct {
	tenant   any
	dutyType duty.Type
}

// sharedDutySet holds the duties of clusterIDs in slot, under one snapshot.
type sharedDutySet struct {
	mutex      sync.Mutex
	clusterIDs []string
	slot       duty.Slot
	snapshot   weak.Pointer[core.Snapshot]
	result     duty.SetResult
	// recordedStatus is the last one that recordRequest has stored for result.
	recordedStatus duty.Status
}

func (c *call) hasLargeScope() bool { return len(c.clusterIDs) > maxSmallScopeClusters }

// queryDuties returns the duties of the clusters of c.
func (h *handler) queryDuties(c *call, view *View, dutyType duty.Type, slot duty.Slot) (result duty.SetResult) {
	h.visitDuties(c, view, dutyType, slot, func(set *sharedDutySet) { result = set.result })
	return result
}

// visitDuties calls visit with exclusive access to the duties of the clusters of c.
func (h *handler) visitDuties(c *call, view *View, dutyType duty.Type, slot duty.Slot, visit func(*sharedDutySet)) {
	query := func(clusterID string) duty.SetResult {
		return view.QueryDuties(view.Clock.Elapsed, dutyType, slot, clusterID)
	}
	// A lease can expire without a new snapshot, and then does so for every cluster.
	if !c.hasLargeScope() || query(c.clusterIDs[0]).Status == duty.Unresolved {
		visit(&sharedDutySet{result: clusterset.QueryDuties(c.clusterIDs, query)})
		return
	}
	set, snapshot := h.sharedDuties.getSet(sharedDutyKey{c.origin.flow.Tenant, dutyType}), weak.Make(view.Snapshot)
	set.mutex.Lock()
	defer set.mutex.Unlock()
	if set.snapshot != snapshot || set.slot != slot || !slices.Equal(set.clusterIDs, c.clusterIDs) {
		set.snapshot = snapshot
		set.slot = slot
		set.clusterIDs = slices.Clone(c.clusterIDs)
		set.result = clusterset.QueryDuties(c.clusterIDs, query)
		set.recordedStatus = ""
	}
	visit(set)
}

func (t *sharedDutyTable) getSet(key sharedDutyKey) *sharedDutySet {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.sets[key] == nil {
		if t.sets == nil || len(t.sets) >= maxSharedDutySetCount {
			t.sets = map[sharedDutyKey]*sharedDutySet{}
		}
		t.sets[key] = &sharedDutySet{}
	}
	return t.sets[key]
}
