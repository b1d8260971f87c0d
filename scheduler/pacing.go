package scheduler

import (
	"context"
	"time"

	"bifrost.internal/dutyd/internal/exchange"
	"bifrost.internal/dutyd/internal/pacing"
)

// leadPerValidator is the time in which the actor and the encoder prepare a slot's batches again for a changed list.
const leadPerValidator = 100 * time.Nanosecond

// YieldToFirings returns once long work of the host does not delay a firing or a query, after at most a slot and one
// delivery. A [ValidatorLoader] of a large list can call it about once per millisecond. It returns at once if ctx is
// cancelled.
func (s *Scheduler) YieldToFirings(ctx context.Context) {
	s.log.WaitAtGate(ctx, time.Duration(s.actor.GetSnapshot().Registry.GetValidatorCount())*leadPerValidator)
}

// initPacing must precede newActorConfig. The store's context outlives the scheduler's by stateSaveTimeout.
func (s *Scheduler) initPacing() {
	s.pacedContext = pacing.WithGate(s.lifetime, s.YieldToFirings)
	s.stateContext, s.cancelStateSave = context.WithCancel(context.Background())
	s.stateContext = pacing.WithGate(s.stateContext, func(context.Context) {
		if !s.actor.HasUnsavedOrphan() { // Until the next write, a kill would lose the reorg.
			s.YieldToFirings(s.lifetime)
		}
	})
}

// extendsList reports whether request adds validators to a list or a set that is in use. Its result is a copy of that.
func extendsList(request *exchange.Request) bool {
	isLookup := request.Kind == exchange.LookUpValidators
	return request.Base != nil || isLookup && len(request.Registry.GetIndices()) > 0
}

// prepareResponse compares a new set or registry with those in use. The results are cached for the actor, which
// computes them itself if the list changes in between.
func (s *Scheduler) prepareResponse(ctx context.Context, request *exchange.Request, response *exchange.Response) {
	snapshot, registry := s.actor.GetSnapshot(), response.Registry
	switch {
	case request.IsSample:
		return
	case response.Set != nil:
		response.Set.Prepare(snapshot.Registry)
		response.Set.HasKeyMismatch(snapshot.Registry)
	case registry == nil || !extendsList(request):
		return
	case request.Registry != snapshot.Registry && snapshot.Registry.IsLookupPending():
		registry = snapshot.Registry.PrepareMerge(ctx, registry)
	}
	for set := range snapshot.ListSets() {
		if registry != nil && pacing.Yield(ctx) == nil {
			set.Prepare(registry)
			if request.Registry.GetLookupBase() != request.Registry { // The actor compares the keys after a renewal.
				set.HasKeyMismatch(registry)
			}
		}
	}
	_ = pacing.Yield(ctx) // The step that applies the response builds the next batches again.
}
