package scenariocheck

import (
	"fmt"
	"time"

	"bifrost.internal/dutyd/duty"
)

// rootUse is an operator's use of a dependent root at an unknown time inside period.
type rootUse struct {
	operator int
	key      setKey
	root     duty.Root
	period   interval
	file     *historyFile
}

// describeStaleRoot returns why the root must not have been used, or "" if it may. getDeadline maps the time at which
// a root was orphaned to the last time at which the operator may use it.
func (c *checker) describeStaleRoot(use rootUse, getDeadline func(operator int, orphanTime time.Duration) time.Duration) string {
	if period, ok := c.findWrongMajority(use.operator, use.period.end); ok && period.overlaps(use.period) {
		return ""
	}
	canonical, ok := c.truth.findRootPeriod(use.key, use.root, use.period.end+c.tolerance)
	if !ok {
		return fmt.Sprintf("dependent root %.18s has not been canonical", use.root)
	}
	orphaned := interval{canonical.end, use.period.start}
	if orphaned.getLength() <= 0 || orphaned.end <= getDeadline(use.operator, canonical.end)+c.tolerance+use.file.stalls.measureOverlap(orphaned) {
		return ""
	}
	return fmt.Sprintf("dependent root %.18s was orphaned %s earlier", use.root, orphaned.getLength())
}

// getAnswerDeadline is P3's bound: a node stops answering from a root when one stream reports the reorg, and at the
// end of its lease if no stream can.
func (m *model) getAnswerDeadline(operator int, orphanTime time.Duration) time.Duration {
	t, delivery := &m.timelines[operator], interval{orphanTime, orphanTime + eventAllowance}
	if t.offline.overlaps(delivery) || t.getLastStart(delivery.end).overlaps(delivery) {
		return orphanTime + m.lease
	}
	return delivery.end
}

// getFiringDeadline returns when a node must know that a root is orphaned. Until then it fires the root unverified.
func (m *model) getFiringDeadline(operator int, orphanTime time.Duration) time.Duration {
	t, delivery := &m.timelines[operator], interval{orphanTime, orphanTime + eventAllowance}
	if start := t.getLastStart(delivery.end); t.unconfirmed.overlaps(delivery) || start.overlaps(delivery) {
		return t.fetchBlocked.findGapEnd(max(orphanTime, start.end), m.fetchAllowance)
	}
	return delivery.end
}
