package workload

import (
	"math/rand/v2"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
)

// queryRandomStream differs from the streams that plan.Expand uses.
const queryRandomStream = 100

// queryGenerator draws the Poisson sequence of a whole run's queries. Every shard draws the same sequence.
type queryGenerator struct {
	plan            *plan.Plan
	chain           *beacontest.Chain
	random          *rand.Rand
	popularity      plan.Zipf
	validatorByRank []int
	scheduledAt     time.Duration
}

func newQueryGenerator(p *plan.Plan, chain *beacontest.Chain) *queryGenerator {
	random := rand.New(rand.NewPCG(p.Scenario.Seed, queryRandomStream))
	validatorCount := p.Scenario.Topology.ValidatorCount
	return &queryGenerator{
		plan: p, chain: chain, random: random, scheduledAt: p.Scenario.GetLaunchTime(),
		popularity: plan.NewZipf(validatorCount, p.Scenario.Queries.KeySkew), validatorByRank: random.Perm(validatorCount),
	}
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
		Operator:       g.plan.Clusters[g.plan.GetClusterIndex(validator)].Operators[g.random.IntN(plan.SeatCount)],
		Type:           duty.Attester,
		Slot:           config.GetSlotAt(g.scheduledAt),
		Validator:      validator,
		IsClusterQuery: g.random.Float64() < config.Queries.ClusterFraction,
		ScheduledAt:    g.scheduledAt,
	}
	query.IsSlotQuery = g.random.Float64() < config.Queries.SlotFraction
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
	root := g.chain.GetCanonicalRoot(duty.Attester, epoch, query.ScheduledAt)
	committee, _ := g.chain.GetDuties(duty.Attester, epoch, root).GetCommittee(query.Validator)
	return max(committee.Slot, g.chain.GetFirstSlot(epoch)) // An inactive validator has no committee.
}
