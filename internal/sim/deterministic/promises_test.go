package deterministic_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/beaconnode"
	"bifrost.internal/dutyd/internal/sim/chain"
	"bifrost.internal/dutyd/internal/sim/deterministic"
)

var (
	slotDurations = []time.Duration{2 * time.Second, 12 * time.Second}
	clockOffsets  = []time.Duration{-deterministic.MaxDrift, 0, deterministic.MaxDrift}
)

// getTime returns the true time of a fractional slot. NewScenario starts at slot 1000, and epoch 32 at slot 1024.
func getTime(s *deterministic.Scenario, slot float64) time.Time {
	return s.Chain.GenesisTime.Add(time.Duration(slot * float64(s.Chain.SlotDuration)))
}

// newDriftScenario returns a scenario without faults whose operators' clocks reach both ends of the drift bound.
func newDriftScenario(slotDuration time.Duration, slotCount int) *deterministic.Scenario {
	s := deterministic.NewScenario(1, slotDuration, slotCount)
	for index := range s.Operators {
		s.Operators[index].ClockOffset = clockOffsets[index%len(clockOffsets)]
	}
	return s
}

func runScenario(t *testing.T, s *deterministic.Scenario) deterministic.Counts {
	t.Helper()
	counts, err := deterministic.Run(s, nil)
	if err != nil {
		t.Fatalf("%v\n%s", err, s)
	}
	return counts
}

// assertAllDutiesFire also requires the duties that the oracle exempts.
func assertAllDutiesFire(t *testing.T, s *deterministic.Scenario) deterministic.Counts {
	t.Helper()
	counts := runScenario(t, s)
	if counts[deterministic.CountExemptMissedDuties] != 0 || counts[deterministic.CountRequiredDuties] < s.SlotCount {
		t.Fatalf("duties were missed, or too few were required:\n%s%s", counts, s)
	}
	return counts
}

func TestThreeOperatorsFireEveryDutyAtEveryClockCombination(t *testing.T) {
	for _, slotDuration := range slotDurations {
		for combination := range 27 {
			offsets := [...]time.Duration{clockOffsets[combination%3], clockOffsets[combination/3%3], clockOffsets[combination/9]}
			t.Run(fmt.Sprint(slotDuration, offsets), func(t *testing.T) {
				t.Parallel()
				s := deterministic.NewScenario(uint64(combination), slotDuration, 64)
				s.Chain.GloasEpoch = 32
				s.Faults = []deterministic.Fault{{Kind: deterministic.FaultKill, Operator: 3, Start: s.Start, Duration: time.Hour}}
				for index, offset := range offsets {
					s.Operators[index].ClockOffset = offset
				}
				counts := assertAllDutiesFire(t, s)
				for dutyType := range duty.TypeCount {
					// At 2 s slots a payload attestation is due 500 ms before the slot's end, so it has no window.
					isEnabled := dutyType != duty.PayloadAttester || slotDuration > 2*time.Second
					if firedCount := counts[deterministic.CountFiredDuties+deterministic.Counter(dutyType)]; firedCount > 0 != isEnabled {
						t.Errorf("%d %s duties fired, with the type enabled: %t", firedCount, dutyType, isEnabled)
					}
				}
			})
		}
	}
}

func TestResolvedDutiesFireWhileAllUpstreamsAreCutOffForAnEpoch(t *testing.T) {
	for _, slotDuration := range slotDurations {
		for _, kind := range []beaconnode.FaultKind{beaconnode.FaultCutOff, beaconnode.FaultHang} {
			s := newDriftScenario(slotDuration, 128)
			outage := []beaconnode.Fault{{Kind: kind, Start: getTime(s, 1020), End: getTime(s, 1052)}}
			s.Upstreams = []deterministic.Upstream{{Faults: outage}, {Faults: outage}, {Faults: outage}}
			counts := assertAllDutiesFire(t, s)
			if counts[deterministic.CountUnverifiedFirings] < 4*28 || counts[deterministic.CountOutageQueries] < 4*20 || counts[deterministic.CountRequiredQueries] == 0 {
				t.Errorf("%s at %s slots: the outage or the recovery was not observed:\n%s", kind, slotDuration, counts)
			}
		}
	}
}

