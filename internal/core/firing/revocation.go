package firing

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
)

// After a history loss on a slow clock, a node can attest in an epoch that the clock's correction then fences. It
// revokes those attestations, so that no later gateway process counts them. experiments/replicamodel checks this rule.

// HistoryLoss describes a fence that a clock correction can move.
type HistoryLoss struct {
	requestedAt clock.Counter
	lastEpoch   duty.Epoch
	maxDrift    time.Duration
}

// PredictRevocation returns the Status.RevokedUntil of the step that will see the extrapolated reading now, or zero if
// no clock step of over 2 × maxDrift has widened that. The receiver can be nil.
func (h *HistoryLoss) PredictRevocation(spec *duty.ChainSpec, now *clock.Reading) time.Time {
	if h == nil || spec == nil || now.Latest.Sub(now.Earliest) <= 4*h.maxDrift {
		return time.Time{}
	}
	if epoch := spec.EpochOf(spec.SlotAt(now.GetLatestAt(h.requestedAt))); epoch > h.lastEpoch {
		return spec.EpochStart(epoch + 1)
	}
	return time.Time{}
}

// findLastHistoryLoss returns the newest history loss of this boot, or nil.
func (f *fencer) findLastHistoryLoss() (last *HistoryLoss) {
	for index := range f.fences {
		fence := &f.fences[index]
		if fence.IsOfHistoryLoss() && fence.hasTimes() && fence.Clock.BootID == f.config.Start.BootID {
			last = &HistoryLoss{clock.Counter(fence.Clock.Counter), fence.LastEpoch, f.config.MaxDrift}
		}
	}
	return last
}

// getLostEpochEnds returns the end of the last epoch in which a lost record can hold an attestation, or zero. movedEnd
// counts only an epoch that a clock correction has added or is about to add, so that this store can have attested in it.
func (f *fencer) getLostEpochEnds() (end, movedEnd time.Time) {
	for index := range f.fences {
		fence := &f.fences[index]
		if !fence.IsOfHistoryLoss() || !fence.hasTimes() {
			continue
		}
		epoch, hasMoved := fence.LastEpoch, fence.hasMovedEpoch
		if f.now.Ambiguous && !fence.pendingLatest.Before(f.spec.EpochStart(epoch+1)) {
			epoch, hasMoved = f.spec.EpochOf(f.spec.SlotAt(fence.pendingLatest)), true
		} else if !f.blocksEpoch(fence) {
			continue
		}
		epochEnd := f.spec.EpochStart(epoch + 1)
		if epochEnd.After(end) {
			end = epochEnd
		}
		if hasMoved && epochEnd.After(movedEnd) {
			movedEnd = epochEnd
		}
	}
	return end, movedEnd
}
