package duty

import "time"

// ExplainOptions selects the duties of an Explanation. The zero value selects all.
type ExplainOptions struct {
	Clusters []string
	// Validator selects one validator within Clusters. Its own Cluster is ignored.
	Validator *Validator
	// RenameSubscriber lets a server hide the name of a subscriber, given its clusters, which are empty if it reads
	// all. It can be nil. Package client does not use it.
	RenameSubscriber func(name string, clusterIDs []string) string
}

// Explanation says what became of the duties of one slot.
type Explanation struct {
	Slot      Slot      `json:"slot"`
	SlotStart time.Time `json:"slot_start"`
	// Head is the head of the chain that was read. It is zero if none was.
	Head Block `json:"head,omitzero"`
	// Incomplete is ReasonNoRecord, ReasonStoreError or a gateway's ReasonNoQuorum if Duties can lack duties.
	Incomplete Reason `json:"incomplete,omitempty"`
	// OmittedReplicaCount is set only by a gateway, and counts the replicas that have not answered in time.
	OmittedReplicaCount int `json:"omitted_replica_count,omitempty"`
	// Duties is sorted by type and validator.
	Duties []Outcome `json:"duties"`
}

// Outcome follows one duty from the scheduler to the chain.
type Outcome struct {
	Type Type `json:"type"`
	// Validator is nil if the outcome stands for duties whose validators the node never learned.
	Validator *ValidatorIndex `json:"validator,omitempty"`
	// Cluster is empty if the validator had none, or if the list no longer has that cluster.
	Cluster string        `json:"cluster,omitempty"`
	Firing  FiringOutcome `json:"firing"`
	// Delivery is zero unless the duty has fired, or can have.
	Delivery DeliveryOutcome `json:"delivery,omitzero"`
	Chain    ChainOutcome    `json:"chain"`
	// Replicas is set only by a gateway, and has the replicas that have answered.
	Replicas []ReplicaOutcome `json:"replicas,omitempty"`
}

// Statuses that only an Explanation has.
const (
	// Pending marks a duty that can still fire, or that a later block can still include.
	Pending Status = "pending"
	// Unknown marks an outcome that the node cannot determine. It has a reason.
	Unknown Status = "unknown"

	// InTime marks a firing that was handed to a subscriber before its deadline. After it, the status is Late.
	InTime Status = "in_time"
	// Released means that the gate has passed a request for the duty's type and slot. No such request names a
	// validator.
	Released Status = "released"
	// NotDelivered marks a firing that no subscriber has received.
	NotDelivered Status = "not_delivered"

	// Included marks a duty whose message is in the canonical chain.
	Included Status = "included"
	// Orphaned marks a duty whose message is only in a block that is not canonical.
	Orphaned Status = "orphaned"
	// NeverSeen marks a duty whose message is in no block that the node or its upstreams have seen.
	NeverSeen Status = "never_seen"
	// NotIncluded marks a duty whose message is not in the canonical chain, and is not known to be Orphaned or
	// NeverSeen.
	NotIncluded Status = "not_included"
	// Reassigned marks a duty that the canonical chain does not give to the validator in this slot.
	Reassigned Status = "reassigned"
)

// Reasons that only an Explanation has.
const (
	ReasonRestart          Reason = "restart"           // An earlier process can have delivered the duty.
	ReasonDisconnected     Reason = "disconnected"      // A gateway's stream began or ended among the slot's events.
	ReasonCandidate        Reason = "candidate"         // No block names an aggregator.
	ReasonStateUnavailable Reason = "state_unavailable" // No upstream has a state with the slot's committees.
	ReasonBlockUnavailable Reason = "block_unavailable" // The upstreams lack a block, or their blocks form no chain.
	ReasonUpstreamError    Reason = "upstream_error"    // No upstream on the winning branch gave a valid answer in time.
	ReasonEmptySlot        Reason = "empty_slot"        // The message needs a block in a slot that has none.
	ReasonOrphansUnknown   Reason = "orphans_unknown"   // An orphaned block can have had the message.
)

// FiringOutcome is a duty's stored status: Fired, Missed or Unconfirmed. Without a record it is Pending in
// the slot in progress, and otherwise Unknown, for a duty that only the chain shows.
type FiringOutcome struct {
	Status        Status    `json:"status"`
	Reason        Reason    `json:"reason,omitempty"`
	FiredAt       time.Time `json:"fired_at,omitzero"`
	Late          bool      `json:"late,omitempty"`
	DependentRoot Root      `json:"dependent_root,omitzero"`
}

// DeliveryOutcome says who has received a firing.
type DeliveryOutcome struct {
	// Status is InTime or Released if any subscriber's is. Otherwise it is Unknown, Late or NotDelivered.
	Status Status `json:"status"`
	// Reason is set if Subscribers can be incomplete: ReasonRestart, ReasonPruned or ReasonDisconnected.
	Reason Reason `json:"reason,omitempty"`
	// Subscribers has those that were in time first. OmittedCount counts the further ones.
	Subscribers  []SubscriberOutcome `json:"subscribers,omitempty"`
	OmittedCount int                 `json:"omitted_count,omitempty"`
}

// SubscriberOutcome is a delivery to the subscribers of one name: InTime, Released, Late or Unknown.
type SubscriberOutcome struct {
	Name   string `json:"name"`
	Status Status `json:"status"`
}

// ChainOutcome says what the chain has of a duty: Included, Orphaned, NeverSeen, NotIncluded, Reassigned, Pending or
// Unknown.
type ChainOutcome struct {
	Status Status `json:"status"`
	Reason Reason `json:"reason,omitempty"`
	// Block has the message, if Status is Included or Orphaned.
	Block Block `json:"block,omitzero"`
	// LastSlot is the last slot whose block can include the message, if Status is Pending.
	LastSlot Slot `json:"last_slot,omitempty"`
	// Finalized is true if no reorg can change whether the message is included.
	Finalized bool `json:"finalized,omitempty"`
}

// ReplicaOutcome is a duty's firing on one replica of a gateway.
type ReplicaOutcome struct {
	Name   string `json:"name"`
	Status Status `json:"status"`
	Reason Reason `json:"reason,omitempty"`
}
