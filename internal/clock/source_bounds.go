package clock

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/dutytable"
)

// minWindow is the shortest firing window that is enough for a commit.
const minWindow = 100 * time.Millisecond

// getAgreedBounds returns the bounds of the sources' majority if they overlap the wall clock's. Sources never end a
// holdover: the host's time daemon may have followed the same wrong servers.
func (e *Estimator) getAgreedBounds() interval {
	agreed := e.sources.getMajorityBounds(e.reading.Counter)
	if e.isInHoldover || !agreed.overlaps(e.getWallBounds()) {
		return interval{}
	}
	return agreed
}

func (e *Estimator) doSourcesConfirmWall() bool {
	return e.sources.getMajorityBounds(e.reading.Counter).overlaps(e.getWallBounds())
}

// applySources returns the offsets of the reading's Earliest and Estimate, given the estimate without sources. They
// never move Latest: a source can be wrong, and a forward step of any size can be the end of a pause of the counter.
func (e *Estimator) applySources(estimate time.Duration) (earliest, narrowedEstimate time.Duration) {
	agreed, bounds, maxDrift := e.getAgreedBounds(), e.bounds, e.config.MaxDrift
	if agreed.isEmpty() {
		return bounds.lower, estimate
	}
	getWidenedBounds := func(s *source) interval { return s.getBoundsOnBothClocks(e.reading.Sample) }
	bounds.lower = max(bounds.lower, e.sources.intersectMajority(getWidenedBounds).lower)
	estimate = agreed.getMidpoint()
	// On a wall clock that is MaxDrift fast, Latest is 2 × MaxDrift after the sources' estimate. If that closes the
	// last duty's window, the sources do not delay the estimate.
	if e.getWindowSlack() < 2*maxDrift {
		estimate = max(estimate, e.wallOffset)
	}
	return bounds.lower, bounds.clamp(min(estimate, bounds.lower+maxDrift))
}

// getWindowSlack returns how far Latest can be after Estimate before the last duty of a slot has less than minWindow.
func (e *Estimator) getWindowSlack() time.Duration {
	spec := e.upstreams.spec
	if spec == nil {
		return maxUnixTime
	}
	var lastOffset time.Duration
	epoch := spec.EpochOf(spec.SlotAt(e.reading.Latest))
	for dutyType := range duty.TypeCount {
		exists := dutyType != duty.PayloadAttester || epoch >= spec.GloasForkEpoch
		if exists && dutytable.HasWindow(spec, dutyType, epoch, e.config.MaxDrift) {
			lastOffset = max(lastOffset, spec.Offset(dutyType, epoch))
		}
	}
	return spec.GetSlotDuration(epoch) - lastOffset - minWindow
}
