//go:build history

package history

import (
	"fmt"
	"slices"
	"strconv"
	"time"
)

// reorgDelay bounds the time in which a reorg reaches dutyd. Until then, either branch is correct.
const reorgDelay = time.Second

// violations maps each violated rule to its instances.
type violations map[string][]string

type checker struct {
	*record
	violations violations
	// firingIDs has the ID under which any client received each duty as fired or expired, by slashing key.
	firingIDs map[dutyKey]string
	// firingTimes has the fired_at of each ID at a plain node.
	firingTimes map[string]string
	// voteTimes has the time at which each replica delivered each duty, in increasing order.
	voteTimes map[dutyKey][]time.Time
}

func checkRecord(r *record) violations {
	c := &checker{r, violations{}, map[dutyKey]string{}, map[string]string{}, collectVoteTimes(r.Votes)}
	for _, s := range r.Streams {
		c.checkSlots(s)
		c.checkFirings(s)
	}
	for _, s := range r.Streams {
		c.checkCompleteness(s)
	}
	for _, q := range r.Queries {
		c.checkQuery(q)
	}
	for _, exitTime := range r.ExitTimes {
		c.expect(exitTime <= maxExitTime, "P4/slow_exit", "%s", exitTime)
	}
	if r.Handover != nil {
		c.checkHandover(r.Handover)
	}
	c.checkBackups()
	c.checkTenantAnswers()
	c.checkBeaconAnswers()
	return c.violations
}

func (c *checker) expect(holds bool, rule, format string, arguments ...any) {
	if !holds {
		c.violations[rule] = append(c.violations[rule], fmt.Sprintf(format, arguments...))
	}
}

func (e *event) listKeys() []dutyKey {
	keys := make([]dutyKey, len(e.Validators))
	for index, text := range e.Validators {
		validator, _ := strconv.Atoi(text) // An invalid index becomes 0, which fails the comparison of definitions.
		keys[index] = dutyKey{e.Type, e.Slot, validator}
	}
	return keys
}

func (e *event) isFiring() bool { return e.Status == "fired" || e.Status == "expired" }

func collectVoteTimes(streams []*stream) map[dutyKey][]time.Time {
	voteTimes := map[dutyKey][]time.Time{}
	for _, s := range streams {
		hasVoted := map[dutyKey]bool{}
		for _, e := range s.Events {
			for _, key := range e.listKeys() {
				if e.isFiring() && !hasVoted[key] {
					hasVoted[key] = true
					voteTimes[key] = append(voteTimes[key], e.ReceivedAt)
				}
			}
		}
	}
	for _, times := range voteTimes {
		slices.SortFunc(times, time.Time.Compare)
	}
	return voteTimes
}

// checkSlots checks that s has each slot once and in order, and each duty event after its slot's event.
func (c *checker) checkSlots(s *stream) {
	slot := s.FirstSlot - 1
	for _, e := range s.Events {
		if e.Type != "" {
			c.expect(e.Slot == slot, "P1/duty_outside_slot", "%s: %s after slot %d", s.Name, e.ID, slot)
			continue
		}
		c.expect(e.Slot == slot+1, "P1/slot_order", "%s: slot %d after %d", s.Name, e.Slot, slot)
		slot = e.Slot
		offset := e.ReceivedAt.Sub(c.getSlotStart(slot))
		c.expect(offset >= -maxDrift, "P1/early_slot", "%s: slot %d at %s", s.Name, slot, offset)
		// A clock that is maxDrift slow starts the slot at most 2*maxDrift late, and on_time allows 100 ms.
		isLate := s.IsPrompt && offset > 2*maxDrift+200*time.Millisecond
		c.expect(!isLate || e.Status != "on_time", "P1/late_without_flag", "%s: slot %d at %s", s.Name, slot, offset)
	}
	c.expect(slot == s.LastSlot, "P1/slot_order", "%s: ends at slot %d", s.Name, slot)
}

