package scheduler_test

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// telemetryRecorder receives a scheduler's logs and metrics.
type telemetryRecorder struct {
	registry *prometheus.Registry
	mutex    sync.Mutex
	logs     strings.Builder
}

func (f *fixture) recordTelemetry() *telemetryRecorder {
	recorder := &telemetryRecorder{registry: prometheus.NewPedanticRegistry()}
	f.config.Logger, f.config.Registerer = slog.New(slog.NewTextHandler(recorder, nil)), recorder.registry
	return recorder
}

func (r *telemetryRecorder) Write(line []byte) (int, error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.logs.Write(line)
}

func (r *telemetryRecorder) readLogs() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.logs.String()
}

func (r *telemetryRecorder) readMetrics() string {
	response := httptest.NewRecorder()
	promhttp.HandlerFor(r.registry, promhttp.HandlerOpts{}).ServeHTTP(response,
		httptest.NewRequest(http.MethodGet, "/", nil))
	return response.Body.String()
}

func TestEachWarningHasOneLogLineAndAMetric(t *testing.T) {
	for kind, test := range map[duty.WarningKind]struct {
		upstreamCount int
		fault         beacontest.Fault
	}{
		duty.WarningSplit:        {2, beacontest.Fault{Kind: beacontest.FaultMinorityFork, Depth: 64, Probability: 1}},
		duty.WarningOldHead:      {1, beacontest.Fault{Kind: beacontest.FaultFrozen}},
		duty.WarningStreamClosed: {1, beacontest.Fault{Kind: beacontest.FaultStreamDropped}},
		duty.WarningClockSuspect: {1, beacontest.Fault{Kind: beacontest.FaultWrongClock, Step: 3 * time.Second}},
	} {
		t.Run(string(kind), func(t *testing.T) {
			runWithFixture(t, test.upstreamCount, nil, func(t *testing.T, f *fixture) {
				recorder, faultyNode := f.recordTelemetry(), f.nodes[test.upstreamCount-1]
				require.NoError(t, faultyNode.AddFault(test.fault))
				f.startScheduler()
				f.sleepUntil(startSlot+11, 0)
				status := f.scheduler.GetStatus()
				if !status.Ready || len(status.Warnings) != 1 || status.Warnings[0].Kind != kind {
					t.Fatalf("not ready for %q with warnings %v, expected a ready node with one warning",
						status.NotReadyReasons, status.Warnings)
				}
				if kind == duty.WarningSplit {
					for _, upstream := range status.Upstreams {
						harness.AssertContains(t, status.Warnings[0].Message, upstream.Name+" has "+upstream.DependentRoot.String())
						harness.AssertContains(t, recorder.readLogs(), upstream.Name+" has 0x")
					}
				}
				harness.AssertContains(t, recorder.readMetrics(), fmt.Sprintf("dutyd_warning{kind=%q} 1", kind))

				faultyNode.ClearFaults()
				f.sleepUntil(startSlot+80, 0)
				harness.AssertContains(t, recorder.readMetrics(), fmt.Sprintf("dutyd_warning{kind=%q} 0", kind))
				for _, line := range []string{`WARN msg="warning started" kind=`, `INFO msg="warning ended" kind=`} {
					if count := strings.Count(recorder.readLogs(), line+string(kind)); count != 1 {
						t.Errorf("%d lines with %s, expected 1:\n%s", count, line, recorder.readLogs())
					}
				}
			})
		})
	}
}

func TestProposalThatWasLostAsUnresolvedIsNamed(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.config.Validators = f.config.Validators[:320]
		recorder := f.recordTelemetry()
		require.NoError(t,
			f.nodes[0].AddFault(beacontest.Fault{
				Kind: beacontest.FaultError, Endpoint: "proposer", End: f.getChain().GetSlotStart(startSlot + 6),
			}))
		f.startScheduler()
		f.sleepUntil(startSlot+11, 0)
		lostCount, unresolvedCount := 0, 0
		for slot := startSlot; slot < startSlot+11; slot++ {
			if events := f.listDutyEvents(duty.Proposer, slot); len(events) == 1 && events[0].Reason == duty.ReasonUnresolved {
				unresolvedCount++
				if proposer := f.listAssigned(duty.Proposer, slot, f.getElapsed())[0]; proposer < 320 {
					lostCount++
					harness.AssertContains(t, recorder.readLogs(),
						fmt.Sprintf(`ERROR msg="proposal missed" slot=%d validator=%d reason=unresolved`, slot, proposer))
				}
			}
		}
		if lostCount == 0 || lostCount == unresolvedCount {
			t.Fatalf("%d of %d unresolved slots have a managed proposer, expected some", lostCount, unresolvedCount)
		}
		harness.AssertContains(t, recorder.readMetrics(),
			fmt.Sprintf("dutyd_proposals_lost_unresolved_total %d\n", lostCount))
	})
}

