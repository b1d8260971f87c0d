package clock_test

import (
	"testing"
	"time"
)

func TestClockThatEarlyHeadsHaveStoppedStaysStoppedWithoutUpstreams(t *testing.T) {
	const wallError = -time.Minute
	for name, loseHeads := range map[string]func(*fixture){
		"an outage": func(f *fixture) { f.MarkUpstreamFailed(0) },
		"a reload":  func(f *fixture) { f.ResetUpstreams(1) },
		"a restart": func(f *fixture) { f.restart(f.reading.Record, startSlot-10, time.Time{}) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, mainnetSlot, 1, wallError)
			f.restart(f.reading.Record, startSlot-10, time.Time{})
			f.probe(0, 0, 0)
			f.assertState("provisional", false)
			loseHeads(f)
			f.run(2*time.Minute, f.assertExcludesNoTrueTime)
			f.stepWall(-wallError)
			f.run(voteDuration)
			f.probe(0, 0, 0)
			f.assertContainsTrueTime()
		})
	}
}
