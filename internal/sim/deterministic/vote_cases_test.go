package deterministic

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/checker"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
)

// voteCase is a situation that the vote can resolve faster than the checker demands after a fault.
type voteCase struct {
	name          string
	upstreamCount int
	// tolerance is how long after a reorg duties may be lost or wrong and answers may be stale, in slots.
	tolerance float64
	faults    []string
}

const deepReorg = "kind: reorg, slot: 140, offset: 1500ms, depth: 70"

func formatFault(mode, targets string, slot int, parameters ...string) string {
	return fmt.Sprintf("kind: upstream, mode: %s, targets: [%s], slot: %d, %s",
		mode, targets, slot, strings.Join(parameters, ", "))
}

func listVoteCases(slotDuration time.Duration) []voteCase {
	return []voteCase{
		{"endpoints_lag_the_stream", 1, 0.05, []string{formatFault("old_branch", "0", 120, "delay: 300ms"), deepReorg}},
		{"only_the_second_announces_a_reorg", 2, 0.05, []string{formatFault("stream_stalled", "0", 138), deepReorg}},
		{
			"first_imports_a_reorg_late", 2, 0.05,
			[]string{formatFault("lagging", "0", 120, "delay: 400ms"), "kind: reorg, slot: 140, offset: 100ms, depth: 70"},
		},
		{"first_is_frozen_before_a_reorg", 2, 6, []string{formatFault("frozen", "0", 138), deepReorg}},
		{
			"stream_is_buffered", 1, 3, []string{
				formatFault("stream_buffered", "0", 120), deepReorg, "kind: reorg, slot: 147, depth: 70",
				"kind: reorg, slot: 158, depth: 70",
			},
		},
		{"balancer_has_a_frozen_backend", 1, 0, []string{formatFault("frozen", "0", 120, "backend: 2")}},
		{"balancer_streams_from_a_frozen_backend", 1, 0, []string{formatFault("frozen", "0", 120, "backend: 1")}},
		{
			"balancer_has_a_frozen_backend_while_an_epoch_starts_empty", 1, 0, []string{
				formatFault("frozen", "0", 150, "backend: 2"),
				"kind: sparse_blocks, slot: 160, duration: " + (6 * slotDuration).String(),
			},
		},
		{"first_of_three_follows_a_fork", 3, 0, []string{formatFault("minority_fork", "0", 130)}},
		{"majority_follows_an_optimistic_fork", 3, 0, []string{formatFault("optimistic_fork", "0, 1", 130)}},
		{"first_lags_by_an_epoch_and_a_half", 2, 0, []string{formatFault("frozen", "0", 80)}},
		{"reorg_happens_during_a_restart", 1, 0.05, []string{
			fmt.Sprintf("kind: kill, targets: [0, 2], slot: 139, offset: %s, duration: 1200ms",
				slotDuration-100*time.Millisecond),
			"kind: reorg, slot: 139, offset: " + (slotDuration - 50*time.Millisecond).String() + ", depth: 70",
		}},
		{"second_is_on_a_fork_after_an_outage", 2, 0, []string{
			formatFault("minority_fork", "1", 125), formatFault("hang", "0", 135, "duration: 37s"),
			formatFault("hang", "1", 135, "duration: 36s"),
		}},
	}
}