func TestListThatResolvesToNoValidatorIsReadyAndReported(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.config.Validators = []duty.Validator{{PublicKey: duty.PublicKey{1}}, {PublicKey: duty.PublicKey{2}}}
		recorder := f.recordTelemetry()
		f.startScheduler()
		f.sleepUntil(boundarySlot+20, 0)
		harness.AssertContains(t, recorder.readMetrics(), "\ndutyd_ready 1\n", `dutyd_validators{state="unknown"} 2`)
		count := strings.Count(recorder.readLogs(), `such as key shares" count=2`)
		if count != 1 || strings.Contains(recorder.readLogs(), "not ready") {
			t.Errorf("expected one line that names key shares, and a ready node:\n%s", recorder.readLogs())
		}
	})
}

func TestSlowUpstreamIsNotShownAsUnreachable(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		recorder := f.recordTelemetry()
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		for _, fault := range []beacontest.Fault{
			{Kind: beacontest.FaultSlow, Delay: 7 * time.Second}, {Kind: beacontest.FaultStreamStalled},
		} {
			fault.Start = f.getElapsed()
			require.NoError(t, f.nodes[0].AddFault(fault))
		}
		f.sleepUntil(startSlot+20, 0)
		if logs := recorder.readLogs(); !strings.Contains(logs, "state=slow") || strings.Contains(logs, "state=unreachable") {
			t.Errorf("expected the state slow, and never unreachable:\n%s", logs)
		}
	})
}

func TestAdditionJustBeforeADeadlineCountsOnlyARealProposal(t *testing.T) {
	const slot = startSlot + 3
	for lostCount, proposalSlot := range []duty.Slot{slot + 5, slot} {
		runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
			proposer, added := f.listAssigned(duty.Proposer, slot, f.getElapsed())[0], f.listAssigned(duty.Proposer,
				proposalSlot, f.getElapsed())[0]
			f.config.Validators = slices.DeleteFunc(f.config.Validators, func(v duty.Validator) bool {
				return v.Index == proposer || v.Index == added
			})
			recorder := f.recordTelemetry()
			f.startScheduler()
			f.sleepUntil(slot, slotDuration-510*time.Millisecond)
			_, err := f.scheduler.SetValidators(append(f.config.Validators, duty.Validator{Index: added}))
			require.NoError(t, err)
			f.sleepUntil(slot+2, 0)
			f.assertMissed(duty.Proposer, slot, duty.ReasonHistoryUnknown, false)
			harness.AssertContains(t, recorder.readMetrics(),
				fmt.Sprintf("dutyd_proposals_lost_unresolved_total %d\n", lostCount))
			harness.AssertContains(t, recorder.readMetrics(),
				`dutyd_duties_missed_total{reason="history_unknown",type="proposer"} 0`)
		})
	}
}

func TestProposalThatWasLostBeforeARestartIsNamedOnce(t *testing.T) {
	runRestartsAfterALostProposal(t, startSlot+4)
}

func TestProposalThatWasLostInAnEarlierEpochIsCountedAsUnknown(t *testing.T) {
	for _, endSlot := range []duty.Slot{boundarySlot + 4, boundarySlot + 32 + 4} {
		runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
			recorder, end := f.recordTelemetry(), f.getChain().GetSlotStart(endSlot)
			require.NoError(t,
				f.nodes[0].AddFault(beacontest.Fault{Kind: beacontest.FaultError, Endpoint: "proposer", End: end}))
			f.startScheduler()
			f.sleepUntil(endSlot-1, 0)
			harness.AssertContains(t, recorder.readMetrics(),
				fmt.Sprintf("dutyd_proposer_unknown_slots_total %d\n", endSlot-1-startSlot))
			for _, slot := range []duty.Slot{endSlot + 4, endSlot + 6} {
				f.stopScheduler()
				f.startScheduler()
				f.sleepUntil(slot, 0)
			}
			// The restarts name each lost proposal of the current epoch once, and guess none of an earlier one.
			for slot, expectedCount := range map[duty.Slot]int{startSlot + 1: 0, endSlot - 3: 1} {
				line := fmt.Sprintf(`"proposal missed" slot=%d `, slot)
				if count := strings.Count(recorder.readLogs(), line); count != expectedCount {
					t.Errorf("%d lines name the proposal of slot %d, expected %d", count, slot, expectedCount)
				}
			}
			f.assertStoredDuties(duty.Proposer, startSlot+1, true)
		})
	}
}