// checkFirings checks that each firing in s is unique, correct, inside its window, and has two votes.
func (c *checker) checkFirings(s *stream) {
	lastConnections := map[dutyKey]int{}
	for _, e := range s.Events {
		for _, key := range e.listKeys() {
			c.expect(s.selects(key), "API/filter", "%s: %v", s.Name, key)
		}
		if !e.isFiring() {
			continue
		}
		if c.Votes == nil { // A second firing after a restore could have the first one's ID.
			firedAt, isKnown := c.firingTimes[e.ID]
			c.expect(!isKnown || firedAt == e.FiredAt, "P2/changed_record", "%s: %s at %s", s.Name, e.ID, e.FiredAt)
			c.firingTimes[e.ID] = e.FiredAt
		}
		for index, key := range e.listKeys() {
			id, isKnown := c.firingIDs[key.getSlashingKey()]
			c.expect(!isKnown || id == e.ID, "P2/two_ids", "%s: %v has %s and %s", s.Name, key, id, e.ID)
			c.firingIDs[key.getSlashingKey()] = e.ID
			connection, isRepeat := lastConnections[key]
			c.expect(!isRepeat || connection != e.Connection, "P2/repeat_in_connection", "%s: %v", s.Name, key)
			lastConnections[key] = e.Connection
			c.expect(c.Votes == nil || len(c.voteTimes[key]) >= 2, "P2/under_two_votes", "%s: %v", s.Name, key)
			if e.Status != "fired" {
				continue
			}
			offset := e.ReceivedAt.Sub(c.getSlotStart(e.Slot))
			c.expect(offset >= max(dutyOffsets[e.Type]-maxDrift, 0), "P5/early", "%s: %v at %s", s.Name, key, offset)
			c.expect(!s.IsPrompt || offset < slotDuration, "P2/late", "%s: %v at %s", s.Name, key, offset)
			isCorrect := index < len(e.Definitions) && c.isCorrect(key, &e.Definitions[index], c.getWindow(key))
			c.expect(isCorrect, "P2/wrong_duty", "%s: %v", s.Name, key)
		}
	}
}

// getWindow returns the interval in which the duty can fire.
func (c *checker) getWindow(key dutyKey) interval {
	return interval{c.getSlotStart(key.Slot).Add(dutyOffsets[key.Type] - maxDrift), c.getSlotStart(key.Slot + 1)}
}

// isCorrect reports whether a branch that was canonical during period assigns actual, or nothing if that is nil.
func (c *checker) isCorrect(key dutyKey, actual *definition, period interval) bool {
	period.Start = period.Start.Add(-reorgDelay)
	return slices.ContainsFunc(c.DutySets, func(set *dutySet) bool {
		if !set.Canonical.overlaps(period) {
			return false
		}
		expected, isAssigned := set.Duties[key]
		if actual == nil {
			return !isAssigned
		}
		return isAssigned && expected.isEqual(*actual)
	})
}

// checkCompleteness checks that s has an event for each duty, and that a prompt stream has it as fired.
func (c *checker) checkCompleteness(s *stream) {
	const allValidators = -1
	statuses := map[dutyKey]string{}
	for _, e := range s.Events {
		keys := e.listKeys()
		if len(keys) == 0 && (e.Type != "" || e.Reason == "no_record" || e.Reason == "store_error") {
			keys = []dutyKey{{e.Type, e.Slot, allValidators}}
		}
		for _, key := range keys {
			switch {
			case statuses[key] == "fired":
			case e.Reason == "history_unknown": // Such a duty may have fired, as docs/operations.md says.
				statuses[key] = "unconfirmed"
			default:
				statuses[key] = e.Status
			}
		}
	}
	for _, set := range c.DutySets {
		for key := range set.Duties {
			window := c.getWindow(key)
			if !s.selects(key) || !set.Canonical.overlaps(interval{window.Start, window.Start.Add(1)}) {
				continue
			}
			if c.Handover.hasMoved(key, window) {
				continue // checkHandover checks it.
			}
			status := statuses[key]
			isCovered := statuses[dutyKey{key.Type, key.Slot, allValidators}]+
				statuses[dutyKey{"", key.Slot, allValidators}] != ""
			id := c.firingIDs[key.getSlashingKey()]
			// After a restore and a reorg, neither the store nor the chain has a firing of the orphaned branch.
			isOrphaned := id != "" && set != c.DutySets[len(c.DutySets)-1]
			isDiscarded := !s.IsPrompt && isOrphaned && slices.ContainsFunc(c.Backups, func(saved backup) bool {
				return !saved.FiredIDs[id]
			})
			c.expect(status != "" || isCovered || isDiscarded, "P1/unreported_duty", "%s: %v", s.Name, key)
			isFalseMiss := status == "missed" && id != "" && len(c.DutySets) == 1
			c.expect(!isFalseMiss, "P2/fired_and_missed", "%s: %v fired as %s", s.Name, key, id)
			if s.IsPrompt && status != "fired" {
				c.expect(c.isLossExempt(key), "P5/lost", "%s: %v is %q", s.Name, key, status)
			}
		}
	}
}

