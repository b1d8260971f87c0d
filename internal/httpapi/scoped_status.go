package httpapi

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/access"
)

// scopedStatus is the part of duty.NodeStatus that a token with clusters gets. It is a type of its own, so that a new
// field of the status is withheld until it is added here. It has no count over all clusters, and no upstream's error,
// which can name a validator.
type scopedStatus struct {
	Clusters        []string                `json:"clusters"`
	Ready           bool                    `json:"ready"`
	NotReadyReasons []string                `json:"not_ready_reasons,omitempty"`
	ReadyTypes      []duty.Type             `json:"ready_types,omitempty"`
	Warnings        []duty.Warning          `json:"warnings,omitempty"`
	SnapshotVersion uint64                  `json:"snapshot_version,string"`
	Slot            duty.Slot               `json:"slot"`
	Epoch           duty.Epoch              `json:"epoch"`
	Chain           *duty.ChainSpec         `json:"chain,omitempty"`
	Head            duty.Block              `json:"head,omitzero"`
	DisabledTypes   []duty.Type             `json:"disabled_types,omitempty"`
	FaultInjection  bool                    `json:"fault_injection"`
	Clock           duty.ClockStatus        `json:"clock"`
	Upstreams       []duty.UpstreamStatus   `json:"upstreams"`
	Epochs          []scopedEpoch           `json:"epochs"`
	Subscribers     []duty.SubscriberStatus `json:"subscribers"`
	Store           scopedStore             `json:"store"`
	ReplicaID       string                  `json:"replica_id,omitempty"`
	Replicas        []scopedReplica         `json:"replicas,omitempty"`
}

type scopedEpoch struct {
	Epoch         duty.Epoch  `json:"epoch"`
	Type          duty.Type   `json:"type"`
	Resolved      bool        `json:"resolved"`
	Reason        duty.Reason `json:"reason,omitempty"`
	DependentRoot duty.Root   `json:"dependent_root,omitzero"`
}

type scopedStore struct {
	FencedUntil  time.Time `json:"fenced_until,omitzero"`
	RevokedUntil time.Time `json:"revoked_until,omitzero"`
}

type scopedReplica struct {
	URL            string            `json:"url"`
	ID             string            `json:"id,omitempty"`
	State          duty.ReplicaState `json:"state"`
	LacksNextEpoch bool              `json:"lacks_next_epoch,omitempty"`
	LagSlots       int64             `json:"lag_slots"`
}

// restrictStatus returns the value to encode for grant.
func restrictStatus(status *duty.NodeStatus, grant *access.Grant) any {
	if !grant.IsScoped() {
		return status
	}
	scoped := &scopedStatus{
		Clusters: grant.Clusters, Ready: status.Ready, NotReadyReasons: restrictReasons(status.NotReadyReasons, grant),
		ReadyTypes: status.ReadyTypes, Warnings: restrictWarnings(status.Warnings, grant),
		SnapshotVersion: status.SnapshotVersion,
		Slot:            status.Slot, Epoch: status.Epoch, Chain: status.Chain, Head: status.Head,
		DisabledTypes: status.DisabledTypes, FaultInjection: status.FaultInjection, Clock: status.Clock,
		Subscribers: restrictSubscribers(status.Subscribers, grant), ReplicaID: status.ReplicaID,
		Store: scopedStore{status.Store.FencedUntil, status.Store.RevokedUntil},
	}
	scoped.Clock.Sources = slices.Clone(status.Clock.Sources)
	for index := range scoped.Clock.Sources {
		scoped.Clock.Sources[index].Error = ""
	}
	for _, upstream := range status.Upstreams {
		upstream.LastError = ""
		scoped.Upstreams = append(scoped.Upstreams, upstream)
	}
	for _, e := range status.Epochs {
		scoped.Epochs = append(scoped.Epochs, scopedEpoch{e.Epoch, e.Type, e.Resolved, e.Reason, e.DependentRoot})
	}
	for _, r := range status.Replicas {
		scoped.Replicas = append(scoped.Replicas, scopedReplica{r.URL, r.ID, r.State, r.LacksNextEpoch, r.LagSlots})
	}
	return scoped
}

// withheldDetail replaces free text, which can quote an upstream, a replica, a path or a count of other clusters.
const withheldDetail = "the details need a token without clusters"

// restrictReasons reduces each "category: detail" to its category, if grant is nil or scoped.
func restrictReasons(reasons []string, grant *access.Grant) (restricted []string) {
	if grant != nil && !grant.IsScoped() {
		return reasons
	}
	for _, reason := range reasons {
		category, _, _ := strings.Cut(reason, ":")
		restricted = append(restricted, category+": "+withheldDetail)
	}
	return slices.Compact(restricted)
}

// restrictWarnings reduces each warning to its kind, if grant is nil or scoped.
func restrictWarnings(warnings []duty.Warning, grant *access.Grant) (restricted []duty.Warning) {
	if grant != nil && !grant.IsScoped() {
		return warnings
	}
	for _, warning := range warnings {
		restricted = append(restricted, duty.Warning{Kind: warning.Kind, Message: withheldDetail})
	}
	return slices.Compact(restricted)
}

// restrictSubscribers returns the subscribers that receive duties of the grant's clusters.
func restrictSubscribers(subscribers []duty.SubscriberStatus, grant *access.Grant) []duty.SubscriberStatus {
	visible := []duty.SubscriberStatus{}
	for _, subscriber := range subscribers {
		filter := *cmp.Or(subscriber.Filter, &duty.SubscriberFilter{})
		if len(filter.Clusters) > 0 && !slices.ContainsFunc(filter.Clusters, grant.HasCluster) {
			continue
		}
		if !grant.CoversClusters(filter.Clusters) {
			filter.Clusters = slices.DeleteFunc(slices.Clone(filter.Clusters), func(id string) bool {
				return !grant.HasCluster(id)
			})
			subscriber.Name = hideName(subscriber.Name)
			subscriber.Filter = &filter
		}
		visible = append(visible, subscriber)
	}
	return visible
}

// hideName replaces the name of a subscriber that also reads other clusters. It keeps the prefix by which
// "dutyd quorum" distinguishes a command from a signer, and the names that dutyd's commands interpret.
func hideName(name string) string {
	if name == duty.GatewaySubscriber || strings.HasPrefix(name, duty.MaintenancePrefix) {
		return name
	}
	if strings.HasPrefix(name, duty.ObserverPrefix) {
		return duty.ObserverPrefix + "(shared)"
	}
	return "(shared)"
}
