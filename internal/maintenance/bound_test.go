// The race detector makes these tests take minutes, and the other tests run the same goroutines.
//go:build !race

package maintenance

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

var seedCount = flag.Uint64("seed-count", 48, "number of random downtimes in each test of the bound")

// downtime is one random case.
type downtime struct {
	Options
	random *rand.Rand
	// clockErrors are those before and after the stop.
	clockErrors [2]time.Duration
	commitLead  time.Duration
	latency     time.Duration
	// chainKind is "fulu", "gloas", "electra" or "unjustified".
	chainKind string
}

func chooseWindow[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func newDowntime(seed uint64) *downtime {
	random := rand.New(rand.NewPCG(seed, 1))
	d := &downtime{random: random, commitLead: chooseWindow(random, 0, 0, second, 10*second)}
	d.latency = chooseWindow(random, 50*time.Millisecond, 400*time.Millisecond, second)
	d.IsRestartOnly = random.IntN(2) == 0
	limit := chooseWindow(random, second, 5*second, 30*second, 120*second, 420*second)
	d.Duration = time.Duration(1+random.Int64N(limit.Milliseconds())) * time.Millisecond
	if random.IntN(2) == 0 { // The start is then just before a slot's, where each margin of the prediction decides.
		d.Duration = d.Duration.Truncate(slotDuration) + time.Duration(500+random.IntN(1500))*time.Millisecond
	}
	d.chainKind = chooseWindow(random, "fulu", "fulu", "gloas", "electra", "unjustified")
	for index := range d.clockErrors {
		d.clockErrors[index] = chooseWindow(random, -490*time.Millisecond, 0, 490*time.Millisecond)
	}
	if d.IsRestartOnly {
		d.clockErrors[1] = d.clockErrors[0]
	}
	return d
}

func (d *downtime) configureChain(config *beacontest.Config) {
	config.LatencyP50 = d.latency
	switch d.chainKind {
	case "gloas":
		config.Chain.GloasEpoch = 1
	case "electra":
		config.Chain.FuluEpoch = duty.FarFutureEpoch
	case "unjustified":
		config.MissingEndpoints = []beacontest.Endpoint{beacontest.EndpointFinality}
	}
}

// startFixture returns at a random instant of the first epoch, after the fence of the first start.
func (d *downtime) startFixture(t *testing.T, seed uint64) *fixture {
	f := newFixture(t, seed, 16, d.configureChain)
	f.config.CommitLead = d.commitLead
	f.setClockError(d.clockErrors[0])
	f.startProcess()
	f.sleepUntil(firstSlot+2, time.Duration(d.random.Int64N(int64(30*slotDuration))))
	return f
}

// runWindow stops at the window's start, and starts at a time that it permits: in most cases the last one.
func (d *downtime) runWindow(f *fixture, window *Window) losses {
	// The window's times are on the node's clock.
	time.Sleep(time.Until(window.StopAt) - d.clockErrors[0])
	fromSlot := f.getSpec().SlotAt(window.StopAt)
	synctest.Wait()
	f.stopProcess()
	if !d.IsRestartOnly {
		require.NoError(f.t, os.RemoveAll(f.config.RuntimeDir))
	}
	longest := time.Until(window.RunningBy) - d.clockErrors[0]
	time.Sleep(chooseWindow(d.random, longest, longest, time.Duration(d.random.Int64N(int64(longest)))))
	f.setClockError(d.clockErrors[1])
	f.startProcess()
	return f.measureLosses(fromSlot, f.getSpec().SlotAt(window.ResumesAt)+chooseWindow[duty.Slot](d.random, 3, 3, 3, 40))
}

func (d *downtime) String() string {
	return fmt.Sprintf("%+v on chain %s with clock errors %s, commit-lead %s and latency %s",
		d.Options, d.chainKind, d.clockErrors, d.commitLead, d.latency)
}

func (d *downtime) assertBound(t *testing.T, window *Window, lost losses) {
	for dutyType, count := range lost.counts {
		if count > window.LostDuties[dutyType] && window.UnknownSlots[dutyType] == 0 {
			t.Errorf("%s: %d %s duties are lost or late, expected at most those of %+v", d, count, dutyType, window)
		}
	}
	if !lost.lastDueAt.Before(window.ResumesAt) {
		t.Errorf("%s: a duty due at %s is lost or late, expected none from %+v on", d, lost.lastDueAt, window)
	}
}

// attestationTotals shows that the bound is not met by being loose.
type attestationTotals struct{ lostCount, predictedCount, fencedEpochCount int }

func runSeeds(t *testing.T, runSeed func(*testing.T, *downtime, *fixture) *Window) (totals attestationTotals) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				d := newDowntime(seed)
				f := d.startFixture(t, seed)
				window := runSeed(t, d, f)
				lost := d.runWindow(f, window)
				d.assertBound(t, window, lost)
				if window.UnknownSlots[duty.Attester] == 0 {
					totals.lostCount += lost.counts[duty.Attester]
					totals.predictedCount += window.LostDuties[duty.Attester]
				}
				if window.FencesEpoch {
					totals.fencedEpochCount++
				}
			})
		})
	}
	t.Logf("%+v", totals)
	if 2*totals.lostCount < totals.predictedCount {
		t.Errorf("%+v, expected at least half of the predicted attestations to be lost", totals)
	}
	return totals
}