// The oracle also checks that each reading contains true time, and that no proposal is saved before its slot.
func TestTimeSourceFaultsCostNoDuty(t *testing.T) {
	const day = 24 * time.Hour
	for name, test := range map[string]struct {
		sourceErrors []time.Duration
		faultSlots   float64
	}{
		"all right":             {nil, 300},
		"minority 400 ms wrong": {[]time.Duration{400 * time.Millisecond}, 300},
		"minority 24 h wrong":   {[]time.Duration{day}, 300},
		"all 24 h wrong":        {[]time.Duration{day, day, day, day}, 300},
		"all lost":              {[]time.Duration{0, 0, 0, 0}, 330},
		"flapping":              {[]time.Duration{day, -day, 0}, 35},
	} {
		for _, slotDuration := range slotDurations {
			t.Run(fmt.Sprint(name, " ", slotDuration), func(t *testing.T) {
				t.Parallel()
				s := newDriftScenario(slotDuration, 360)
				// Polls fall just before the aggregation of a 2 s slot, where a sudden widening would skip its window.
				s.Chain.GloasEpoch, s.Start = duty.FarFutureEpoch, s.Start.Add(1200*time.Millisecond)
				s.Operators[1].ClockRatePPM = 100
				s.TimeSources = make([]deterministic.TimeSource, 4)
				for index, sourceError := range test.sourceErrors {
					for slot := 1010.0; slot < 1360; slot += 2 * test.faultSlots {
						fault := deterministic.TimeSourceFault{Start: getTime(s, slot), End: getTime(s, slot+test.faultSlots), Error: sourceError}
						s.TimeSources[index].Faults = append(s.TimeSources[index].Faults, fault)
					}
				}
				assertAllDutiesFire(t, s)
			})
		}
	}
}

func TestStopDuringEachWriteFiresNothingTwice(t *testing.T) {
	s := newDriftScenario(2*time.Second, 200)
	s.Operators[0].TrustStore = true
	for index := range 360 {
		s.Faults = append(s.Faults, deterministic.Fault{
			Kind:     [...]deterministic.FaultKind{deterministic.FaultKill, deterministic.FaultCancel, deterministic.FaultKill, deterministic.FaultKill, deterministic.FaultPowerLoss}[index%5],
			Duration: [...]time.Duration{time.Millisecond, 50 * time.Millisecond, 2 * time.Second}[index%3],
			Operator: index % deterministic.OperatorCount, Start: getTime(s, 1005+0.53*float64(index)), Trigger: deterministic.TriggerCommit,
		})
	}
	assertPathsReached(t, runScenario(t, s), deterministic.CountRecoveredRecords, deterministic.CountUnconfirmedRecords,
		deterministic.CountVoidRecords, deterministic.CountFencedDuties)
}

func TestReorgDuringAPauseGivesNoStaleAnswer(t *testing.T) {
	s := newDriftScenario(2*time.Second, 60)
	s.Chain.Reorgs = []chain.Reorg{{Time: getTime(s, 1008.5), Depth: 70}, {Time: getTime(s, 1036), Depth: 70}, {Time: getTime(s, 1044), Depth: 70}}
	for index, kind := range []deterministic.FaultKind{deterministic.FaultPause, deterministic.FaultSuspend} {
		s.Faults = append(s.Faults, deterministic.Fault{Kind: kind, Operator: index, Start: getTime(s, 1008), Duration: 8 * time.Second})
	}
	assertPathsReached(t, runScenario(t, s), deterministic.CountExpiredLeases, deterministic.CountMovedAttestations)
}

func assertPathsReached(t *testing.T, counts deterministic.Counts, counters ...deterministic.Counter) {
	t.Helper()
	for _, counter := range counters {
		if counts[counter] == 0 {
			t.Errorf("the path %q was not reached", counter)
		}
	}
}

// Each scenario breaks an assumption of the promises, so the oracle must report it.
func TestOracleReportsBrokenAssumptions(t *testing.T) {
	for expectedRule, modify := range map[string]func(*deterministic.Scenario){
		"P2 clock interval": func(s *deterministic.Scenario) { s.Operators[0].ClockOffset = 600 * time.Millisecond },
		"P2 fired twice": func(s *deterministic.Scenario) {
			s.Operators[0].TrustStore = true
			// A rebooted node fires nothing until the next slot, so only an attestation that moves can fire again.
			s.Chain.Reorgs = []chain.Reorg{{Time: getTime(s, 1005.65), Depth: 70}}
			s.Faults = []deterministic.Fault{
				{Kind: deterministic.FaultRestore, Start: getTime(s, 1001), Duration: 55500 * time.Millisecond},
				{Kind: deterministic.FaultPowerLoss, Start: getTime(s, 1005.6), Duration: time.Second},
			}
		},
	} {
		s := deterministic.NewScenario(1, 12*time.Second, 24)
		modify(s)
		_, err := deterministic.Run(s, nil)
		if violation, ok := errors.AsType[*deterministic.Violation](err); !ok || violation.Rule != expectedRule {
			t.Errorf("error %v, expected a violation of %q", err, expectedRule)
		}
	}
}

func TestEqualSeedsGiveEqualTraces(t *testing.T) {
	for seed := range uint64(4) {
		var traces [2]strings.Builder
		for index := range traces {
			if _, err := deterministic.Run(deterministic.GenerateScenario(seed, 100), &traces[index]); err != nil {
				t.Fatal(err)
			}
		}
		if traces[0].Len() == 0 || traces[0].String() != traces[1].String() {
			t.Errorf("seed %d: traces of %d and %d bytes are empty or differ", seed, traces[0].Len(), traces[1].Len())
		}
	}
}
