package beaconapi

import (
	"container/list"

	"bifrost.internal/dutyd/internal/lowpriority"
)

// shareTable sums what each tenant and each of its flows hold of one resource. Its zero value is empty. It is not safe
// for concurrent use.
type shareTable struct {
	tenants map[any]*tenantShare
	total   int
}

type tenantShare struct {
	amount int
	flows  map[string]*flowShare
}

type flowShare struct {
	flow   lowpriority.Flow
	amount int
	// holders has the value of each holding, oldest first.
	holders list.List
}

// holding is one holder's part of a flow's share. Its zero value holds nothing.
type holding struct {
	amount  int
	share   *flowShare
	element *list.Element
}

// addAmount makes h a holding of flow with the given holder, unless it already is one. amount must be positive.
func (t *shareTable) addAmount(h *holding, flow lowpriority.Flow, holder any, amount int) {
	if t.tenants == nil {
		t.tenants = map[any]*tenantShare{}
	}
	owner := t.tenants[flow.Tenant]
	if owner == nil {
		owner = &tenantShare{flows: map[string]*flowShare{}}
		t.tenants[flow.Tenant] = owner
	}
	if h.share == nil {
		if owner.flows[flow.Route] == nil {
			owner.flows[flow.Route] = &flowShare{flow: flow}
		}
		h.share = owner.flows[flow.Route]
		h.element = h.share.holders.PushBack(holder)
	}
	h.amount += amount
	h.share.amount += amount
	owner.amount += amount
	t.total += amount
}

// subtractAmount subtracts at most what h holds, and deletes the entries that become empty.
func (t *shareTable) subtractAmount(h *holding, amount int) {
	if h.share == nil {
		return
	}
	amount = min(amount, h.amount)
	share, owner := h.share, t.tenants[h.share.flow.Tenant]
	h.amount -= amount
	share.amount -= amount
	owner.amount -= amount
	t.total -= amount
	if h.amount == 0 {
		share.holders.Remove(h.element)
		*h = holding{}
	}
	if share.amount == 0 {
		delete(owner.flows, share.flow.Route)
	}
	if owner.amount == 0 {
		delete(t.tenants, share.flow.Tenant)
	}
}

func (t *shareTable) getAmounts(flow lowpriority.Flow) (tenantAmount, flowAmount int) {
	owner := t.tenants[flow.Tenant]
	if owner == nil {
		return 0, 0
	}
	if share := owner.flows[flow.Route]; share != nil {
		flowAmount = share.amount
	}
	return owner.amount, flowAmount
}

// findLargestShare returns the largest flow of the largest tenant, or nil for an empty table.
func (t *shareTable) findLargestShare() (largest *flowShare) {
	largestTenant := &tenantShare{}
	for _, owner := range t.tenants {
		if owner.amount > largestTenant.amount {
			largestTenant = owner
		}
	}
	for _, share := range largestTenant.flows {
		if largest == nil || share.amount > largest.amount {
			largest = share
		}
	}
	return largest
}

// canGrow reports whether flow may take another unit of a resource that cannot be taken back. One flow stops at two
// thirds of capacity, and one tenant at four fifths. The next ones get those fractions of the rest.
func (t *shareTable) canGrow(flow lowpriority.Flow, capacity int) bool {
	const freeWeight = 4
	tenantAmount, flowAmount := t.getAmounts(flow)
	freeAmount := capacity - t.total
	return freeAmount > 0 && (flowAmount == 0 || tenantAmount+flowAmount < freeWeight*freeAmount)
}
