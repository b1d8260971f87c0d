package httpapi

import (
	"container/list"
	"net/http"
	"slices"
	"sync"

	"bifrost.internal/dutyd/internal/access"
)

// protectedRoutes holds the routes of flows whose connection a subscriber never replaces.
var protectedRoutes = []string{"events", "livez", "readyz", "reload", "handover"}

// evictableConnections holds each counted *connection whose last request was a query, newest last.
type evictableConnections struct {
	mutex       sync.Mutex
	connections list.List
}

// evictionState is a connection's part of evictableConnections, whose mutex guards all but isEvictable.
type evictionState struct {
	// isEvictable belongs to the goroutine that serves the connection.
	isEvictable bool
	isClosed    bool
	element     *list.Element
}

// updateConnection takes the mutex only if route changes the connection's kind.
func (e *evictableConnections) updateConnection(c *connection, route string) {
	isEvictable := !c.isRefused && !slices.Contains(protectedRoutes, route)
	if isEvictable == c.eviction.isEvictable {
		return
	}
	c.eviction.isEvictable = isEvictable
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.unlistConnection(c)
	if isEvictable && !c.eviction.isClosed {
		c.eviction.element = e.connections.PushBack(c)
	}
}

func (e *evictableConnections) removeClosed(c *connection) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	c.eviction.isClosed = true
	e.unlistConnection(c)
}

func (e *evictableConnections) unlistConnection(c *connection) {
	if c.eviction.element != nil {
		e.connections.Remove(c.eviction.element)
		c.eviction.element = nil
	}
}

// closeNewest returns false if there is none. The older ones are those of clients that were there before a flood.
func (e *evictableConnections) closeNewest() bool {
	e.mutex.Lock()
	newest := e.connections.Back()
	if newest == nil {
		e.mutex.Unlock()
		return false
	}
	evicted := newest.Value.(*connection)
	e.unlistConnection(evicted)
	e.mutex.Unlock()
	evicted.Close()
	return true
}

// promoteConnection lets a refused connection carry a subscription, in the place of one for queries. Those would
// otherwise keep a signer or a gateway from reconnecting, which costs its duties.
func (s *server) promoteConnection(c *connection, token access.TokenDigest) error {
	if !c.isRefused {
		return nil
	}
	if !s.streams.canAddStream(&s.limits, token) || !s.replaceQueryConnection(c) {
		return newError(http.StatusServiceUnavailable, "the limit of %d connections is reached", s.limits.maxConnections)
	}
	return nil
}

// replaceQueryConnection counts the refused connection c instead of the newest one for queries, so that newer refused
// ones do not close it. It returns false if there is none for queries.
func (s *server) replaceQueryConnection(c *connection) bool {
	if !s.evictable.closeNewest() {
		return false
	}
	if s.refused.removeConnection(c) { // Otherwise it is closed.
		s.connectionCount.Add(1)
	}
	return true
}
