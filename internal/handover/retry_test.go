package handover_test

import (
	"sync"
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/handover"
	"bifrost.internal/dutyd/test/require"
)

// The wait for the list can exceed the retry timeout, so a failure before it must not use up the retries after it.
func TestFailureBeforeALongWaitLeavesTheRetriesOfTheAcceptance(t *testing.T) {
	runWithFleet(t, fleetOptions{hasOverlappingCalls: true}, func(t *testing.T, f *fleet) {
		failFirstCall := func(failingStep string) func(string) error {
			var once sync.Once
			return func(step string) (err error) {
				if step == failingStep {
					once.Do(func() { err = errConnection })
				}
				return err
			}
		}
		from, to := f.nodes[0], f.nodes[1]
		from.intercept, to.intercept = failFirstCall("before release"), failFirstCall("before accept")
		time.AfterFunc(40*time.Second, func() { from.removeFromSource("cluster-1") })
		move := handover.Move{From: from, To: to, Wait: 10 * time.Minute}
		move.Selection.Clusters = []string{"cluster-1"}
		_, err := move.Run(t.Context())
		require.NoError(t, err)
		f.sleepUntil(nextEpochSlot+1, 0)
		f.assertComplete(firstCheckedSlot)
	})
}
