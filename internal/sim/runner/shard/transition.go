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

// ListActiveFaults returns the faults that the runner applies to one component at sinceGenesis.
func (s *Shard) ListActiveFaults(class plan.TargetClass, target int, sinceGenesis time.Duration) plan.Faults {
	return slices.DeleteFunc(s.Plan.ListFaults(class, target), func(fault plan.Fault) bool {
		return fault.External || !fault.IsActive(sinceGenesis)
	})
}

// RunTransitions calls apply at each transition of one component's faults that are not external, and records it.
// A shard that resumes a run omits the past ones. For any other, those before the launch time are due at it.
func (s *Shard) RunTransitions(ctx context.Context, class plan.TargetClass, target int, apply func(Transition) error) {
	var transitions []Transition
	launchTime := s.Plan.Scenario.GetLaunchTime()
	for index, fault := range s.Plan.Faults {
		if fault.Kind.GetTargetClass() == class && fault.HasTarget(target) && !fault.External {
			transitions = append(transitions, Transition{max(fault.Start, launchTime), index, false}, Transition{max(fault.End, launchTime), index, true})
		}
	}
	slices.SortStableFunc(transitions, func(a, b Transition) int { return cmp.Compare(a.At, b.At) })
	for _, transition := range transitions {
		if transition.At >= s.StartedAt && s.Clock.WaitUntil(ctx, transition.At) {
			if err := apply(transition); err != nil {
				s.AbortRun(fmt.Errorf("apply %v: %w", s.Plan.Faults[transition.FaultIndex], err))
			}
			s.Recorder.Append(&history.Fault{Index: transition.FaultIndex, Target: target, At: s.Clock.Now(), IsEnd: transition.IsEnd})
		}
	}
}
