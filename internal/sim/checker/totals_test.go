package checker

import (
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/report"
)

// In each case a wrong clock or an unreachable upstream exempts the event from its rule.
func TestTotalsHaveNoExemption(t *testing.T) {
	// keepOneFiring leaves operator 0 only its proposal of slot 126.
	keepOneFiring := func(r *syntheticRun) {
		isOther := func(outcome history.Outcome) bool { return outcome.Type != duty.Proposer || outcome.Slot != 126 }
		removeRecords(r, func(e *history.Event) bool { return e.Subscriber == 0 && isOther(e.Outcome) })
		removeRecords(r, func(s *history.Stored) bool { return s.Operator == 0 && isOther(s.Outcome) })
	}
	const clockStep = "{kind: clock_step, targets: [0], slot: 120, step: "
	for name, test := range map[string]struct {
		faults   string
		modify   func(*syntheticRun)
		expected report.Totals
	}{
		"early firing": {clockStep + "4s}", keepOneFiring, report.Totals{EarlyFiringCount: 1}},
		"late firing":  {clockStep + "-4s}", keepOneFiring, report.Totals{LateFiringCount: 1}},
		"stale answer": {deepReorg + "," + upstreamCutOff, func(r *syntheticRun) {
			r.addQuery(r.getTime(126, 10), r.getTime(125, 0))
		}, report.Totals{StaleAnswerCount: 1}},
		"firing under another root": {deepReorg + "," + upstreamCutOff, func(r *syntheticRun) {
			r.addFiring(duty.Proposer, 126, r.getRoot(duty.Proposer, 126, r.getTime(125, 0)))
		}, report.Totals{OtherRootFiringCount: 1}},
	} {
		r := generateRun(t, "faults=["+test.faults+"]")
		test.modify(r)
		result := r.checkInMemory()
		test.expected.CanonicalFiringCount = result.FiringCount
		if result.Totals != test.expected {
			t.Errorf("%s: the totals are %+v, expected %+v", name, result.Totals, test.expected)
		}
	}
}
