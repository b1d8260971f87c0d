package maintenance

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"bifrost.internal/dutyd/duty"
)

const (
	// announcementDelay is how long a command announces its stop before it can return. Two commands then see each
	// other, also if their hosts' clocks, which order them, differ by 1 s. A gateway shows a replica's announcement one
	// replicas.PollInterval later, so a replica's command waits that much longer.
	announcementDelay = 2 * time.Second
	// announcementHold is how long a node counts as stopping after its announcement has ended. The caller of that
	// command must stop it within this time.
	announcementHold = 30 * time.Second
	// announcementLayout has a fixed width, so that names sort by time.
	announcementLayout = "2006-01-02T15:04:05.000000000Z"
)

// announcements orders the commands that wait at the same time. The operators of a cluster have the same windows, so
// each would otherwise see the others up, and all would stop together. An announcement is a subscription, which the
// status shows. Its name has the time at which the command began, and the identity of the node that it stops.
type announcements struct {
	ownName   string
	startedAt time.Time
	mutex     sync.Mutex
	// lastSeenAt holds, by identity, when an announcement that precedes ownName was last seen.
	lastSeenAt map[string]time.Time
}

func newAnnouncements(identity string) *announcements {
	now := time.Now()
	name := duty.MaintenancePrefix + now.UTC().Format(announcementLayout) + " " + identity
	return &announcements{ownName: name, startedAt: now, lastSeenAt: map[string]time.Time{}}
}

// getIdentity returns a node's replica ID. A gateway has none, so it takes the lowest one of its replicas.
func getIdentity(status *duty.NodeStatus) string {
	lowest := ""
	for _, replica := range status.Replicas {
		if replica.ID != "" && (lowest == "" || replica.ID < lowest) {
			lowest = replica.ID
		}
	}
	if lowest != "" {
		return "gateway-" + lowest
	}
	return status.ReplicaID
}

// announceStop keeps a subscription open at node until ctx is cancelled.
func (a *announcements) announceStop(ctx context.Context, node Node) error {
	options := duty.SubscribeOptions{Name: a.ownName, Types: []duty.Type{duty.Proposer}, OmitDefinitions: true}
	subscription, err := node.OpenSubscription(ctx, options)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, subscription.Close)
	go func() {
		for { // A subscription reconnects only while it is read.
			if _, err := subscription.Next(ctx); err != nil && !errors.Is(err, duty.ErrStoreRead) {
				return
			}
		}
	}()
	return nil
}

// isStoppingFirst reports whether names, or those of a call in the last announcementHold, have an earlier announcement
// for identity. It is safe for concurrent use.
func (a *announcements) isStoppingFirst(names []string, identity string) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, name := range names {
		if strings.HasSuffix(name, " "+identity) && name < a.ownName {
			a.lastSeenAt[identity] = time.Now()
		}
	}
	return time.Since(a.lastSeenAt[identity]) < announcementHold
}
