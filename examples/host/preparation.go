package host

import (
	"context"
	"slices"

	"bifrost.internal/dutyd/duty"
)

// FollowCommittees calls subscribeToSubnets with each slot's attester duties when their epoch resolves, and again
// after a reorg.
func FollowCommittees(ctx context.Context, source duty.Source, subscribeToSubnets func([]duty.Definition)) error {
	options := duty.SubscribeOptions{Types: []duty.Type{duty.Attester}, OmitDefinitions: true, Notices: []duty.EventKind{duty.EpochNotice}}
	return consumeEvents(ctx, source, options, func(event duty.Event) error {
		if event.Status != duty.Resolved {
			return nil
		}
		status, err := source.ReadStatus(ctx)
		if err != nil || status.Chain == nil {
			return err
		}
		for slot := event.Slot; status.Chain.EpochOf(slot) == event.Epoch; slot++ {
			result, err := source.ReadDuties(ctx, duty.Attester, slot, "")
			if err != nil {
				return err
			}
			if result.Status == duty.Assigned { // If the epoch is unresolved again, another notice follows.
				subscribeToSubnets(slices.Collect(result.Definitions.Values()))
			}
		}
		return nil
	})
}

// PrepareProofs calls beginProof before each slot with a proposal or an aggregation, for the RANDAO reveal or the
// selection proof. Neither is slashable, so neither waits for the firing.
func PrepareProofs(ctx context.Context, source duty.Source, beginProof func(upcoming duty.Event)) error {
	options := duty.SubscribeOptions{Types: []duty.Type{duty.Proposer, duty.Aggregator}, Notices: []duty.EventKind{duty.UpcomingNotice}}
	return consumeEvents(ctx, source, options, func(event duty.Event) error {
		if event.Kind == duty.UpcomingNotice {
			beginProof(event)
		}
		return nil
	})
}
