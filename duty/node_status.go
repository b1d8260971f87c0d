package duty

import "time"

// NodeStatus describes a scheduler at one instant.
type NodeStatus struct {
	// Clusters is set only for a token that is limited to these clusters. Its status has no counts, no errors of
	// upstreams, and of the store only FencedUntil and RevokedUntil.
	Clusters []string `json:"clusters,omitempty"`
	// Ready is true if the node can fire all of its duties. Otherwise NotReadyReasons says why.
	Ready           bool     `json:"ready"`
	NotReadyReasons []string `json:"not_ready_reasons,omitempty"`
	// ReadyTypes lists the types of which the node can fire every duty, apart from those of the validators that
	// ValidatorStatus.Fenced marks. It has all types if Ready is true.
	ReadyTypes []Type `json:"ready_types,omitempty"`
	// Warnings lists what endangers duties but does not stop their firing.
	Warnings []Warning `json:"warnings,omitempty"`
	// SnapshotVersion increases when duties resolve or are invalidated.
	SnapshotVersion uint64     `json:"snapshot_version,string"`
	Slot            Slot       `json:"slot"`
	Epoch           Epoch      `json:"epoch"`
	Chain           *ChainSpec `json:"chain,omitempty"`
	// Head is the newest head of the upstreams that won the vote. It is zero while there is none.
	Head Block `json:"head,omitzero"`
	// DisabledTypes lists the duty types that have no window, given their offset and max-drift.
	DisabledTypes []Type `json:"disabled_types,omitempty"`
	// FaultInjection is true while a fault file is in use.
	FaultInjection bool `json:"fault_injection"`

	Clock       ClockStatus        `json:"clock"`
	Validators  ValidatorCounts    `json:"validators"`
	Upstreams   []UpstreamStatus   `json:"upstreams"`
	Epochs      []EpochStatus      `json:"epochs"`
	Subscribers []SubscriberStatus `json:"subscribers"`
	Store       StoreStatus        `json:"store"`

	// ListDigest is equal at two nodes whose confirmed validators have the same indices and cluster IDs.
	ListDigest string `json:"list_digest,omitempty"`
	// FencedDigest is equal at two nodes that have fenced the same validators, and empty if there are none.
	FencedDigest string `json:"fenced_digest,omitempty"`
	// ReplicaID is the header Dutyd-Replica-ID of a daemon that runs a scheduler.
	ReplicaID string `json:"replica_id,omitempty"`
	// Replicas is set only by a gateway.
	Replicas []ReplicaStatus `json:"replicas,omitempty"`
}

// Block identifies a block.
type Block struct {
	Slot Slot `json:"slot"`
	// Root is zero if the upstream reports only its head's slot.
	Root Root `json:"root,omitzero"`
}

// Warning is a condition that needs an operator's attention.
type Warning struct {
	Kind    WarningKind `json:"kind"`
	Message string      `json:"message"`
}

// WarningKind is a kind of Warning.
type WarningKind string

// The kinds of warnings.
const (
	WarningSplit        WarningKind = "split"         // The upstreams hold different dependent roots.
	WarningOldHead      WarningKind = "old_head"      // The newest head is 8 or more slots old.
	WarningStreamClosed WarningKind = "stream_closed" // An upstream that answers has no event stream.
	WarningClockSuspect WarningKind = "clock_suspect" // The upstreams or the time sources contradict the wall clock.
	// WarningUnlistedValidators means that a handover has left validators in use that the next reload or start removes.
	WarningUnlistedValidators WarningKind = "unlisted_validators"
	// WarningReleasedValidators means that a poll or a start has not added validators that a handover has moved away.
	WarningReleasedValidators WarningKind = "released_validators"
	// WarningPollFailed means that a daemon could not use its last poll of the validator list.
	WarningPollFailed WarningKind = "poll_failed"
	// WarningReloadFailed means that a daemon's last reload has failed, so that its next start can fail too.
	WarningReloadFailed WarningKind = "reload_failed"
	// WarningNoSpareReplica means that at most two replicas of a gateway are voting.
	WarningNoSpareReplica WarningKind = "no_spare_replica"
)

// ValidatorCounts counts the managed validators by their state on the chain.
type ValidatorCounts struct {
	Total   int `json:"total"`
	Active  int `json:"active"`
	Pending int `json:"pending"`
	Exited  int `json:"exited"`
	// Unknown counts the validators that no lookup has found.
	Unknown int `json:"unknown"`
	// Fenced counts those with ValidatorStatus.Fenced, whatever their state.
	Fenced int `json:"fenced,omitempty"`
}

// UpstreamState says whether an upstream votes on the canonical chain, or why it does not.
type UpstreamState string

