package beaconapi

import (
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/internal/lowpriority"
)

const (
	// Requests whose bodies exceed these sizes are in other flows than the smaller ones of their route.
	mediumBodyBytes, largeBodyBytes = 16 << 10, 4 << 20
	// longTaskBytes is the size of input from which a task that cannot yield exceeds a time slice.
	longTaskBytes = 256 << 10
	// slotTimeoutSuffix replaces signingSuffix for signed duties and for requests that the gate delays. An ordinary
	// client can have all connections in one such flow, and loses a duty with each request that is refused.
	signingSuffix, slotTimeoutSuffix = " signing", " slot timeout"
)

// tenant identifies a client. The Beacon API has no identity but the address, and a token's clusters.
type tenant struct {
	host                      string
	firstCluster, lastCluster string
	clusterCount              int
}

// origin is what the limits on processors, memory and connections know of a request. Each of them is shared fairly
// among the tenants, and among each tenant's flows. See journal/beacon-api-load.md.
type origin struct {
	flow lowpriority.Flow
	// isSigning is true for data to sign and for signed messages.
	isSigning bool
	// isQueued is true for a registration that must not keep its connection until an upstream has answered.
	isRegistration, isQueued bool
	// progressTime is when the request has begun, or has last transferred or processed a part of a body.
	progressTime atomic.Pointer[time.Time]
}

func newOrigin(request *http.Request, target route, clusterIDs []string, hasGate bool) *origin {
	client := tenant{host: getHost(request), clusterCount: len(clusterIDs)}
	if len(clusterIDs) > 0 {
		client.firstCluster, client.lastCluster = clusterIDs[0], clusterIDs[len(clusterIDs)-1]
	}
	o := &origin{flow: lowpriority.Flow{Tenant: client, Route: "other"}}
	var hasSlotTimeout bool
	if len(target.segments) > 0 {
		o.flow.Route = getFlowRoute(target)
		p := target.getPolicy(request.Method)
		o.isRegistration = p.class == classSetting && target.getResource() == registrationResource
		_, isGated := gatedResources[target.getResource()]
		isSignedDuty := p.class == classPublication && submissionFormats[o.flow.Route] != nil
		o.isSigning, hasSlotTimeout = p.isSigning(), isSignedDuty || (isGated && hasGate)
	}
	switch length := request.ContentLength; {
	case length < 0, length > largeBodyBytes:
		o.flow.Route += " large"
	case length > mediumBodyBytes:
		o.flow.Route += " medium"
	}
	if hasSlotTimeout {
		o.flow.Route += slotTimeoutSuffix
	} else if o.isSigning {
		o.flow.Route += signingSuffix
	}
	o.recordProgress()
	return o
}

// getFlowRoute has a fixed number of results, so that a client cannot multiply its share.
func getFlowRoute(target route) string {
	if path := strings.Join(target.segments[1:], "/"); submissionFormats[path] != nil {
		return path
	}
	if resource := target.getResource(); scopeRules[resource] != 0 || resource == eventsResource {
		return resource
	}
	return "other"
}

func (o *origin) recordProgress() { o.progressTime.Store(new(time.Now())) }

// isStalled reports whether the request has waited for its client or an upstream for stalledRequestAge.
func (o *origin) isStalled(now time.Time) bool {
	return now.Sub(*o.progressTime.Load()) >= stalledRequestAge
}

// runTask runs a part of the work that takes time in proportion to a body's size. task must take under 0.5 ms.
func (h *handler) runTask(o *origin, task func()) {
	if o.isSigning {
		h.signingWork.RunFlowTask(o.flow, task)
	} else {
		h.budget.RunBulkTask(o.flow, task)
	}
	o.recordProgress()
}

// yieldProcessor gives a loop the priority of runTask.
func (h *handler) yieldProcessor(o *origin) { h.runTask(o, func() {}) }

// runLongTask runs a task on byteCount bytes that cannot yield, such as a sort. Only one long one runs at a time, so a
// processor stays free for the actor.
func (h *handler) runLongTask(o *origin, byteCount int, task func()) {
	if byteCount < longTaskBytes {
		task()
	} else {
		h.longWork.RunFlowTask(o.flow, task)
	}
}
