package scheduler

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog"
)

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
	notices = append(notices, eventlog.ListEpochNotices(status, listVersion)...)
	upcoming, delay := eventlog.ListUpcomingNotices(status, d.QueryClusterDuties)
	if isGloasNear && len(upcoming) > 0 {
		notices = append(notices, eventlog.NewPreferencesNotice(spec, status.Slot, status.SnapshotVersion))
	}
	d.log.SetNotices(spec, append(notices, upcoming...), d.QueryClusterDuties)
	return time.After(delay)
}
