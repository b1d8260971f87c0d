package chainview

import (
	"cmp"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/blocktree"
)

// findProvenRoot returns the final root of e by the headers of the branch of v's head. If that is zero, missing is
// the next header of the walk, or zero if the head precedes the boundary or is unnamed.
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
	return cmp.Or(root, s.getNamedRoot(v.head.Block, e.boundary))
}

// ReviewAncestry tests against the headers each root that a probe has paired with the upstream's head, if it is
// doubted or another view holds another one. It returns the next header that the tests need, or zero.
func (s *Views) ReviewAncestry(upstream int) (missing duty.Root) {
	v := &s.views[upstream]
	for index := 0; index < len(v.evidence) && !v.isHeadAnnounced; index++ {
		e := &v.evidence[index]
		if e.servedAt < v.headObservedAt || (e.candidateRoot.IsZero() && !s.isSplit(v)) {
			continue
		}
		root, next := s.findProvenRoot(v, e)
		missing = cmp.Or(missing, next)
		switch {
		case root.IsZero(), e.reviewedAt >= e.servedAt:
		case root != e.servedRoot:
			e.reviewedAt = s.now
			e.inconsistentUntil = s.now.Add(s.GetLeaseDuration())
		case root == e.candidateRoot:
			e.reviewedAt = s.now
			v.probeRequestedAt = s.now // The next response needs no further samples.
		}
	}
	return missing
}
