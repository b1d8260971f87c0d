package shard

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/scenario"
)

// Transition is the start or the end of a fault.
type Transition struct {
	At         time.Duration
	FaultIndex int
	IsEnd      bool
}

// listTransitions returns the future transitions of one component's faults in order, without external faults.
func (s *Shard) listTransitions(class scenario.TargetClass, target int) []Transition {
	var transitions []Transition
	for index, fault := range s.Plan.Faults {
		if fault.Kind.GetTargetClass() == class && fault.HasTarget(target) && !fault.External {
			transitions = append(transitions, Transition{fault.Start, index, false}, Transition{fault.End, index, true})
		}
	}
	slices.SortStableFunc(transitions, func(a, b Transition) int { return cmp.Compare(a.At, b.At) })
	return slices.DeleteFunc(transitions, func(transition Transition) bool { return transition.At <= s.StartedAt })
}

// ListActiveFaults returns the faults that the runner applies to one component at sinceGenesis.
func (s *Shard) ListActiveFaults(class scenario.TargetClass, target int, sinceGenesis time.Duration) []scenario.Fault {
	return slices.DeleteFunc(s.Plan.ListFaults(class, target), func(fault scenario.Fault) bool {
		return fault.External || !fault.IsActive(sinceGenesis)
	})
}

// RunTransitions calls apply at each transition of one component and records it. It returns when there is
// no further transition, apply fails or ctx is cancelled.
func (s *Shard) RunTransitions(ctx context.Context, class scenario.TargetClass, target int, apply func(Transition) error) error {
	for _, transition := range s.listTransitions(class, target) {
		if !s.Clock.WaitUntil(ctx, transition.At) {
			break
		}
		if err := apply(transition); err != nil {
			return fmt.Errorf("apply %v: %w", s.Plan.Faults[transition.FaultIndex], err)
		}
		s.Recorder.Append(&history.Fault{Index: transition.FaultIndex, At: s.Clock.Now(), IsEnd: transition.IsEnd})
	}
	return nil
}
