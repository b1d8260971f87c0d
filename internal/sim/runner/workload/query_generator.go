package workload

import (
	"math/rand/v2"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/chain"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/scenario"
)

// queryRandomStream differs from the streams that scenario.Expand uses.
const queryRandomStream = 100

// queryGenerator draws the Poisson sequence of a whole run's queries. Every shard draws the same sequence.
type queryGenerator struct {
	plan            *scenario.Plan
	chain           *chain.Chain
	random          *rand.Rand
	popularity      scenario.Zipf
	validatorByRank []int
	scheduledAt     time.Duration
}

func newQueryGenerator(plan *scenario.Plan, genesisTime time.Time) (*queryGenerator, error) {
	groundTruth, err := chain.New(plan.NewChainConfig(genesisTime))
	if err != nil {
		return nil, err
	}
	random := rand.New(rand.NewPCG(plan.Seed, queryRandomStream))
	validatorCount := plan.Scenario.Topology.ValidatorCount
	return &queryGenerator{
		plan: plan, chain: groundTruth, random: random, scheduledAt: plan.Scenario.GetLaunchTime(),
		popularity: scenario.NewZipf(validatorCount, plan.Scenario.Queries.KeySkew), validatorByRank: random.Perm(validatorCount),
	}, nil
}

// drawQuery returns the next query. It reports false after the last checked slot.
func (g *queryGenerator) drawQuery() (history.Query, bool) {
	config := g.plan.Scenario
	gapSeconds := g.random.ExpFloat64() / config.Queries.Rate
	if gapSeconds >= (config.GetEndTime() - g.scheduledAt).Seconds() {
		return history.Query{}, false
	}
	g.scheduledAt += time.Duration(gapSeconds * float64(time.Second))
	validator := duty.ValidatorIndex(g.validatorByRank[g.popularity.DrawRank(g.random)])
	query := history.Query{
		Operator:       g.plan.Clusters[g.plan.GetClusterIndex(validator)].Operators[g.random.IntN(scenario.SeatCount)],
		Type:           duty.Attester,
		Slot:           config.GetSlotAt(g.scheduledAt),
		Validator:      validator,
		IsClusterQuery: g.random.Float64() < config.Queries.ClusterFraction,
		ScheduledAt:    g.scheduledAt,
	}
	if g.random.IntN(4) == 0 {
		query.Slot += duty.Slot(1 + g.random.Uint64N(config.Chain.SlotsPerEpoch))
	}
	otherType := duty.Type(g.random.IntN(int(duty.TypeCount)))
	if g.random.IntN(3) == 0 {
		query.Slot = g.findAttesterSlot(query)
	} else if g.chain.IsEnabled(otherType, g.chain.GetEpoch(query.Slot)) {
		query.Type = otherType
	}
	return query, true
}

// findAttesterSlot returns the slot of the validator's attestation in the query's epoch.
// With random slots alone, nearly every answer would be "not assigned".
func (g *queryGenerator) findAttesterSlot(query history.Query) duty.Slot {
	epoch := g.chain.GetEpoch(query.Slot)
	root := g.chain.GetCanonicalRoot(duty.Attester, epoch, g.chain.GetSlotStart(0).Add(query.ScheduledAt))
	committee, _ := g.chain.GetDuties(duty.Attester, epoch, root).GetCommittee(query.Validator) // Every validator is active.
	return committee.Slot
}
