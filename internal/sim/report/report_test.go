package report

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

const markup = `<script>alert("x")</script>`

func newSampleReport() *Report {
	lags := ByType{
		duty.Attester: {
			Count: 3,
			Min:   -4,
			P50:   1.5,
			P99:   1234.5,
			Max:   1234.5,
			Curve: []Point{{-4, 0}, {1.5, 50}, {1234.5, 100}},
		},
	}
	row := FiringRow{Operator: markup}
	row.Bins[duty.Attester][FiringBinCount/2] = 1
	return &Report{
		Scenario: markup, Description: markup, SlotCount: 2, SlotsPerEpoch: 32, SlotDurationMS: 2000, ValidatorCount: 40000,
		AvoidableLossCount: 5, AvoidableLossBudget: 9, AvoidableLoss: map[string]int{"late": 5},
		MissedFirings:   map[string]int{markup: 3},
		AvoidableLosses: []Violation{{Message: markup}},
		ViolationCount:  7, ViolationCounts: map[Promise]map[string]int{P2: {"fired_twice": 7}},
		Violations:  []Violation{{Promise: P2, Rule: "fired_twice", Operator: "operator-3", Slot: 9, Message: markup}},
		ExcessLagMS: lags, QuorumLagMS: lags, ExemptDuties: map[string]int{markup: 2},
		Faults: []Fault{{Kind: "kill", Description: markup, FullFiringMS: new(12.0)}},
		Slots:  []SlotSummary{{QuorumCount: 1, NoQuorumCount: 1}, {}}, FiringRows: []FiringRow{row},
		Gateway: &Gateway{
			LostDutyCount: 4321, LostDuties: map[string]int{markup: 4321}, AddedLagMS: Distribution{P99: 17.5},
			Faults: []GatewayFault{{Description: markup, LostDutyCount: 4321}},
		},
	}
}

func readWrittenFile(t *testing.T, r *Report, name string) string {
	t.Helper()
	outputDirectory := filepath.Join(t.TempDir(), "new")
	require.NoError(t, r.WriteFiles(outputDirectory))
	content, err := os.ReadFile(filepath.Join(outputDirectory, name))
	require.NoError(t, err)
	return string(content)
}

func TestPageIsSelfContainedAndEscaped(t *testing.T) {
	emptyReport := &Report{SlotCount: 1, SlotsPerEpoch: 32, SlotDurationMS: 2000, Slots: []SlotSummary{{}}}
	for _, r := range []*Report{newSampleReport(), emptyReport} {
		page := readWrittenFile(t, r, HTMLFileName)
		for _, forbidden := range []string{"<script", "src=", "href=", "url(", "NaN", "Inf", "ZgotmplZ"} {
			if strings.Contains(page, forbidden) {
				t.Errorf("page of scenario %q contains %q", r.Scenario, forbidden)
			}
		}
	}
}

func TestSummaryAndPageHaveTheLossesAndTheLagOfTheGateway(t *testing.T) {
	for _, text := range []string{newSampleReport().FormatSummary(), readWrittenFile(t, newSampleReport(), HTMLFileName)} {
		if strings.Count(text, "4,321") != 3 || !strings.Contains(text, "17.5") {
			t.Errorf("expected 4,321 as the total, by class and by fault, and the lag 17.5 in:\n%s", text)
		}
	}
}

func TestFiringIsPlottedAtItsTime(t *testing.T) {
	expected := `<rect class="attester" x="50%"`
	if !strings.Contains(readWrittenFile(t, newSampleReport(), HTMLFileName), expected) {
		t.Errorf("the page lacks %q", expected)
	}
}

func TestJSONHasNumbersByDutyType(t *testing.T) {
	var document struct {
		ValidatorCount int                           `json:"validator_count"`
		ExcessLagMS    map[string]map[string]float64 `json:"excess_lag_ms"`
	}
	err := json.Unmarshal([]byte(readWrittenFile(t, newSampleReport(), JSONFileName)), &document)
	if err != nil || document.ValidatorCount != 40000 || document.ExcessLagMS["attester"]["p99"] != 1234.5 {
		t.Errorf("decoded %+v, %v; expected 40000 validators and an attester p99 of 1234.5", document, err)
	}
}

func TestSummaryNamesTheViolatedPromise(t *testing.T) {
	summary := newSampleReport().FormatSummary()
	for _, expected := range []string{
		"40,000 validators", "ok   P1", "FAIL P2", "P2 fired_twice: 7", "slot 9, operator-3", "result: FAILED",
	} {
		if !strings.Contains(summary, expected) {
			t.Errorf("summary lacks %q:\n%s", expected, summary)
		}
	}
}

func TestSummaryOfAPassedRunExplainsItsStaleAnswersAndMisses(t *testing.T) {
	r := &Report{MissedFirings: map[string]int{"moved_attestation": 3}, Faults: []Fault{{Description: "unjustified"}}}
	r.Totals.StaleAnswerCount = 1
	summary := r.FormatSummary()
	for _, expected := range []string{
		"stale answers: 1; P3 permits", "only the avoidable loss fails a run: moved_attestation 3",
		"the run ended first", "result: passed",
	} {
		if !strings.Contains(summary, expected) {
			t.Errorf("summary lacks %q:\n%s", expected, summary)
		}
	}
}

func TestEveryFormatLeadsWithAvoidableLoss(t *testing.T) {
	r := newSampleReport()
	for text, expectedOrder := range map[string][]string{
		readWrittenFile(t, r, JSONFileName): {
			"{\n  \"avoidable_loss_count\": 5,", "missed_firings", "with_three_processes", "full_firing_ms", "violation_count",
			"excess_lag_ms",
		},
		readWrittenFile(t, r, HTMLFileName): {
			"avoidable loss", "missed firings", "three processes", "full firing", "Promises", "within the budget", "Excess lag",
		},
		r.FormatSummary(): {
			"avoidable loss: 5 ", "late 5", "missed firings", "three processes", "full firing", "lag in ms", "FAIL P2",
		},
	} {
		for _, expected := range expectedOrder {
			var isFound bool
			if _, text, isFound = strings.Cut(text, expected); !isFound {
				t.Fatalf("%q is missing or out of order among %q", expected, expectedOrder)
			}
		}
	}
}

func TestNumbersHaveSeparatorsAndThreeDigits(t *testing.T) {
	for value, expected := range map[float64]string{
		0: "0", 0.256: "0.26", -12.34: "-12.3", 999.9: "1,000", -123456: "-123,456", 1234567: "1,234,567",
	} {
		if actual := formatNumber(value); actual != expected {
			t.Errorf("formatNumber(%g) is %q, expected %q", value, actual, expected)
		}
	}
}
