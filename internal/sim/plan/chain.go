package plan

import (
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/chain"
)

// NewChainConfig returns the plan's chain, reorgs included, for a run with the given genesis time.
func (p *Plan) NewChainConfig(genesisTime time.Time) chain.Config {
	source := p.Scenario.Chain
	config := chain.NewConfig(p.Scenario.Seed, genesisTime, uint64(p.Scenario.Topology.ValidatorCount))
	config.SlotDuration = source.SlotDuration
	config.SlotsPerEpoch = source.SlotsPerEpoch
	config.SyncCommitteeSize = source.SyncCommitteeSize
	config.EmptySlotProbability = source.EmptySlotProbability
	config.LateBlockProbability = source.LateBlockProbability
	if source.GloasEpoch != nil {
		config.GloasEpoch = duty.Epoch(*source.GloasEpoch)
	}
	for _, reorg := range p.ListFaults(TargetChain, 0) {
		config.Reorgs = append(config.Reorgs, chain.Reorg{Time: genesisTime.Add(reorg.Start), Depth: reorg.Depth})
	}
	return config
}

// ListUpstreamModes returns the valid values of Parameters.Mode.
func ListUpstreamModes() []string {
	return []string{
		"hang", "cut_off", "error_400", "error_429", "error_500", "error_503", "syncing", "frozen", "minority_fork",
		"other_chain", "stream_stalled", "stream_dropped", "stream_lossy", "old_branch", "reorg_without_head",
		"truncated_body", "oversized_body", "inconsistent_body",
	}
}
