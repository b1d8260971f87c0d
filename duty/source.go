package duty

import (
	"context"
	"errors"
)

// Errors of a Source and of its subscriptions. Test for them with errors.Is. The only others are the error of the
// call's context, and from Subscription.Next, ErrStoreRead and io.EOF.
var (
	// ErrUnavailable means that the scheduler has stopped, or that no daemon answered.
	ErrUnavailable = errors.New("unavailable")
	// ErrRejected means that an argument or the token is invalid, so a retry cannot succeed.
	ErrRejected = errors.New("request rejected")
	// ErrSubscriptionClosed is returned by Next after Close.
	ErrSubscriptionClosed = errors.New("subscription closed")
)

// Source is what a signer needs of a scheduler. *scheduler.Scheduler, *client.Client and *gateway.Gateway implement it,
// so a host uses one node or three replicas with the same code. Its methods are safe for concurrent use.
type Source interface {
	// OpenSubscription returns a subscription that lasts until it is closed. ctx bounds only this call.
	OpenSubscription(ctx context.Context, options SubscribeOptions) (Subscription, error)
	// ReadDuty returns one validator's duty. It ignores validator.Cluster.
	ReadDuty(ctx context.Context, dutyType Type, slot Slot, validator Validator) (Result, error)
	// ReadDuties returns the duties of one cluster, or of all validators if clusterID is empty.
	ReadDuties(ctx context.Context, dutyType Type, slot Slot, clusterID string) (SetResult, error)
	// ReadStatus describes the node and its chain.
	ReadStatus(ctx context.Context) (NodeStatus, error)
}

// SubscribeOptions selects the range and the content of a subscription.
// The zero value starts with the slot in progress and delivers everything.
type SubscribeOptions struct {
	// Name identifies the subscriber in the status and in logs.
	Name string
	// Cursor resumes after that event. It overrides FromSlot.
	Cursor EventID
	// FromSlot and ToSlot are inclusive. After ToSlot, Next returns io.EOF.
	FromSlot, ToSlot *Slot
	// Types and Cluster filter duty events, never slot events.
	Types   []Type
	Cluster string
	// Clusters selects several clusters, beside Cluster if that is set.
	Clusters []string
	// OmitDefinitions leaves Event.Definitions empty.
	OmitDefinitions bool
	// ClusterKeys sets Event.ClusterKeys, by which a gateway filters. It is off because it adds 22 bytes per duty that
	// a signer does not need. See journal/replicas.md.
	ClusterKeys bool
	// Notices selects kinds of notices, such as HeadNotice. There are none by default, because a subscriber may assume
	// that every event is a slot or duty event. Set it to prepare duties ahead of their firing.
	// See journal/notices.md.
	Notices []EventKind
}

// ListClusters returns Clusters and Cluster together. It is empty if the subscription selects all validators.
func (o *SubscribeOptions) ListClusters() []string {
	if o.Cluster == "" {
		return o.Clusters
	}
	return append([]string{o.Cluster}, o.Clusters...)
}

// Subscription delivers every slot once, in increasing order, each followed by its duty events.
type Subscription interface {
	// Next waits for the next event, and returns io.EOF after ToSlot. The error of ctx and ErrStoreRead consume no
	// event; any other is final. It must not be called concurrently with itself.
	Next(ctx context.Context) (Event, error)
	// Close unblocks Next. It is idempotent and safe for concurrent use.
	Close()
}
