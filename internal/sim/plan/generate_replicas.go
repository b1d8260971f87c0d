package plan

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"bifrost.internal/dutyd/beacontest"
)

// GenerateReplicaScenario is GenerateScenario for a replicated operator. Most episodes have faults of one replica, its
// link and its upstreams, and some of two replicas. Faults of the gateway and of the chain are independent of those.
func GenerateReplicaScenario(seed, slotCount uint64) (*Scenario, error) {
	random := rand.New(rand.NewPCG(seed, 0))
	s := newDefaultScenario()
	s.Name, s.Seed, s.SlotCount = fmt.Sprint("replica-seed-", seed), seed, slotCount
	s.Topology.ValidatorCount, s.Topology.ClusterCount = generatedValidatorCount, 2
	s.Chain.SlotDuration = [...]time.Duration{2 * time.Second, 12 * time.Second}[seed%2]
	s.drawChain(random)
	s.drawReplicaUpstreams(random, 1+int(seed/2%2))
	s.drawOperators(random)
	s.Replicas = ReplicaConfig{Enabled: true, Subscribers: s.Subscribers.Groups}
	s.Replicas.GatewayErrors = append(s.Replicas.GatewayErrors,
		drawExtremeDuration(random, -s.Clocks.MaxError, s.Clocks.MaxError).Truncate(time.Millisecond))
	s.Subscribers.Groups = nil
	p, err := Expand(s)
	if err != nil {
		return nil, err
	}
	generator := newEpisodeGenerator(p, random)
	p.addFault(Fault{Kind: FaultKill, End: s.GetEndTime() + permanentFaultMargin, Targets: []int{MaxNodeCount - 1}})
	generator.addReplicaEpisodes()
	generator.addGatewayFaults()
	sortFaults(p.Faults)
	return p.GetFixedScenario(), nil
}

// drawReplicaUpstreams gives each replica count upstreams of its own. The other operators share one more.
func (s *Scenario) drawReplicaUpstreams(random *rand.Rand, count int) {
	s.drawUpstreams(random, ReplicaCount*count+1)
	s.Upstreams.Lists = make([][]int, MaxNodeCount)
	for upstream := range ReplicaCount * count {
		s.Upstreams.Lists[upstream/count] = append(s.Upstreams.Lists[upstream/count], upstream)
	}
	for operator := ReplicaCount; operator < MaxNodeCount; operator++ {
		s.Upstreams.Lists[operator] = []int{ReplicaCount * count}
	}
}

func (g *episodeGenerator) addReplicaEpisodes() {
	s := g.Scenario
	// Replicas replace a standby.
	isStandby := func(kind FaultKind) bool { return kind == FaultStandby }
	nodeKinds := append(slices.DeleteFunc(g.kinds[0], isStandby), FaultKill)
	kinds := [][]FaultKind{
		nodeKinds, nodeKinds, {FaultLinkDown, FaultLinkStalled}, {FaultUpstream, FaultUpstream, FaultUpstreamDown},
	}
	g.modes = append(g.modes, []beacontest.FaultKind{beacontest.FaultMinorityFork})
	start := s.GetLaunchTime() + drawDuration(g.random, 0, s.getEpochDuration())
	for start < s.GetEndTime() {
		end, replicas := start, g.random.Perm(ReplicaCount)
		drawFault := func(kind FaultKind) Fault {
			fault := Fault{Kind: kind, Start: g.drawStart(start)}
			minDuration := drawElement(g.random, 50*time.Millisecond, 2*s.Chain.SlotDuration)
			fault.End = fault.Start + drawLogDuration(g.random, minDuration, 2*s.getEpochDuration())
			end = max(end, fault.End)
			return fault
		}
		for _, replica := range replicas[:drawElement(g.random, 1, 1, 1, 1, 2, 2, ReplicaCount)] {
			for range 1 + g.random.IntN(2) {
				g.addReplicaFault(replica, drawFault(drawElement(g.random, drawElement(g.random, kinds...)...)))
			}
		}
		if drawBool(g.random, 0.3) {
			g.addFaultGroup(drawFault(FaultReorg))
		}
		start = end + drawDuration(g.random, 0, 20*s.Chain.SlotDuration)
	}
}

// addReplicaFault adds fault on a replica, on its link, or on one or all of its upstreams.
func (g *episodeGenerator) addReplicaFault(replica int, fault Fault) {
	fault.Targets = []int{replica}
	if fault.Kind.GetTargetClass() == TargetUpstream {
		upstreams := g.Operators[replica].Upstreams
		fault.Targets = drawElement(g.random, upstreams, upstreams[:1])
	} else {
		g.postponeFault(&fault, drawElement(g.random, "", TriggerFiring))
	}
	if fault.Kind == FaultUpstream {
		fault.Mode = drawElement(g.random, drawElement(g.random, g.modes...)...)
	}
	g.addDrawnFault(&fault)
}

// addGatewayFaults adds mostly short faults, so that a gateway starts while a window is still open.
func (g *episodeGenerator) addGatewayFaults() {
	s := g.Scenario
	maxInterval := drawElement[time.Duration](g.random, 8, 40) * s.Chain.SlotDuration
	for start := s.GetLaunchTime(); start < s.GetEndTime(); start += drawDuration(g.random, 0, maxInterval) {
		fault := Fault{Start: start.Truncate(time.Millisecond), Targets: []int{0}}
		fault.Kind = drawElement(g.random, FaultGatewayKill, FaultGatewayKill, FaultGatewayTerminate, FaultGatewayPause,
			FaultGatewayOverlap)
		maxDuration := drawElement[time.Duration](g.random, 1, 1, 10) * s.Chain.SlotDuration
		fault.End = fault.Start + drawLogDuration(g.random, 10*time.Millisecond, maxDuration)
		if fault.Kind == FaultGatewayOverlap {
			fault.End += drawDuration(g.random, 0, 6*s.Chain.SlotDuration).Truncate(time.Millisecond)
		}
		g.postponeFault(&fault, drawElement(g.random, "", TriggerFiring))
		if start > s.GetLaunchTime() || drawBool(g.random, 0.1) {
			g.addDrawnFault(&fault)
		}
	}
}

// postponeFault moves fault to the next occurrence of trigger, and keeps its duration.
func (g *episodeGenerator) postponeFault(fault *Fault, trigger Trigger) {
	delay := g.findTriggerTime(g.random, trigger, *fault) - fault.Start
	fault.Start += delay
	fault.End += delay
}
