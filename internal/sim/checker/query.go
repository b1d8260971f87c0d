package checker

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
)

// maxQueryLatency is P3's limit.
const maxQueryLatency = 50 * time.Millisecond

// checkQuery verifies one query against P3.
func (c *checker) checkQuery(source *sourceState, query *history.Query) {
	t, period := c.getTimeline(query.Operator, query.Validator), interval{query.SentAt, query.ReceivedAt}
	isInRun := query.SentAt >= c.scenario.GetStartTime() && query.SentAt < c.scenario.GetEndTime()
	if isInRun && t.responsive.covers(c.widenPeriod(period)) && !t.external.overlaps(period) {
		c.checkAvailability(source, query)
	}
	if query.Error != "" {
		c.report.QueryAnswers["error"]++
		return
	}
	c.report.QueryAnswers[formatStatus(query.Status, query.Reason)]++
	c.addAnswerTotal(query)
	use := rootUse{t, c.truth.getSetKey(query.Type, query.Slot), query.Slot, query.DependentRoot, period, source}
	c.checkResolution(use, query)
	if query.Status != duty.Assigned && query.Status != duty.NotAssigned && query.Status != duty.Unresolved {
		c.addQueryViolation("P3 wrong_answer", query, "the status is none of the three results")
	} else if query.Status != duty.Unresolved && !t.otherChain.overlaps(period) {
		c.checkAnswer(use, query)
		c.recordAnswer(use, query)
	}
}

// recordAnswer notes that the process has resolved a set. With a changing list, an answer covers only a part of it.
func (c *checker) recordAnswer(use rootUse, query *history.Query) {
	if query.Status != duty.Assigned || use.root.IsZero() || len(c.timelines[use.operator].variants) > 0 {
		return
	}
	set, prompt := answeredSet{use.key, use.root}, c.getPromptSettlement(use.timeline, query.Type, query.Slot)
	if !prompt.settled.contains(use.answerTimes[set]) {
		use.answerTimes[set] = query.ReceivedAt
	}
}

// checkAvailability verifies a query that the operator was able to answer.
func (c *checker) checkAvailability(source *sourceState, query *history.Query) {
	period := interval{query.SentAt, query.ReceivedAt}
	c.queryLatency.addDuration(period.getLength())
	c.openLoopLatency.addDuration(query.ReceivedAt - query.ScheduledAt)
	if query.Error != "" {
		c.addQueryViolation("P3 query_failed", query, "%.200s", query.Error)
	} else if stall := source.stalls.measureOverlap(period); period.getLength()-stall > maxQueryLatency {
		c.addQueryViolation("P3 query_slow", query, "the answer took %s, of which the runner was stalled for %s",
			period.getLength(), stall)
	}
}

// checkResolution counts the queries for a settled set of a slot that has not ended. To leave one unresolved is a
// violation only without a cause.
func (c *checker) checkResolution(use rootUse, query *history.Query) {
	period := c.widenPeriod(use.period)
	settled := c.getSettledPeriods(use.timeline, use.key, query.Slot, period)
	if query.Reason == duty.ReasonUnverified { // The process has fetched the set.
		settled = c.getPromptSettlement(use.timeline, query.Type, query.Slot).getPeriods(use.key)
	}
	if c.getSlotInterval(query.Slot).end <= period.end+2*c.scenario.Daemon.MaxDrift ||
		c.findSeat(query.Operator, query.Validator) < 0 ||
		!c.truth.IsEnabled(query.Type, use.key.epoch) || !use.active.covers(period) || !settled.covers(period) {
		return
	}
	summary := &c.report.UnresolvedWhileSettled
	summary.QueryCount++
	if query.Status != duty.Unresolved {
		return
	}
	summary.UnresolvedCount++
	if !c.hasUnresolvedCause(use, query, period) && !c.isBesideReorgEvent(query.Operator, period) {
		c.addQueryViolation("P3 unresolved_without_cause", query, "no start, reorg or fault explains it; %s",
			c.describeSettlement(use.timeline, query.Type, query.Slot, period.start))
	}
}

