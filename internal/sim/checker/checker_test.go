package checker

import (
	"fmt"
	"math"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"go.uber.org/goleak"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/report"
	"bifrost.internal/dutyd/test/require"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func TestReportHasTheFiguresOfTheRun(t *testing.T) {
	r := generateRun(t, "chain={gloas_epoch: 4, slot_duration: 12s}")
	// The clock errors order the operators 1, 3, 2, 0, so operator 2 completes each quorum.
	r.shiftFiring(2, duty.Attester, 30*time.Millisecond)
	r.shiftFiring(0, duty.Aggregator, 30*time.Millisecond)
	for second := range time.Duration(96) {
		at := r.getTime(124, 1000*second)
		r.records = append(r.records, &history.UpstreamRequests{At: at, RequestCount: 10},
			&history.Resources{At: at, CPUTime: second * time.Millisecond, RSSBytes: 10 * bytesPerMiB * int64(1+second/72)})
	}
	r.records = append(r.records, &history.UpstreamRequests{At: r.getTime(130, 0), RequestCount: 96},
		&history.ClockOffset{Offset: -7 * time.Millisecond, Uncertainty: 2 * time.Millisecond})
	result := r.checkRecords()
	requireRules(t, result)
	for name, pair := range map[string][2]float64{
		"duty types":            {float64(len(result.ExcessLagMS)), 6},
		"duty count":            {float64(result.DutyCount), 8*(1+20+20+512+512) + 4*20},
		"attester excess p50":   {result.ExcessLagMS[duty.Attester].P50, 2},
		"attester excess p99":   {result.ExcessLagMS[duty.Attester].P99, 32},
		"aggregator excess max": {result.ExcessLagMS[duty.Aggregator].Max, 2},
		"proposer quorum lag":   {result.QuorumLagMS[duty.Proposer].Max, 502},
		"payload quorum lag":    {result.QuorumLagMS[duty.PayloadAttester].Max, 2},
		"query latency":         {result.QueryLatencyMS.Max, 1},
		"exit time":             {result.ExitTimeMS.Max, 5},
		"CPU per epoch":         {result.Resources.OperatorCPUSecondsPerEpoch.Max, 0.384},
		"CPU per validator":     {result.Resources.ValidatorCPUMicrosecondsPerEpoch, 600},
		"RSS per validator":     {result.Resources.ValidatorPeakRSSKiB, 32},
		"RSS, first quarter":    {result.Resources.Trends[0].QuarterMeans[0], 10},
		"RSS, last quarter":     {result.Resources.Trends[0].QuarterMeans[3], 20},
		"mean request rate":     {result.UpstreamRequests.MeanPerSecond, 11},
		"busiest second":        {float64(result.UpstreamRequests.BusiestSecond), 106},
		"clock uncertainty":     {result.Harness.ClockUncertaintyMS, 2},
	} {
		if pair[0] != pair[1] {
			t.Errorf("%s is %g, expected %g", name, pair[0], pair[1])
		}
	}
}

func TestHistogramQuantilesOfSignedSamples(t *testing.T) {
	var samples histogram
	for value := 1; value <= 1000; value++ {
		samples.addValue(float64(value)*1.37 - 1000)
	}
	actual := samples.getDistribution()
	if math.Abs(actual.P50/-315-1) > 1e-3 || math.Abs(actual.P99/356.3-1) > 1e-3 || actual.Min != -998.63 ||
		actual.Max != 370 {
		t.Errorf("min, p50, p99 and max are %g, %g, %g and %g, expected -998.63, -315, 356.3 and 370",
			actual.Min, actual.P50, actual.P99, actual.Max)
	}
}

func TestBatchSizeDoesNotChangeTheReport(t *testing.T) {
	r := generateRun(t, "faults=["+deepReorg+"]")
	r.removeFirings(duty.Attester, 129, 1, 2)
	expected, actual := r.checkInMemory(), r.checkInMemory(func(c *checker) { c.batchBytes = 1 })
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("one epoch per batch gives%s\nexpected%s", actual.FormatSummary(), expected.FormatSummary())
	}
}

