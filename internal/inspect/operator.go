package inspect

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/capacity"
)

// maxPreallocatedCount bounds the memory that the validator count in a status can make the command allocate.
const maxPreallocatedCount = 1 << 20

// Operator describes one node of a quorum report.
type Operator struct {
	URL string `json:"url"`
	// Up is true if the node has sent its status.
	Up bool `json:"up"`
	// IsUnknown is true if the report has stopped waiting after QuorumOptions.RoundTripTimeout. Up is then false.
	IsUnknown bool `json:"unknown,omitempty"`
	// Error is set if Up is false, or if the node's validators or events could not be read.
	Error           string   `json:"error,omitempty"`
	Ready           bool     `json:"ready"`
	NotReadyReasons []string `json:"not_ready_reasons,omitempty"`
	// ReadyTypes lists the duty types for which the operator counts in a margin.
	ReadyTypes []duty.Type `json:"ready_types,omitempty"`
	// SignerCount counts the subscribers that can perform duties. ClustersWithoutSigner counts the clusters that have
	// the operator in Cluster.WithoutSigner.
	SignerCount           int `json:"signer_count"`
	ClustersWithoutSigner int `json:"clusters_without_signer"`
	// TokenClusterCount is the number of clusters to which the token is limited, or 0 if it has all.
	TokenClusterCount int `json:"token_cluster_count,omitempty"`
	// LacksNextEpoch is true unless the operator can be expected to fire after the report's epoch too, under the
	// most common roots.
	LacksNextEpoch bool `json:"-"`
	// IsStopping is the result of QuorumOptions.IsStopping.
	IsStopping bool `json:"-"`
	// IsReplica is true if a gateway reads the node, so that the operator's signers are those of the gateway.
	IsReplica bool `json:"replica,omitempty"`
	// Fenced is true while the node blocks duties of any validator, such as one that has just been added.
	Fenced      bool      `json:"fenced"`
	FencedUntil time.Time `json:"fenced_until,omitzero"`
	// DependentRoot is that of the attestations of the report's epoch. It is zero if the node lacks them.
	DependentRoot duty.Root `json:"dependent_root,omitzero"`
	// ClockOffsetSeconds is the node's wall clock minus this host's, to within half of the request's duration.
	ClockOffsetSeconds float64 `json:"clock_offset_seconds"`
}

// maySign is true unless the operator's status, or the lack of one, excludes it from every margin.
func (o *Operator) maySign() bool { return o.IsUnknown || len(o.ReadyTypes) > 0 && o.SignerCount > 0 }

// IsReplica reports whether a gateway reads the node of status.
func IsReplica(status *duty.NodeStatus) bool {
	return slices.ContainsFunc(status.Subscribers, func(s duty.SubscriberStatus) bool {
		return s.Name == duty.GatewaySubscriber
	})
}

// nodeState holds the responses of one node.
type nodeState struct {
	Operator
	// index is the position of its target.
	index   int
	signers signerCoverage
	client  *client.Client
	timeout time.Duration
	status  duty.NodeStatus
	listState
}

// listState holds what stays valid while the node's listVersion is unchanged.
type listState struct {
	version    listVersion
	validators []listedValidator
	// hasValidators is false if the node is down or its list could not be read.
	hasValidators bool
	eventState
}

type eventState struct {
	// lastEventSlot is the last slot that was requested, and eventTypes the types, or nil for all.
	lastEventSlot duty.Slot
	eventTypes    []duty.Type
	// events holds the duty events of the report's slots. hasEvents is false if they could not be read.
	events    []duty.Event
	hasEvents bool
	// lastEventID is that of the last slot event that was read, or zero. Operators share the IDs of misses.
	lastEventID duty.EventID
	// incompleteSlots holds the slots whose records are absent or unreadable, so that events can lack a firing.
	incompleteSlots map[duty.Slot]bool
}

// hasHistory reports whether events holds everything that the node fired in slot.
func (n *nodeState) hasHistory(slot duty.Slot) bool { return n.hasEvents && !n.incompleteSlots[slot] }

func (n *nodeState) fetchStatus(ctx context.Context) (duty.NodeStatus, error) {
	ctx, cancel := context.WithTimeout(ctx, n.timeout)
	defer cancel()
	return n.client.GetStatus(ctx)
}

// recheckStatus clears Up, Ready and ReadyTypes where they no longer hold. It never sets them,
// because the node's roots and validators are older.
func (n *nodeState) recheckStatus(ctx context.Context) error {
	if !n.Up {
		return nil
	}
	status, err := n.fetchStatus(ctx)
	n.Up = err == nil
	if !n.Up || !status.Ready {
		n.Ready, n.NotReadyReasons = false, status.NotReadyReasons
	}
	readyTypes := capacity.ListTypes(&status, status.Epoch)
	n.ReadyTypes = slices.DeleteFunc(n.ReadyTypes, func(t duty.Type) bool { return !slices.Contains(readyTypes, t) })
	return err
}

// readEvent fails if the node is down, which the subscription hides by reconnecting.
func (n *nodeState) readEvent(ctx context.Context, subscription *client.Subscription) (duty.Event, error) {
	for {
		eventContext, cancel := context.WithTimeout(ctx, n.timeout)
		event, err := subscription.Next(eventContext)
		if cancel(); !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return event, err
		}
		if err := n.recheckStatus(ctx); err != nil {
			return duty.Event{}, err
		}
	}
}