// isBesideReorgEvent reports whether the operator can still be checking a chain_reorg event, or the head event before
// one, during period. An event that a proxy or a lagging upstream sends late gives the input of a new reorg.
func (c *checker) isBesideReorgEvent(operator int, period interval) bool {
	recent := interval{period.start - c.shortRecoveryTime, period.end + eventLatency}
	return slices.ContainsFunc(c.plan.Operators[operator].Upstreams, func(upstream int) bool {
		return slices.ContainsFunc(c.notices[history.Notice{Operator: operator, Upstream: upstream}],
			func(event history.Notice) bool {
				return recent.overlaps(interval{event.ReceivedAt, event.ReceivedAt})
			})
	})
}

// hasUnresolvedCause reports whether the operator can have been unable to confirm a settled set during period. A fault
// of one upstream is a cause only if no fault-free one has had a block within a lease, or if an upstream has shown
// another root.
func (c *checker) hasUnresolvedCause(use rootUse, query *history.Query, period interval) bool {
	recent := interval{period.start - c.longRecoveryTime, period.end}
	if !use.active.covers(recent) || query.Reason == duty.ReasonPruned && use.clock.cursorAhead.overlaps(period) ||
		use.clock.stepping.overlaps(recent) || slices.ContainsFunc(c.plan.Faults, func(fault plan.Fault) bool {
		changesCluster := fault.HasTarget(query.Operator) &&
			slices.ContainsFunc(fault.Validators, func(v duty.ValidatorIndex) bool {
				return query.IsSlotQuery || c.getCluster(v) == c.getCluster(query.Validator)
			})
		isRecentReorg := (fault.Kind == plan.FaultReorg || fault.Kind == plan.FaultRevert) &&
			period.overlaps(interval{fault.Start, fault.Start + c.getRecoveryTime(use.timeline, period.start)})
		return isRecentReorg || changesCluster && recent.overlaps(interval{fault.Start, fault.End})
	}) {
		return true
	}
	// The first payload committees block a node while it computes them, so they are fetched after the fork slot's
	// proposal.
	if query.Type == duty.PayloadAttester && c.truth.getBoundary(use.key) == use.key.epoch &&
		recent.start < c.getEpochStart(use.key.epoch) {
		return true
	}
	if query.Type == duty.PayloadAttester && c.mayWaitForEmptyCommittee(use, recent) {
		return true
	}
	head := getTimedValue(use.upstreams.members[0].states, period.start-eventLatency).ImportedHead
	// A head that is two epochs old neither accepts a new clock nor shows which validators have duties now.
	if c.truth.GetEpoch(getTimedValue(c.truth.heads, recent.start).head.Slot)+2 <= c.getEpochAt(period.end) {
		return true
	}
	needsProbe := c.truth.GetSlotStart(head.Slot)+c.lease <= period.end
	// After a fault, only the next block may confirm a head that the upstream has returned to.
	recent.start = min(recent.start, c.truth.GetSlotStart(head.Slot))
	if !use.upstreamFaults.overlaps(recent) {
		// A probe takes up to two requests, and must return within responseTimeout to renew a lease before its end.
		return needsProbe && 2*c.plan.RequestBound >= responseTimeout
	}
	boundary := min(c.truth.getBoundary(use.key), c.getEpochAt(period.start))
	return use.upstreams.hasOtherRoot(boundary, getTimedValue(c.truth.listBoundaryRoots(boundary), period.start).root,
		recent) ||
		!slices.ContainsFunc(use.upstreams.members, func(u *upstreamTimeline) bool {
			return !u.faulty.overlaps(recent) &&
				c.truth.GetSlotStart(getTimedValue(u.states, period.start-eventLatency).ImportedHead.Slot)+c.lease > period.end
		})
}