// isLossExempt reports whether the duty fell into an outage, unless two replicas fired it for a running gateway.
func (c *checker) isLossExempt(key dutyKey) bool {
	window := c.getWindow(key)
	if !slices.ContainsFunc(c.Outages, window.overlaps) {
		return false
	}
	times := c.voteTimes[key]
	hasQuorum := len(times) >= 2 && times[1].Before(window.End.Add(-2*maxDrift))
	return !hasQuorum || slices.ContainsFunc(c.Downtimes, window.overlaps)
}

func (c *checker) checkQuery(q query) {
	isDown := slices.ContainsFunc(c.Downtimes, q.Interval.overlaps)
	if isDown && q.Status == "" {
		return
	}
	duration, offset := q.Interval.End.Sub(q.Interval.Start), q.Interval.Start.Sub(c.getSlotStart(firstSlot))
	c.expect(duration <= maxQueryTime || isDown, "P3/slow", "%s, %s after the first slot's start", duration, offset)
	switch q.Status {
	case "assigned":
		c.expect(c.isCorrect(q.Duty, &q.Definition, q.Interval), "P3/wrong_answer", "%+v", q)
	case "not_assigned":
		hasMoved := q.Reason == "unknown_validator" && c.Handover.hasMoved(q.Duty, q.Interval)
		c.expect(hasMoved || c.isCorrect(q.Duty, nil, q.Interval), "P3/wrong_answer", "%+v", q)
	default:
		c.expect(q.Status == "unresolved", "P3/no_result", "%+v", q)
	}
}

// summarizeRecord returns the counts and the times that no rule limits.
func summarizeRecord(r *record) string {
	counts := map[string]int{}
	voteTimes := collectVoteTimes(r.Votes)
	lags := map[time.Time]time.Duration{}
	for _, s := range r.Streams {
		for _, e := range s.Events {
			if len(e.Validators) > 0 {
				counts[s.Name+":"+e.Status] += len(e.Validators)
			}
			if s != r.Streams[0] || e.Status != "fired" || e.Connection > 0 {
				continue
			}
			if times := voteTimes[e.listKeys()[0]]; len(times) >= 2 {
				instant := r.getSlotStart(e.Slot).Add(dutyOffsets[e.Type])
				lags[instant] = max(lags[instant], e.ReceivedAt.Sub(times[1]))
			}
		}
	}
	var queryTimes, lagTimes []time.Duration
	for _, q := range r.Queries {
		counts["query:"+q.Status+":"+q.Reason]++
		queryTimes = append(queryTimes, q.Interval.End.Sub(q.Interval.Start))
	}
	for _, answer := range r.TenantAnswers {
		counts[fmt.Sprint("tenant:", answer.StatusCode)]++
	}
	for _, answer := range r.BeaconAnswers {
		counts[fmt.Sprint("beacon_api:", answer.StatusCode)]++
	}
	for _, lag := range lags {
		lagTimes = append(lagTimes, lag)
	}
	return fmt.Sprintf("%v\nqueries %s\ncontrol requests %s\nsecond vote to last receipt %s\nexits %v", counts,
		formatQuantiles(queryTimes), formatQuantiles(r.ControlTimes), formatQuantiles(lagTimes), r.ExitTimes)
}

func formatQuantiles(times []time.Duration) string {
	if len(times) == 0 {
		return "none"
	}
	times = slices.Sorted(slices.Values(times))
	getQuantile := func(percent int) time.Duration {
		return times[(len(times)-1)*percent/100].Round(100 * time.Microsecond)
	}
	return fmt.Sprintf("n=%d p50=%s p99=%s max=%s", len(times), getQuantile(50), getQuantile(99), getQuantile(100))
}
