package replicas_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog"
)

// expectNotices must run in virtual time, because Cursor.Poll delivers no notice.
func expectNotices(t *testing.T, cursor *eventlog.Cursor, expected ...string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	var actual []string
	for event, err := cursor.Next(ctx); err == nil; event, err = cursor.Next(ctx) {
		if event.Kind == duty.HeadNotice {
			actual = append(actual, fmt.Sprint("head ", event.BlockRoot[0]))
		} else if event.Kind.IsNotice() {
			actual = append(actual, fmt.Sprint(event.Kind, " ", event.Epoch, " ", describeEvent(&event)))
		}
	}
	if !slices.Equal(actual, expected) {
		t.Fatalf("notices are %q, expected %q", actual, expected)
	}
}

func TestNoticeNeedsTwoReplicas(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		defer f.log.Close()
		cursor := f.subscribe(duty.SubscribeOptions{
			Cluster: "odd", Types: []duty.Type{duty.Attester},
			Notices: []duty.EventKind{duty.EpochNotice, duty.UpcomingNotice, duty.HeadNotice},
		})
		expectNotices(t, cursor, "epoch 3 attester unresolved no_quorum []", "epoch 4 attester unresolved no_quorum []")
		head := newEvent(duty.HeadNotice, slot)
		head.BlockRoot[0] = 7
		f.receive(0, head, newEpochNotice(duty.Resolved, "", 1), newUpcoming(1, 2, 3, 5))
		f.receive(1, newEpochNotice(duty.Resolved, "", 2), withRoot(newUpcoming(1, 2, 3), 2))
		expectNotices(t, cursor)
		f.receive(2, head, newEpochNotice(duty.Resolved, "", 1), newUpcoming(1, 2, 3))
		expectNotices(t, cursor, "head 7", "epoch 3 attester resolved []", "upcoming 3 attester assigned [1 3]")
		f.disconnect(2)
		expectNotices(t, cursor, "epoch 3 attester unresolved no_quorum []")
	})
}