// mayWaitForEmptyCommittee reports whether the operator has no payload committee seat in the epoch, and no available
// upstream has had a head of that epoch throughout recent. A server that lacks the committee until then gives the same
// response.
func (c *checker) mayWaitForEmptyCommittee(use rootUse, recent interval) bool {
	firstSlot := c.truth.GetFirstSlot(use.key.epoch)
	if slices.ContainsFunc(use.upstreams.members, func(u *upstreamTimeline) bool {
		return u.available.covers(recent) && getTimedValue(u.states, recent.start).lowestSlot >= firstSlot
	}) {
		return false
	}
	duties := c.truth.GetDuties(duty.PayloadAttester, use.key.epoch, c.truth.getRootPeriod(use.key, recent.end).root)
	for validator := range c.listQueriedValidators(&history.Query{Operator: use.operator, IsSlotQuery: true}) {
		for slot := firstSlot; slot < c.truth.GetFirstSlot(use.key.epoch+1); slot++ {
			if duties.IsAssigned(slot, validator) && !c.getTimeline(use.operator, validator).unlisted.overlaps(recent) {
				return false
			}
		}
	}
	return true
}

// virtualReloadDuration is the longest time from a reload's request to its return in virtual time: the scheduling
// delays of the task that builds the list and of its result. Until then the earlier list is in use.
const virtualReloadDuration = 400 * time.Microsecond

func (c *checker) checkAnswer(use rootUse, query *history.Query) {
	if c.findSeat(query.Operator, query.Validator) < 0 || !c.truth.IsEnabled(query.Type, use.key.epoch) {
		if query.Status == duty.Assigned {
			c.addQueryViolation("P3 wrong_answer", query,
				"the operator does not manage the validator, or the fork has no such duty")
		}
		return
	}
	// An answer without a root claims to hold on the canonical chain.
	root := cmp.Or(query.DependentRoot, c.truth.getRootPeriod(use.key, query.SentAt).root)
	duties := c.truth.GetDuties(query.Type, use.key.epoch, root)
	status, sum := duty.NotAssigned, history.Digest(0)
	listPeriod := c.widenPeriod(interval{use.period.start - virtualReloadDuration, use.period.end})
	for validator := range c.listQueriedValidators(query) {
		if t := c.getTimeline(query.Operator, validator); t.unlisted.overlaps(listPeriod) {
			if !t.removed.covers(use.period) {
				return
			}
		} else if digest, isAssigned := computeDigest(duties, query.Slot, validator); isAssigned {
			// A branch that ends before a validator's deposit cannot be distinguished from one that never has it.
			if use.key.hasRoot() &&
				c.truth.GetEpoch(beacontest.GetRootSlot(root)) < c.truth.GetLifecycle(validator).DepositEpoch {
				return
			}
			status, sum = duty.Assigned, sum+digest
		}
	}
	if problem := c.describeStaleAnswer(use); problem != "" {
		c.addQueryViolation("P3 stale_answer", query, "%s", problem)
	} else if query.Status != status || query.Digest != sum {
		c.addQueryViolation("P3 wrong_answer", query, "the digest is %08x, expected %s with digest %08x",
			query.Digest, status, sum)
	}
}

func (c *checker) listQueriedValidators(query *history.Query) iter.Seq[duty.ValidatorIndex] {
	clusters := []int{int(c.clusterIndices[query.Validator])}
	if query.IsSlotQuery {
		clusters = c.plan.Operators[query.Operator].Clusters
	}
	return func(yield func(duty.ValidatorIndex) bool) {
		for _, index := range clusters {
			for offset := range duty.ValidatorIndex(c.plan.Clusters[index].ValidatorCount) {
				validator := c.plan.Clusters[index].FirstValidator + offset
				isSelected := query.IsSlotQuery || query.IsClusterQuery || validator == query.Validator
				if isSelected && !yield(validator) {
					return
				}
			}
		}
	}
}

func (c *checker) addQueryViolation(violated rule, query *history.Query, format string, arguments ...any) {
	slot := c.scenario.GetSlotAt(query.SentAt)
	prefix := []any{
		query.Type, query.Slot, query.Validator, c.formatOffset(slot, query.SentAt), formatStatus(query.Status, query.Reason),
	}
	c.addViolation(violated, query.Operator, slot, "query %s/%d/%d at %s returned %q: "+format,
		append(prefix, arguments...)...)
}
