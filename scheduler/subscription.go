package scheduler

import (
	"context"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog"
)

var (
	// ErrStopped is returned once the context of Run is cancelled, or Run has returned.
	ErrStopped = eventlog.ErrStopped
	// ErrSubscriptionClosed is returned by Next after Close.
	ErrSubscriptionClosed = eventlog.ErrClosed
)

// SubscribeOptions selects the range and the content of a subscription.
type SubscribeOptions = duty.SubscribeOptions

// Subscription is a cursor into the scheduler's event log. It receives every slot once, in increasing order, however
// far it falls behind. It has no queue, is never evicted and never blocks the scheduler.
type Subscription eventlog.Cursor

// Next waits for the next event and computes its status as of now. Act on a duty only if that is [duty.Fired].
//
// Next returns [io.EOF] after ToSlot, [ErrStopped], [ErrSubscriptionClosed], [duty.ErrStoreRead], or the error of
// ctx. An error consumes no event, so Next can be called again after the last two. It must not be called concurrently
// with itself.
func (s *Subscription) Next(ctx context.Context) (duty.Event, error) {
	return (*eventlog.Cursor)(s).Next(ctx)
}

// Close ends the subscription and unblocks Next. It is idempotent and safe for concurrent use.
func (s *Subscription) Close() { (*eventlog.Cursor)(s).Close() }

// Subscribe opens a subscription, which the caller must close. It can be called before Run.
// A Cluster that is not in the validator list is logged but accepted, since a later list can add it.
func (s *Scheduler) Subscribe(options SubscribeOptions) (*Subscription, error) {
	cursor, err := s.log.Subscribe(options)
	clusterIDs := options.ListClusters()
	if index := slices.IndexFunc(clusterIDs, s.actor.IsClusterUnlisted); err == nil && index >= 0 {
		s.telemetry.ObserveUnknownCluster(options.Name, clusterIDs[index])
	}
	if len(options.Notices) > 0 {
		s.observations.wakeup.wakeWorker()
	}
	return (*Subscription)(cursor), err
}
