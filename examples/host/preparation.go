package host

import (
	"context"
	"errors"
	"maps"
	"slices"

	"bifrost.internal/dutyd/duty"
)

// FollowCommittees calls subscribeToSubnets with each slot's attester duties when their epoch resolves, and again
// after a reorg.
func FollowCommittees(ctx context.Context, source duty.Source, subscribeToSubnets func([]duty.Definition)) error {
	options := duty.SubscribeOptions{
		Types: []duty.Type{duty.Attester}, OmitDefinitions: true, Notices: []duty.EventKind{duty.EpochNotice},
	}
	// pendingEpochs holds the epochs that have resolved and are not read yet. Each slot and notice retries them.
	pendingEpochs := map[duty.Epoch]bool{}
	return consumeEvents(ctx, source, options, func(event duty.Event) error {
		if event.Kind == duty.DutyEvent {
			return nil // A gateway sends thousands.
		}
		if event.Status == duty.Resolved {
			pendingEpochs[event.Epoch] = true
		}
		for _, epoch := range slices.Sorted(maps.Keys(pendingEpochs)) {
			if err := readCommittees(ctx, source, epoch, subscribeToSubnets); errors.Is(err, duty.ErrUnavailable) {
				return nil // The daemon can be restarting. If the source has stopped permanently, the subscription ends.
			} else if err != nil {
				return err
			}
			delete(pendingEpochs, epoch)
		}
		return nil
	})
}

func readCommittees(
	ctx context.Context, source duty.Source, epoch duty.Epoch, subscribeToSubnets func([]duty.Definition),
) error {
	status, err := runQuery(ctx, source.ReadStatus)
	if err != nil || status.Chain == nil {
		return err
	}
	for slot := status.Chain.FirstSlot(epoch); status.Chain.EpochOf(slot) == epoch; slot++ {
		result, err := readDuties(ctx, source, duty.Attester, slot)
		if err != nil {
			return err
		}
		if result.Reason == duty.ReasonNoQuorum { // A gateway's replicas were slow, which no notice follows.
			return duty.ErrUnavailable
		}
		if result.Status == duty.Assigned { // If the epoch is unresolved again, another notice follows.
			subscribeToSubnets(slices.Collect(result.Definitions.Values()))
		}
	}
	return nil
}

// PrepareProofs calls beginProof before each slot with a proposal or an aggregation, for the RANDAO reveal or the
// selection proof. Neither is slashable, so neither waits for the firing.
func PrepareProofs(ctx context.Context, source duty.Source, beginProof func(upcoming duty.Event)) error {
	options := duty.SubscribeOptions{
		Types: []duty.Type{duty.Proposer, duty.Aggregator}, Notices: []duty.EventKind{duty.UpcomingNotice},
	}
	return consumeEvents(ctx, source, options, func(event duty.Event) error {
		if event.Kind == duty.UpcomingNotice {
			beginProof(event)
		}
		return nil
	})
}
