package scenariocheck

import (
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/chain"
	"bifrost.internal/dutyd/internal/sim/history"
)

// setKey identifies the duties of one type in one epoch.
type setKey struct {
	dutyType duty.Type
	epoch    duty.Epoch
}

// rootPeriod is a period in which one dependent root is canonical.
type rootPeriod struct {
	interval
	root duty.Root
}

type headChange struct {
	at   time.Duration
	head chain.Block
}

// groundTruth answers which roots were canonical when, and which duties follow from them.
type groundTruth struct {
	*chain.Chain
	heads       []headChange
	rootPeriods map[setKey][]rootPeriod
}

func newGroundTruth(config chain.Config, run interval) (*groundTruth, error) {
	blockTree, err := chain.New(config)
	if err != nil {
		return nil, err
	}
	truth := &groundTruth{Chain: blockTree, rootPeriods: map[setKey][]rootPeriod{}}
	for at := run.start; at <= run.end; at = blockTree.GetNextHeadTime(config.GenesisTime.Add(at)).Sub(config.GenesisTime) {
		truth.heads = append(truth.heads, headChange{at, blockTree.GetHead(config.GenesisTime.Add(at))})
	}
	return truth, nil
}

func (g *groundTruth) getSetKey(dutyType duty.Type, slot duty.Slot) setKey {
	return setKey{dutyType, g.GetEpoch(slot)}
}

// listRootPeriods returns consecutive periods that cover all time.
func (g *groundTruth) listRootPeriods(key setKey) []rootPeriod {
	periods, isCached := g.rootPeriods[key]
	if isCached {
		return periods
	}
	periods = []rootPeriod{{interval{-infinity, infinity}, g.GetDependentRoot(key.dutyType, key.epoch, g.heads[0].head)}}
	for _, change := range g.heads {
		if last, root := &periods[len(periods)-1], g.GetDependentRoot(key.dutyType, key.epoch, change.head); root != last.root {
			last.end = change.at
			periods = append(periods, rootPeriod{interval{change.at, infinity}, root})
		}
	}
	g.rootPeriods[key] = periods
	return periods
}

func (g *groundTruth) getRootPeriod(key setKey, instant time.Duration) rootPeriod {
	periods := g.listRootPeriods(key)
	index := len(periods) - 1
	for index > 0 && periods[index].start > instant {
		index--
	}
	return periods[index]
}

// findRootPeriod returns the last period of root that starts at or before instant.
func (g *groundTruth) findRootPeriod(key setKey, root duty.Root, instant time.Duration) (rootPeriod, bool) {
	for _, period := range slices.Backward(g.listRootPeriods(key)) {
		if period.root == root && period.start <= instant {
			return period, true
		}
	}
	return rootPeriod{}, false
}

// computeDigest returns the digest of a validator's definition in slot, and reports whether it has that duty.
func computeDigest(duties chain.Duties, slot duty.Slot, validator duty.ValidatorIndex) (history.Digest, bool) {
	if !duties.IsAssigned(slot, validator) {
		return 0, false
	}
	return history.ComputeDigest(duties.GetDefinition(slot, validator)), true
}
