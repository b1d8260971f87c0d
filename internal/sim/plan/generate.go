package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
)

const (
	generatedValidatorCount = 16
	// activationLeadEpochs is how long before an activation a lookup shows its epoch.
	activationLeadEpochs = 5
)

// GenerateScenario draws a chain, settings, upstreams and faults for four operators from seed. Any eight consecutive
// seeds have each combination of 2 s or 12 s slots with one to four upstreams.
func GenerateScenario(seed, slotCount uint64) (*Scenario, error) {
	p, err := generatePlan(seed, slotCount)
	if err != nil {
		return nil, err
	}
	p.addSupplementaryFaults()
	sortFaults(p.Faults)
	return p.GetFixedScenario(), nil
}

// GeneratePrimaryScenario is GenerateScenario without the supplementary modes, for tests that must keep their faults.
func GeneratePrimaryScenario(seed, slotCount uint64) (*Scenario, error) {
	p, err := generatePlan(seed, slotCount)
	if err != nil {
		return nil, err
	}
	return p.GetFixedScenario(), nil
}

func generatePlan(seed, slotCount uint64) (*Plan, error) {
	random := rand.New(rand.NewPCG(seed, 0))
	s := newDefaultScenario()
	s.Name, s.Seed, s.SlotCount = fmt.Sprint("seed-", seed), seed, slotCount
	s.Topology.ValidatorCount, s.Topology.ClusterCount = generatedValidatorCount, 2
	s.Chain.SlotDuration = [...]time.Duration{2 * time.Second, 12 * time.Second}[seed%2]
	s.drawChain(random)
	s.drawUpstreams(random, 1+int(seed/2%4))
	s.drawOperators(random)
	p, err := Expand(s)
	if err != nil {
		return nil, err
	}
	generator := newEpisodeGenerator(p, random)
	generator.addPermanentFault()
	generator.addEpisodes()
	sortFaults(p.Faults)
	return p, nil
}

func (s *Scenario) drawChain(random *rand.Rand) {
	chain := &s.Chain
	chain.SlotsPerEpoch = drawElement[uint64](random, 8, 16, 32, 32)
	chain.EpochsPerSyncPeriod, chain.SyncCommitteeSize, chain.PayloadCommitteeSize = 4, drawElement[uint64](random, 1,
		3), 1
	chain.EmptySlotProbability, chain.LateBlockProbability = drawElement(random, 0, 0.03, 0.03, 0.5), drawElement(random,
		0, 0.05, 0.05, 0.5)
	epoch := drawElement[duty.Epoch](random, 0, 3, 3, 500_000)
	s.FirstSlot, s.Warmup = uint64(epoch)*chain.SlotsPerEpoch+2+random.Uint64N(chain.SlotsPerEpoch), drawElement(random,
		time.Second, 2*chain.SlotDuration)

	drawEpochCount := func() duty.Epoch { return duty.Epoch(random.Uint64N(s.SlotCount/chain.SlotsPerEpoch + 1)) }
	chain.AltairEpoch = drawElement(random, 0, 0, 0, epoch+drawEpochCount()/4)
	chain.FuluEpoch = max(chain.AltairEpoch, drawElement(random, 0, 0, epoch+drawEpochCount()))
	chain.GloasEpoch = drawElement(random, duty.FarFutureEpoch, chain.FuluEpoch,
		max(chain.FuluEpoch, epoch+drawEpochCount()))
	depositEpoch := epoch + drawEpochCount()/2
	chain.Lifecycles = map[duty.ValidatorIndex]beacontest.Lifecycle{
		0: {ExitEpoch: epoch + drawEpochCount()},
		generatedValidatorCount - 1: {
			DepositEpoch: depositEpoch, ActivationEpoch: depositEpoch + activationLeadEpochs, ExitEpoch: duty.FarFutureEpoch,
		},
	}
}