func TestRestartedRunnerNeedsAnExternalFault(t *testing.T) {
	checkRestart := func(overrides ...string) *report.Report {
		r := generateRun(t, overrides...)
		firstRecords := slices.DeleteFunc(slices.Clone(r.records[:len(r.records)/2]),
			convertPredicate(func(*history.Stored) bool { return true }))
		directory := r.writeFiles(firstRecords, r.records)
		files, err := history.FindFiles(directory)
		require.NoError(t, err)
		require.NoError(t, os.Truncate(files[0].Path, getFileSize(t, files[0])-12))
		result, err := CheckFiles(directory)
		require.NoError(t, err)
		return result
	}
	requireRules(t, checkRestart(), "run incomplete_history")
	requireRules(t, checkRestart("faults=[{kind: reboot, targets: [0], slot: 127, duration: 2s, external: true}]"))
}

func getFileSize(tb testing.TB, file history.File) int64 {
	info, err := os.Stat(file.Path)
	require.NoError(tb, err)
	return info.Size()
}

func TestInvalidInputIsAnError(t *testing.T) {
	r, other := generateRun(t), generateRun(t, "slot_count=2")
	directory := r.writeFiles(r.records)
	for expected, directories := range map[string][]string{
		"no readable *.history file": {t.TempDir()},
		"no such file":               {directory + "/missing"},
		"different runs":             {directory, other.writeFiles(nil)},
		"copies of one history":      {directory, directory},
		"subscriber index 4":         {r.writeFiles([]history.Record{&history.Event{Subscriber: 4}})},
		"operator index -1":          {r.writeFiles([]history.Record{&history.Process{Operator: -1}})},
		"duty type index 6":          {r.writeFiles([]history.Record{&history.Query{Type: duty.TypeCount}})},
	} {
		if _, err := CheckFiles(directories...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected it to contain %q", err, expected)
		}
	}
}

func TestEveryFaultKindHasARuleAndAnUnknownOneIsAnError(t *testing.T) {
	if expected := plan.ListFaultKinds(); !slices.Equal(slices.Sorted(slices.Values(modeledFaultKinds)), expected) {
		t.Errorf("modeledFaultKinds is %v, expected %v", modeledFaultKinds, expected)
	}
	r := newSyntheticRun(t, baseScenario)
	r.plan.Faults = []plan.Fault{{Kind: "flood"}}
	if _, err := Check(r.plan, &history.History{}); err == nil || !strings.Contains(err.Error(), `"flood"`) {
		t.Errorf("error is %v, expected it to name the fault kind", err)
	}
}

// BenchmarkCheck checks synthetic histories of the largest scenarios, one file per machine, and reports their size.
func BenchmarkCheck(b *testing.B) {
	for _, document := range []string{
		"{base: soak, random_faults: []}", "{base: bifrost-10x}", "{base: per-seat, faults: [], slot_count: 64}",
	} {
		b.Run(strings.Trim(strings.Fields(document)[1], ",}"), func(b *testing.B) {
			r, directory := newSyntheticRun(b, document, "subscribers.groups=[]"), b.TempDir()
			r.maxJitter = 2 * time.Millisecond
			var writers []*history.Writer
			for machine := range r.config.Topology.MachineCount {
				writers = append(writers, r.createWriter(directory, fmt.Sprint(machine), 0))
			}
			r.generateRecords(func(operator int, record history.Record) {
				writers[r.plan.Operators[operator].Machine].Append(record)
			})
			for _, writer := range writers {
				require.NoError(b, writer.Close())
			}
			for b.Loop() {
				result, err := CheckFiles(directory)
				require.NoError(b, err)
				requireRules(b, result)
			}
			files, err := history.FindFiles(directory)
			require.NoError(b, err)
			var size int64
			for _, file := range files {
				size += getFileSize(b, file)
			}
			b.ReportMetric(float64(size)/bytesPerMiB, "history-MiB")
		})
	}
}
