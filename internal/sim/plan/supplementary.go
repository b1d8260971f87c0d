package plan

import (
	"math/rand/v2"
	"slices"
	"time"

	"bifrost.internal/dutyd/beacontest"
)

// supplementaryModes are drawn from their own random stream, after all other faults. A mode that is added here
// therefore changes no fault of a primary mode in any seed.
var supplementaryModes = []beacontest.FaultKind{
	beacontest.FaultUnderstatedReorg, beacontest.FaultExchangedEventRoots, beacontest.FaultEmptyPayloadCommittee,
	beacontest.FaultEarlyRequestHangs, beacontest.FaultStalledBody,
}

func listPrimaryModes() []beacontest.FaultKind {
	return slices.DeleteFunc(beacontest.ListFaultKinds(), func(mode beacontest.FaultKind) bool {
		return slices.Contains(supplementaryModes, mode)
	})
}

func (p *Plan) newSupplementaryRandom() *rand.Rand {
	const streamID = 0x5355_5050
	return rand.New(rand.NewPCG(p.Scenario.Seed, streamID))
}

// addSupplementaryRandomFaults expands Scenario.RandomFaults, so that each mode is about as frequent as a primary one.
func (p *Plan) addSupplementaryRandomFaults() {
	random := p.newSupplementaryRandom()
	for _, config := range p.Scenario.RandomFaults {
		if slices.Contains(config.Kinds, FaultUpstream) {
			config.MeanInterval *= time.Duration(len(config.Kinds) * len(listPrimaryModes()) / len(supplementaryModes))
			config.Kinds = []FaultKind{FaultUpstream}
			p.addRandomFaults(random, config, slices.Clone(supplementaryModes))
		}
	}
}

// addSupplementaryFaults completes a generated plan. One upstream in eight refuses headers by root, and half of the
// seeds have up to four faults. Half of those start shortly before a reorg, which is when most of the modes matter.
func (p *Plan) addSupplementaryFaults() {
	s := p.Scenario
	g := &episodeGenerator{Plan: p, random: p.newSupplementaryRandom()}
	for index := range s.Upstreams.Nodes {
		if node := &s.Upstreams.Nodes[index]; drawBool(g.random, 0.125) {
			node.MissingEndpoints = append(slices.Clip(node.MissingEndpoints), beacontest.EndpointHeaderByRoot)
		}
	}
	reorgs := slices.DeleteFunc(slices.Clone(p.Faults), func(fault Fault) bool { return fault.Kind != FaultReorg })
	modes := drawSubset(g.random, supplementaryModes)
	for range drawElement(g.random, 0, 1+g.random.IntN(4)) {
		fault := Fault{Kind: FaultUpstream, Targets: g.drawTargets(TargetUpstream)}
		fault.Mode = drawElement(g.random, modes...)
		fault.Start = drawDuration(g.random, s.GetLaunchTime(), s.GetEndTime())
		if len(reorgs) > 0 && drawBool(g.random, 0.5) {
			fault.Start = drawElement(g.random, reorgs...).Start - drawDuration(g.random, 0, s.Chain.SlotDuration)
		}
		fault.Start = max(fault.Start, 0).Truncate(time.Millisecond)
		fault.End = fault.Start + drawLogDuration(g.random, s.Chain.SlotDuration, 3*s.getEpochDuration())
		if drawBool(g.random, 0.05) {
			fault.End = s.GetEndTime() + permanentFaultMargin
		}
		g.addDrawnFault(&fault)
	}
}
