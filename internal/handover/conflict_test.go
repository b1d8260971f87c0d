package handover_test

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

// tryPoll is pollList for a poll that can fail.
func (n *node) tryPoll() error {
	_, err := n.getScheduler().
		PollValidators(func() ([]duty.Validator, [32]byte, error) { return n.loadSource([32]byte{}) })
	return err
}

// interruptMove ends the command between the release and the acceptance, as a kill does.
func interruptMove(from, to *node, clusterID string) {
	to.intercept = func(step string) error {
		if step == "before accept" {
			return duty.ErrRejected
		}
		return nil
	}
	from.removeFromSource(clusterID)
	_, err := runCommand(from, to, clusterID)
	assertErrorContains(from.t, err, "run this command again")
	to.intercept = nil
}

func TestPollOfTheNewNodeDoesNotPrecedeAWaitingCommand(t *testing.T) {
	runWithFleet(t, fleetOptions{hasOverlappingCalls: true}, func(t *testing.T, f *fleet) {
		a, b := f.nodes[0], f.nodes[1]
		f.moveCluster(a, b, "cluster-2")
		errs := make(chan error, 1)
		go func() {
			move := newWaitingMove(a, b)
			_, err := move.Run(t.Context())
			errs <- err
		}()
		time.Sleep(2 * time.Minute)
		b.addToSource("cluster-1")
		pollErr := b.tryPoll()
		time.Sleep(time.Minute)
		a.removeFromSource("cluster-1")
		moveErr := <-errs
		f.assertComplete(firstCheckedSlot)
		require.NoError(t, moveErr)
		assertErrorContains(t, pollErr, "a handover has not moved")
		b.pollList()
		f.sleepUntil(nextEpochSlot+2, 0)
		f.assertComplete(firstCheckedSlot)
	})
}

func TestPollIsDeferredOnlyForTheValidatorsOfARecentCommand(t *testing.T) {
	runWithFleet(t, fleetOptions{}, func(t *testing.T, f *fleet) {
		a, b := f.nodes[0], f.nodes[1]
		f.moveCluster(a, b, "cluster-2")
		interruptMove(a, b, "cluster-1")
		b.removeFromSource("cluster-2")
		b.addToSource("cluster-1")
		assertErrorContains(t, b.tryPoll(), "a handover has not moved")
		b.assertValidatorCount(0)
		time.Sleep(time.Minute)
		b.pollList()
		b.assertValidatorCount(clusterSize)
	})
}

func TestCommandIsNotContinuedAfterAnotherMoveThatItsNodesHaveSeen(t *testing.T) {
	for name, moveToThirdNode := range map[string]func(a, b, c *node){
		"the old node refuses it": func(a, _, c *node) {
			_, err := runCommand(a, c, "cluster-1")
			assertErrorContains(a.t, err, "add it to the new node's list")
			c.addToSource("cluster-1")
			c.reloadList()
		},
		"the new node hands them on": func(_, b, c *node) {
			b.addToSource("cluster-1")
			b.reloadList()
			b.moveCluster(b, c, "cluster-1")
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithFleet(t, fleetOptions{}, func(t *testing.T, f *fleet) {
				a, b, c := f.nodes[0], f.nodes[1], f.nodes[2]
				interruptMove(a, b, "cluster-1")
				f.sleepUntil(startSlot+7, 0)
				moveToThirdNode(a, b, c)
				_, err := runCommand(a, b, "cluster-1")
				f.sleepUntil(nextEpochSlot+8, 0)
				f.assertComplete(nextEpochSlot)
				assertErrorContains(t, err, "no release is pending")
			})
		})
	}
}

func TestSecondMoveLeavesAReleaseWhoseReceiptIsValid(t *testing.T) {
	runWithFleet(t, fleetOptions{}, func(t *testing.T, f *fleet) {
		a, b, c := f.nodes[0], f.nodes[1], f.nodes[2]
		interruptMove(a, b, "cluster-1")
		_, err := runCommand(a, c, "cluster-1")
		assertErrorContains(t, err, "can still accept them")
		f.moveCluster(a, b, "cluster-1")
		f.sleepUntil(nextEpochSlot+1, 0)
		f.assertComplete(firstCheckedSlot + 2)
	})
}
