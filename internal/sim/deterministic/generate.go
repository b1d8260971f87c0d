package deterministic

import (
	"math/rand/v2"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/chain"
)

const (
	chainValidatorCount = 16
	// scheduleLeadEpochs is how long before an activation or exit a lookup shows its epoch.
	scheduleLeadEpochs = 5
	maxClockRatePPM    = 100
)

// NewScenario returns a scenario without faults: one upstream, exact clocks, and a chain with all six duty types.
func NewScenario(seed uint64, slotDuration time.Duration, slotCount int) *Scenario {
	config := chain.NewConfig(seed, time.Unix(1_600_000_000, 0).UTC(), chainValidatorCount)
	config.SlotDuration, config.GloasEpoch = slotDuration, 0
	config.EpochsPerSyncPeriod, config.SyncCommitteeSize, config.PayloadCommitteeSize = 4, 8, 1
	start := config.GenesisTime.Add(1000 * slotDuration)
	return &Scenario{Seed: seed, Chain: config, Start: start, SlotCount: slotCount, Upstreams: make([]Upstream, 1)}
}

// GenerateScenario draws a chain, a topology and faults from seed.
func GenerateScenario(seed uint64, slotCount int) *Scenario {
	g := generator{rand.New(rand.NewPCG(seed, 0))}
	s := NewScenario(seed, drawElement(g, 2*time.Second, 2*time.Second, 12*time.Second), slotCount)
	s.HasSlowNetwork = g.drawBool(0.5)
	s.generateChain(g)
	s.Upstreams = make([]Upstream, drawElement(g, 1, 2, 3, 3, 4))
	for index := range s.Upstreams {
		s.Upstreams[index] = Upstream{ClockOffset: g.drawExtremeDuration(-MaxDrift, MaxDrift), V1Only: g.drawBool(0.3), SendsHeadFirst: g.drawBool(0.5)}
	}
	// Over the run, a clock's rate error accumulates to at most MaxDrift.
	maxRatePPM := min(maxClockRatePPM, 1e6*float64(MaxDrift)/float64(s.getDuration()))
	for index := range s.Operators {
		ratePPM := drawElement(g, -maxRatePPM, 0, maxRatePPM)
		s.Operators[index] = Operator{ClockOffset: g.drawExtremeDuration(s.getClockOffsetRange(ratePPM)), ClockRatePPM: ratePPM, TrustStore: g.drawBool(0.3)}
		g.drawBool(0) // This draw keeps the scenarios of the seeds in TestSeedsThatFoundDefects.
	}
	s.TimeSources = make([]TimeSource, drawElement(g, 0, 0, 0, 1, 3, 4))
	faults := newFaultGenerator(g, s)
	faults.generateEpisodes()
	faults.addBoundaryReorgs()
	faults.addInitialClockError()
	// Without a date, a clock that is wrong from the store's creation can pass the first slot check.
	if g.drawBool(0.3) && !slices.ContainsFunc(s.Operators[:], func(o Operator) bool { return o.InitialClockError != 0 }) {
		for _, index := range faults.drawTargets(len(s.Upstreams)) {
			s.Upstreams[index].OmitsDate = true
		}
	}
	return s
}

func (s *Scenario) generateChain(g generator) {
	config := &s.Chain
	config.SlotsPerEpoch = drawElement[uint64](g, 8, 16, 32)
	config.SyncCommitteeSize = drawElement[uint64](g, 0, 1, 3)
	config.EmptySlotProbability, config.LateBlockProbability = drawElement(g, 0, 0.05, 0.5), drawElement(g, 0, 0.05, 0.5)
	firstEpoch := drawElement[duty.Epoch](g, 0, 3, 500_000)
	s.Start = config.GenesisTime.Add(time.Duration(firstEpoch)*s.getEpochDuration() + g.drawDuration(-5*config.SlotDuration, s.getEpochDuration()))

	epochCount := uint64(s.SlotCount)/config.SlotsPerEpoch + 1
	drawEpochCount := func() duty.Epoch { return duty.Epoch(g.Uint64N(epochCount)) }
	config.AltairEpoch = drawElement(g, 0, 0, firstEpoch+drawEpochCount()/4)
	config.FuluEpoch = max(config.AltairEpoch, drawElement(g, 0, firstEpoch+drawEpochCount()))
	config.GloasEpoch = max(config.FuluEpoch, drawElement(g, 0, firstEpoch+drawEpochCount(), duty.FarFutureEpoch))

	depositEpoch := firstEpoch + drawEpochCount()/2
	config.Lifecycles = map[duty.ValidatorIndex]chain.Lifecycle{
		0:                       {ExitEpoch: firstEpoch + drawEpochCount()},
		chainValidatorCount - 1: {DepositEpoch: depositEpoch, ActivationEpoch: depositEpoch + scheduleLeadEpochs + drawEpochCount()/8, ExitEpoch: duty.FarFutureEpoch},
	}
}
