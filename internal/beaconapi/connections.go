package beaconapi

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"bifrost.internal/dutyd/internal/lowpriority"
)

const (
	// The connections without a request in progress are in these flows of their host.
	newRoute, idleRoute = "new", "idle"
	// handshakeRoute has the TLS handshakes that wait for their turn.
	handshakeRoute = "handshake"
	// stalledIdleAge is how long a connection can stay open without a request while others wait to be accepted.
	stalledIdleAge = 100 * time.Millisecond
	// acceptTimeSlice lets connections be accepted as fast as their requests are answered. Otherwise the kernel's queue
	// would move more slowly than a load's open connections.
	acceptTimeSlice = time.Millisecond
	// spareConnectionDivisor gives the part of the connections that the largest flow leaves to the others.
	spareConnectionDivisor = 16
	// registrationConnectionDivisor gives the part of the connections on which a flow's registrations wait for a relay.
	registrationConnectionDivisor = 4
)

// connectionTable is a listener with at most capacity connections. When it is nearly full, the responses of the
// largest flow of the largest tenant close their connections. If the oldest connection of that flow has stalled, its
// further requests are refused, and a full table closes one of its connections for each new one. So a burst waits in
// the kernel's queue, but no load keeps another client there.
type connectionTable struct {
	net.Listener
	capacity   int
	node       Node
	acceptWork lowpriority.Queue
	// changes receives a value after a connection has closed or changed its flow. closed is the end of the listener.
	changes chan struct{}
	closed  <-chan struct{}

	mutex sync.Mutex
	// shares has a *connection for each holding.
	shares shareTable
	// spareTime is when a connection was last accepted while at most half of capacity was in use.
	spareTime time.Time
}

// connection is an accepted connection. The table's mutex guards its other fields.
type connection struct {
	net.Conn
	holding
	table *connectionTable
	host  tenant
	// startTime is that of the present request, or of the time without one.
	startTime time.Time
}

// Accept must not be called concurrently with itself.
func (t *connectionTable) Accept() (net.Conn, error) {
	t.acceptWork.YieldProcessor()
	accepted, err := t.Listener.Accept()
	if err != nil {
		return nil, err
	}
	for evicted, delay := t.selectEvicted(); evicted != nil; evicted, delay = t.selectEvicted() {
		if delay <= 0 {
			evicted.Close()
			continue
		}
		select {
		case <-t.changes:
		case <-time.After(delay):
		case <-t.closed:
			accepted.Close()
			return nil, net.ErrClosed
		}
	}
	c := &connection{Conn: accepted, table: t}
	c.host.host, _, _ = net.SplitHostPort(accepted.RemoteAddr().String()) // A listener can lack addresses.
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.shares.total <= t.capacity/2 {
		t.spareTime = time.Now()
	}
	c.addHolding(lowpriority.Flow{Tenant: c.host, Route: newRoute})
	return c, nil
}

// selectEvicted returns nil unless the table is full. delay is the time until evicted may be closed. Of requests in
// progress it is the newest, so that a load cannot end an event stream that is older than itself.
func (t *connectionTable) selectEvicted() (evicted *connection, delay time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.shares.total < t.capacity {
		return nil, 0
	}
	largest := t.shares.findLargestShare()
	element := largest.holders.Back()
	if isWithoutRequest(largest.flow) {
		element = largest.holders.Front()
	}
	return element.Value.(*connection), t.getStallDelay(largest)
}

func isWithoutRequest(flow lowpriority.Flow) bool {
	return flow.Route == newRoute || flow.Route == idleRoute
}

// getStallDelay returns the time until the oldest connection of share has stalled.
func (t *connectionTable) getStallDelay(share *flowShare) time.Duration {
	stallAge := stalledRequestAge
	switch view := t.node.GetView(); {
	case share.flow.Route == newRoute && view.Spec != nil && t.getBurstDelay(&view) > 0:
		return t.getBurstDelay(&view)
	case isWithoutRequest(share.flow):
		stallAge = stalledIdleAge
	case share.flow.Route == eventsResource:
		stallAge = 0
	case view.Spec == nil:
	case strings.HasSuffix(share.flow.Route, slotTimeoutSuffix),
		(strings.HasSuffix(share.flow.Route, signingSuffix) || share.flow.Route == handshakeRoute) && t.hasOneHost():
		stallAge = view.Spec.SlotDuration
	default:
		stallAge = view.getHedgeDelay()
	}
	return stallAge - time.Since(share.holders.Front().Value.(*connection).startTime)
}