func TestVoteFollowsTheCanonicalRoot(t *testing.T) {
	// Before Fulu, an epoch's proposals depend on a root that is provisional until its first block.
	for _, chain := range []struct {
		slotDuration time.Duration
		fuluEpoch    int
	}{{2 * time.Second, 0}, {2 * time.Second, 100}, {12 * time.Second, 0}, {12 * time.Second, 100}} {
		slotDuration, fuluEpoch := chain.slotDuration, chain.fuluEpoch
		for _, test := range listVoteCases(slotDuration) {
			t.Run(fmt.Sprint(test.name, "/", slotDuration, "/fulu_epoch_", fuluEpoch), func(t *testing.T) {
				t.Parallel()
				// The proposals are fetched inside the first one's window, which a 2 s slot leaves too short for
				// retries.
				if strings.HasPrefix(test.name, "balancer_") && slotDuration == 2*time.Second && fuluEpoch > 0 {
					// The backends are drawn, so any change of the requests decides anew. No other failure matches.
					knownbug.ExpectIntermittentFailure(t, "first-proposal-before-fulu",
						`\.go:\d+: \{Operator:\d Type:proposer Slot:(128|160) .* is lost\nFAIL`)
				}
				scenario := parseScenario(
					t,
					`{slot_count: 56, chain: {slot_duration: %s, sync_committee_size: 1, fulu_epoch: %d}, topology: {validator_count: 32, cluster_count: 1}, queries: {rate: 0},
					upstreams: {count: %d, per_operator: %[3]d, same_order: true, latency_p50: 5ms, latency_p99: 30ms}, faults: [{%s}]}`,
					slotDuration,
					fuluEpoch,
					test.upstreamCount,
					strings.Join(test.faults, "}, {"),
				)
				isTolerated := func(start, end time.Duration) bool {
					return slices.ContainsFunc(scenario.Faults, func(fault plan.FaultConfig) bool {
						reorgTime := scenario.GetSlotStart(duty.Slot(fault.Slot)) + fault.Offset
						return fault.Kind == plan.FaultReorg && reorgTime <= end &&
							start < reorgTime+time.Duration(test.tolerance*float64(slotDuration))
					})
				}
				var lossError error
				runError := runChecked(scenario, checker.WithFiringObserver(func(firing checker.Firing) {
					// A reorg can move an attestation that has fired. The aggregation stands for its set.
					start, end := scenario.GetSlotStart(firing.Slot), scenario.GetSlotStart(firing.Slot+1)
					isLost := !firing.IsFired && firing.Type != duty.Attester
					if isLost && lossError == nil && !isTolerated(start, end) && !precedesFirstAnswer(scenario, end) {
						lossError = fmt.Errorf("%+v is lost", firing)
					}
				}))
				s := startSimulation(t, scenario)
				staleError := s.checkAnswers(t, func(result duty.SetResult) bool {
					canonicalRoot := s.chain.GetCanonicalRoot(duty.Attester, s.chain.GetEpoch(s.chain.GetSlot(s.now)), s.now)
					return result.Status == duty.Unresolved || result.DependentRoot == canonicalRoot || isTolerated(s.now, s.now)
				})
				require.NoError(t, errors.Join(runError, lossError, staleError, s.checkFiredRoots(isTolerated)))
			})
		}
	}
}

// precedesFirstAnswer reports whether deadline lies between the end of the second upstream's outage and the 3 s in which
// the first must answer after its own. A dissent of the second then gives the input of a reorg during the outage.
func precedesFirstAnswer(scenario *plan.Scenario, deadline time.Duration) bool {
	var outageEnds [2]time.Duration
	for _, fault := range scenario.Faults {
		if fault.Mode == beacontest.FaultHang {
			outageEnds[fault.Targets[0]] = scenario.GetSlotStart(duty.Slot(fault.Slot)) + fault.Duration
		}
	}
	return outageEnds[1] < deadline && deadline < outageEnds[0]+3*time.Second
}

// checkFiredRoots returns an error if a subscriber has received a firing under a root that was not canonical then.
func (s *simulation) checkFiredRoots(isTolerated func(start, end time.Duration) bool) error {
	for event := range s.listFirings {
		canonicalRoot := s.chain.GetCanonicalRoot(event.Type, s.chain.GetEpoch(event.Slot), event.ReceivedAt)
		if !event.DependentRoot.IsZero() && event.DependentRoot != canonicalRoot &&
			!isTolerated(event.ReceivedAt, event.ReceivedAt) {
			return fmt.Errorf("operator %d fired a %s duty under root %s in slot %s",
				event.Subscriber, event.Type, s.formatRoot(event.DependentRoot), s.formatTime(event.ReceivedAt))
		}
	}
	return nil
}
