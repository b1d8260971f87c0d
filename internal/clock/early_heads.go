package clock

// updateEarlyHeadOffset keeps the evidence of early heads in the Record. An outage, a restart and a reload discard the
// heads, so it is retained until an upstream reports one.
func (e *Estimator) updateEarlyHeadOffset(t voteTally) {
	if e.upstreams.countMembers((*upstream).hasHead) == 0 {
		return
	}
	least := &e.record.EarlyHeadOffset
	*least = 0
	for index := range e.upstreams.members {
		u := &e.upstreams.members[index]
		isEvidence := t.areMostHeadsEarly && e.hasEarlyHeads(u, t.hasTimelyUpstream)
		if isEvidence && (*least == 0 || u.head.offset < *least) {
			*least = u.head.offset
		}
	}
}

// wereHeadsEarly reports whether the retained heads are early on the interval. A correction of the wall clock ends that.
func (e *Estimator) wereHeadsEarly() bool {
	return e.record.EarlyHeadOffset != 0 && e.record.EarlyHeadOffset-e.bounds.upper > earlyTolerance
}