func TestEachSlotOfAGapCountsAsAMissedOrAnUnknownProposal(t *testing.T) {
	const stopSlot = startSlot + 2
	for _, test := range []struct {
		restartSlot               duty.Slot
		isReboot                  bool
		missedCount, unknownCount int
	}{
		{stopSlot + 5, false, 5, 0},
		{stopSlot + 5, true, 0, 5},
		{boundarySlot + 5*32 + 3, false, 3, int(boundarySlot + 5*32 - stopSlot)},
	} {
		runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
			f.startScheduler()
			f.sleepUntil(stopSlot, 0)
			if f.stopScheduler(); test.isReboot {
				require.NoError(t, os.RemoveAll(f.config.RuntimeDir))
			}
			f.sleepUntil(test.restartSlot, 0)
			recorder := f.recordTelemetry()
			f.startScheduler()
			f.sleepUntil(test.restartSlot+2, 0)
			metrics := recorder.readMetrics()
			harness.AssertContains(t, metrics, fmt.Sprintf("dutyd_proposer_unknown_slots_total %d\n", test.unknownCount))
			harness.AssertContains(t, metrics,
				fmt.Sprintf(`dutyd_duties_missed_total{reason="downtime",type="proposer"} %d`+"\n", test.missedCount))
		})
	}
}

func TestSlotWithAnUnknownProposerIsCountedDuringTheOutage(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		recorder, end := f.recordTelemetry(), f.getChain().GetSlotStart(startSlot+4)
		require.NoError(t, f.nodes[0].AddFault(beacontest.Fault{Kind: beacontest.FaultError, Endpoint: "proposer", End: end}))
		f.startScheduler()
		f.sleepUntil(startSlot+3, 0)
		harness.AssertContains(t, recorder.readMetrics(), "dutyd_proposer_unknown_slots_total 3\n")
		f.sleepUntil(startSlot+10, 0)
	})
}

func TestProposalsOfAnOutageAcrossAnEpochStartAreCountedAndThoseOfItsLastEpochNamed(t *testing.T) {
	const endSlot = boundarySlot + 4
	for _, fuluEpoch := range []duty.Epoch{0, duty.FarFutureEpoch} {
		runWithFixture(t, 3, func(c *beacontest.Config) { c.Chain.FuluEpoch = fuluEpoch }, func(t *testing.T, f *fixture) {
			recorder := f.recordTelemetry()
			for _, node := range f.nodes {
				require.NoError(t,
					node.AddFault(beacontest.Fault{
						Kind: beacontest.FaultError, Endpoint: "proposer", End: f.getChain().GetSlotStart(endSlot),
					}))
			}
			f.startScheduler()
			f.sleepUntil(endSlot+40, 0)
			// A retry follows up to 3 s after a failure, which can be after the deadline of endSlot.
			resolvedSlot := endSlot
			if f.listDutyEvents(duty.Proposer, endSlot)[0].Reason == duty.ReasonUnresolved {
				resolvedSlot++
			}
			harness.AssertContains(t, recorder.readMetrics(),
				fmt.Sprintf("dutyd_proposer_unknown_slots_total %d\n", resolvedSlot-startSlot))
			for slot := boundarySlot; slot < resolvedSlot; slot++ {
				line := fmt.Sprintf(`"proposal missed" slot=%d validator=%d `,
					slot, f.listAssigned(duty.Proposer, slot, f.getElapsed())[0])
				if count := strings.Count(recorder.readLogs(), line); count != 1 {
					t.Errorf("Fulu epoch %d: %d lines have %s, expected 1", fuluEpoch, count, line)
				}
			}
		})
	}
}