// drawUpstreams caps every latency at the request bound, so that the bound holds without an assumption about retries.
func (s *Scenario) drawUpstreams(random *rand.Rand, count int) {
	fast := UpstreamConfig{LatencyP50: 5 * time.Millisecond, LatencyP99: 30 * time.Millisecond}
	slow := UpstreamConfig{LatencyP50: 150 * time.Millisecond, LatencyP99: 3 * time.Second}
	s.Upstreams = drawElement(random, fast, slow)
	s.Upstreams.Count, s.Upstreams.PerOperator = count, count
	s.RequestBound = max(s.Upstreams.LatencyP99, minRequestBound)
	for range count {
		s.Upstreams.Nodes = append(s.Upstreams.Nodes, beacontest.NodeConfig{
			ClockOffset: drawExtremeDuration(random, -s.Clocks.MaxError, s.Clocks.MaxError).Truncate(time.Millisecond),
			ImportDelay: drawElement(random, 0, drawDuration(random, 0, 300*time.Millisecond),
				drawDuration(random, 0, s.Chain.SlotDuration/4)).Truncate(time.Millisecond),
			MaxLatency: s.RequestBound, ZeroSyncDistance: drawBool(random, 0.5), SendsHeadFirst: drawBool(random, 0.5),
			V1Only: drawBool(random, 0.3), OmitsDate: drawBool(random, 0.15),
			MissingEndpoints: drawElement(random, nil, nil, nil, nil, nil, nil, []beacontest.Endpoint{beacontest.EndpointHeader},
				[]beacontest.Endpoint{beacontest.EndpointFinality}),
		})
	}
}

func (s *Scenario) drawOperators(random *rand.Rand) {
	slotDuration := s.Chain.SlotDuration
	s.Clocks.MaxRatePPM, s.Clocks.EarlyWakeup, s.Clocks.EarlyWakeupProbability = drawElement[float64](random, 0,
		100), 2*time.Millisecond, 0.1
	for range SeatCount {
		s.Clocks.OperatorErrors = append(s.Clocks.OperatorErrors,
			drawExtremeDuration(random, -s.Clocks.MaxError, s.Clocks.MaxError).Truncate(time.Millisecond))
	}
	for range drawElement(random, 0, 0, 0, 1, 3, 4) {
		drawDelay := func() time.Duration { return drawLogDuration(random, time.Millisecond, 20*time.Millisecond) }
		s.TimeServers = append(s.TimeServers,
			TimeServer{RequestDelay: drawDelay(), ResponseDelay: drawDelay(), LossProbability: drawElement(random, 0, 0.1)})
	}
	s.Daemon.Retention = 100 * slotDuration
	drawBool(random, 0.15) // Without this unused draw, every seed would differ from that of experiments/seedbaseline.
	s.Daemon.KnowsNetwork = drawBool(random, 0.5)
	s.Daemon.CommitLead = drawElement(random, 0, 0, 0, 0, 0, 0, 10*time.Millisecond, 100*time.Millisecond)
	s.Queries.Rate = 4 * SeatCount / slotDuration.Seconds()
	s.Subscribers.Groups = []SubscriberGroup{{
		Behavior: drawElement(random, BehaviorStalling, BehaviorReconnecting), Count: 1,
		Period: drawLogDuration(random, 100*time.Millisecond, 10*slotDuration),
		Delay:  drawLogDuration(random, slotDuration/2, 3*s.Daemon.Retention/2),
	}}
}

// episodeGenerator draws episodes of overlapping faults, separated by quiet periods in which firing is required again.
// Each seed uses a random subset of the kinds and modes (swarm testing), so that none masks another in every run.
type episodeGenerator struct {
	*Plan
	random *rand.Rand
	// kinds has one element per class of targets, and two for upstreams. A fault draws an element, then a kind.
	kinds [][]FaultKind
	// modes is drawn from in the same way. Its second element has only modes that put a root to the vote.
	modes [][]beacontest.FaultKind
}

