package report

import (
	"cmp"
	"maps"
	"math"
	"slices"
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

func formatCounts(counts map[string]int) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(counts)) {
		parts = append(parts, name+" "+formatCount(counts[name]))
	}
	return cmp.Or(strings.Join(parts, ", "), "none")
}

func sumCounts(counts map[string]int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}
