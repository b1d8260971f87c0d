package eventlog

import (
	"time"

	"bifrost.internal/dutyd/duty"
)

// maxUpcomingLead is how long before a slot's start its duties are announced, unless a quarter of a slot is less.
const maxUpcomingLead = time.Second

// ListEpochNotices returns the epoch notices of a node's status, whose Chain must be set.
func ListEpochNotices(status *duty.NodeStatus, listVersion int) (notices []Notice) {
	for _, epoch := range status.Epochs {
		notice := Notice{
			Kind: duty.EpochNotice, Slot: status.Chain.FirstSlot(epoch.Epoch), Type: epoch.Type,
			Status: duty.Unresolved, Reason: epoch.Reason,
		}
		// A set that lacks an added validator is still resolved for the other clusters.
		if epoch.Resolved || epoch.Reason == duty.ReasonFetching {
			notice.Root, notice.DutyCount, notice.ListVersion = epoch.DependentRoot, epoch.DutyCount, listVersion
		}
		if epoch.Resolved {
			notice.Status = duty.Resolved
		} else if epoch.Reason == duty.ReasonFetching && !status.Store.FencedUntil.IsZero() {
			notice.SnapshotVersion = status.SnapshotVersion
		}
		notices = append(notices, notice)
	}
	return notices
}

// ListUpcomingNotices returns a node's upcoming notices, and the time until the next slot's duties become upcoming.
// There are none before the first slot's are. status.Chain must be set.
func ListUpcomingNotices(status *duty.NodeStatus, queryDuties QueryFunc) (notices []Notice, delay time.Duration) {
	spec := status.Chain
	leadTime := status.Clock.Estimate.Add(min(maxUpcomingLead, spec.SlotDuration/4))
	slot := spec.SlotAt(leadTime)
	if leadTime.Before(spec.GenesisTime) {
		return nil, spec.GenesisTime.Sub(leadTime)
	}
	for dutyType := range duty.TypeCount {
		result := queryDuties(dutyType, slot, "")
		notices = append(notices, Notice{
			Kind: duty.UpcomingNotice, Slot: slot, Type: dutyType, Status: result.Status, Root: result.DependentRoot,
			DutyCount: result.Definitions.Len(),
		})
	}
	return notices, spec.SlotStart(slot + 1).Sub(leadTime)
}
