// Package replicas is the logic of a gateway: it turns the streams of three nodes into one. It has no I/O, lock,
// goroutine or clock.
//
// A fired event is one replica's vote for each of its duties. A duty is a type, slot, validator, cluster, dependent
// root and definition. It fires at the second vote. The two must differ in both URL and replica ID. Any two pairs of
// replicas share one, which fires a validator's duty at most once, so no two conflicting duties get two votes each.
// That holds without storage and across gateway processes. See journal/replicas.md.
package replicas

import "time"

// Count is the number of replicas, and QuorumSize the number that must agree.
const (
	Count      = 3
	QuorumSize = 2
)

const (
	// PollInterval separates the status requests to one replica.
	PollInterval = time.Second
	// RetryDelay separates a failed status request or stream from the next attempt.
	RetryDelay = 100 * time.Millisecond
	// ResponseTimeout bounds a status request, and the wait for the header of a stream.
	ResponseTimeout = 2 * time.Second
)

// Voter identifies the source of an event or an answer.
type Voter struct {
	// Index is that of the replica's URL.
	Index int
	// ID is the replica ID, which changes when the replica loses its data directory.
	ID string
}

// isDistinctFrom is false for one replica behind two URLs, and for one URL before and after a wipe.
func (v Voter) isDistinctFrom(other Voter) bool { return v.Index != other.Index && v.ID != other.ID }
