package daemon

import (
	"context"
	"iter"
	"sync/atomic"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/scheduler"
)

// startingScheduler lets the HTTP API answer while the validator list is read, which takes seconds for a large one.
type startingScheduler struct {
	ctx     context.Context
	current atomic.Pointer[scheduler.Scheduler]
	created chan struct{}
	// reloader is nil or adds its failures to the status.
	reloader *reloader
}

func (s *startingScheduler) setScheduler(created *scheduler.Scheduler) {
	s.current.Store(created)
	close(s.created)
}

func (s *startingScheduler) waitForScheduler() (*scheduler.Scheduler, error) {
	select {
	case <-s.created:
		return s.current.Load(), nil
	case <-s.ctx.Done():
		return nil, scheduler.ErrStopped
	}
}

// waitForStart waits until the scheduler has opened its store and loaded the validator list.
func (s *startingScheduler) waitForStart() (*scheduler.Scheduler, error) {
	current, err := s.waitForScheduler()
	if err != nil {
		return nil, err
	}
	select {
	case <-current.Started():
		return current, nil
	case <-s.ctx.Done():
		return nil, scheduler.ErrStopped
	}
}

// runUnlessStartIsCancelled does not wait for a scheduler that is cancelled before it has started. That has nothing to
// store, and Run would spend most of the exit's 100 ms on a list whose parsing cannot be interrupted.
func runUnlessStartIsCancelled(ctx context.Context, current *scheduler.Scheduler) error {
	result := make(chan error, 1)
	go func() { result <- current.Run(ctx) }()
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
	}
	select {
	case <-current.Started():
		return <-result
	default:
		return nil
	}
}

func (s *startingScheduler) yieldToFirings(ctx context.Context) {
	if current := s.current.Load(); current != nil {
		current.YieldToFirings(ctx)
	}
}

func (s *startingScheduler) QueryFilteredDuty(
	dutyType duty.Type, slot duty.Slot, validator duty.Validator, clusterIDs []string,
) duty.Result {
	if current := s.current.Load(); current != nil {
		return current.QueryFilteredDuty(dutyType, slot, validator, clusterIDs)
	}
	return duty.Result{Status: duty.Unresolved, Reason: duty.ReasonStarting}
}

func (s *startingScheduler) findClusterID(validator duty.Validator) string {
	if current := s.current.Load(); current != nil {
		return current.FindClusterID(validator)
	}
	return ""
}

func (s *startingScheduler) QueryFilteredDuties(
	dutyType duty.Type, slot duty.Slot, clusterIDs []string,
) duty.SetResult {
	if current := s.current.Load(); current != nil {
		return current.QueryFilteredDuties(dutyType, slot, clusterIDs)
	}
	return duty.SetResult{Status: duty.Unresolved, Reason: duty.ReasonStarting}
}

func (s *startingScheduler) GetStatus() duty.NodeStatus {
	if current := s.current.Load(); current != nil {
		status := current.GetStatus()
		if s.reloader != nil {
			s.reloader.addWarnings(&status)
		}
		return status
	}
	return duty.NodeStatus{
		NotReadyReasons: []string{"starting: the validator list is being read"}, Subscribers: []duty.SubscriberStatus{},
	}
}

// ListValidators waits until the list is loaded, because an empty result would be wrong.
func (s *startingScheduler) ListValidators(
	_ context.Context, clusterIDs []string,
) (iter.Seq[duty.ValidatorStatus], error) {
	current, err := s.waitForStart()
	if err != nil {
		return nil, err
	}
	return current.ListFilteredValidators(clusterIDs), nil
}

// Subscribe waits for the scheduler, because an error status would end a standard EventSource permanently.
func (s *startingScheduler) Subscribe(options duty.SubscribeOptions) (*scheduler.Subscription, error) {
	current, err := s.waitForScheduler()
	if err != nil {
		return nil, err
	}
	return current.Subscribe(options)
}

func (s *startingScheduler) explainSlot(
	ctx context.Context, slot duty.Slot, options duty.ExplainOptions,
) (duty.Explanation, error) {
	current, err := s.waitForStart()
	if err != nil {
		return duty.Explanation{}, err
	}
	return current.Explain(ctx, slot, options)
}
