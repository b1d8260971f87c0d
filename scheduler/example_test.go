package scheduler_test

import (
	"context"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"sync"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
)

// A host subscribes, runs the scheduler, and acts on each fired duty before its deadline.
func Example() {
	config, removeDirectories := newExampleConfig()
	defer removeDirectories()
	exitOnError(scheduler.InitStore(config)) // Before the first start only.
	s, err := scheduler.New(config)
	exitOnError(err)
	subscription, err := s.Subscribe(scheduler.SubscribeOptions{Name: "signer", Types: []duty.Type{duty.Proposer}})
	exitOnError(err)
	defer subscription.Close()

	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	running.Go(func() { exitOnError(s.Run(ctx)) })

	for {
		event, err := subscription.Next(ctx)
		exitOnError(err)
		if event.Status == duty.Fired { // Sign here, before event.Deadline.
			fmt.Println(event.Type, event.Status, "for validator", event.Definitions[0].ValidatorIndex)
			return
		}
	}
	// Output: proposer fired for validator 0
}

// A query never blocks. To wait for an answer, query again after each change.
func ExampleScheduler_WaitForChange() {
	withExampleScheduler(func(ctx context.Context, s *scheduler.Scheduler) {
		const slot = 127
		version := s.GetStatus().SnapshotVersion
		result := s.QueryDuty(duty.Proposer, slot, 0)
		for result.Status == duty.Unresolved {
			var err error
			version, err = s.WaitForChange(ctx, version)
			exitOnError(err)
			result = s.QueryDuty(duty.Proposer, slot, 0)
		}
		fmt.Println(result.Status, "in slot", result.Definition.Slot)

		set := s.QueryDuties(duty.Attester, slot+1000)
		fmt.Println(set.Status, set.Reason)
	})
	// Output:
	// assigned in slot 127
	// unresolved beyond_lookahead
}

// A subscriber that keeps the ID of its last event resumes with no gap and no repeat. Slots from before the node's
// first start are reported missed.
func ExampleScheduler_Subscribe() {
	withExampleScheduler(func(ctx context.Context, s *scheduler.Scheduler) {
		options := scheduler.SubscribeOptions{FromSlot: new(duty.Slot(10))}
		for range 2 {
			subscription, err := s.Subscribe(options)
			exitOnError(err)
			event, err := subscription.Next(ctx)
			exitOnError(err)
			subscription.Close()
			fmt.Println(event.Kind, event.Slot, event.Status)
			options.Cursor = event.ID
		}
	})
	// Output:
	// slot 10 missed
	// slot 11 missed
}

func ExampleScheduler_SetValidators() {
	withExampleScheduler(func(_ context.Context, s *scheduler.Scheduler) {
		changes, err := s.SetValidators([]duty.Validator{{Index: 7, Cluster: "beta"}})
		exitOnError(err)
		fmt.Println("added", changes.Added, "removed", changes.Removed, "pending", changes.Pending)
	})
	// Output: added [7] removed [0] pending [7]
}

// newExampleConfig configures the only validator of a simulated chain, which is at slot 96.
func newExampleConfig() (config scheduler.Config, removeDirectories func()) {
	const slotDuration = 2 * time.Second
	chainConfig := beacontest.NewChainConfig(1, time.Now().Add(-96*slotDuration).Truncate(time.Second), 1)
	chainConfig.SlotDuration = slotDuration
	node, err := beacontest.New(beacontest.Config{Chain: chainConfig})
	exitOnError(err)
	directory, err := os.MkdirTemp("", "dutyd-example-")
	exitOnError(err)
	return scheduler.Config{
		BeaconNodes: []string{"http://beacon"},
		HTTPClient:  node.NewHTTPClient(),
		Validators:  []duty.Validator{{Index: 0, Cluster: "alpha"}},
		DataDir:     filepath.Join(directory, "data"),
		RuntimeDir:  filepath.Join(directory, "runtime"),
	}, func() { exitOnError(os.RemoveAll(directory)) }
}

// withExampleScheduler calls use while a scheduler runs.
func withExampleScheduler(use func(context.Context, *scheduler.Scheduler)) {
	config, removeDirectories := newExampleConfig()
	defer removeDirectories()
	s, err := scheduler.New(config)
	exitOnError(err)
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		use(ctx, s)
	}()
	exitOnError(s.Run(ctx))
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
