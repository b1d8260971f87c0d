package report

import (
	"bytes"
	"cmp"
	"embed"
	"encoding/json"
	"errors"
	"fmt"
	htmltemplate "html/template"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/template"

	"golang.org/x/text/language"
	"golang.org/x/text/message"

	"bifrost.internal/dutyd/duty"
)

// The names of the files that WriteFiles creates.
const (
	JSONFileName = "report.json"
	HTMLFileName = "report.html"
)

//go:embed page.* summary.txt
var templateFiles embed.FS

// WriteFiles writes both report files into outputDirectory, which it creates if necessary.
func (r *Report) WriteFiles(outputDirectory string) error {
	var page bytes.Buffer
	pageTemplate := htmltemplate.Must(htmltemplate.New("page.html").Funcs(r.listFunctions()).ParseFS(templateFiles,
		"page.*"))
	document, err := json.MarshalIndent(r, "", "  ")
	if err := errors.Join(err, pageTemplate.Execute(&page, r), os.MkdirAll(outputDirectory, 0o755)); err != nil {
		return err
	}
	return errors.Join(os.WriteFile(filepath.Join(outputDirectory, JSONFileName), append(document, '\n'), 0o644),
		os.WriteFile(filepath.Join(outputDirectory, HTMLFileName), page.Bytes(), 0o644))
}

// FormatSummary returns the verdict and the main figures as text for a terminal.
func (r *Report) FormatSummary() string {
	var text strings.Builder
	err := template.Must(template.New("summary.txt").Funcs(r.listFunctions()).ParseFS(templateFiles,
		"summary.txt")).Execute(&text, r)
	if err != nil {
		fmt.Fprintf(&text, "\nrender the summary: %v\n", err)
	}
	return text.String()
}

func (r *Report) listFunctions() template.FuncMap {
	return template.FuncMap{
		"formatNumber": formatNumber, "formatCount": formatCount, "sumCounts": sumCounts,
		"listVerdicts": r.listVerdicts, "listSlowestRecoveries": r.listSlowestRecoveries, "listExamples": r.listExamples,
		"newLinearAxis": newLinearAxis, "newTimeAxis": func() axis {
			return newLinearAxis(float64(r.SlotCount) * r.SlotDurationMS / 1e3)
		}, "plotSeries": plotSeries, "plotDistributions": plotDistributions,
		"groupFaults": r.groupFaults, "computePercent": computePercent[int],
		"getRemainder":   func(percent float64) float64 { return 100 - percent },
		"getDutyType":    func(index int) duty.Type { return duty.Type(index) },
		"computeOpacity": func(count int) float64 { return min(float64(2+count)/10, 1) },
	}
}

func (r *Report) groupFaults() map[string][]Fault {
	byKind := map[string][]Fault{}
	for _, fault := range r.Faults {
		byKind[fault.Kind] = append(byKind[fault.Kind], fault)
	}
	return byKind
}

// listSlowestRecoveries returns the faults by descending FullFiringMS, and then those without one.
func (r *Report) listSlowestRecoveries() []Fault {
	return slices.SortedStableFunc(slices.Values(r.Faults), func(a, b Fault) int {
		return cmp.Compare(*cmp.Or(b.FullFiringMS, new(-1.0)), *cmp.Or(a.FullFiringMS, new(-1.0)))
	})
}

// listExamples returns the first three violations of rule.
func (r *Report) listExamples(rule string) []Violation {
	examples := slices.DeleteFunc(slices.Clone(r.Violations), func(violation Violation) bool {
		return violation.Rule != rule
	})
	return examples[:min(len(examples), 3)]
}

// formatNumber formats a value with thousands separators and about three significant digits, or more for a large one.
func formatNumber(value float64) string {
	format := "%.2f"
	if magnitude := math.Abs(value); magnitude >= 100 || value == math.Trunc(value) {
		format = "%.0f"
	} else if magnitude >= 10 {
		format = "%.1f"
	}
	return message.NewPrinter(language.English).Sprintf(format, value)
}

func formatCount(count int) string { return formatNumber(float64(count)) }

func sumCounts(counts map[string]int) (sum int) {
	for _, count := range counts {
		sum += count
	}
	return sum
}

// verdict is the result for one promise.
type verdict struct {
	Promise         Promise
	Title, Evidence string
	ViolationCount  int
}

func (r *Report) listVerdicts() []verdict {
	newVerdict := func(promise Promise, title, format string, arguments ...any) verdict {
		return verdict{promise, title, fmt.Sprintf(format, arguments...), sumCounts(r.ViolationCounts[promise])}
	}
	return []verdict{
		newVerdict(P1, "Every slot once, in order", "%s slot events", formatCount(sumCounts(r.SlotEvents))),
		newVerdict(P2, "Durable, once, in time", "%s firings", formatCount(r.FiringCount)),
		newVerdict(P3, "Fresh answers in 50 ms", "%s queries, max %s ms",
			formatCount(r.QueryLatencyMS.Count), formatNumber(r.QueryLatencyMS.Max)),
		newVerdict(P4, "Exit in 100 ms", "%s exits, max %s ms",
			formatCount(r.ExitTimeMS.Count), formatNumber(r.ExitTimeMS.Max)),
		newVerdict(P5, "Quorum inside the slot", "%s quorums", formatCount(r.DutyCount-r.DutiesWithoutQuorumIncludingExempt)),
		newVerdict(RunValidity, "No crash, complete history", "runner late by at most %s ms",
			formatNumber(r.Harness.LatenessMS.Max)),
	}
}
