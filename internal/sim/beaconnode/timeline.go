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

// View is what one endpoint shows at one instant.
type View struct {
	Chain  *chain.Chain
	Head   chain.Block
	faults []*Fault
}

// GetView returns what endpoint shows at the true time instant. It reads no clock.
func (n *Node) GetView(endpoint Endpoint, instant time.Time) View {
	return n.timeline.Load().getView(endpoint, instant)
}

// GetNextChangeTime returns the first true time after instant at which current, the view at instant, may change.
func (n *Node) GetNextChangeTime(current *View, instant time.Time) time.Time {
	return n.timeline.Load().getNextChangeTime(current, instant)
}

func (t *timeline) getView(endpoint Endpoint, instant time.Time) View {
	result := View{Chain: t.chain}
	for index := range t.faults {
		if t.faults[index].isActive(endpoint, instant) {
			result.faults = append(result.faults, &t.faults[index])
		}
	}
	if fault := result.FindFault(FaultOtherChain, FaultMinorityFork); fault != nil {
		result.Chain = fault.chain
	}
	if fault := result.FindFault(FaultFrozen, FaultSyncing); fault != nil {
		instant = fault.Start
	} else if fault := result.FindFault(FaultOldBranch); fault != nil && endpoint != EndpointEvents {
		instant = rewindRecentReorg(result.Chain, fault, instant)
	}
	result.Head = result.Chain.GetHead(instant)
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

// FindFault returns an active fault of the first of kinds that has one, or nil.
func (v *View) FindFault(kinds ...FaultKind) *Fault {
	for _, kind := range kinds {
		for _, fault := range v.faults {
			if fault.Kind == kind {
				return fault
			}
		}
	}
	return nil
}

// HasFault reports whether a fault of one of kinds is active.
func (v *View) HasFault(kinds ...FaultKind) bool { return v.FindFault(kinds...) != nil }

func (t *timeline) getNextChangeTime(current *View, instant time.Time) time.Time {
	changeTime := current.Chain.GetNextHeadTime(instant)
	for index := range t.faults {
		for _, boundary := range [...]time.Time{t.faults[index].Start, t.faults[index].End} {
			if boundary.After(instant) && boundary.Before(changeTime) {
				changeTime = boundary
			}
		}
	}
	return changeTime
}

// waitForChange blocks until current, the view at instant, may have changed, and returns the time of that change.
// After a late wake-up that time is in the past, so a caller that loops visits every change.
func (t *timeline) waitForChange(ctx context.Context, current *View, instant time.Time) (time.Time, error) {
	changeTime := t.getNextChangeTime(current, instant)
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
