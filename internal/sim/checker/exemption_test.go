package checker

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

// TestExemptionsEndWithTheirCause asserts the whole list of operator 0's exempt slots. Its clock is 500 ms behind, so
// its windows end with the slot and start at 1,000 (proposer), 1,167 (attester) and 1,833 ms (aggregator).
func TestExemptionsEndWithTheirCause(t *testing.T) {
	type causes = map[duty.Slot]cause
	const threeUpstreams = "upstreams={count: 3, per_operator: 3}"
	for _, test := range []struct {
		faults, override string
		dutyType         duty.Type
		expected         causes
	}{
		{"", "", duty.Aggregator, nil},
		{"{kind: kill, targets: [1], slot: 124}", "", duty.Attester, nil},
		{"{kind: kill, targets: [0], slot: 125, offset: 1170ms, duration: 2s}", "", duty.Aggregator, causes{125: causeDown, 126: causeStarting}},
		{"{kind: kill, targets: [0], slot: 125, offset: 1300ms, duration: 1s}", "", duty.Attester, nil},
		{"{kind: pause, targets: [0], slot: 125, duration: 3850ms}", "", duty.Attester, causes{125: causePaused}},
		{"{kind: wipe, targets: [0], slot: 125, duration: 1s}", "", duty.Attester, causes{125: causeHistoryUnknown, 126: causeHistoryUnknown, 127: causeHistoryUnknown}},
		{"{kind: reboot, targets: [0], slot: 125, duration: 1s}", "", duty.Proposer, causes{125: causeDown, 126: causeHistoryUnknown}},
		{"{kind: reboot, targets: [0], slot: 125, duration: 100ms}", "daemon.trust_store=true", duty.Attester, nil},
		{"{kind: full_disk, targets: [0], slot: 125, duration: 3500ms}", "", duty.Attester, causes{125: causeDisk}},
		{"{kind: slow_disk, targets: [0], slot: 125, latency: 300ms, duration: 2s}", "", duty.Attester, nil},
		{"{kind: slow_disk, targets: [0], slot: 125, latency: 300ms, duration: 2s}", "", duty.Aggregator, causes{125: causeDisk}},
		{"{kind: clock_step, targets: [0], slot: 125, step: 200ms, duration: 4s}", "", duty.Aggregator, nil},
		{"{kind: clock_step, targets: [0], slot: 125, offset: 1700ms, step: 400ms}", "", duty.Aggregator, nil},
		{"{kind: clock_step, targets: [0], slot: 125, offset: 1700ms, step: 400ms}", "", duty.Attester, nil},
		{"{kind: clock_step, targets: [0], slot: 125, step: 4h, duration: 2s}", "", duty.Attester, causes{125: causeClock, 126: causeClock, 127: causeClock}},
		{"{kind: reorg, slot: 125, offset: 1500ms, depth: 70}", "", duty.Aggregator, causes{125: causeReorg}},
		{"{kind: reorg, slot: 125, offset: 1500ms, depth: 70}", "", duty.SyncContribution, nil},
		{"{kind: reorg, slot: 125, offset: 1500ms, depth: 2}", "", duty.Aggregator, nil},
		{deepReorg, "upstreams={latency_p50: 150ms, latency_p99: 3s}", duty.Attester, causes{126: causeReorg}},
		{upstreamCutOff, "", duty.Attester, nil},
		{deepReorg + ", {kind: upstream_down, targets: [0], slot: 125, duration: 2s}", "", duty.Attester, causes{126: causeFetchBlocked}},
		{"{kind: upstream, mode: minority_fork, targets: [0], slot: 125, duration: 2s}", threeUpstreams, duty.Attester, nil},
		{"{kind: upstream, mode: minority_fork, targets: [0, 1], slot: 125, duration: 2s}", threeUpstreams, duty.Attester, causes{125: causeWrongMajority, 126: causeWrongMajority}},
		{"", "chain.gloas_epoch=4", duty.PayloadAttester, causes{128: causeNoWindow, 129: causeNoWindow, 130: causeNoWindow, 131: causeNoWindow}},
		{"", "chain.gloas_epoch=4; time_servers=[{}]", duty.PayloadAttester, causes{128: causeNoWindow, 129: causeNoWindow, 130: causeNoWindow, 131: causeNoWindow}},
		{"", "chain={gloas_epoch: 4, slot_duration: 12s}", duty.PayloadAttester, nil},
	} {
		t.Run(fmt.Sprint(test.dutyType, " ", test.faults, test.override), func(t *testing.T) {
			overrides := []string{"faults=[" + test.faults + "]"}
			if test.override != "" {
				overrides = append(overrides, strings.Split(test.override, "; ")...)
			}
			m, err := newModel(newSyntheticRun(t, baseScenario, overrides...).manifest)
			require.NoError(t, err)
			m.buildTimelines()
			actual := causes{}
			for slot := duty.Slot(m.scenario.FirstSlot); slot <= m.scenario.GetLastSlot(); slot++ {
				if exemptCause := m.getObligation(0, test.dutyType, slot).exemption.cause; exemptCause != "" && m.truth.IsEnabled(test.dutyType, m.truth.GetEpoch(slot)) {
					actual[slot] = exemptCause
				}
			}
			if !maps.Equal(actual, test.expected) {
				t.Errorf("exempt slots are %v, expected %v", actual, test.expected)
			}
		})
	}
}

func TestExemptDutiesAreCountedByCause(t *testing.T) {
	r := generateRun(t, "faults=[{kind: pause, targets: [0, 1], slot: 126, duration: 2s}]")
	r.removeFirings(duty.Attester, 126, 0, 1)
	r.removeFirings(duty.Proposer, 126, 0)
	result := r.checkRecords()
	requireRules(t, result)
	const attesterCount = 640 / 32
	actual := []int{
		result.DutiesWithoutQuorum, result.DutiesWithoutQuorumIncludingExempt, result.ExemptDuties[string(causePaused)],
		result.ExemptFirings[string(causePaused)], result.Faults[0].MissedFiringCount, int(*result.Faults[0].FullFiringMS),
	}
	if expected := []int{0, attesterCount, attesterCount, 2*attesterCount + 1, 2*attesterCount + 1, 1002}; !slices.Equal(actual, expected) {
		t.Errorf("figures are %v, expected %v", actual, expected)
	}
}