func TestLostProposalWhoseSetIsStoredIsCountedAfterARestart(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		recorder := f.recordTelemetry()
		require.NoError(t,
			f.nodes[0].AddFault(beacontest.Fault{
				Kind: beacontest.FaultError, Endpoint: "proposer", End: f.getChain().GetSlotStart(startSlot + 3),
			}))
		var counts []string
		for _, slot := range []duty.Slot{startSlot + 8, startSlot + 10} {
			f.startScheduler()
			f.sleepUntil(slot, 0)
			counts = append(counts,
				regexp.MustCompile(`dutyd_proposals_lost_unresolved_total \d+`).FindString(recorder.readMetrics()))
			f.stopScheduler()
		}
		if counts[0] != counts[1] || strings.HasSuffix(counts[0], " 0") {
			t.Errorf("the two processes have %q, expected equal counts above 0", counts)
		}
	})
}

func TestProposalThatWasMissedBeforeARestartIsCountedAfterIt(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		recorder := f.recordTelemetry()
		f.startScheduler()
		f.sleepUntil(startSlot+2, 0)
		f.setFaults(`{"sync_error": true}`)
		f.sleepUntil(startSlot+3, 0)
		f.setFaults(`{}`)
		f.sleepUntil(startSlot+4, 0)
		f.assertMissed(duty.Proposer, startSlot+2, duty.ReasonStoreError, true)
		pattern := regexp.MustCompile(`missed\w*\{.*type="proposer".*\} 1`)
		if !pattern.MatchString(recorder.readMetrics()) {
			t.Fatalf("no metric of the first process matches %s", pattern)
		}
		f.stopScheduler()
		f.startScheduler()
		if f.sleepUntil(startSlot+6, 0); !pattern.MatchString(recorder.readMetrics()) {
			t.Errorf("no metric matches %s, expected a missed proposal", pattern)
		}
		if count := strings.Count(recorder.readLogs(), `"proposal missed"`); count != 1 {
			t.Errorf("%d lines name the proposal, expected 1", count)
		}
		f.sleepUntil(startSlot+36, 0)
		f.stopScheduler()
		f.startScheduler()
		if f.sleepUntil(startSlot+38, 0); pattern.MatchString(recorder.readMetrics()) {
			t.Errorf("a metric matches %s after a later restart, expected none", pattern)
		}
	})
}

// runRestartsAfterALostProposal fails the requests for proposers until endSlot, and restarts before and after that.
func runRestartsAfterALostProposal(t *testing.T, endSlot duty.Slot) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		recorder := f.recordTelemetry()
		require.NoError(t,
			f.nodes[0].AddFault(beacontest.Fault{
				Kind: beacontest.FaultError, Endpoint: "proposer", End: f.getChain().GetSlotStart(endSlot),
			}))
		for _, slot := range []duty.Slot{endSlot - 1, endSlot + 4, endSlot + 6} {
			f.startScheduler()
			f.sleepUntil(slot, 0)
			f.stopScheduler()
		}
		if count := strings.Count(recorder.readLogs(), fmt.Sprintf(`"proposal missed" slot=%d `, startSlot+1)); count != 1 {
			t.Errorf("%d lines name the proposal, expected 1:\n%s", count, recorder.readLogs())
		}
	})
}

func TestProposerThatIsAddedAfterAnUnresolvedSlotHasLostNothing(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		recorder, validators, proposer := f.recordTelemetry(), f.config.Validators, f.listAssigned(duty.Proposer, startSlot+1,
			f.getElapsed())[0]
		f.config.Validators = slices.DeleteFunc(slices.Clone(validators), func(v duty.Validator) bool {
			return v.Index == proposer
		})
		require.NoError(t,
			f.nodes[0].AddFault(beacontest.Fault{
				Kind: beacontest.FaultError, Endpoint: "proposer", End: f.getChain().GetSlotStart(startSlot + 3),
			}))
		for _, slot := range []duty.Slot{startSlot + 8, startSlot + 10} {
			f.startScheduler()
			f.sleepUntil(slot, 0)
			f.stopScheduler()
			f.config.Validators = validators
		}
		f.assertMissed(duty.Proposer, startSlot+1, duty.ReasonUnresolved, false)
		if logs := recorder.readLogs(); strings.Contains(logs, fmt.Sprintf(`"proposal missed" slot=%d `, startSlot+1)) {
			t.Errorf("a line names the proposal, expected none:\n%s", logs)
		}
	})
}
