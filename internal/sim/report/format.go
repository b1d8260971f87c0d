package report

import (
	"math"
	"strconv"
	"strings"
)

// formatNumber formats a value with thousands separators and about three significant digits, or more for a large one.
func formatNumber(value float64) string {
	decimalCount := 2
	if magnitude := math.Abs(value); magnitude >= 100 || value == math.Trunc(value) {
		decimalCount = 0
	} else if magnitude >= 10 {
		decimalCount = 1
	}
	digits, fraction, _ := strings.Cut(strconv.FormatFloat(math.Abs(value), 'f', decimalCount, 64), ".")
	for index := len(digits) - 3; index > 0; index -= 3 {
		digits = digits[:index] + "," + digits[index:]
	}
	if fraction != "" {
		digits += "." + fraction
	}
	if value < 0 {
		return "-" + digits
	}
	return digits
}

func formatCount(count int) string { return formatNumber(float64(count)) }

// verdict is the result for one promise.
type verdict struct {
	Promise         Promise
	Title, Evidence string
	ViolationCount  int
}

func (r *Report) listVerdicts() []verdict {
	verdicts := []verdict{
		{Promise: P1, Title: "Every slot once, in order", Evidence: formatCount(sumCounts(r.SlotEvents)) + " slot events"},
		{Promise: P2, Title: "Durable, once, in time", Evidence: formatCount(r.FiringCount) + " firings"},
		{Promise: P3, Title: "Fresh answers in 50 ms", Evidence: formatMaximum(r.QueryLatencyMS, "queries")},
		{Promise: P4, Title: "Exit in 100 ms", Evidence: formatMaximum(r.ExitTimeMS, "exits")},
		{Promise: P5, Title: "Quorum inside the slot", Evidence: formatCount(r.DutyCount-r.DutiesWithoutQuorumIncludingExempt) + " quorums"},
		{Promise: RunValidity, Title: "No crash, complete history", Evidence: "runner late by at most " + formatNumber(r.Harness.LatenessMS.Max) + " ms"},
	}
	for index := range verdicts {
		verdicts[index].ViolationCount = sumCounts(r.ViolationCounts[verdicts[index].Promise])
	}
	return verdicts
}

func formatMaximum(distribution Distribution, noun string) string {
	return formatCount(distribution.Count) + " " + noun + ", max " + formatNumber(distribution.Max) + " ms"
}

func sumCounts(counts map[string]int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}