func newEpisodeGenerator(p *Plan, random *rand.Rand) *episodeGenerator {
	listKinds := func(class TargetClass) []FaultKind {
		return slices.DeleteFunc(ListFaultKinds(), func(kind FaultKind) bool {
			return kind.GetTargetClass() != class || !kind.isDrawable()
		})
	}
	g := &episodeGenerator{Plan: p, random: random}
	voteModes := []beacontest.FaultKind{
		beacontest.FaultMinorityFork, beacontest.FaultMinorityFork, beacontest.FaultRestarted, beacontest.FaultFrozen,
		beacontest.FaultLagging, beacontest.FaultStreamStalled,
	}
	g.modes = [][]beacontest.FaultKind{drawSubset(random, listPrimaryModes()), drawSubset(random, voteModes)}
	g.kinds = [][]FaultKind{
		drawSubset(random, listKinds(TargetOperator)), append(listKinds(TargetChain), FaultReorg), {FaultUpstream},
		listKinds(TargetUpstream)[:1+random.IntN(2)],
	}
	if len(p.Scenario.TimeServers) > 0 {
		g.kinds = append(g.kinds, listKinds(TargetTimeServer))
	}
	return g
}

// addPermanentFault gives a quarter of the seeds upstreams that have a tolerable fault from before the first start.
func (g *episodeGenerator) addPermanentFault() {
	mode := drawElement(g.random, beacontest.FaultWrongClock, beacontest.FaultWrongClock, beacontest.FaultSlow,
		beacontest.FaultRateLimited,
		beacontest.FaultStreamDropped, beacontest.FaultStreamBuffered, beacontest.FaultSyncingFlag,
		beacontest.FaultBriefOptimistic, beacontest.FaultRejectsExited)
	if drawBool(g.random, 0.25) {
		g.addDrawnFault(&Fault{
			Kind: FaultUpstream, End: g.Scenario.GetEndTime() + permanentFaultMargin, Targets: g.drawTargets(TargetUpstream),
			Parameters: Parameters{Mode: mode},
		})
	}
}

func (g *episodeGenerator) addEpisodes() {
	s := g.Scenario
	start := s.GetLaunchTime() + drawElement(g.random, -s.Chain.SlotDuration,
		drawDuration(g.random, 0, s.getEpochDuration()), s.getEpochDuration())
	for start < s.GetEndTime() {
		end := start
		for range 1 + g.random.IntN(5) {
			fault := Fault{Kind: drawElement(g.random, drawElement(g.random, g.kinds...)...), Start: g.drawStart(start)}
			fault.End = fault.Start + drawLogDuration(g.random,
				drawElement(g.random, 50*time.Millisecond, 2*s.Chain.SlotDuration), 3*s.getEpochDuration())
			end = max(end, fault.End)
			g.addFaultGroup(fault)
		}
		start = end + drawDuration(g.random, 0, 30*s.Chain.SlotDuration)
	}
}

// drawStart returns a time shortly after episodeStart, later in its epoch, or near the next epoch boundary.
func (g *episodeGenerator) drawStart(episodeStart time.Duration) time.Duration {
	epochDuration := g.Scenario.getEpochDuration()
	soon := episodeStart + drawDuration(g.random, 0,
		drawElement[time.Duration](g.random, 1, 4)*g.Scenario.Chain.SlotDuration)
	later := episodeStart + drawDuration(g.random, 0, epochDuration)
	nearBoundary := (episodeStart/epochDuration+1)*epochDuration + drawDuration(g.random, -1500*time.Millisecond,
		1500*time.Millisecond)
	return max(0, drawElement(g.random, soon, soon, soon, soon, later, nearBoundary).Truncate(time.Millisecond))
}

// drawTargets returns one component of class, some, or all.
func (g *episodeGenerator) drawTargets(class TargetClass) []int {
	count := g.Scenario.getTargetCount(class)
	return slices.Sorted(slices.Values(g.random.Perm(count)[:drawElement(g.random, 1, 1, 1+g.random.IntN(count), count)]))
}