func (n *nodeState) fetchState(ctx context.Context, options *QuorumOptions) error {
	previous, sentAt := n.listState, time.Now()
	n.listState = listState{}
	status, err := n.fetchFirstStatus(ctx, options.RoundTripTimeout)
	if err != nil {
		return err
	}
	if status.ReplicaID == "" &&
		len(status.Replicas) == 0 { // Its subscribers have no filters, so its signers are unknown.
		n.IsUnknown = true
		return errors.New("its status has no replica ID, expected a node of release 0.4.0 or later")
	}
	if wall := status.Clock.Wall; !wall.IsZero() {
		n.ClockOffsetSeconds = wall.Sub(sentAt.Add(time.Since(sentAt) / 2)).Seconds()
	}
	slices.Sort(status.Clusters)
	n.status, n.Up = status, true
	n.TokenClusterCount = len(status.Clusters)
	n.Ready, n.NotReadyReasons = status.Ready, status.NotReadyReasons
	n.ReadyTypes = capacity.ListTypes(&status, status.Epoch)
	n.Fenced, n.FencedUntil = !status.Store.FencedUntil.IsZero(), status.Store.FencedUntil
	n.IsReplica = IsReplica(&status)
	n.IsStopping = options.IsStopping != nil && options.IsStopping(n.URL, &status)
	if !n.IsStopping {
		n.signers, n.SignerCount = newSignerCoverage(&status)
	}
	n.version = getListVersion(&status)
	if previous.hasValidators && previous.version == n.version {
		n.listState = previous
		return nil
	}
	if clusterIDs, isEmpty := n.selectClusters(options.Clusters); !isEmpty {
		n.validators, err = n.fetchValidators(ctx, clusterIDs)
		if err != nil {
			return fmt.Errorf("read its validators: %w", err)
		}
	}
	n.hasValidators = true
	return nil
}

// fetchValidators fails once the node is down, instead of waiting for transferTimeout.
func (n *nodeState) fetchValidators(ctx context.Context, clusterIDs []string) ([]listedValidator, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var validators []listedValidator
	if len(clusterIDs) == 0 {
		validators = slices.Grow(validators, min(max(n.status.Validators.Total, 0), maxPreallocatedCount))
	}
	result := make(chan error, 1)
	go func() {
		query := client.ValidatorQuery{Clusters: clusterIDs, PrefersMinimal: true}
		result <- n.client.VisitValidators(ctx, query, func(status *duty.ValidatorStatus) {
			validators = append(validators, newListedValidator(status))
		})
	}()
	for {
		select {
		case err := <-result:
			if err != nil {
				return nil, err
			}
			return validators, nil
		case <-time.After(n.timeout):
			if err := n.recheckStatus(ctx); err != nil {
				return nil, err
			}
		}
	}
}

func (n *nodeState) fetchEvents(ctx context.Context, clusterIDs []string, firstSlot, lastSlot duty.Slot) error {
	subscription, err := n.client.Subscribe(ctx, duty.SubscribeOptions{
		Name: duty.ObserverPrefix + "quorum", FromSlot: &firstSlot, ToSlot: &lastSlot, Clusters: clusterIDs,
		OmitDefinitions: true,
		Types:           n.eventTypes,
	})
	if err != nil {
		return err
	}
	defer subscription.Close()
	var events []duty.Event
	n.incompleteSlots = map[duty.Slot]bool{}
	for {
		event, err := n.readEvent(ctx, subscription)
		if errors.Is(err, io.EOF) {
			n.events, n.hasEvents = events, true
			return nil
		} else if err != nil {
			return err
		}
		if event.Kind == duty.DutyEvent {
			events = appendEvent(events, &event)
			continue
		}
		n.lastEventID = event.ID
		if event.Reason == duty.ReasonNoRecord || event.Reason == duty.ReasonStoreError {
			n.incompleteSlots[event.Slot] = true
		}
	}
}

// appendEvent merges a gateway's events, which have one validator each, if they have the same outcome.
func appendEvent(events []duty.Event, event *duty.Event) []duty.Event {
	if len(events) > 0 && len(event.Validators) > 0 {
		last := &events[len(events)-1]
		isSameBatch := last.Slot == event.Slot && last.Type == event.Type && last.DependentRoot == event.DependentRoot
		isSameOutcome := last.Status == event.Status && last.Reason == event.Reason && len(last.Validators) > 0
		if isSameBatch && isSameOutcome {
			last.Validators = append(last.Validators, event.Validators...)
			return events
		}
	}
	event.Validators = slices.Clip(event.Validators) // Other events can share the array.
	return append(events, *event)
}

// findRoot returns the root on which the node's duties of dutyType and epoch depend, or zero.
func (n *nodeState) findRoot(dutyType duty.Type, epoch duty.Epoch) duty.Root {
	for _, set := range n.status.Epochs {
		if set.Epoch == epoch && set.Type == dutyType {
			return set.DependentRoot
		}
	}
	return duty.Root{}
}

// getGenesisRoot returns the genesis validators root of the node's chain, or zero.
func (n *nodeState) getGenesisRoot() duty.Root {
	if n.status.Chain == nil {
		return duty.Root{}
	}
	return n.status.Chain.GenesisValidatorsRoot
}

// fetchWindow is fetchEvents with the earlier attestations of firstSlot's epoch. One operator can report a moved
// attestation as missed after the others have fired it.
func (n *nodeState) fetchWindow(ctx context.Context, clusterIDs []string, firstSlot, lastSlot duty.Slot) error {
	spec := n.status.Chain
	err := n.fetchEvents(ctx, clusterIDs, spec.FirstSlot(spec.EpochOf(firstSlot)), lastSlot)
	n.events = slices.DeleteFunc(n.events, func(event duty.Event) bool {
		return event.Slot < firstSlot && event.Type != duty.Attester
	})
	return err
}
