package duty

// Status is the outcome of a query or an event.
type Status string

// Statuses of a query.
const (
	Assigned    Status = "assigned"
	Unresolved  Status = "unresolved"
	NotAssigned Status = "not_assigned"
)

// Statuses of an event, computed when it is delivered.
const (
	// OnTime marks a slot event delivered within 100 ms of its due time.
	OnTime Status = "on_time"
	// Late marks a slot event delivered later than that, but before its deadline.
	Late Status = "late"
	// Missed marks a slot event delivered after its deadline, or a duty that did not fire.
	Missed Status = "missed"
	// Fired marks a duty that is durable and inside its window. It is the only status to act on.
	Fired Status = "fired"
	// Expired marks a duty that fired in time but reached this subscriber after the deadline.
	Expired Status = "expired"
	// Unconfirmed marks a duty that was saved ahead and whose outcome is not stored, or of which a gateway cannot tell
	// whether it fired. It never fires again.
	Unconfirmed Status = "unconfirmed"
)

// Reason explains an Unresolved, NotAssigned, Missed or Unconfirmed status.
type Reason string

// Reasons in query results.
const (
	ReasonStarting         Reason = "starting"          // The chain or the clock is not confirmed yet.
	ReasonFetching         Reason = "fetching"          // The duties or the validator have not been fetched yet.
	ReasonReorg            Reason = "reorg"             // A reorg orphaned the duties. Also used in events.
	ReasonUnverified       Reason = "unverified"        // The upstreams do not confirm the dependent root.
	ReasonBeyondLookahead  Reason = "beyond_lookahead"  // The chain has not determined the duties yet.
	ReasonPruned           Reason = "pruned"            // The epoch is no longer in memory.
	ReasonUnknownValidator Reason = "unknown_validator" // This node does not manage the validator.
	ReasonNoQuorum         Reason = "no_quorum"         // No two replicas of a gateway agree. Also used in events.
	ReasonInvalidType      Reason = "invalid_type"      // The library was asked for a Type that does not exist.
)

// Reasons in events.
const (
	ReasonDeadline       Reason = "deadline"        // The window closed first.
	ReasonUnresolved     Reason = "unresolved"      // The duties were not known by the deadline.
	ReasonAlreadyFired   Reason = "already_fired"   // A reorg moved an attestation that has fired.
	ReasonStoreError     Reason = "store_error"     // The disk failed, was full or was stalled.
	ReasonHistoryUnknown Reason = "history_unknown" // An earlier process could have fired the duty.
	ReasonCancelled      Reason = "cancelled"       // The scheduler stopped while the record was being written.
	ReasonEpochLocked    Reason = "epoch_locked"    // The store's lock of the epoch does not permit the attestation's slot.
	ReasonDowntime       Reason = "downtime"        // No process was running, or could store the miss before it stopped.
	ReasonNoRecord       Reason = "no_record"       // The store does not know the duties, or no longer has their records.
)

// Result answers a query for one validator's duty.
type Result struct {
	Status        Status `json:"status"`
	Reason        Reason `json:"reason,omitempty"`
	DependentRoot Root   `json:"dependent_root,omitzero"`
	// Definition is set if Status is Assigned.
	Definition Definition `json:"definition,omitzero"`
}

// SetResult answers a query for all of a slot's duties of one type. Status is Assigned if there is at least one.
type SetResult struct {
	Status        Status
	Reason        Reason
	DependentRoot Root
	Definitions   DefinitionList
}