func TestCostOfAnyWindowIsAnUpperBound(t *testing.T) {
	t.Parallel()
	totals := runSeeds(t, func(_ *testing.T, d *downtime, f *fixture) *Window {
		node := f.readNodeState()
		windows := slices.DeleteFunc(node.listWindows(&d.Options), func(w Window) bool {
			return w.StopAt.Before(node.status.Clock.Estimate)
		})
		return &windows[d.random.IntN(len(windows))]
	})
	if totals.fencedEpochCount == 0 {
		t.Error("no window has fenced an epoch, expected some")
	}
}

func TestStopAfterWaitCostsNoProposalAndNoEpoch(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, d *downtime, f *fixture) *Window {
		// A longer downtime can have a proposal in each window for hours, and before Fulu an unknown proposer always.
		d.Duration = min(d.Duration, 150*second)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Hour)
		defer cancel()
		plan, err := f.newPlanner(d.Options).WaitForWindow(ctx)
		require.NoError(t, err)
		window, now := plan.Window, time.Now().Add(d.clockErrors[0])
		if window.FencesEpoch || len(window.UnknownSlots) > 0 || window.LostDuties[duty.Proposer] > 0 {
			t.Errorf("%s: the wait has returned %+v", d, window)
		}
		if now.Before(window.StopAt) || now.Add(d.Duration).After(window.RunningBy) {
			t.Errorf("%s: the wait has returned %+v at %s", d, window, now)
		}
		// An epoch's fence would last longer than the slot that the start's margins reach.
		if excess := window.ResumesAt.Sub(window.RunningBy); excess > slotDuration+2*second {
			t.Errorf("%s: firing resumes %s after the start", d, excess)
		}
		return window
	})
}

// A slow disk stores the next epoch's set over a second after it has resolved. A restart across that epoch's start
// keeps its attestations only with the stored set.
func TestBoundHoldsForAStopBeforeASetIsStored(t *testing.T) {
	t.Parallel()
	for delay, isExpectedFenced := range map[time.Duration]bool{0: true, slotDuration: false} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, 1, 16, nil)
			require.NoError(t, os.WriteFile(f.config.FaultFile, []byte(`{"sync_latency_ms": 300}`), 0o600))
			f.startProcess()
			f.sleepUntil(firstSlot+31, 0)
			nextEpoch := f.getSpec().EpochOf(firstSlot) + 2
			isPrefetched := func(set duty.EpochStatus) bool {
				return set.Type == duty.Attester && set.Epoch == nextEpoch && set.Resolved
			}
			for !slices.ContainsFunc(f.readNodeState().status.Epochs, isPrefetched) {
				time.Sleep(10 * time.Millisecond)
			}
			time.Sleep(delay)
			d := new(downtime)
			d.Options = Options{Duration: time.Until(f.getSpec().SlotStart(firstSlot + 66)), IsRestartOnly: true}
			window := f.readNodeState().predictWindow(time.Now(), &d.Options)
			stoppedCopy := t.TempDir() // It has what a kill would leave.
			require.NoError(t, os.CopyFS(stoppedCopy, os.DirFS(f.config.DataDir)))
			f.stopProcess()
			time.Sleep(time.Until(window.RunningBy))
			require.NoError(t, os.RemoveAll(f.config.DataDir))
			require.NoError(t, os.CopyFS(f.config.DataDir, os.DirFS(stoppedCopy)))
			f.setClockError(0)
			f.startProcess()
			d.assertBound(t, &window, f.measureLosses(f.getSpec().SlotAt(window.StopAt)+1, firstSlot+96))
			if window.FencesEpoch != isExpectedFenced {
				t.Errorf("%s after the set has resolved, FencesEpoch is %t, expected %t", delay, window.FencesEpoch,
					isExpectedFenced)
			}
		})
	}
}
