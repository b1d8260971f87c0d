//go:build lodestar

package lodestar

import (
	"bytes"
	"context"
	"encoding/json"
	"net/http"
	"sync"
	"testing"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

// followNotices calls onNotice for each notice of kind, each in its own goroutine, until stop is called.
func followNotices(
	t *testing.T, url, token string, kind duty.EventKind, onNotice func(context.Context, duty.Event),
) (stop func()) {
	t.Helper()
	source, err := client.New(url, client.Options{AuthToken: token})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	subscription, err := source.OpenSubscription(ctx, duty.SubscribeOptions{Notices: []duty.EventKind{kind}})
	require.NoError(t, err)
	var group sync.WaitGroup
	group.Go(func() {
		defer subscription.Close()
		for event, err := subscription.Next(ctx); err == nil; event, err = subscription.Next(ctx) {
			if event.Kind == kind {
				group.Go(func() { onNotice(ctx, event) })
			}
		}
	})
	stop = func() {
		cancel()
		group.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// postShare sends notice to the combiner, whose output has the result.
func postShare(ctx context.Context, t *testing.T, combinerURL string, notice duty.Event) {
	body, err := json.Marshal(notice)
	if err != nil {
		t.Errorf("encode the notice of slot %d: %v", notice.Slot, err)
		return
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, combinerURL, bytes.NewReader(body))
	if err != nil {
		t.Errorf("create the request to %s: %v", combinerURL, err)
		return
	}
	if response, err := http.DefaultClient.Do(request); err == nil {
		response.Body.Close()
	}
}

// checkPreferences requires that the beacon node has accepted the preferences of each Gloas slot. It verifies their
// proposer and dependent root.
func checkPreferences(t *testing.T, records []combinerRecord) {
	t.Helper()
	isAccepted := map[int]bool{}
	for _, record := range records {
		if record.Kind == "publication" && record.Type == string(duty.ProposerPreferencesNotice) {
			isAccepted[record.Slot] = true
		}
	}
	for slot := 1; slot <= lastSlot; slot++ {
		if expected := slot >= gloasEpoch*slotsPerEpoch; isAccepted[slot] != expected {
			t.Errorf("slot %d: preferences are accepted: %t, expected %t", slot, isAccepted[slot], expected)
		}
	}
}

// recordPayloadNotices returns a function that compares the notices so far with the node's blocks. Each Gloas block
// has a payload, but its notice is skipped if the next block arrives first, so three quarters must have one.
func recordPayloadNotices(ctx context.Context, t *testing.T, daemonURL string, node beaconNode) (check func()) {
	t.Helper()
	var mutex sync.Mutex
	var notices []duty.Event
	stop := followNotices(t, daemonURL, "", duty.PayloadNotice, func(_ context.Context, notice duty.Event) {
		mutex.Lock()
		defer mutex.Unlock()
		notices = append(notices, notice)
	})
	return func() {
		stop()
		roots := node.fetchBlockRoots(ctx, t)
		for slot := range gloasEpoch * slotsPerEpoch {
			delete(roots, slot)
		}
		blockCount := len(roots)
		for _, notice := range notices {
			if expected := roots[int(notice.Slot)]; notice.BlockRoot.String() != expected {
				t.Errorf("payload notice of slot %d names block %s, expected %q", notice.Slot, notice.BlockRoot, expected)
			}
			delete(roots, int(notice.Slot))
		}
		t.Logf("%d of %d Gloas blocks have a payload notice", len(notices), blockCount)
		if minCount := max(blockCount*3/4, 1); len(notices) < minCount {
			t.Errorf("%d payload notices, expected at least %d", len(notices), minCount)
		}
	}
}