// getBurstDelay returns how much longer new connections can stay without a request, because a client can open all
// connections of a burst before it writes to the first. A running validator client keeps its event stream open, so
// with one host there is no other to protect.
func (t *connectionTable) getBurstDelay(view *View) time.Duration {
	if t.hasOneHost() {
		return view.Spec.SlotDuration - time.Since(t.spareTime)
	}
	return view.getHedgeDelay() - time.Since(t.spareTime)
}

func (t *connectionTable) hasOneHost() bool {
	hosts := map[string]bool{}
	for owner := range t.shares.tenants {
		hosts[owner.(tenant).host] = true
		if len(hosts) > 1 {
			return false
		}
	}
	return true
}

func (t *connectionTable) getFlowAmount(flow lowpriority.Flow) int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, amount := t.shares.getAmounts(flow)
	return amount
}

func (c *connection) addHolding(flow lowpriority.Flow) {
	c.startTime = time.Now()
	c.table.shares.addAmount(&c.holding, flow, c, 1)
}

// setFlow has no effect on a closed connection. isOverShare is true if the table is nearly full and flow is its largest.
func (c *connection) setFlow(flow lowpriority.Flow) (isOverShare, isStalled bool) {
	t := c.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if c.share == nil {
		return false, false
	}
	t.shares.subtractAmount(&c.holding, 1)
	c.addHolding(flow)
	if t.shares.total <= t.capacity-t.capacity/spareConnectionDivisor {
		return false, false
	}
	t.signalChange()
	if t.shares.findLargestShare() != c.share {
		return false, false
	}
	return true, c.share.holders.Len() > 1 && t.getStallDelay(c.share) <= 0
}

func (t *connectionTable) signalChange() {
	select {
	case t.changes <- struct{}{}:
	default:
	}
}

// Close can be called repeatedly.
func (c *connection) Close() error {
	err := c.Conn.Close()
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	c.table.shares.subtractAmount(&c.holding, 1)
	c.table.signalChange()
	return err
}

// CloseWrite lets net/http deliver a refusal before it closes a connection with an unread body.
func (c *connection) CloseWrite() error {
	if socket, canCloseWrite := c.Conn.(interface{ CloseWrite() error }); canCloseWrite {
		return socket.CloseWrite()
	}
	return nil
}

type connectionKey struct{}

func unwrapConnection(accepted net.Conn) *connection {
	if secure, isTLS := accepted.(*tls.Conn); isTLS {
		accepted = secure.NetConn()
	}
	return accepted.(*connection)
}

func attachConnection(ctx context.Context, accepted net.Conn) context.Context {
	return context.WithValue(ctx, connectionKey{}, unwrapConnection(accepted))
}

func trackIdleConnection(accepted net.Conn, state http.ConnState) {
	if c := unwrapConnection(accepted); state == http.StateIdle {
		c.setFlow(lowpriority.Flow{Tenant: c.host, Route: idleRoute})
	}
}

// admitHandshake waits for the turn of a TLS handshake, which counts as a request. It returns an error for one that must
// not keep its connection, or has lost it meanwhile.
func (c *connection) admitHandshake(work lowpriority.Queue) error {
	flow := lowpriority.Flow{Tenant: c.host, Route: handshakeRoute}
	if isOverShare, isStalled := c.setFlow(flow); isOverShare && isStalled {
		c.Close()
		return net.ErrClosed
	}
	work.RunFlowTask(flow, func() {})
	c.setFlow(lowpriority.Flow{Tenant: c.host, Route: newRoute}) // The client may never send a request.
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	if c.share == nil {
		return net.ErrClosed
	}
	return nil
}

// admitConnection returns an error for a request that must not keep its connection. It does nothing in a host's own
// server.
func admitConnection(writer http.ResponseWriter, request *http.Request, o *origin) error {
	c, isTracked := request.Context().Value(connectionKey{}).(*connection)
	if !isTracked {
		return nil
	}
	if o.isRegistration && c.table.getFlowAmount(o.flow) >= max(c.table.capacity/registrationConnectionDivisor, 1) {
		o.isQueued = true
		o.flow.Route += " queued"
	}
	isOverShare, isStalled := c.setFlow(o.flow)
	if isOverShare {
		writer.Header().Set("Connection", "close")
	}
	switch {
	case !isOverShare || !isStalled:
		return nil
	case o.flow.Route == eventsResource: // An error status ends a standard EventSource permanently.
		panic(http.ErrAbortHandler)
	}
	return newError(http.StatusServiceUnavailable,
		"the limit of %d connections is near, and this client's requests of this kind have most of them", c.table.capacity)
}
