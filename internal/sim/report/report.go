// Package report holds the result of a checked run and renders it as JSON, HTML and text.
package report

import (
	"time"

	"bifrost.internal/dutyd/duty"
)

// Report is the content of report.json. docs/checker.md defines each field.
// A field whose key ends in _s is in seconds since the start of the first checked slot.
type Report struct {
	// AvoidableLossCount is the sum of AvoidableLoss, which is keyed by class.
	AvoidableLossCount  int            `json:"avoidable_loss_count"`
	AvoidableLossBudget int            `json:"avoidable_loss_budget"`
	AvoidableLoss       map[string]int `json:"avoidable_loss"`
	RequiredFiringCount int            `json:"required_firing_count"`
	Totals              Totals         `json:"totals"`
	// KnownBugs counts, by the name of an open bug, the lost firings or the exits that it has caused. They are
	// avoidable, but are expected failures and so no violations.
	KnownBugs map[string]int `json:"known_bugs"`
	// UnannouncedStandbyRepeatCount counts the attestations that a primary repeated after a standby that it could not
	// detect. They are no violations, because the manual's step for a standby was not taken.
	UnannouncedStandbyRepeatCount int `json:"unannounced_standby_repeat_count"`
	// MissedFirings counts every firing that did not happen, by class.
	MissedFirings map[string]int `json:"missed_firings"`
	// UnsettledWrongFiringCount counts the firings under a root that was not canonical while their set was not settled.
	UnsettledWrongFiringCount             int                    `json:"unsettled_wrong_firing_count"`
	DutiesWithoutQuorumWithThreeProcesses int                    `json:"duties_without_quorum_with_three_processes"`
	UnresolvedWhileSettled                UnresolvedWhileSettled `json:"unresolved_while_settled"`
	Faults                                []Fault                `json:"faults"`
	// Gateway is nil without replicas.
	Gateway *Gateway `json:"gateway,omitempty"`
	// AvoidableLosses describes the first few losses of each rule, also within the budget.
	AvoidableLosses []Violation `json:"avoidable_losses"`
	ViolationCount  int         `json:"violation_count"`
	// ViolationCounts is keyed by promise and then by rule. Violations holds the first few of each rule.
	ViolationCounts map[Promise]map[string]int `json:"violation_counts"`
	Violations      []Violation                `json:"violations"`

	Scenario       string  `json:"scenario"`
	Description    string  `json:"description"`
	Seed           uint64  `json:"seed"`
	FirstSlot      uint64  `json:"first_slot"`
	SlotCount      uint64  `json:"slot_count"`
	SlotsPerEpoch  uint64  `json:"slots_per_epoch"`
	SlotDurationMS float64 `json:"slot_duration_ms"`
	OperatorCount  int     `json:"operator_count"`
	ValidatorCount int     `json:"validator_count"`
	ClusterCount   int     `json:"cluster_count"`

	DutyCount                          int            `json:"duty_count"`
	DutiesWithoutQuorum                int            `json:"duties_without_quorum"`
	DutiesWithoutQuorumIncludingExempt int            `json:"duties_without_quorum_including_exempt"`
	ExemptDuties                       map[string]int `json:"exempt_duties"`
	AttestationsMovedToPast            int            `json:"attestations_moved_to_past"`
	FiringCount                        int            `json:"firing_count"`
	SlotEvents                         map[string]int `json:"slot_events"`
	DutyEvents                         map[string]int `json:"duty_events"`

	ExcessLagMS            ByType `json:"excess_lag_ms"`
	UndisturbedExcessLagMS ByType `json:"undisturbed_excess_lag_ms"`
	QuorumLagMS            ByType `json:"quorum_lag_ms"`

	QueryAnswers           map[string]int `json:"query_answers"`
	QueryLatencyMS         Distribution   `json:"query_latency_ms"`
	OpenLoopQueryLatencyMS Distribution   `json:"open_loop_query_latency_ms"`
	ExitTimeMS             Distribution   `json:"exit_time_ms"`

	Resources        Resources        `json:"resources"`
	UpstreamRequests UpstreamRequests `json:"upstream_requests"`
	Harness          Harness          `json:"harness"`

	// Slots and FiringRows are plotted in report.html only.
	Slots      []SlotSummary `json:"-"`
	FiringRows []FiringRow   `json:"-"`
}

// Totals are counted on any clock and under any fault, without exemption, so that two schedulers can be compared.
type Totals struct {
	// CanonicalFiringCount counts the firings under the canonical root that were delivered inside their slot.
	CanonicalFiringCount int `json:"canonical_firings"`
	// OtherRootFiringCount and StaleAnswerCount count the uses of a root that was not canonical at that instant.
	OtherRootFiringCount int `json:"firings_under_another_root"`
	StaleAnswerCount     int `json:"stale_answers"`
	// EarlyFiringCount and LateFiringCount count the firings outside their slot in true time.
	EarlyFiringCount int `json:"firings_before_slot"`
	LateFiringCount  int `json:"firings_after_slot"`
}

// UnresolvedWhileSettled describes the queries for sets that their operator had to hold.
type UnresolvedWhileSettled struct {
	QueryCount      int `json:"query_count"`
	UnresolvedCount int `json:"unresolved_count"`
	// SecondsPerOperator is the unresolved share of those queries times the duration of the checked slots.
	SecondsPerOperator float64 `json:"seconds_per_operator"`
}

// Promise names a group of rules.
type Promise string

