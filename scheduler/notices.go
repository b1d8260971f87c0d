package scheduler

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog"
)

// maxUpcomingLead is how long before a slot's start its duties are announced, unless a quarter of a slot is less.
const maxUpcomingLead = time.Second

// updateNotices derives the notices from status, off the actor. The returned channel receives when the next slot's
// duties become upcoming. It is nil without a subscriber, so that notices then cost no wake-up.
func (d *driver) updateNotices(status *duty.NodeStatus, listVersion int) <-chan time.Time {
	spec := status.Chain
	isGloasNear := spec != nil && status.Epoch+1 >= spec.GloasForkEpoch
	d.updatePayloadStreams(isGloasNear && d.log.HasPayloadSubscribers())
	if spec == nil || !d.log.HasNoticeSubscribers() {
		d.log.SetNotices(nil, nil, nil) // A later subscriber must not receive the state of an earlier time.
		return nil
	}
	var notices []eventlog.Notice
	if head := status.Head; !head.Root.IsZero() {
		notices = append(notices, eventlog.Notice{Kind: duty.HeadNotice, Slot: head.Slot, Root: head.Root})
		if d.payloads.hasBlock(head.Root) {
			notices = append(notices, eventlog.Notice{Kind: duty.PayloadNotice, Slot: head.Slot, Root: head.Root})
		}
	}
	for _, epoch := range status.Epochs {
		notice := eventlog.Notice{Kind: duty.EpochNotice, Slot: spec.FirstSlot(epoch.Epoch), Type: epoch.Type, Status: duty.Unresolved, Reason: epoch.Reason}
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
	leadTime := status.Clock.Estimate.Add(min(maxUpcomingLead, spec.SlotDuration/4))
	slot := spec.SlotAt(leadTime)
	if leadTime.Before(spec.GenesisTime) {
		d.log.SetNotices(spec, notices, d.QueryClusterDuties)
		return time.After(spec.GenesisTime.Sub(leadTime))
	}
	if isGloasNear {
		// The notice changes in each slot, so a query that was unresolved at its delivery is repeated.
		notices = append(notices, eventlog.Notice{
			Kind: duty.ProposerPreferencesNotice, Type: duty.Proposer, SnapshotVersion: status.SnapshotVersion,
			Slot: max(status.Slot+1, spec.FirstSlot(spec.GloasForkEpoch)), EndSlot: spec.FirstSlot(status.Epoch + 2),
		})
	}
	for dutyType := range duty.TypeCount {
		result := d.QueryDuties(dutyType, slot)
		notices = append(notices, eventlog.Notice{Kind: duty.UpcomingNotice, Slot: slot, Type: dutyType, Status: result.Status, Root: result.DependentRoot, DutyCount: result.Definitions.Len()})
	}
	d.log.SetNotices(spec, notices, d.QueryClusterDuties)
	return time.After(spec.SlotStart(slot + 1).Sub(leadTime))
}
