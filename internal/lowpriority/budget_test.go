package lowpriority

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestFlowsTakeTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, release := NewQueue(1, time.Hour), make(chan struct{})
		var order []string
		var group sync.WaitGroup
		group.Go(func() { queue.RunTask(func() { <-release }) })
		for _, name := range []string{"a1", "a2", "a3", "b1", "c1", "b2"} {
			synctest.Wait()
			group.Go(func() { queue.RunFlowTask(Flow{Tenant: name[0]}, func() { order = append(order, name) }) })
		}
		synctest.Wait()
		if count := queue.CountWaiters(Flow{Tenant: byte('a')}); count != 3 {
			t.Errorf("CountWaiters() = %d, expected 3", count)
		}
		close(release)
		group.Wait()
		if expected := []string{"a1", "b1", "c1", "a2", "b2", "a3"}; !slices.Equal(order, expected) {
			t.Errorf("the tasks ran in the order %v, expected %v", order, expected)
		}
	})
}

func TestOnlySustainedBackgroundWorkWaitsForDeliveries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var waitCount atomic.Int64
		budget := NewBudget()
		budget.SetDeliveryWait(func() { waitCount.Add(1) })
		runTasks := func(count int) int64 {
			waitCount.Store(0)
			for range count {
				budget.RunBulkTask(Flow{}, func() { time.Sleep(time.Millisecond) })
			}
			return waitCount.Load()
		}
		if count := runTasks(20); count != 0 {
			t.Errorf("%d of the first 20 tasks have waited, expected none", count)
		}
		runTasks(1000)
		if count := runTasks(20); count != 20 {
			t.Errorf("%d of 20 tasks have waited after a second of work, expected all", count)
		}
		time.Sleep(time.Second)
		if count := runTasks(20); count != 0 {
			t.Errorf("%d of 20 tasks have waited after an idle second, expected none", count)
		}
	})
}
