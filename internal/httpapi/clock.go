package httpapi

import (
	"net/http"
	"time"
)

// minimalStatus is the part of duty.NodeStatus that a subscriber needs to check a deadline.
type minimalStatus struct {
	Clock struct {
		Wall      time.Time `json:"wall"`
		Earliest  time.Time `json:"earliest"`
		Latest    time.Time `json:"latest"`
		Confirmed bool      `json:"confirmed"`
	} `json:"clock"`
}

// findMinimalStatus answers "Prefer: return=minimal" in constant time, because every subscriber can need the clock at
// one deadline. It returns false until a stream has had an event, while the whole status is short.
func (s *server) findMinimalStatus(request *http.Request) (status minimalStatus, isFound bool) {
	log := s.eventLog.Load()
	if log == nil || request.Header.Get("Prefer") != "return=minimal" {
		return status, false
	}
	now, isFound := log.ReadClock()
	clock := &status.Clock
	clock.Wall, clock.Earliest, clock.Latest, clock.Confirmed = now.Wall, now.Earliest, now.Latest, now.CanFire()
	return status, isFound
}
