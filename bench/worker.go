//go:build linux

package main

import (
	"cmp"
	"fmt"
	"log"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/harness"
)

const (
	slotDuration  = 2 * time.Second
	slotsPerEpoch = 32
	// startSlot is in the middle of an epoch, so that a run of 16 slots crosses a boundary.
	startSlot = 100*slotsPerEpoch + 16
	// minSlotCount lets every case observe a reorg.
	minSlotCount = 2 * reorgIntervalSlots
	// syncCommitteeSize is about the share of mainnet's committee that 40,000 validators hold.
	syncCommitteeSize = 20
	meanClusterSize   = 4
	// firingSpacing divides every due time. Instances spread their phases over it, so that their syncs do not overlap.
	firingSpacing = slotDuration / 12
	// waitTimeout turns a deadlock into a failure. It is not a latency target.
	waitTimeout = 2 * time.Minute
)

// instance is the configuration of a worker process.
type instance struct {
	CaseName, Binary, Directory               string
	Index, ValidatorCount, SlotCount, Divisor int
	// Phase is subtracted from max-drift and from each duty offset.
	Phase time.Duration
	// ProcessorCount is the GOMAXPROCS of a daemon or a floor, or 0 for the default. NodeCPUs pins them unless empty.
	ProcessorCount         int
	NodeCPUs, PhasePattern string
	// CommitLead and NeighborCgroup are for the host cases. RuntimeDirectory replaces Directory for the marker unless
	// empty.
	CommitLead                       time.Duration
	NeighborCgroup, RuntimeDirectory string
	// PeakServer receives the load of a peak case.
	PeakServer peakServer
	// Certificate is nil unless the case has TLS and tokens.
	Certificate *harness.Certificate
}

// worker runs one instance of a case on a chain with a new seed. The node manages every validator of that chain.
type worker struct {
	instance
	sampleSet
	chain           *beacontest.Chain
	upstreamAddress string
}

func runInstance(i instance) {
	// Odd instances are half a slot ahead, so a floor meets the same interference from other instances as its node.
	genesisTime := time.Now().Truncate(slotDuration).Add(-startSlot*slotDuration - time.Duration(i.Index%2)*time.Second)
	config := beacontest.NewChainConfig(rand.Uint64(), genesisTime, uint64(i.ValidatorCount))
	config.SlotDuration, config.SyncCommitteeSize = slotDuration, syncCommitteeSize
	log.SetPrefix(fmt.Sprintf("%s (chain seed %d): ", i.CaseName, config.Seed))
	w := &worker{instance: i, chain: fatal.RequireValue(beacontest.NewChain(config))}
	cases := slices.Concat(listSteadyCases(), listBurstCases(), listExclusiveCases(), listFetchCases(),
		listBusyHostCases())
	cases[slices.IndexFunc(cases, func(c benchmarkCase) bool { return c.name == i.CaseName })].measure(w)
	w.printSamples()
}

// newLoadWorker returns the worker of a child process that shares its parent's chain.
func newLoadWorker(i instance, config beacontest.ChainConfig) *worker {
	return &worker{instance: i, chain: fatal.RequireValue(beacontest.NewChain(config))}
}

func getClusterID(index int) string { return fmt.Sprint("cluster-", index) }

// listValidators gives each cluster one validator, and distributes the others by Zipf's law.
func (w *worker) listValidators() []duty.Validator {
	validators, clusterCount := make([]duty.Validator, w.ValidatorCount), w.ValidatorCount/meanClusterSize
	sizes, random := plan.NewZipf(clusterCount, 1), rand.New(rand.NewPCG(w.chain.GetConfig().Seed, 0))
	for rank, index := range random.Perm(w.ValidatorCount) {
		if rank >= clusterCount {
			rank = sizes.DrawRank(random)
		}
		validators[index] = duty.Validator{Index: duty.ValidatorIndex(index), Cluster: getClusterID(rank)}
	}
	return validators
}

// newConfig returns the node's configuration without its validators.
func (w *worker) newConfig() scheduler.Config {
	config := scheduler.Config{
		BeaconNodes: []string{"http://" + w.upstreamAddress}, MaxDrift: w.getMaxDrift(),
		DutyOffsets: map[duty.Type]time.Duration{},
		DataDir:     filepath.Join(w.Directory, "data"),
		RuntimeDir:  filepath.Join(cmp.Or(w.RuntimeDirectory, w.Directory), "runtime"),
	}
	for dutyType := range duty.PayloadAttester {
		config.DutyOffsets[dutyType] = w.getDueOffset(dutyType)
	}
	return config
}

func (w *worker) getMaxDrift() time.Duration { return scheduler.DefaultMaxDrift - w.Phase }

func (w *worker) getDueOffset(dutyType duty.Type) time.Duration {
	return max(w.chain.GetOffset(dutyType, 0)-w.Phase, w.getMaxDrift())
}

// getDueTime is computed from the chain, so that no lag depends on a time that the node reports.
func (w *worker) getDueTime(dutyType duty.Type, slot duty.Slot) time.Time {
	return w.chain.GetSpec().SlotStart(slot).Add(w.getDueOffset(dutyType))
}

func (w *worker) getCurrentSlot() duty.Slot { return w.chain.GetSlot(w.chain.GetElapsed(time.Now())) }

// selectMeasuredSlots returns a subscription to SlotCount slots, from the next one on.
func (w *worker) selectMeasuredSlots() duty.SubscribeOptions {
	slot := w.getCurrentSlot()
	return duty.SubscribeOptions{FromSlot: new(slot + 1), ToSlot: new(slot + duty.Slot(w.SlotCount))}
}

func (w *worker) getMeasuredDuration() time.Duration {
	return time.Duration(w.SlotCount) * slotDuration
}

func waitUntil(description string, condition func() bool) {
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			log.Fatalf("timeout after %s waiting until %s", waitTimeout, description)
		}
	}
}
