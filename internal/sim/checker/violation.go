package checker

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
	ruleTwoOutcomes        rule = "P2 fired_and_missed"
	ruleFiredEarly         rule = "P2 fired_before_due"
	ruleFiredAfterDeadline rule = "P2 fired_after_deadline"
	ruleNotStored          rule = "P2 delivered_not_stored"
	ruleWrongDefinition    rule = "P2 wrong_definition"
	ruleOrphanedDefinition rule = "P2 orphaned_definition"
	ruleUnlistedValidator  rule = "P2 unlisted_validator"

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
	ruleFiredLate       rule = "P5 fired_late"
	ruleWrongRoot       rule = "P5 wrong_root"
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

func newViolation(violated rule, operatorName string, slot duty.Slot, message string) report.Violation {
	promise, name, _ := strings.Cut(string(violated), " ")
	return report.Violation{Promise: report.Promise(promise), Rule: name, Operator: operatorName, Slot: uint64(slot), Message: message}
}

// addViolation counts a violation, and lists it by rule and slot if it is among the first of its rule.
func addViolation(r *report.Findings, violation report.Violation) {
	if r.ViolationCounts == nil {
		r.ViolationCounts = map[report.Promise]map[string]int{}
	}
	if r.ViolationCounts[violation.Promise] == nil {
		r.ViolationCounts[violation.Promise] = map[string]int{}
	}
	r.ViolationCount++
	if r.ViolationCounts[violation.Promise][violation.Rule]++; r.ViolationCounts[violation.Promise][violation.Rule] <= maxListedViolations {
		r.Violations = append(r.Violations, violation)
		slices.SortStableFunc(r.Violations, func(a, b report.Violation) int {
			return cmp.Or(cmp.Compare(a.Promise, b.Promise), cmp.Compare(a.Rule, b.Rule), cmp.Compare(a.Slot, b.Slot))
		})
	}
}

func (c *checker) formatViolation(violated rule, operator int, slot duty.Slot, format string, arguments ...any) report.Violation {
	if operator == noOperator {
		return newViolation(violated, "", slot, fmt.Sprintf(format, arguments...))
	}
	return newViolation(violated, c.plan.Operators[operator].Name, slot, fmt.Sprintf(format, arguments...))
}

func (c *checker) addViolation(violated rule, operator int, slot duty.Slot, format string, arguments ...any) {
	addViolation(&c.report.Findings, c.formatViolation(violated, operator, slot, format, arguments...))
}

// lossClasses names the avoidable loss that breaks each rule.
var lossClasses = map[rule]string{ruleNotFired: "missed", ruleFiredLate: "late", ruleWrongRoot: "wrong_root"}

// addLoss counts the lost firings of one operator, type and slot. The set had to be held at instant.
func (c *checker) addLoss(violated rule, t *timeline, dutyType duty.Type, slot duty.Slot, count int, instant time.Duration, description string) {
	class := lossClasses[violated]
	if c.isRestartRelated(t, dutyType, slot, instant) {
		class += "_after_restart"
	}
	c.report.AvoidableLossCount += count
	c.report.AvoidableLoss[class] += count
	addViolation(&c.losses, c.formatViolation(violated, t.operator, slot, "%s: %d %s duties %s; %s", class, count, dutyType, description, c.describeSettlement(t, dutyType, slot, instant)))
}

func (c *checker) summarizeLosses() {
	r := c.report
	if r.AvoidableLosses = append(r.AvoidableLosses, c.losses.Violations...); r.AvoidableLossCount <= r.AvoidableLossBudget {
		return
	}
	for _, violation := range c.losses.Violations {
		addViolation(&r.Findings, violation)
	}
	for name, count := range c.losses.ViolationCounts[report.P5] {
		r.ViolationCount += count - r.ViolationCounts[report.P5][name]
		r.ViolationCounts[report.P5][name] = count
	}
}

func formatStatus(status duty.Status, reason duty.Reason) string {
	if reason == "" {
		return string(status)
	}
	return string(status) + "/" + string(reason)
}
