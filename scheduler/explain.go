package scheduler

import (
	"context"
	"fmt"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clusterset"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/explain"
)

// Explain says what became of the duties of a slot that has begun: their firing, their delivery to this process's
// subscribers, and their inclusion, which it reads from Config.BeaconNodes for up to 10 s.
//
// The error wraps [duty.ErrRejected] for a future slot, and for a validator or cluster that is neither listed nor has a
// record in slot. It wraps [duty.ErrUnavailable] until the chain is known, and after a stop.
func (s *Scheduler) Explain(
	ctx context.Context, slot duty.Slot, options duty.ExplainOptions,
) (duty.Explanation, error) {
	report, err := s.log.ReadSlot(ctx, slot)
	if err != nil {
		return duty.Explanation{}, err
	}
	report.Deliveries.RenameSubscribers(options.RenameSubscriber)
	registry := s.actor.GetSnapshot().Registry
	selection, unlistedErr := selectDuties(registry, options)
	builder := explain.NewBuilder(&report, selection, registry.GetClusterID, s.explainWork)
	if report.IsInProgress {
		s.addPendingDuties(builder, slot, selection, registry)
	}
	explanation := builder.Build(slot)
	hasValidator := func(outcome duty.Outcome) bool { return outcome.Validator != nil }
	if unlistedErr != nil && !slices.ContainsFunc(explanation.Duties, hasValidator) {
		if options.Validator != nil && !options.Validator.PublicKey.IsZero() {
			return duty.Explanation{}, fmt.Errorf("%w: %w; records hold only indices, so name a former validator by its index",
				duty.ErrRejected, unlistedErr)
		}
		return duty.Explanation{}, fmt.Errorf("%w: %w, and has no record in slot %d", duty.ErrRejected, unlistedErr, slot)
	}
	defer s.chainFetcher.CloseIdleConnections()
	s.inclusion.ReadOutcomes(ctx, report.Spec, &explanation, func(index duty.ValidatorIndex) (string, bool) {
		cluster, isListed := registry.FindCluster(index)
		if !isListed || !selection.HasDuty(index, cluster) {
			return "", false
		}
		return registry.GetClusterID(cluster), true
	})
	explain.SortOutcomes(explanation.Duties)
	return explanation, ctx.Err()
}

// selectDuties also returns an error if the list has nothing that options selects. Records of an earlier list can.
func selectDuties(registry *dutyset.Registry, options duty.ExplainOptions) (explain.Selection, error) {
	clusters := clusterset.New(options.Clusters)
	selection := explain.Selection{Clusters: clusters, UnresolvedClusters: clusters}
	if options.Validator == nil {
		if clusters != nil && !slices.ContainsFunc(clusters.GetKeys(), registry.HasCluster) {
			return selection, fmt.Errorf("cluster %.100q is not listed", options.Clusters[0])
		}
		return selection, nil
	}
	index, isFound := registry.FindIndex(*options.Validator)
	if cluster, _ := registry.FindCluster(index); isFound && clusters.HasKey(cluster) {
		selection.Validator = &index
		if id := registry.GetClusterID(cluster); id != "" {
			selection.UnresolvedClusters = clusterset.New([]string{id})
		}
		return selection, nil
	}
	selection.Validator = &options.Validator.Index
	if !options.Validator.PublicKey.IsZero() { // Records hold only indices.
		selection.Clusters = clusterset.New([]string{""})
	}
	return selection, fmt.Errorf("validator %s is not listed in the selected clusters or not on the chain",
		options.Validator)
}

// addPendingDuties adds the duties of the slot in progress that have no record yet.
func (s *Scheduler) addPendingDuties(
	builder *explain.Builder, slot duty.Slot, selection explain.Selection, registry *dutyset.Registry,
) {
	for dutyType := range duty.TypeCount {
		result := s.QueryFilteredDuties(dutyType, slot, selection.UnresolvedClusters.GetIDs())
		firing := duty.FiringOutcome{Status: duty.Pending, Reason: result.Reason, DependentRoot: result.DependentRoot}
		if result.Status == duty.Unresolved {
			builder.AddOutcome(duty.Outcome{Type: dutyType, Firing: firing})
		}
		for definition := range result.Definitions.Values() {
			index := definition.ValidatorIndex
			if cluster, _ := registry.FindCluster(index); selection.HasDuty(index, cluster) {
				builder.AddOutcome(duty.Outcome{
					Type: dutyType, Validator: &index, Cluster: registry.GetClusterID(cluster), Firing: firing,
				})
			}
		}
		s.explainWork.YieldProcessor()
	}
}
