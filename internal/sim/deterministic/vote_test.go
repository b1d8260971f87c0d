package deterministic

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/checker"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
)

var (
	voteSeedCount   = flag.Uint64("vote-seed-count", 16, "number of seeds for each property of the vote")
	printsVotePlans = flag.Bool("print-vote-plans", false,
		"print each plan that breaks a property of the vote or does not converge")
)

// newVoteScenario returns a drawn scenario with a known chain, upstreamCount upstreams in one order, and only the
// chain's faults. It also returns the drawn faults of upstreams, without their targets.
func newVoteScenario(
	t *testing.T, seed uint64, upstreamCount int,
) (scenario *plan.Scenario, upstreamFaults []plan.FaultConfig) {
	t.Helper()
	scenario, err := plan.GeneratePrimaryScenario(seed/2*8+uint64(upstreamCount-1)*2+seed%2, 150)
	require.NoError(t, err)
	scenario.Daemon.KnowsNetwork, scenario.Upstreams.SameOrder, scenario.TimeServers = true, true, nil
	scenario.Faults = slices.DeleteFunc(scenario.Faults, func(fault plan.FaultConfig) bool {
		if fault.Kind.GetTargetClass() == plan.TargetUpstream {
			upstreamFaults = append(upstreamFaults, fault)
		}
		return fault.Kind.GetTargetClass() != plan.TargetChain
	})
	return scenario, upstreamFaults
}

func addFaults(scenario *plan.Scenario, upstream int, faults ...plan.FaultConfig) {
	for _, fault := range faults {
		fault.Targets = []int{upstream}
		scenario.Faults = append(scenario.Faults, fault)
	}
}

func newUpstreamFault(mode beacontest.FaultKind, delay time.Duration) plan.FaultConfig {
	return plan.FaultConfig{Kind: plan.FaultUpstream, Parameters: plan.Parameters{Mode: mode, Delay: delay}}
}

// retainUpstreams returns a copy of scenario, which must have no fault of an upstream, with only the given upstreams.
func retainUpstreams(scenario *plan.Scenario, nodes ...beacontest.NodeConfig) *plan.Scenario {
	reference := *scenario
	reference.Faults, reference.Upstreams.Nodes = slices.Clone(scenario.Faults), nodes
	reference.Upstreams.Count, reference.Upstreams.PerOperator = len(nodes), len(nodes)
	return &reference
}

// compareFirings returns an error unless scenario fires all that is required in reference, and breaks no promise. So
// it has no stale answer, and the checker's model of the vote cannot exempt a loss. Only the slots from firstSlot on
// are compared, and the attestations of the epochs that start then or later.
func compareFirings(t *testing.T, reference, scenario *plan.Scenario, firstSlot duty.Slot) error {
	missing := map[checker.Firing]bool{}
	_, err := Run(reference, Options{Checker: []checker.Option{checker.WithFiringObserver(func(firing checker.Firing) {
		epochStart := firing.Slot - firing.Slot%duty.Slot(scenario.Chain.SlotsPerEpoch)
		if firing.IsRequired && firing.Slot >= firstSlot && (firing.Type != duty.Attester || epochStart >= firstSlot) {
			missing[checker.Firing{
				Operator: firing.Operator, Type: firing.Type, Slot: firing.Slot, Validator: firing.Validator,
			}] = true
		}
	})}})
	require.NoError(t, err)
	requiredCount, s := len(missing), startSimulation(t, scenario)
	result, err := s.runAndCheck()
	for event := range s.listFirings {
		for _, validator := range event.Validators {
			delete(missing, checker.Firing{Operator: event.Subscriber, Type: event.Type, Slot: event.Slot, Validator: validator})
		}
	}
	if requiredCount == 0 {
		return fmt.Errorf("%s: the reference requires no firing from slot %d on", scenario.Name, firstSlot)
	} else if len(missing) > 0 {
		lost := slices.SortedFunc(maps.Keys(missing), func(a, b checker.Firing) int {
			return cmp.Or(cmp.Compare(a.Slot, b.Slot), cmp.Compare(a.Operator, b.Operator), cmp.Compare(a.Type, b.Type))
		})
		return fmt.Errorf("%s: %d of %d required firings are lost in slots %d to %d, first operator %d's %s duty",
			scenario.Name,
			len(lost), requiredCount, lost[0].Slot, lost[len(lost)-1].Slot, lost[0].Operator, lost[0].Type)
	}
	return checkOutcome(&Outcome{scenario, result, err})
}

