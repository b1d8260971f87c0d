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

// addFinding counts a violation, and lists it by rule and slot if it is among the first of its rule.
func addFinding(findings *report.Findings, violated rule, operatorName string, slot duty.Slot, message string) {
	promiseName, name, _ := strings.Cut(string(violated), " ")
	promise := report.Promise(promiseName)
	if findings.ViolationCounts[promise] == nil {
		findings.ViolationCounts[promise] = map[string]int{}
	}
	findings.ViolationCount++
	if findings.ViolationCounts[promise][name]++; findings.ViolationCounts[promise][name] <= maxListedViolations {
		findings.Violations = append(findings.Violations, report.Violation{Promise: promise, Rule: name, Operator: operatorName, Slot: uint64(slot), Message: message})
		slices.SortStableFunc(findings.Violations, func(a, b report.Violation) int {
			return cmp.Or(cmp.Compare(a.Promise, b.Promise), cmp.Compare(a.Rule, b.Rule), cmp.Compare(a.Slot, b.Slot))
		})
	}
}

func (c *checker) addViolation(violated rule, operator int, slot duty.Slot, format string, arguments ...any) {
	operatorName := ""
	if operator != noOperator {
		operatorName = c.plan.Operators[operator].Name
	}
	addFinding(&c.report.Findings, violated, operatorName, slot, fmt.Sprintf(format, arguments...))
}

// lossClasses names the avoidable loss that breaks each rule. A lost quorum is already counted as its missed firings.
var lossClasses = map[rule]string{ruleNotFired: "missed", ruleFiredLate: "late", ruleWrongRoot: "wrong_root", ruleNoQuorum: ""}

// addLoss counts the lost firings of one operator, type and slot. The set had to be held at instant.
func (c *checker) addLoss(violated rule, t *timeline, dutyType duty.Type, slot duty.Slot, count int, instant time.Duration, description string) {
	c.report.AvoidableLossCount += count
	c.report.AvoidableLoss[lossClasses[violated]] += count
	c.addViolation(violated, t.operator, slot, "%d %s duties %s; %s", count, dutyType, description, c.describeSettlement(t, dutyType, slot, instant))
}

// applyLossBudget lists the losses, and removes them from the violations if they are within the plan's budget.
func applyLossBudget(r *report.Report) {
	isLoss := func(violation report.Violation) bool {
		_, hasClass := lossClasses[rule(string(violation.Promise)+" "+violation.Rule)]
		return hasClass
	}
	r.AvoidableLosses = slices.DeleteFunc(slices.Clone(r.Violations), func(violation report.Violation) bool { return !isLoss(violation) })
	if r.AvoidableLossCount <= r.AvoidableLossBudget {
		for _, loss := range r.AvoidableLosses {
			r.ViolationCount -= r.ViolationCounts[report.P5][loss.Rule]
			delete(r.ViolationCounts[report.P5], loss.Rule)
		}
		r.Violations = slices.DeleteFunc(r.Violations, isLoss)
	}
}

func formatStatus(status duty.Status, reason duty.Reason) string {
	if reason == "" {
		return string(status)
	}
	return string(status) + "/" + string(reason)
}
