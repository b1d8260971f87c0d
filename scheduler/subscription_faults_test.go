package scheduler_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/require"
)

// replaceLogFiles moves each log file aside and calls create with its path. It returns the function that undoes this.
func (f *fixture) replaceLogFiles(create func(path string) error) (restoreFiles func()) {
	paths, err := filepath.Glob(filepath.Join(f.config.DataDir, "*.log"))
	require.NoError(f.t, err)
	for _, path := range paths {
		require.NoError(f.t, errors.Join(os.Rename(path, path+".original"), create(path)))
	}
	return func() {
		for _, path := range paths {
			// Opening a FIFO for writing ends the open call of a blocked reader.
			if fifo, err := os.OpenFile(path, os.O_RDWR, 0); err == nil {
				defer fifo.Close()
			}
			require.NoError(f.t, errors.Join(os.Remove(path), os.Rename(path+".original", path)))
		}
	}
}

func (f *fixture) openSubscription(options duty.SubscribeOptions) *scheduler.Subscription {
	subscription, err := f.scheduler.Subscribe(options)
	require.NoError(f.t, err)
	f.t.Cleanup(subscription.Close)
	return subscription
}

// waitForStacks yields until count goroutines have each of texts in their stack trace. Virtual time cannot advance
// while a goroutine is in a system call, so synctest.Wait cannot replace it.
func waitForStacks(count int, texts ...string) {
	for matchCount := 0; matchCount < count; runtime.Gosched() {
		buffer := make([]byte, 1<<20)
		matchCount = len(findStacks(buffer[:runtime.Stack(buffer, true)], texts...))
	}
}

func findStacks(dump []byte, texts ...string) (stacks []string) {
	for stack := range strings.SplitSeq(string(dump), "\n\n") {
		isMatch := true
		for _, text := range texts {
			isMatch = isMatch && strings.Contains(stack, text)
		}
		if isMatch {
			stacks = append(stacks, stack)
		}
	}
	return stacks
}

func TestReadErrorInsideAReplayedSlotIsReturnedBeforeItsRecords(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		const slot = startSlot + 3
		f.startScheduler()
		f.sleepUntil(slot+6, slotDuration/10)
		subscription := f.openSubscription(duty.SubscribeOptions{
			Cursor: f.listDutyEvents(duty.Attester, slot)[0].ID, Types: []duty.Type{duty.Aggregator},
		})

		restoreFiles := f.replaceLogFiles(func(path string) error { return os.Mkdir(path, 0o700) })
		event, err := subscription.Next(t.Context())
		restoreFiles()
		// A directory on a tmpfs already fails the seek that precedes the read.
		if !errors.Is(err, syscall.EISDIR) && !errors.Is(err, syscall.EINVAL) {
			t.Fatalf("Next() = %s, %v; expected the error of the read", event.ID, err)
		}
		event, err = subscription.Next(t.Context())
		if err != nil || event.ID != f.listDutyEvents(duty.Aggregator, slot)[0].ID {
			t.Fatalf("Next() = %s, %v; expected the aggregator event of slot %d", event.ID, err, slot)
		}
	})
}

func TestCloseEndsNextWhileAnotherSubscriptionReadsTheStore(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+20, slotDuration/10)
		options := duty.SubscribeOptions{FromSlot: new(startSlot + 3)}
		reading, waiting := f.openSubscription(options), f.openSubscription(options)
		var readers sync.WaitGroup
		defer readers.Wait()
		defer f.replaceLogFiles(func(path string) error { return syscall.Mkfifo(path, 0o600) })()

		subscriptions, results := []*scheduler.Subscription{reading, waiting}, make(chan error, 2)
		for index, subscription := range subscriptions {
			readers.Go(func() {
				_, err := subscription.Next(t.Context())
				results <- err
			})
			waitForStacks(1, "ReadSlot", "[syscall")
			waitForStacks(index+1, t.Name(), "(*Subscription).Next", "[select")
		}
		for index, subscription := range slices.Backward(subscriptions) {
			subscription.Close() // This makes the goroutine runnable before it returns, or never.
			buffer := make([]byte, 1<<20)
			blocked := findStacks(buffer[:runtime.Stack(buffer, true)], t.Name(), "(*Subscription).Next", "[select")
			if len(blocked) > index {
				t.Fatalf("Next is still blocked after Close:\n%s", strings.Join(blocked, "\n\n"))
			}
			if err := <-results; !errors.Is(err, scheduler.ErrSubscriptionClosed) {
				t.Errorf("Next() error = %v, expected ErrSubscriptionClosed", err)
			}
		}
	})
}

// The block profile has the stack of every wait for a lock, so the test needs no time limit.
func TestFiringNeverWaitsForSubscribersThatDisconnect(t *testing.T) {
	runtime.SetBlockProfileRate(1)
	defer runtime.SetBlockProfileRate(0)
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		const firstSlot, lastSlot, workerCount, subscriberCount = startSlot + 2, startSlot + 5, 8, 10_000
		f.startScheduler()
		for slot := firstSlot; slot <= lastSlot; slot++ {
			var workers sync.WaitGroup
			for range workerCount {
				subscriptions := make([]*scheduler.Subscription, subscriberCount/workerCount)
				for index := range subscriptions {
					subscriptions[index] = f.openSubscription(duty.SubscribeOptions{})
				}
				// The slot event wakes each worker while the slot's proposal is being committed.
				trigger := f.openSubscription(duty.SubscribeOptions{FromSlot: &slot})
				workers.Go(func() {
					_, _ = trigger.Next(t.Context())
					for _, subscription := range subscriptions {
						subscription.Close()
					}
				})
			}
			workers.Wait()
		}
		f.sleepUntil(lastSlot+1, 0)
		f.assertFired(firstSlot, lastSlot, defaultTypes...)
	})
	var profile bytes.Buffer
	require.NoError(t, pprof.Lookup("block").WriteTo(&profile, 1))
	if waits := findStacks(profile.Bytes(), "eventlog.(*Log).Publish"); len(waits) > 0 {
		t.Errorf("the actor waited while it published:\n%s", waits[0])
	}
}