// The promises. RunValidity covers crashes and runs whose record cannot support a verdict.
const (
	P1          Promise = "P1"
	P2          Promise = "P2"
	P3          Promise = "P3"
	P4          Promise = "P4"
	P5          Promise = "P5"
	RunValidity Promise = "run"
)

// Violation is one observation that breaks a rule.
type Violation struct {
	Promise  Promise `json:"promise"`
	Rule     string  `json:"rule"`
	Operator string  `json:"operator,omitempty"`
	Slot     uint64  `json:"slot"`
	Message  string  `json:"message"`
}

// Distribution summarizes samples. Min and Max are exact; a quantile is within 0.1% of a sample.
type Distribution struct {
	Count int     `json:"count"`
	Min   float64 `json:"min"`
	P50   float64 `json:"p50"`
	P99   float64 `json:"p99"`
	P999  float64 `json:"p999"`
	Max   float64 `json:"max"`
	// Curve is the cumulative distribution: Y is the percentage of samples at or below X.
	Curve []Point `json:"-"`
}

// ByType holds a distribution for each duty type that has samples.
type ByType map[duty.Type]Distribution

// Point is one point of a plotted series.
type Point struct{ X, Y float64 }

// Resources describes what the operators consumed.
type Resources struct {
	OperatorCPUSecondsPerEpoch       Distribution `json:"operator_cpu_seconds_per_epoch"`
	OperatorPeakRSSMiB               Distribution `json:"operator_peak_rss_mib"`
	ValidatorCPUMicrosecondsPerEpoch float64      `json:"validator_cpu_us_per_epoch"`
	ValidatorPeakRSSKiB              float64      `json:"validator_peak_rss_kib"`
	Trends                           []Trend      `json:"trends"`
}

// Trend is the mean of one resource over the operators, as a function of time.
type Trend struct {
	Name         string     `json:"name"`
	QuarterMeans [4]float64 `json:"quarter_means"`
	// GrowthPercent is the change from the third quarter of the run to the fourth.
	GrowthPercent float64 `json:"growth_percent"`
	Series        []Point `json:"-"`
}

// UpstreamRequests describes the load on all upstreams together, during the checked slots.
type UpstreamRequests struct {
	MeanPerSecond      float64 `json:"mean_per_second"`
	BusiestSecond      int64   `json:"busiest_second"`
	BusiestToMeanRatio float64 `json:"busiest_to_mean_ratio"`
	// TotalCount, RejectedCount and Series include the warmup.
	TotalCount    int64   `json:"total_count"`
	RejectedCount int64   `json:"rejected_count"`
	Series        []Point `json:"-"`
}

// Fault is one fault, as applied.
type Fault struct {
	Kind        string  `json:"kind"`
	Description string  `json:"description"`
	StartS      float64 `json:"start_s"`
	EndS        float64 `json:"end_s"`
	// MissedFiringCount counts the misses of the operators that the fault affects, from its start until the next fault
	// after its end. FullFiringMS runs from its end to the first firing after the last of them, on the slowest
	// operator. It is zero without a miss, and nil if the run ended first.
	MissedFiringCount int      `json:"missed_firing_count"`
	FullFiringMS      *float64 `json:"full_firing_ms,omitempty"`
}

// Gateway describes what the signer of a replicated operator received.
type Gateway struct {
	PerformedDutyCount int `json:"performed_duty_count"`
	RequiredDutyCount  int `json:"required_duty_count"`
	// LostDutyCount counts the canonical duties that the signer did not perform, without exemption. It is the sum of
	// LostDuties, which is keyed by class.
	LostDutyCount int            `json:"lost_duty_count"`
	LostDuties    map[string]int `json:"lost_duties"`
	Faults        []GatewayFault `json:"faults"`
	// AddedLagMS has one sample for each due time: the signer's receipt of its last duty, minus the time at which the
	// replicas' own subscribers had two votes for all of them.
	AddedLagMS          Distribution `json:"added_lag_ms"`
	QueryLatencyMS      Distribution `json:"query_latency_ms"`
	ExitTimeMS          Distribution `json:"exit_time_ms"`
	ResolvedAnswerCount int          `json:"resolved_answer_count"`
	ReadyCount          int          `json:"ready_count"`
	NotReadyCount       int          `json:"not_ready_count"`
}

// GatewayFault is a fault of a replicated operator, with the duties that its signer lost until the next one started.
type GatewayFault struct {
	Description   string  `json:"description"`
	StartS        float64 `json:"start_s"`
	LostDutyCount int     `json:"lost_duty_count"`
}

// Harness describes the quality of the observations.
type Harness struct {
	FileCount          int          `json:"file_count"`
	TruncatedFileCount int          `json:"truncated_file_count"`
	LatenessMS         Distribution `json:"lateness_ms"`
	MaxClockOffsetMS   float64      `json:"max_clock_offset_ms"`
	ClockUncertaintyMS float64      `json:"clock_uncertainty_ms"`
}

// SlotSummary counts the duties of one slot.
type SlotSummary struct {
	QuorumCount, ExemptCount, NoQuorumCount int
}

// FiringBinCount is the number of equal parts into which a FiringRow divides the slot.
const FiringBinCount = 400

// FiringRow counts the firings of an operator by their true time inside the slot.
type FiringRow struct {
	Operator     string
	ClockErrorMS float64
	Bins         [duty.TypeCount][FiringBinCount]int
}

// ConvertToMilliseconds converts a duration to the unit of the report's _ms fields.
func ConvertToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Microseconds()) / 1e3
}
