package plan

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"bifrost.internal/dutyd/beacontest"
)

// NewChainConfig returns the plan's chain, with its faults, for a run with the given genesis time.
func (p *Plan) NewChainConfig(genesisTime time.Time) beacontest.ChainConfig {
	config := p.Scenario.Chain
	config.Seed, config.GenesisTime, config.ValidatorCount = p.Scenario.Seed, genesisTime, uint64(
		p.Scenario.Topology.ValidatorCount,
	)
	for _, fault := range p.ListFaults(TargetChain, 0) {
		period := beacontest.Period{
			StartSlot: p.Scenario.GetSlotAt(fault.Start), EndSlot: p.Scenario.GetSlotAt(fault.End-1) + 1,
			BlockInterval: fault.BlockInterval,
		}
		switch fault.Kind {
		case FaultUnjustified:
			period.BlockInterval, period.Unjustified = 1, true
			fallthrough
		case FaultSparseBlocks:
			config.Periods = append(config.Periods, period)
		default:
			config.Reorgs = append(config.Reorgs, beacontest.Reorg{
				At: fault.Start, Depth: fault.Depth, LowerHead: fault.LowerHead, Revert: fault.Kind == FaultRevert,
			})
		}
	}
	return config
}

// NewNodeConfig returns an upstream's configuration with all of its faults. FaultUpstreamDown is a cut-off in it.
func (p *Plan) NewNodeConfig(upstream int) beacontest.NodeConfig {
	common, clock := p.Scenario.Upstreams, p.Upstreams[upstream].Clock
	var config beacontest.NodeConfig
	if upstream < len(common.Nodes) {
		config = common.Nodes[upstream]
	}
	config.Seed = p.Scenario.Seed*uint64(len(p.Upstreams)) + uint64(upstream)
	config.ClockOffset, config.ClockRatePPM, config.ClockOrigin = clock.Error, clock.RatePPM, p.Scenario.GetLaunchTime()
	if config.LatencyP50 == 0 {
		config.LatencyP50, config.LatencyP99 = common.LatencyP50, common.LatencyP99
	}
	config.Capacity.RequestsPerSecond = cmp.Or(config.Capacity.RequestsPerSecond, common.Capacity)
	config.Faults = slices.Clone(config.Faults)
	for _, fault := range p.ListFaults(TargetUpstream, upstream) {
		config.Faults = append(config.Faults, fault.newNodeFault())
	}
	return config
}

// newNodeFault also reads the mode "error_429" as the mode "error" with that status code.
func (f *Fault) newNodeFault() beacontest.Fault {
	converted := beacontest.Fault{
		Kind: cmp.Or(f.Mode, beacontest.FaultCutOff), Start: f.Start, End: f.End, Endpoint: f.Endpoint, Backend: f.Backend,
		StatusCode: f.StatusCode, Depth: f.Depth, Probability: f.Probability, Delay: f.Delay, Step: f.Step, Rate: f.Rate,
	}
	if suffix, found := strings.CutPrefix(string(f.Mode), "error_"); found {
		if statusCode, err := strconv.Atoi(suffix); err == nil {
			converted.Kind, converted.StatusCode = beacontest.FaultError, statusCode
		}
	}
	return converted
}

func newNodeParameters(fault beacontest.Fault) Parameters {
	return Parameters{
		Mode: fault.Kind, Endpoint: fault.Endpoint, Backend: fault.Backend, StatusCode: fault.StatusCode, Depth: fault.Depth,
		Probability: fault.Probability, Delay: fault.Delay, Step: fault.Step, Rate: fault.Rate,
	}
}

// NewNodes returns a node for each upstream, all of one chain. It fails for a plan that beacontest refuses, such as one
// with a revert but no reorg.
func (p *Plan) NewNodes(genesisTime time.Time) ([]*beacontest.Node, error) {
	chain, err := beacontest.NewChain(p.NewChainConfig(genesisTime))
	nodes := make([]*beacontest.Node, len(p.Upstreams))
	for index := 0; index < len(nodes) && err == nil; index++ {
		nodes[index], err = beacontest.NewNode(chain, p.NewNodeConfig(index))
	}
	return nodes, err
}
