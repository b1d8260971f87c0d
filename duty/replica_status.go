package duty

import "strings"

// ReplicaIDHeader is the response header in which a node sends the random ID of its data directory.
const ReplicaIDHeader = "Dutyd-Replica-ID"

// RequestIDHeader is a request header that a node repeats in its response. A gateway matches pipelined responses by it.
const RequestIDHeader = "Dutyd-Request-Id"

// NameClusterHeader is the request header whose value "true" adds the key "cluster" to a node's result for a validator.
const NameClusterHeader = "Dutyd-Name-Cluster"

// ReplicaState says whether a gateway can expect a replica's votes, or why it cannot.
type ReplicaState string

// The states of a replica. A gateway counts the votes that arrive in every state but ReplicaOtherChain.
const (
	ReplicaVoting      ReplicaState = "voting"
	ReplicaConnecting  ReplicaState = "connecting"  // The first status request or event stream has no response yet.
	ReplicaUnreachable ReplicaState = "unreachable" // Its status request or its event stream fails.
	ReplicaNotReady    ReplicaState = "not_ready"   // Its own status says that it cannot fire all of its duties.
	ReplicaDuplicate   ReplicaState = "duplicate"   // An earlier URL has the same replica ID.
	ReplicaOtherChain  ReplicaState = "other_chain" // It has another genesis or slot duration.
	ReplicaWrongSlot   ReplicaState = "wrong_slot"  // Its stream is two or more slots behind or ahead of the gateway.
	ReplicaWrongClock  ReplicaState = "wrong_clock" // Its clock and the gateway's cannot both be within their bounds.
	ReplicaConflicting ReplicaState = "conflicting" // It is on a fork, has attested on one, or has another list.
)

// ReplicaStatus describes one replica of a gateway. The counts are of duties, since the gateway's start.
type ReplicaStatus struct {
	URL   string       `json:"url"`
	ID    string       `json:"id,omitempty"`
	State ReplicaState `json:"state"`
	// Problem explains every state but ReplicaVoting.
	Problem string `json:"problem,omitempty"`
	// LacksNextEpoch is true unless it can be expected to fire after the current epoch too.
	LacksNextEpoch bool `json:"lacks_next_epoch,omitempty"`
	// Announcements holds the names of its subscribers that start with MaintenancePrefix.
	Announcements []string `json:"announcements,omitempty"`
	// LagSlots is the gateway's slot minus that of the replica's last slot event. It is negative if the replica is
	// ahead.
	LagSlots int64 `json:"lag_slots"`
	// VoteLagSeconds is how long after the first equal vote the replica's last vote arrived.
	VoteLagSeconds float64 `json:"vote_lag_seconds"`
	VoteCount      uint64  `json:"vote_count,string"`
	// DisagreementCount counts its votes that no other replica had cast by the slot's end.
	DisagreementCount uint64 `json:"disagreement_count,string"`
	// AbsenceCount counts the duties that fired, and for which its vote had not arrived by the slot's end.
	AbsenceCount uint64 `json:"absence_count,string"`
}

// CountVotingReplicas returns the number of Replicas in state ReplicaVoting.
func (s *NodeStatus) CountVotingReplicas() (count int) {
	for _, replica := range s.Replicas {
		if replica.State == ReplicaVoting {
			count++
		}
	}
	return count
}

// ListAnnouncements returns the names of the Subscribers that start with MaintenancePrefix.
func (s *NodeStatus) ListAnnouncements() (names []string) {
	for _, subscriber := range s.Subscribers {
		if strings.HasPrefix(subscriber.Name, MaintenancePrefix) {
			names = append(names, subscriber.Name)
		}
	}
	return names
}

// IsObserver reports whether the subscriber with this name neither performs duties nor passes them on.
func IsObserver(subscriberName string) bool {
	return strings.HasPrefix(subscriberName, ObserverPrefix) && subscriberName != GatewaySubscriber
}
