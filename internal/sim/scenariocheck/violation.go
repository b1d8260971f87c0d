package scenariocheck

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/report"
)

// rule is a promise and the name of one of its checks, separated by a space.
type rule string

const (
	ruleSlotSkipped    rule = "P1 slot_skipped"
	ruleSlotRepeated   rule = "P1 slot_repeated"
	ruleSlotEarly      rule = "P1 slot_early"
	ruleSlotStatus     rule = "P1 slot_status"
	ruleDutyBeforeSlot rule = "P1 duty_before_slot_event"
	ruleStreamEnded    rule = "P1 stream_ended"
	ruleNotDelivered   rule = "P1 stored_not_delivered"

	ruleFiredTwice         rule = "P2 fired_twice"
	ruleFiredEarly         rule = "P2 fired_before_due"
	ruleFiredAfterDeadline rule = "P2 fired_after_deadline"
	ruleNotStored          rule = "P2 delivered_not_stored"
	ruleWrongDefinition    rule = "P2 wrong_definition"
	ruleOrphanedDefinition rule = "P2 orphaned_definition"

	ruleQuerySlow       rule = "P3 query_slow"
	ruleQueryFailed     rule = "P3 query_failed"
	ruleWrongAnswer     rule = "P3 wrong_answer"
	ruleStaleAnswer     rule = "P3 stale_answer"
	ruleUnresolvedCause rule = "P3 unresolved_without_cause"

	ruleExitSlow         rule = "P4 exit_slow"
	ruleExitCode         rule = "P4 exit_code"
	ruleFiredAfterCancel rule = "P4 fired_after_cancellation"

	ruleFiredBeforeSlot rule = "P5 fired_before_slot"
	ruleNotFired        rule = "P5 not_fired"
	ruleNoQuorum        rule = "P5 no_quorum"

	ruleCrash             rule = "run unexpected_exit"
	ruleIncompleteHistory rule = "run incomplete_history"
	ruleVacuous           rule = "run vacuous"
)

const (
	noOperator = -1
	// maxListedViolations is the number of violations of one rule that the report lists. It counts all of them.
	maxListedViolations = 20
)

func (c *checker) addViolation(violated rule, operator int, slot duty.Slot, format string, arguments ...any) {
	prefix, name, _ := strings.Cut(string(violated), " ")
	r, promise := c.report, report.Promise(prefix)
	if r.ViolationCounts[promise] == nil {
		r.ViolationCounts[promise] = map[string]int{}
	}
	r.ViolationCount++
	if r.ViolationCounts[promise][name]++; r.ViolationCounts[promise][name] > maxListedViolations {
		return
	}
	violation := report.Violation{Promise: promise, Rule: name, Slot: uint64(slot), Message: fmt.Sprintf(format, arguments...)}
	if operator != noOperator {
		violation.Operator = c.plan.Operators[operator].Name
	}
	r.Violations = append(r.Violations, violation)
}

func (c *checker) sortViolations() {
	slices.SortStableFunc(c.report.Violations, func(a, b report.Violation) int {
		return cmp.Or(cmp.Compare(a.Promise, b.Promise), cmp.Compare(a.Rule, b.Rule), cmp.Compare(a.Slot, b.Slot))
	})
}

// formatOffset formats a time relative to the start of slot.
func (c *checker) formatOffset(slot duty.Slot, instant time.Duration) string {
	return fmt.Sprintf("%+.3f ms", report.ConvertToMilliseconds(instant-c.scenario.GetSlotStart(slot)))
}

func formatStatus(status duty.Status, reason duty.Reason) string {
	if reason == "" {
		return string(status)
	}
	return string(status) + "/" + string(reason)
}