func requireEqualFirings(t *testing.T, reference, scenario *plan.Scenario, firstSlot duty.Slot) {
	err := compareFirings(t, reference, scenario, firstSlot)
	if err != nil && *printsVotePlans {
		document, _ := scenario.Marshal()
		t.Logf("the plan is:\n%s", document)
	}
	require.NoError(t, err)
}

// listFirings yields the fired events of the primary subscribers, whose indices are those of their operators.
func (s *simulation) listFirings(yield func(*history.Event) bool) {
	_ = s.history.ReadRecords(func(record history.Record) error { // The only error is the one below.
		event, isEvent := record.(*history.Event)
		if isEvent && event.Status == duty.Fired && event.Subscriber < len(s.operators) && !yield(event) {
			return io.EOF
		}
		return nil
	})
}

// checkVoteProperty runs one subtest per seed. knownBugs names the open bug of each seed that loses firings.
func checkVoteProperty(
	t *testing.T,
	knownBugs map[uint64]string,
	buildScenarios func(t *testing.T, seed uint64) (reference, scenario *plan.Scenario),
) {
	t.Parallel()
	for seed := range *voteSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if bugName, isKnown := knownBugs[seed]; isKnown {
				knownbug.ExpectFailure(t, bugName, "required firings are lost")
			}
			reference, scenario := buildScenarios(t, seed)
			requireEqualFirings(t, reference, scenario, 0)
		})
	}
}

func TestSecondUpstreamCostsNothingBesideAHealthyFirst(t *testing.T) {
	checkVoteProperty(t, map[uint64]string{6: "fork-beside-empty-slots"},
		func(t *testing.T, seed uint64) (reference, scenario *plan.Scenario) {
			scenario, faults := newVoteScenario(t, seed, 2)
			reference = retainUpstreams(scenario, scenario.Upstreams.Nodes[0])
			addFaults(scenario, 1, faults...)
			return reference, scenario
		})
}

// In the references below, a latency fault of 1 ms selects the settling time that applies while an upstream has a
// fault.

func TestOneHealthyUpstreamIsEnough(t *testing.T) {
	checkVoteProperty(t, map[uint64]string{6: "late-import-of-a-last-block"},
		func(t *testing.T, seed uint64) (reference, scenario *plan.Scenario) {
			random := rand.New(rand.NewPCG(seed, 0))
			scenario, _ = newVoteScenario(t, seed, 2+random.IntN(3))
			scenario.FirstSlot = max(scenario.FirstSlot, 32)
			healthy := random.IntN(scenario.Upstreams.Count)
			reference = retainUpstreams(scenario, scenario.Upstreams.Nodes[healthy])
			addFaults(reference, 0, newUpstreamFault(beacontest.FaultSlow, time.Millisecond))
			faults := []plan.FaultConfig{
				newUpstreamFault(beacontest.FaultCutOff, 0), newUpstreamFault(beacontest.FaultHang, 0),
				newUpstreamFault(beacontest.FaultOptimisticFork, 0),
				newUpstreamFault(beacontest.FaultOtherChain, 0),
				newUpstreamFault(beacontest.FaultLagging, 16*scenario.Chain.SlotDuration),
			}
			for upstream := range scenario.Upstreams.Count {
				if upstream != healthy {
					addFaults(scenario, upstream, faults[random.IntN(len(faults))])
				}
			}
			return reference, scenario
		})
}

func TestHealthyMajorityOverridesAnyMinority(t *testing.T) {
	checkVoteProperty(t, nil, func(t *testing.T, seed uint64) (reference, scenario *plan.Scenario) {
		random := rand.New(rand.NewPCG(seed, 0))
		scenario, faults := newVoteScenario(t, seed, 3+random.IntN(2))
		faulty := random.IntN(scenario.Upstreams.Count)
		reference = retainUpstreams(scenario, slices.Delete(slices.Clone(scenario.Upstreams.Nodes), faulty, faulty+1)...)
		addFaults(reference, 0, newUpstreamFault(beacontest.FaultSlow, time.Millisecond))
		addFaults(scenario, faulty, faults...)
		return reference, scenario
	})
}
