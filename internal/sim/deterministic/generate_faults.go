package deterministic

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/internal/sim/beaconnode"
	"bifrost.internal/dutyd/internal/sim/chain"
)

// faultGenerator draws episodes of overlapping faults, separated by quiet periods in which recovery is checked.
// Each seed uses a random subset of the fault kinds (swarm testing), so that no kind masks another in every run.
type faultGenerator struct {
	generator
	scenario      *Scenario
	operatorKinds []FaultKind
	upstreamKinds []beaconnode.FaultKind
	// hasBiasedSource is true if source 0 is always 400 ms wrong. The other sources must then stay right.
	hasBiasedSource bool
}

func newFaultGenerator(g generator, s *Scenario) *faultGenerator {
	f := &faultGenerator{generator: g, scenario: s, upstreamKinds: drawSubset(g, beaconnode.ListFaultKinds())}
	operatorKinds := listFaultKinds()
	if slices.Contains(f.upstreamKinds, beaconnode.FaultOtherChain) {
		// A store that has lost its chain binding adopts the chain that its upstreams serve.
		operatorKinds = slices.DeleteFunc(operatorKinds, func(kind FaultKind) bool { return kind == FaultWipe || kind == FaultCorrupt })
	}
	f.operatorKinds = drawSubset(g, operatorKinds)
	if f.hasBiasedSource = len(s.TimeSources) >= 3 && g.drawBool(0.5); f.hasBiasedSource {
		s.TimeSources[0].Faults = []TimeSourceFault{{s.Start, s.getEnd(), f.drawSign() * 400 * time.Millisecond}}
	}
	return f
}

func (f *faultGenerator) drawSign() time.Duration {
	return drawElement[time.Duration](f.generator, -1, 1)
}

func (f *faultGenerator) drawClockError() time.Duration {
	return f.drawSign() * drawElement(f.generator, 5*time.Second, 4*time.Hour)
}

// getFirstFaultTime waits until each store is bound to the chain.
func (f *faultGenerator) getFirstFaultTime() time.Time {
	return getLaterTime(f.scenario.Start, f.scenario.Chain.GenesisTime).Add(10 * time.Second)
}

func (f *faultGenerator) generateEpisodes() {
	s := f.scenario
	for start := f.getFirstFaultTime(); start.Before(s.getEnd()); {
		end := start
		for range 1 + f.IntN(6) {
			faultStart := f.drawFaultStart(start)
			duration := f.drawLogDuration(100*time.Millisecond, 3*s.getEpochDuration())
			addFault := drawElement(f.generator, f.addOperatorFault, f.addOperatorFault, f.addUpstreamFault, f.addUpstreamFault, f.addReorg, f.addReorg, f.addTimeSourceFault)
			addFault(faultStart, duration)
			end = getLaterTime(end, faultStart.Add(duration))
		}
		start = end.Add(f.drawDuration(0, 30*s.Chain.SlotDuration))
	}
}

// drawFaultStart returns a time shortly after episodeStart, or else near the next epoch boundary.
func (f *faultGenerator) drawFaultStart(episodeStart time.Time) time.Time {
	s := f.scenario
	if f.drawBool(0.85) {
		return episodeStart.Add(f.drawDuration(0, 4*s.Chain.SlotDuration))
	}
	return s.getNextEpochStart(episodeStart).Add(f.drawDuration(-3*MaxDrift, 3*MaxDrift))
}

// drawTargets returns one index below count, or a subset of them, or all.
func (f *faultGenerator) drawTargets(count int) []int {
	return f.Perm(count)[:drawElement(f.generator, 1, 1+f.IntN(count), count)]
}

func (f *faultGenerator) addOperatorFault(start time.Time, duration time.Duration) {
	fault := Fault{
		Kind: drawElement(f.generator, f.operatorKinds...), Start: start, Duration: duration,
		Trigger: drawElement(f.generator, TriggerNone, TriggerNone, TriggerCommit, TriggerCommit, TriggerPublish, TriggerFetch),
	}
	if fault.Kind == FaultWrongClock {
		fault.Step = f.drawClockError()
	}
	for _, fault.Operator = range f.drawTargets(OperatorCount) {
		// trust-store is documented as unsafe for a directory that is restored.
		if fault.Kind != FaultRestore || !f.scenario.Operators[fault.Operator].TrustStore {
			f.scenario.Faults = append(f.scenario.Faults, fault)
		}
	}
}

