package scenariocheck

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
)

// maxQueryLatency is P3's limit.
const maxQueryLatency = 50 * time.Millisecond

type queryStatistics struct {
	latency, openLoopLatency histogram
	resolvedCount            int
}

// checkQuery judges one query against P3.
func (c *checker) checkQuery(file *historyFile, query *history.Query) {
	t, period := &c.timelines[query.Operator], interval{query.SentAt, query.ReceivedAt}
	if query.SentAt >= c.scenario.GetStartTime() && query.SentAt < c.scenario.GetEndTime() && !t.unreachable.overlaps(period) && !t.external.overlaps(period) {
		c.checkAvailability(file, query)
	}
	if query.Error != "" {
		c.report.QueryAnswers["error"]++
		return
	}
	c.report.QueryAnswers[formatStatus(query.Status, query.Reason)]++
	c.addResolveSample(query)
	if query.Status == duty.Assigned || query.Status == duty.NotAssigned {
		c.checkAnswer(file, query)
	} else if query.Status != duty.Unresolved {
		c.addQueryViolation(ruleWrongAnswer, query, "the status is none of the three results")
	}
}

// checkAvailability judges a query that the operator was able to answer.
func (c *checker) checkAvailability(file *historyFile, query *history.Query) {
	period := interval{query.SentAt, query.ReceivedAt}
	c.queries.latency.addDuration(period.getLength())
	c.queries.openLoopLatency.addDuration(query.ReceivedAt - query.ScheduledAt)
	if query.Error != "" {
		c.addQueryViolation(ruleQueryFailed, query, "%.200s", query.Error)
	} else if stall := file.stalls.measureOverlap(period); period.getLength()-stall > maxQueryLatency {
		c.addQueryViolation(ruleQuerySlow, query, "the answer took %s, of which the runner was stalled for %s", period.getLength(), stall)
	}
	if query.Status == duty.Unresolved && !c.mayBeUnresolved(query) {
		c.addQueryViolation(ruleUnresolvedCause, query, "no start, reorg or fault explains it")
	}
}

// mayBeUnresolved reports whether the scenario gives a cause for an unresolved answer.
func (c *checker) mayBeUnresolved(query *history.Query) bool {
	key, period := c.truth.getSetKey(query.Type, query.Slot), interval{query.SentAt - c.tolerance, query.ReceivedAt + c.tolerance}
	isPast := c.getSlotInterval(query.Slot).end <= period.end+c.scenario.Daemon.MaxDrift
	t := &c.timelines[query.Operator]
	if isPast || !c.truth.IsEnabled(key.dutyType, key.epoch) || c.reorgs.overlaps(period) || t.unconfirmed.overlaps(period) || t.contested.overlaps(period) {
		return true
	}
	return c.getFetchOutage(query.Operator, key, c.truth.getRootPeriod(key, period.end), period.end).overlaps(period)
}

func (c *checker) checkAnswer(file *historyFile, query *history.Query) {
	key := c.truth.getSetKey(query.Type, query.Slot)
	if c.findSeat(query.Operator, query.Validator) < 0 || !c.truth.IsEnabled(key.dutyType, key.epoch) {
		if query.Status == duty.Assigned {
			c.addQueryViolation(ruleWrongAnswer, query, "the operator does not manage the validator, or the fork has no such duty")
		}
		return
	}
	c.queries.resolvedCount++
	use := rootUse{query.Operator, key, query.DependentRoot, interval{query.SentAt, query.ReceivedAt}, file}
	if problem := c.describeStaleRoot(use, c.getAnswerDeadline); problem != "" {
		c.addQueryViolation(ruleStaleAnswer, query, "%s", problem)
	} else if status, digest := c.computeAnswer(key, query); query.Status != status || query.Digest != digest {
		c.addQueryViolation(ruleWrongAnswer, query, "the digest is %08x, expected %s with digest %08x", query.Digest, status, digest)
	}
}

// computeAnswer returns the correct answer under the dependent root that the operator named.
func (c *checker) computeAnswer(key setKey, query *history.Query) (duty.Status, history.Digest) {
	first, count := query.Validator, 1
	if cluster := c.getCluster(query.Validator); query.IsClusterQuery {
		first, count = cluster.FirstValidator, cluster.ValidatorCount
	}
	duties := c.truth.GetDuties(key.dutyType, key.epoch, query.DependentRoot)
	status, sum := duty.NotAssigned, history.Digest(0)
	for offset := range duty.ValidatorIndex(count) {
		if digest, isAssigned := computeDigest(duties, query.Slot, first+offset); isAssigned {
			status, sum = duty.Assigned, sum+digest
		}
	}
	return status, sum
}

func (c *checker) addQueryViolation(violated rule, query *history.Query, format string, arguments ...any) {
	slot := c.scenario.GetSlotAt(query.SentAt)
	prefix := []any{query.Type, query.Slot, query.Validator, c.formatOffset(slot, query.SentAt), formatStatus(query.Status, query.Reason)}
	c.addViolation(violated, query.Operator, slot, "query %s/%d/%d at %s returned %q: "+format, append(prefix, arguments...)...)
}

func (c *checker) summarizeQueries() {
	c.report.QueryLatencyMS = c.queries.latency.getDistribution()
	c.report.OpenLoopQueryLatencyMS = c.queries.openLoopLatency.getDistribution()
}
