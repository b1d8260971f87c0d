//go:build linux

package main

import (
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/test/require"
)

// newRunWithoutFaults returns a run of one slot, in which each of four signers receives each duty in its own event.
func newRunWithoutFaults(t *testing.T) *recordedRun {
	t.Helper()
	scenario, err := plan.Parse([]byte("slot_count: 1"))
	require.NoError(t, err)
	expanded, err := expandPlan(scenario, true)
	require.NoError(t, err)
	chain, err := beacontest.NewChain(expanded.NewChainConfig(time.Unix(1e9, 0)))
	require.NoError(t, err)
	var events []history.Event
	slot := duty.Slot(scenario.FirstSlot)
	for dutyType := range duty.TypeCount {
		epoch, dueTime := chain.GetEpoch(slot), chain.GetDueTime(dutyType, slot)
		if !chain.IsEnabled(dutyType, epoch) {
			continue
		}
		root := chain.GetCanonicalRoot(dutyType, epoch, dueTime)
		duties := chain.GetDuties(dutyType, epoch, root)
		for validator := range duties.GetValidators(slot) {
			events = append(events, history.Event{ReceivedAt: dueTime,
				ID: duty.EventID{Slot: slot, Incarnation: uint64(len(events))},
				Outcome: history.Outcome{
					Slot: slot, Type: dutyType, Status: duty.Fired, DependentRoot: root, Validators: []duty.ValidatorIndex{validator},
					Digest: history.ComputeDigest(duties.GetDefinition(slot, validator)),
				}})
		}
	}
	run := &recordedRun{nodes: expanded, servers: expanded.Gateways, chain: chain}
	for range plan.SeatCount {
		run.signerEvents = append(run.signerEvents, slices.Clone(events))
	}
	return run
}

func TestOutcomesCountEachFault(t *testing.T) {
	type counts struct{ repeated, wrong, outsideSlot, lost, noQuorum int }
	for name, test := range map[string]struct {
		alterEvents func(signers [][]history.Event)
		expected    counts
	}{
		"no fault":      {func([][]history.Event) {}, counts{}},
		"a repeated ID": {func(s [][]history.Event) { s[0] = append(s[0], s[0][0]) }, counts{}},
		"a second ID": {
			func(s [][]history.Event) { s[0] = append(s[0], s[0][0]); s[0][0].ID.Sequence++ }, counts{repeated: 1},
		},
		"a wrong digest": {func(s [][]history.Event) { s[1][0].Digest++ }, counts{wrong: 1}},
		"a late receipt": {
			func(s [][]history.Event) { s[2][0].ReceivedAt += time.Minute }, counts{outsideSlot: 1, lost: 1},
		},
		"an early receipt": {
			func(s [][]history.Event) { s[2][0].ReceivedAt -= time.Minute }, counts{outsideSlot: 1, lost: 1},
		},
		"two signers' miss": {
			func(s [][]history.Event) { s[0], s[3][0].Status = s[0][1:], duty.Missed }, counts{lost: 2, noQuorum: 1},
		},
	} {
		t.Run(name, func(t *testing.T) {
			run := newRunWithoutFaults(t)
			test.alterEvents(run.signerEvents)
			result, slot := computeOutcomes(run), duty.Slot(run.nodes.Scenario.FirstSlot)
			actual := counts{
				result.repeatCount, result.wrongDefinitionCount, result.outsideSlotCount, result.lostCounts[slot],
				result.noQuorumCounts[slot],
			}
			if actual != test.expected || result.dutyCount == 0 {
				t.Errorf("counts are %+v of %d duties, expected %+v", actual, result.dutyCount, test.expected)
			}
		})
	}
}
