package chainview

import "bifrost.internal/dutyd/duty"

// A head before a boundary is that of a node that has restarted behind, or that of a reorg whose event is lost. After
// a reorg the node still has the block of the boundary's final root, so a root check requests that block's header.

type rootCheckState uint8

const (
	// checkRefused means that the upstream lacks the block or refuses the route. The header of its head decides that.
	checkRefused rootCheckState = iota
	checkUnsupported
	checkBlockMissing
	checkBlockPresent
)

// rootCheck is the last answer to a root check. It lasts until the view confirms root or passes the boundary.
type rootCheck struct {
	root  duty.Root
	state rootCheckState
}

// GetRootCheckBlock returns the block whose header the check of the final root of boundary needs next, or zero.
func (s *Views) GetRootCheckBlock(upstream int, boundary duty.Epoch, root duty.Root) duty.Root {
	v := &s.views[upstream]
	switch check := v.findEvidence(boundary).check; {
	case !s.isBeforeBoundary(&v.head, boundary, root):
		return duty.Root{}
	case check.root != root:
		return root
	case check.state == checkRefused:
		return v.head.Block
	default:
		return duty.Root{}
	}
}

// isBeforeBoundary reports whether head precedes boundary, and is another block than root.
func (s *Views) isBeforeBoundary(head *Head, boundary duty.Epoch, root duty.Root) bool {
	return !head.Block.IsZero() && head.Block != root && head.Slot < s.spec.FirstSlot(boundary)
}

// ApplyRootCheck applies the answer to the request for the block that GetRootCheckBlock returns.
func (s *Views) ApplyRootCheck(upstream int, boundary duty.Epoch, root duty.Root, isServed bool) {
	v := &s.views[upstream]
	switch check := &v.findEvidence(boundary).check; {
	case check.root != root && isServed:
		*check = rootCheck{root, checkBlockPresent}
		v.probeRequestedAt = s.now // The node can have caught up since its last header.
	case check.root != root:
		*check = rootCheck{root, checkRefused}
	case isServed:
		check.state = checkBlockMissing
	default:
		check.state = checkUnsupported
	}
}

// endRootChecks follows a move of the view's head.
func (s *Views) endRootChecks(v *view) {
	for index := range v.evidence {
		if e := &v.evidence[index]; !s.isBeforeBoundary(&v.head, e.boundary, e.check.root) {
			e.check = rootCheck{}
		}
	}
}

// getAbandonedRoot returns the final root that the upstream has left for a head before the boundary, or zero. An
// inconsistent upstream can serve the block and the head from different backends.
func (s *Views) getAbandonedRoot(v *view, e *evidence) duty.Root {
	switch {
	case e.check.state == checkBlockPresent && s.now >= e.inconsistentUntil:
		return e.check.root
	case e.check.state != checkBlockMissing && e.leaseEnd <= s.now && v.hasRegressed(e):
		return e.root
	default:
		return duty.Root{}
	}
}
