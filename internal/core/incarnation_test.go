package core

import (
	"testing"
	"time"
)

func TestIncarnationIncreasesAcrossALostDiskAndABackwardStep(t *testing.T) {
	const maxStep = 990 * time.Millisecond
	for _, firstHistoryLoss := range []string{"", "wiped"} {
		f := newFixture(t, 1, 0)
		config := f.machine.config
		config.Registry = f.machine.validators.registry
		startProcess := func(historyLoss string) uint64 {
			config.Firing.HistoryLoss = historyLoss
			f.machine, f.incarnation = New(config), 0
			f.sendInput(Wakeup{})
			for startedAt := f.sample.Monotonic; f.incarnation == 0; {
				if delay := f.sample.Monotonic - startedAt; delay >= 2*config.MaxDrift || historyLoss == "" {
					t.Fatalf("history loss %q: no slot is open %s after the start", historyLoss, delay)
				}
				f.advanceTo(testSlot, f.sample.Wall.Sub(f.spec.SlotStart(testSlot))+time.Millisecond)
			}
			return f.incarnation
		}
		first := startProcess(firstHistoryLoss)
		f.sample.Wall = f.sample.Wall.Add(-maxStep)
		if second := startProcess("wiped"); second <= first {
			t.Errorf("history loss %q: incarnation %d follows %d, expected a higher one", firstHistoryLoss, second, first)
		}
	}
}