func (f *faultGenerator) addUpstreamFault(start time.Time, duration time.Duration) {
	s := f.scenario
	fault := beaconnode.Fault{Kind: drawElement(f.generator, f.upstreamKinds...), Start: start, End: start.Add(duration)}
	var faults []beaconnode.Fault
	switch fault.Kind {
	case beaconnode.FaultOtherChain:
		// A restart fails requests before the new process answers. A proxy's switch, in odd seeds, only closes the streams.
		if s.Seed%2 == 0 {
			faults = append(faults, beaconnode.Fault{Kind: beaconnode.FaultCutOff, Start: start, End: start.Add(maxEventDelay)})
		}
		fault.End = fault.End.Add(maxRetryTime)
	case beaconnode.FaultError, beaconnode.FaultHang:
		fault.StatusCode = drawElement(f.generator, 400, 429, 500, 503)
		fault.Endpoint = drawElement(f.generator, "", drawElement(f.generator, beaconnode.ListEndpoints()...))
	case beaconnode.FaultMinorityFork:
		fault.Depth = f.drawReorgDepth()
	case beaconnode.FaultOldBranch, beaconnode.FaultReorgWithoutHead:
		fault.Delay = f.drawLogDuration(50*time.Millisecond, s.Chain.SlotDuration)
		f.addReorg(start.Add(f.drawDuration(0, duration)), duration)
	}
	for _, index := range f.drawTargets(len(s.Upstreams)) {
		s.Upstreams[index].addFaults(append(faults, fault))
	}
}

// addFaults omits a FaultOldBranch that overlaps another. The first would mask it until its end, and the duty
// endpoints would then return to a branch that they have left, which is a silent reorg.
func (u *Upstream) addFaults(faults []beaconnode.Fault) {
	for _, fault := range faults {
		if fault.Kind != beaconnode.FaultOldBranch || !slices.ContainsFunc(u.Faults, func(other beaconnode.Fault) bool {
			return other.Kind == fault.Kind && other.Start.Before(fault.End) && fault.Start.Before(other.End)
		}) {
			u.Faults = append(u.Faults, fault)
		}
	}
	// The first active fault applies, so in this order a frozen head never moves back.
	slices.SortStableFunc(u.Faults, func(a, b beaconnode.Fault) int { return a.Start.Compare(b.Start) })
}

func (f *faultGenerator) drawReorgDepth() uint64 {
	return 1 + f.Uint64N(drawElement(f.generator, 3, 3*f.scenario.Chain.SlotsPerEpoch, 3*f.scenario.Chain.SlotsPerEpoch))
}

// addReorg adds a reorg at start, which is sometimes reverted after duration.
func (f *faultGenerator) addReorg(start time.Time, duration time.Duration) {
	config := &f.scenario.Chain
	config.Reorgs = append(config.Reorgs, chain.Reorg{Time: start, Depth: f.drawReorgDepth(), LowerHead: f.drawBool(0.3)})
	if f.drawBool(0.3) {
		config.Reorgs = append(config.Reorgs, chain.Reorg{Time: start.Add(duration), Revert: true})
	}
}

func (f *faultGenerator) addTimeSourceFault(start time.Time, duration time.Duration) {
	sources := f.scenario.TimeSources
	if len(sources) == 0 || f.hasBiasedSource {
		return
	}
	fault := TimeSourceFault{start, start.Add(duration + maxPollInterval), drawElement(f.generator, 0, f.drawSign()*24*time.Hour)}
	for _, index := range f.drawTargets(len(sources)) {
		sources[index].Faults = append(sources[index].Faults, fault)
	}
}

// addBoundaryReorgs adds a reorg that only chain_reorg announces to the last second of an epoch, about every 300 slots.
func (f *faultGenerator) addBoundaryReorgs() {
	s := f.scenario
	for start := f.getFirstFaultTime(); ; {
		start = s.getNextEpochStart(start.Add(f.drawDuration(0, min(600*s.Chain.SlotDuration, 2*s.getDuration()))))
		if start.After(s.getEnd()) {
			return
		}
		reorgTime := start.Add(-f.drawDuration(1, time.Second))
		f.addReorg(reorgTime, f.drawLogDuration(100*time.Millisecond, s.getEpochDuration()))
		faults := []beaconnode.Fault{{Kind: beaconnode.FaultReorgWithoutHead, Start: reorgTime, End: start}}
		if delay := f.drawLogDuration(50*time.Millisecond, s.Chain.SlotDuration); f.drawBool(0.5) {
			faults = append(faults, beaconnode.Fault{Kind: beaconnode.FaultOldBranch, Start: reorgTime, End: reorgTime.Add(delay), Delay: delay})
		}
		for _, index := range f.drawTargets(len(s.Upstreams)) {
			s.Upstreams[index].addFaults(faults)
		}
	}
}

// addInitialClockError sometimes lets one operator create its store, and so its clock record, with a wrong clock.
// That store stays unbound, so it would adopt another chain.
func (f *faultGenerator) addInitialClockError() {
	if o := &f.scenario.Operators[f.IntN(OperatorCount)]; f.drawBool(0.25) && !slices.Contains(f.upstreamKinds, beaconnode.FaultOtherChain) {
		o.InitialClockError, o.InitialErrorDuration = f.drawClockError(), f.drawLogDuration(100*time.Millisecond, 3*f.scenario.getEpochDuration())
	}
}
