package shard

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
)

// Transition is the start or the end of a fault.
type Transition struct {
	At         time.Duration
	FaultIndex int
	IsEnd      bool
}

// listTransitions returns the transitions of one component's faults in order, without external faults.
// A shard that resumes a run omits the past ones. For any other, those before the launch time are due at it.
func (s *Shard) listTransitions(class plan.TargetClass, target int) []Transition {
	var transitions []Transition
	launchTime := s.Plan.Scenario.GetLaunchTime()
	for index, fault := range s.Plan.Faults {
		if fault.Kind.GetTargetClass() == class && fault.HasTarget(target) && !fault.External {
			transitions = append(transitions, Transition{max(fault.Start, launchTime), index, false}, Transition{max(fault.End, launchTime), index, true})
		}
	}
	slices.SortStableFunc(transitions, func(a, b Transition) int { return cmp.Compare(a.At, b.At) })
	return slices.DeleteFunc(transitions, func(transition Transition) bool { return transition.At < s.StartedAt })
}

// ListActiveFaults returns the faults that the runner applies to one component at sinceGenesis.
func (s *Shard) ListActiveFaults(class plan.TargetClass, target int, sinceGenesis time.Duration) []plan.Fault {
	return slices.DeleteFunc(s.Plan.ListFaults(class, target), func(fault plan.Fault) bool {
		return fault.External || !fault.IsActive(sinceGenesis)
	})
}

// RunTransitions calls apply at each transition of one component and records it. It returns when there is
// no further transition, apply fails or ctx is cancelled.
func (s *Shard) RunTransitions(ctx context.Context, class plan.TargetClass, target int, apply func(Transition) error) error {
	for _, transition := range s.listTransitions(class, target) {
		if !s.Clock.WaitUntil(ctx, transition.At) {
			break
		}
		if err := apply(transition); err != nil {
			return fmt.Errorf("apply %v: %w", s.Plan.Faults[transition.FaultIndex], err)
		}
		s.Recorder.Append(&history.Fault{Index: transition.FaultIndex, Target: target, At: s.Clock.Now(), IsEnd: transition.IsEnd})
	}
	return nil
}
