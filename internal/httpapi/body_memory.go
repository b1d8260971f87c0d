package httpapi

import (
	"container/list"
	"sync"
	"time"

	"bifrost.internal/dutyd/internal/lowpriority"
)

const (
	// maxSmallBodyBytes is the size up to which a body is not counted, and is written as part of a small request.
	maxSmallBodyBytes = 32 << 10
	// maxBodyMemoryBytes bounds the large bodies that are being read or written, and maxFlowBodyBytes those of one flow.
	maxBodyMemoryBytes = 256 << 20
	maxFlowBodyBytes   = maxBodyMemoryBytes / 4
	// bodyEvictionAge is the age from which a body gives its memory to a new one.
	bodyEvictionAge = time.Second
)

// bodyMemory counts the large bodies in memory. The zero value has none.
type bodyMemory struct {
	mutex sync.Mutex
	// reservations holds each *bodyReservation, in the order of their start or last recordProgress.
	reservations list.List
	totalBytes   int
	flowBytes    map[lowpriority.Flow]int
	// referenceCounts holds the number of reservations of each body.
	referenceCounts map[countedBody]int
}

// countedBody identifies a body, which requests of one flow can share.
type countedBody struct {
	flow      lowpriority.Flow
	byteCount int
	// address is that of the body's first byte, or of any other allocation that is unique to it.
	address *byte
}

type bodyReservation struct {
	countedBody
	startTime time.Time
	// abort ends the transfer. It must not block.
	abort   func()
	element *list.Element
}

// reserveBytes returns nil if a limit is reached and the body that has stalled longest is not old enough to abort. So a
// client that stalls cannot keep memory from another. The last body can exceed a limit, so none is too large.
func (m *bodyMemory) reserveBytes(body countedBody, abort func()) *bodyReservation {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	added := &bodyReservation{countedBody: body, startTime: time.Now(), abort: abort}
	for element := m.reservations.Front(); m.referenceCounts[body] == 0 && m.isFull(body.flow); {
		oldest := element.Value.(*bodyReservation)
		if added.startTime.Sub(oldest.startTime) < bodyEvictionAge {
			return nil
		}
		element = element.Next()
		if oldest.flow == body.flow || m.flowBytes[body.flow] < maxFlowBodyBytes {
			m.removeReservation(oldest)
			oldest.abort()
			element = m.reservations.Front() // The other flows' bodies count once this flow is under its limit.
		}
	}
	if m.flowBytes == nil {
		m.flowBytes = map[lowpriority.Flow]int{}
		m.referenceCounts = map[countedBody]int{}
	}
	added.element = m.reservations.PushBack(added)
	m.referenceCounts[body]++
	if m.referenceCounts[body] == 1 {
		m.totalBytes += body.byteCount
		m.flowBytes[body.flow] += body.byteCount
	}
	return added
}

func (m *bodyMemory) releaseBytes(released *bodyReservation) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.removeReservation(released)
}

// recordProgress makes reservations the last to be aborted.
func (m *bodyMemory) recordProgress(reservations []*bodyReservation) {
	for _, reservation := range reservations {
		m.mutex.Lock()
		if reservation.element != nil {
			m.reservations.MoveToBack(reservation.element)
		}
		m.mutex.Unlock()
	}
}

func (m *bodyMemory) isFull(flow lowpriority.Flow) bool {
	return m.totalBytes >= maxBodyMemoryBytes || m.flowBytes[flow] >= maxFlowBodyBytes
}

// removeReservation is idempotent.
func (m *bodyMemory) removeReservation(removed *bodyReservation) {
	if removed.element == nil {
		return
	}
	m.reservations.Remove(removed.element)
	removed.element = nil
	m.referenceCounts[removed.countedBody]--
	if m.referenceCounts[removed.countedBody] > 0 {
		return
	}
	delete(m.referenceCounts, removed.countedBody)
	m.totalBytes -= removed.byteCount
	m.flowBytes[removed.flow] -= removed.byteCount
	if m.flowBytes[removed.flow] == 0 {
		delete(m.flowBytes, removed.flow)
	}
}
