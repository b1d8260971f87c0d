package deterministic

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/store"
	"bifrost.internal/dutyd/test/require"
)

// These tests have expectations that go beyond the checker, which, for example, allows unresolved answers after any
// fault.

func loadPlan(t *testing.T, name string, overrides ...string) *plan.Scenario {
	t.Helper()
	scenario, err := plan.Load("testdata/"+name+".yaml", overrides...)
	require.NoError(t, err)
	return scenario
}

// checkAnswers queries each operator for the attesters of the slot in progress throughout the checked slots.
func (s *simulation) checkAnswers(t *testing.T, isExpected func(duty.SetResult) bool) error {
	t.Helper()
	scenario := s.plan.Scenario
	for at := scenario.GetStartTime(); at < scenario.GetEndTime(); at += samplingInterval {
		require.NoError(t, s.runUntil(at))
		for _, o := range s.operators {
			if o.process == nil {
				continue
			}
			if result := o.process.actor.QueryDuties(duty.Attester, s.chain.GetSlot(at), ""); !isExpected(result) {
				return fmt.Errorf("operator %d answers %s/%s in slot %s", o.index, result.Status, result.Reason, s.formatTime(at))
			}
		}
	}
	return nil
}

func TestQueriesStayResolved(t *testing.T) {
	for _, name := range []string{
		"brief_flags_after_each_block", "frozen_upstream_catches_up_silently", "rejecting_upstream_imports_first",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.NoError(t, startSimulation(t, loadPlan(t, name)).checkAnswers(t, func(result duty.SetResult) bool {
				return result.Status != duty.Unresolved
			}))
		})
	}
}

func TestEpochIsNotPrunedBeforeItsEnd(t *testing.T) {
	for _, mode := range []beacontest.FaultKind{beacontest.FaultStreamStalled, beacontest.FaultCutOff} {
		t.Run(string(mode), func(t *testing.T) {
			t.Parallel()
			scenario := loadPlan(t, "silent_reorg_before_an_epoch_ends")
			scenario.Faults[0].Mode = mode
			require.NoError(t, startSimulation(t, scenario).checkAnswers(t, func(result duty.SetResult) bool {
				return result.Reason != duty.ReasonPruned
			}))
		})
	}
}

func TestStatusNamesResponsesWhoseRootContradictsTheEvents(t *testing.T) {
	s := startSimulation(t,
		loadPlan(t, "only_upstream_restarts_behind",
			"faults=[{kind: upstream, mode: wrong_dependent_root, targets: [0], slot: 0}]"))
	require.NoError(t, s.runUntil(s.plan.Scenario.GetStartTime()+20*time.Second))
	status, err := json.Marshal(s.operators[0].process.actor.GetStatus().Upstreams[0])
	if err == nil && !strings.Contains(string(status), "name dependent root") {
		err = fmt.Errorf("the upstream's status is %s, expected it to name the dependent root of a response", status)
	}
	require.NoError(t, err)
}

func TestPowerLossLeavesAtMostTheLastCommitUnconfirmed(t *testing.T) {
	scenario := loadPlan(t, "two_reboots_in_one_epoch")
	s := startSimulation(t, scenario)
	require.NoError(t, s.runUntil(scenario.GetEndTime()))
	var errs []error
	for _, o := range s.operators {
		slots := map[duty.Slot]bool{}
		for event, err := range store.ReadRecordsFrom(o.host.fileSystem, dataDirectory, store.Filter{}) {
			if require.NoError(t, err); event.Status == duty.Unconfirmed {
				slots[event.Slot] = true
			}
		}
		if len(slots) > 1 {
			errs = append(errs,
				fmt.Errorf("operator %d has unconfirmed records in %d slots, expected at most one", o.index, len(slots)))
		}
	}
	require.NoError(t, errors.Join(errs...))
}