// addFaultGroup adds fault on random targets. Independent draws rarely overlap closely, so half of the faults of an
// upstream or of block production get a companion: a fault that changes the roots or restarts operators meanwhile.
func (g *episodeGenerator) addFaultGroup(fault Fault) {
	companion := Fault{
		Kind: drawElement(g.random, FaultReorg, FaultReorg, FaultReorg, FaultSparseBlocks, FaultKill, FaultReboot),
		End:  fault.End,
	}
	companion.Start = drawDuration(g.random, fault.Start,
		drawElement(g.random, fault.End, fault.Start+g.Scenario.Chain.SlotDuration/2)).Truncate(time.Millisecond)
	if companion.Kind != FaultSparseBlocks || companion.End <= companion.Start {
		companion.End = companion.Start + drawLogDuration(g.random, 10*time.Millisecond, g.Scenario.Chain.SlotDuration)
	}
	switch class := fault.Kind.GetTargetClass(); class {
	case TargetOperator:
		g.addOperatorFaults(fault)
	case TargetChain:
		if g.addDrawnFault(new(fault)) && fault.Kind == FaultReorg && drawBool(g.random, 0.25) {
			g.addDrawnFault(&Fault{Kind: FaultRevert, Start: fault.End})
		}
	default:
		fault.Targets = g.drawTargets(class)
		if fault.Kind == FaultUpstream {
			fault.Mode = drawElement(g.random, drawElement(g.random, g.modes...)...)
		}
		if drawBool(g.random, 0.05) {
			fault.End = g.Scenario.GetEndTime() + permanentFaultMargin
		}
		g.addDrawnFault(&fault)
	}
	if (fault.Kind.GetTargetClass() == TargetUpstream || fault.Kind == FaultSparseBlocks) && drawBool(g.random, 0.5) {
		g.addFaultGroup(companion)
	}
}

func (g *episodeGenerator) addOperatorFaults(fault Fault) {
	trigger := drawElement(g.random, "", "", TriggerFiring)
	for _, target := range g.drawTargets(TargetOperator) {
		own := Fault{Kind: fault.Kind, Start: fault.Start, Targets: []int{target}}
		own.Start = g.findTriggerTime(g.random, trigger, own)
		own.End = own.Start + fault.End - fault.Start
		if g.addDrawnFault(&own) && own.Kind == FaultClockStep && own.Step.Abs() > 2*g.Scenario.Clocks.MaxError {
			g.addWrongClockCompanion(own)
		}
	}
}

// addWrongClockCompanion lets a wrong clock begin with a reboot, be shared with the upstreams, or be slewed away.
func (g *episodeGenerator) addWrongClockCompanion(step Fault) {
	if drawBool(g.random, 0.3) {
		g.addFault(Fault{Kind: FaultReboot, Start: step.Start, End: step.Start + time.Second, Targets: step.Targets})
	}
	if drawBool(g.random, 0.15) {
		parameters := Parameters{Mode: beacontest.FaultWrongClock, Step: step.Step}
		g.addFault(Fault{
			Kind: FaultUpstream, Start: step.Start, End: step.End, Targets: g.drawTargets(TargetUpstream),
			Parameters: parameters,
		})
	}
	if step.End < g.Scenario.GetEndTime() && step.Step.Abs() <= 5*time.Second && drawBool(g.random, 0.5) {
		// At step.End, a permanent step takes over from the one that ends, so the wall clock is continuous.
		g.addFault(Fault{
			Kind: FaultClockStep, Start: step.End, End: g.Scenario.GetEndTime() + permanentFaultMargin, Targets: step.Targets,
			Parameters: step.Parameters,
		})
		g.addFault(Fault{
			Kind: FaultClockSlew, Start: step.End, End: step.End + maxSlewDivisor*step.Step.Abs(), Targets: step.Targets,
			Parameters: Parameters{Step: -step.Step},
		})
	}
}

// addDrawnFault draws the parameters of fault and adds it. It reports false if the fault cannot occur at its start
// time.
func (g *episodeGenerator) addDrawnFault(fault *Fault) bool {
	s := g.Scenario
	isEarlyRestore := fault.Kind == FaultRestore && fault.Start < s.GetLaunchTime()+time.Millisecond
	isEarlyReorg := fault.Kind == FaultReorg && s.GetSlotAt(fault.Start) < 2
	if fault.Start >= s.GetEndTime() || isEarlyRestore || isEarlyReorg {
		return false
	}
	if fault.Kind.GetTraits().IsInstant {
		fault.End = fault.Start
	}
	g.drawParameters(g.random, fault)
	g.addFault(*fault)
	return true
}
