package chainview

import (
	"cmp"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/blocktree"
	"bifrost.internal/dutyd/internal/record/stored"
)

// findProvenRoot returns the final root of e by the headers of the branch of v's head. If that is zero, missing is
// the next header of the walk, or zero if the head precedes the boundary or has no block root.
func (s *Views) findProvenRoot(v *view, e *evidence) (root, missing duty.Root) {
	firstSlot := s.spec.FirstSlot(e.boundary)
	if v.head.Block.IsZero() || v.head.Slot < firstSlot {
		return duty.Root{}, duty.Root{}
	}
	return s.tree.FindLastBefore(v.head.Block, firstSlot, blocktree.HeadersOnly)
}

// getHeaderRoot returns the root of e on the branch of v's head, by headers or else by any upstream's event, or zero.
func (s *Views) getHeaderRoot(v *view, e *evidence) duty.Root {
	root, _ := s.findProvenRoot(v, e)
	return cmp.Or(root, s.getAnnouncedRoot(v.head.Block, e.boundary))
}

// VerifyAncestry tests against the headers each root that a probe has paired with the upstream's head, if it is
// unconfirmed or another view holds another one. It returns the next header that the tests need, or zero.
func (s *Views) VerifyAncestry(upstream int) (missing duty.Root) {
	v := &s.views[upstream]
	for index := 0; index < len(v.evidence) && !v.isHeadAnnounced && !v.isLastHeaderUnnamed; index++ {
		e := &v.evidence[index]
		if e.servedAt < v.headObservedAt || (e.probedRoot.IsZero() && !s.isSplit(v)) {
			continue
		}
		root, next := s.findProvenRoot(v, e)
		missing = cmp.Or(missing, next)
		switch {
		case root.IsZero(), e.verifiedAt >= e.servedAt:
		case root != e.servedRoot:
			e.verifiedAt = s.now
			e.inconsistentUntil = s.now.Add(s.GetLeaseDuration())
		case root == e.probedRoot:
			e.verifiedAt = s.now
			v.probeRequestedAt = s.now // The next response needs no further samples.
		}
	}
	return missing
}

// VerifyLag checks an inferred lag of the upstream against the headers, while another view holds
// another root. It returns the next header that the test needs, or zero, and the upstream that has reported that block.
func (s *Views) VerifyLag(upstream int) (source int, missing duty.Root) {
	v := &s.views[upstream]
	missed := v.missedBlock
	source = slices.IndexFunc(s.views, func(other view) bool {
		return slices.ContainsFunc(other.gaps, func(gap headGap) bool { return gap.to.block == missed.block })
	})
	if !missed.isInferred || source < 0 || v.hasSameRoots(&s.views[source]) {
		return upstream, duty.Root{}
	}
	verdict, missing := s.checkAncestor(v.head.Block, missed.block)
	switch verdict {
	case blocktree.Confirmed:
		v.missedBlock.isInferred = false
	case blocktree.Refuted:
		v.missedBlock = importedBlock{}
		s.laggingBranches = slices.DeleteFunc(s.laggingBranches, func(b stored.LaggingBranch) bool {
			e := v.findEvidence(b.Boundary)
			return e != nil && e.root == b.Root && b.Slot == missed.slot
		})
	}
	if missing == v.head.Block {
		return upstream, missing
	}
	return source, missing
}

// checkAncestor uses only headers. The sync status names no block, so either root can be zero.
func (s *Views) checkAncestor(ancestor, descendant duty.Root) (_ blocktree.Verdict, missing duty.Root) {
	if ancestor.IsZero() || descendant.IsZero() {
		return blocktree.Unknown, duty.Root{}
	}
	return s.tree.CheckAncestor(ancestor, descendant, blocktree.HeadersOnly)
}
