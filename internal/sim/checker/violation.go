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

// rule is a promise and the name of one of its checks, separated by a space. docs/checker.md lists them.
type rule string

const noOperator = -1

// maxListedViolations is the number of violations of one rule that the report lists. It counts all of them.
const maxListedViolations = 20

// addFinding counts a violation, and lists it by rule and slot if it is among the first of its rule.
func addFinding(r *report.Report, violated rule, operatorName string, slot duty.Slot, message string) {
	promiseName, name, _ := strings.Cut(string(violated), " ")
	promise := report.Promise(promiseName)
	if r.ViolationCounts[promise] == nil {
		r.ViolationCounts[promise] = map[string]int{}
	}
	r.ViolationCount++
	r.ViolationCounts[promise][name]++
	if r.ViolationCounts[promise][name] <= maxListedViolations {
		r.Violations = append(r.Violations,
			report.Violation{Promise: promise, Rule: name, Operator: operatorName, Slot: uint64(slot), Message: message})
		slices.SortStableFunc(r.Violations, func(a, b report.Violation) int {
			return cmp.Or(cmp.Compare(a.Promise, b.Promise), cmp.Compare(a.Rule, b.Rule), cmp.Compare(a.Slot, b.Slot))
		})
	}
}

func (c *checker) addViolation(violated rule, operator int, slot duty.Slot, format string, arguments ...any) {
	operatorName := ""
	if operator != noOperator {
		operatorName = c.plan.Operators[operator].Name
	}
	addFinding(c.report, violated, operatorName, slot, fmt.Sprintf(format, arguments...))
}

// lossClasses names the avoidable loss that breaks each rule. A lost quorum is already counted as its missed firings.
var lossClasses = map[rule]string{
	"P5 not_fired": "missed", "P5 fired_late": "late", "P5 wrong_root": "wrong_root", "P5 no_quorum": "",
}

// addLoss counts the lost firings of one operator, type and slot. The set had to be held at instant.
func (c *checker) addLoss(
	violated rule, t *timeline, dutyType duty.Type, slot duty.Slot, count int, instant time.Duration, description string,
) {
	c.report.AvoidableLossCount += count
	c.report.AvoidableLoss[lossClasses[violated]] += count
	c.addViolation(violated, t.operator, slot, "%d %s duties %s; %s",
		count, dutyType, description, c.describeSettlement(t, dutyType, slot, instant))
}

// applyLossBudget lists the losses, and removes them from the violations if they are within the plan's budget.
func applyLossBudget(r *report.Report) {
	isLoss := func(violation report.Violation) bool {
		_, hasClass := lossClasses[rule(string(violation.Promise)+" "+violation.Rule)]
		return hasClass
	}
	r.AvoidableLosses = slices.DeleteFunc(slices.Clone(r.Violations), func(violation report.Violation) bool {
		return !isLoss(violation)
	})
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
