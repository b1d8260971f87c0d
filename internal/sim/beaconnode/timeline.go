package beaconnode

import (
	"context"
	"slices"
	"time"

	"bifrost.internal/dutyd/internal/sim/chain"
)

// timeline is an immutable schedule of blocks, reorgs and faults.
type timeline struct {
	clock  trueClock
	chain  *chain.Chain
	faults []Fault
	// replaced is closed when a newer timeline is installed.
	replaced chan struct{}
}

// resolveChains sets Fault.chain in a copy of the faults.
func (t *timeline) resolveChains(otherChain *chain.Chain) (err error) {
	t.faults = slices.Clone(t.faults)
	for index := range t.faults {
		switch fault := &t.faults[index]; fault.Kind {
		case FaultOtherChain:
			fault.chain = otherChain
		case FaultMinorityFork:
			if fault.chain, err = t.chain.CreateMinorityFork(fault.Start, fault.Depth); err != nil {
				return err
			}
		}
	}
	return nil
}

// view is what one endpoint shows at one instant.
type view struct {
	chain  *chain.Chain
	head   chain.Block
	faults []*Fault
}

func (t *timeline) getView(endpoint Endpoint, instant time.Time) view {
	result := view{chain: t.chain}
	for index := range t.faults {
		if t.faults[index].isActive(endpoint, instant) {
			result.faults = append(result.faults, &t.faults[index])
		}
	}
	if fault := result.findFault(FaultOtherChain, FaultMinorityFork); fault != nil {
		result.chain = fault.chain
	}
	if fault := result.findFault(FaultFrozen, FaultSyncing); fault != nil {
		instant = fault.Start
	} else if fault := result.findFault(FaultOldBranch); fault != nil && endpoint != EndpointEvents {
		instant = rewindRecentReorg(result.chain, fault, instant)
	}
	result.head = result.chain.GetHead(instant)
	return result
}

// rewindRecentReorg returns the time just before the first reorg that fault still hides at instant, or else instant.
func rewindRecentReorg(c *chain.Chain, fault *Fault, instant time.Time) time.Time {
	for _, reorg := range c.GetConfig().Reorgs {
		if age := instant.Sub(reorg.Time); age >= 0 && age < fault.Delay && !reorg.Time.Before(fault.Start) {
			return reorg.Time.Add(-time.Nanosecond)
		}
	}
	return instant
}

// findFault returns an active fault of the first of kinds that has one, or nil.
func (v *view) findFault(kinds ...FaultKind) *Fault {
	for _, kind := range kinds {
		for _, fault := range v.faults {
			if fault.Kind == kind {
				return fault
			}
		}
	}
	return nil
}

func (v *view) hasFault(kinds ...FaultKind) bool { return v.findFault(kinds...) != nil }

// waitForChange blocks until current, the view at instant, may have changed, and returns the time of that change.
// After a late wake-up that time is in the past, so a caller that loops visits every change.
func (t *timeline) waitForChange(ctx context.Context, current *view, instant time.Time) (time.Time, error) {
	changeTime := current.chain.GetNextHeadTime(instant)
	for index := range t.faults {
		for _, boundary := range [...]time.Time{t.faults[index].Start, t.faults[index].End} {
			if boundary.After(instant) && boundary.Before(changeTime) {
				changeTime = boundary
			}
		}
	}
	timer := time.NewTimer(changeTime.Sub(t.clock.getTime()))
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	case <-t.replaced:
		if now := t.clock.getTime(); now.Before(changeTime) {
			changeTime = now
		}
	}
	return changeTime, ctx.Err()
}

func sleepFor(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		timer := time.NewTimer(duration)
		defer timer.Stop()
		select {
		case <-ctx.Done():
		case <-timer.C:
		}
	}
	return ctx.Err()
}
