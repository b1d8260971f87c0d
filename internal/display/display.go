// Package display formats the scheduler's values for a terminal.
package display

import (
	"fmt"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"bifrost.internal/dutyd/duty"
)

// columnGap is the number of spaces between the columns of a table.
const columnGap = 2

// formatTable aligns rows of cells in columns.
func formatTable(rows [][]string) string {
	var aligned, text strings.Builder
	writer := tabwriter.NewWriter(&aligned, 0, 0, columnGap, ' ', 0)
	for _, row := range rows {
		for _, cell := range row {
			fmt.Fprint(writer, quoteIfNonGraphic(cell), "\t")
		}
		fmt.Fprintln(writer)
	}
	writer.Flush()
	for line := range strings.Lines(aligned.String()) {
		text.WriteString(strings.TrimRight(line, " \n") + "\n")
	}
	return text.String()
}

// formatTables separates tables by blank lines, and omits each that has only its header.
func formatTables(tables ...[][]string) string {
	var sections []string
	for _, rows := range tables {
		if len(rows) > 1 {
			sections = append(sections, formatTable(rows))
		}
	}
	return strings.Join(sections, "\n")
}

// limitRows replaces the rows after the first maxCount by one that counts them.
func limitRows(rows [][]string, maxCount int) [][]string {
	if len(rows) <= maxCount {
		return rows
	}
	return append(rows[:maxCount], []string{fmt.Sprintf("and %d more", len(rows)-maxCount)})
}

func formatBool(value bool) string {
	if value {
		return "yes"
	}
	return "no"
}

// quoteIfNonGraphic quotes text from subscribers and upstreams if a terminal would interpret it.
func quoteIfNonGraphic(text string) string {
	for _, character := range text {
		if isPrintableASCII := character >= ' ' && character <= '~'; !isPrintableASCII && !unicode.IsGraphic(character) {
			return strconv.Quote(text)
		}
	}
	return text
}

func formatTime(instant time.Time) string { return instant.UTC().Format("2006-01-02T15:04:05.000Z") }

func formatDuration(duration time.Duration) string {
	return duration.Round(10 * time.Microsecond).String()
}

func formatSeconds(seconds float64) string {
	return formatDuration(time.Duration(seconds * float64(time.Second)))
}

func formatOutcome(status duty.Status, reason duty.Reason) string {
	if reason == "" {
		return string(status)
	}
	return fmt.Sprintf("%s (%s)", status, reason)
}

func abbreviateRoot(root duty.Root) string {
	if root.IsZero() {
		return "-"
	}
	return root.String()[:14]
}