// The states of an upstream.
const (
	UpstreamVoting      UpstreamState = "voting"
	UpstreamConnecting  UpstreamState = "connecting"  // It has not reported a dependent root yet.
	UpstreamUnreachable UpstreamState = "unreachable" // Its requests fail, and its last confirmation has expired.
	UpstreamSlow        UpstreamState = "slow"        // It has not answered a probe within 3 s.
	UpstreamSyncing     UpstreamState = "syncing"     // Its head has been optimistic for 3 s or more.
	UpstreamOtherChain  UpstreamState = "other_chain" // It has another genesis, slot duration or current fork.
	UpstreamFrozen      UpstreamState = "frozen"      // Its head is 8 or more slots old.
)

// UpstreamStatus describes one beacon node.
type UpstreamStatus struct {
	// Name is the scheme, host and port. It never contains credentials.
	Name       string        `json:"name"`
	State      UpstreamState `json:"state"`
	StreamOpen bool          `json:"stream_open"`
	HeadSlot   Slot          `json:"head_slot"`
	// OnWinningBranch is true if it holds the roots in use, and its head is on the branch of NodeStatus.Head.
	OnWinningBranch bool `json:"on_winning_branch"`
	// DependentRoot is the root on which the current epoch's attestations depend, as this upstream last reported it.
	DependentRoot Root   `json:"dependent_root,omitzero"`
	LastError     string `json:"last_error,omitempty"`
}

// EpochStatus says whether queries for one duty type and epoch are answered. DependentRoot is that of the duties that
// the node holds for firing, also while they are unverified.
type EpochStatus struct {
	Epoch         Epoch  `json:"epoch"`
	Type          Type   `json:"type"`
	Resolved      bool   `json:"resolved"`
	Reason        Reason `json:"reason,omitempty"`
	DependentRoot Root   `json:"dependent_root,omitzero"`
	DutyCount     int    `json:"duty_count"`
	// IsStored is true if a restart would find the duties of DependentRoot in the store, as duties from before its
	// downtime.
	IsStored bool `json:"stored,omitempty"`
}

// ObserverPrefix starts the name of a subscriber that performs no duties, such as "dutyd watch".
const ObserverPrefix = "dutyd "

// MaintenancePrefix starts the name of the subscription by which "dutyd maintenance --wait" announces a stop.
const MaintenancePrefix = ObserverPrefix + "maintenance "

// GatewaySubscriber names a gateway's subscription at a replica.
const GatewaySubscriber = ObserverPrefix + "gateway"

// SubscriberStatus describes one open subscription.
type SubscriberStatus struct {
	Name string `json:"name"`
	// Slot is the slot of the last event that the subscriber received, or the slot at which it starts.
	Slot     Slot   `json:"slot"`
	LagSlots uint64 `json:"lag_slots"`
	// AheadSlots is how far Slot is in the node's future. The subscriber receives nothing until then.
	AheadSlots uint64 `json:"ahead_slots,omitempty"`
	// Filter is nil if the subscriber receives every duty, and its subscription has no end. It must not be modified.
	Filter *SubscriberFilter `json:"filter,omitempty"`
}

// SubscriberFilter says which duties a subscriber receives.
type SubscriberFilter struct {
	// Clusters and Types select all if they are empty.
	Clusters []string `json:"clusters,omitempty"`
	Types    []Type   `json:"types,omitempty"`
	// ToSlot is the subscription's last slot, or nil.
	ToSlot *Slot `json:"to_slot,omitempty"`
}

// StoreStatus describes the durable records.
type StoreStatus struct {
	SizeBytes int64 `json:"size_bytes"`
	// FreeBytes is the free space of the data directory's file system.
	FreeBytes int64 `json:"free_bytes"`
	// IsMarkerOnDisk is true if the runtime directory is not on tmpfs, so that a busy disk can delay each firing twice.
	IsMarkerOnDisk bool `json:"marker_on_disk"`
	// Error is set while writes fail or a sync is stalled.
	Error string `json:"error,omitempty"`
	// FencedUntil is set while duties are reported missed with ReasonHistoryUnknown. All firing resumes then.
	FencedUntil time.Time `json:"fenced_until,omitzero"`
	// RevokedUntil is the end of the epoch into which a clock correction moves the fence of a history loss. Attestations
	// that the node has fired before that time can be repeats, so a gateway does not count them.
	RevokedUntil time.Time `json:"revoked_until,omitzero"`
	// LacksRecords is true if a change of the data directory has lost records of this epoch. Any start is then fenced.
	LacksRecords bool `json:"lacks_records,omitempty"`
	// HasUnsavedList is true from a change of the validators in use until that is stored. A start would take those
	// that a handover has brought for added ones.
	HasUnsavedList bool `json:"unsaved_list,omitempty"`
	// CommitLeadSeconds is the setting commit-lead.
	CommitLeadSeconds float64 `json:"commit_lead_seconds,omitempty"`
	// RebootCost says why a reboot would cost the rest of this epoch's attestations. It is empty if it would not.
	RebootCost string `json:"reboot_cost,omitempty"`
	// RebootSafeUntil is the time on the node's wall clock by which a rebooted node must be running again to resume its
	// attestations at once. It is zero if RebootCost is set, and if there is no such limit.
	RebootSafeUntil time.Time `json:"reboot_safe_until,omitzero"`
}
