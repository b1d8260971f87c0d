package daemon

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
)

func TestRequestsDuringAReloadShareTheNextOne(t *testing.T) {
	for name, test := range map[string]struct{ waitingCount, expectedReloadCount int }{"waiting": {5, 2}, "all abandoned": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				reloadCount := 0
				queue := newReloadQueue(func() (duty.ValidatorChanges, error) {
					reloadCount++
					time.Sleep(time.Second)
					return duty.ValidatorChanges{Added: make([]duty.Validator, reloadCount)}, nil
				})
				abandoned, cancel := context.WithTimeout(t.Context(), time.Millisecond)
				defer cancel()
				var requests sync.WaitGroup
				for range 50 {
					requests.Go(func() { _, _ = queue.requestReload(abandoned) })
					synctest.Wait()
				}
				for range test.waitingCount {
					requests.Go(func() {
						if changes, err := queue.requestReload(t.Context()); err != nil || len(changes.Added) != 2 {
							t.Errorf("received the result of reload %d and error %v, expected that of reload 2", len(changes.Added), err)
						}
					})
				}
				if requests.Wait(); reloadCount != test.expectedReloadCount {
					t.Errorf("%d reloads, expected %d", reloadCount, test.expectedReloadCount)
				}
			})
		})
	}
}
