//go:build !race

package tools_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

const (
	slotDuration  = 12 * time.Second
	slotsPerEpoch = 16
	threshold     = 3
	// One in eight validators is listed, so that a stop without a proposal exists.
	listedValidatorCount = 96
	chainValidatorCount  = 8 * listedValidatorCount
)

var clusterIDs = []string{"alpha", "beta", "gamma"}

func getClusterID(index duty.ValidatorIndex) string { return clusterIDs[int(index)%len(clusterIDs)] }

// fleet is four operators of the same clusters. The first has two nodes, between which clusters move. The next two have
// one node each, and the last has three replicas behind a gateway.
type fleet struct {
	t            *testing.T
	random       *rand.Rand
	network      network
	httpClient   *http.Client
	beaconConfig beacontest.Config
	// reference is a beacon node without faults.
	reference *beacontest.Node

	nodes    []*node
	pair     [2]*node
	replicas []*node
	gateway  *endpoint
	// signers has one for each node of pair, for each single node, and for the gateway.
	signers []*signer
	// repairs has one function for each fault that lasts.
	repairs []func()
}

func newFleet(t *testing.T, seed uint64) *fleet {
	harness.SleepUntilAfterBoot()
	f := &fleet{t: t, random: rand.New(rand.NewPCG(seed, 0))}
	f.httpClient = f.network.newHTTPClient()
	genesis := time.Now().Add(-10 * slotsPerEpoch * slotDuration)
	f.beaconConfig.Chain = beacontest.NewChainConfig(seed, genesis, chainValidatorCount)
	f.beaconConfig.Chain.SlotsPerEpoch = slotsPerEpoch
	f.beaconConfig.Chain.SyncCommitteeSize = 64
	f.beaconConfig.LatencyP50 = 50 * time.Millisecond
	var err error
	f.reference, err = beacontest.New(f.beaconConfig)
	require.NoError(t, err)
	f.pair = [2]*node{f.newNode("pair-0", clusterIDs[:2]), f.newNode("pair-1", clusterIDs[2:])}
	f.newNode("single-0", clusterIDs)
	f.newNode("single-1", clusterIDs)
	for _, n := range f.nodes {
		f.addSigner(&n.endpoint)
	}
	for index := range 3 {
		f.replicas = append(f.replicas, f.newNode(fmt.Sprint("replica-", index), clusterIDs))
	}
	f.gateway = f.newGateway(f.replicas)
	f.addSigner(f.gateway)
	t.Cleanup(f.stopProcesses)
	return f
}

func (f *fleet) stopProcesses() {
	for _, s := range f.signers {
		s.stopProcess()
	}
	f.gateway.stopProcess()
	for _, n := range f.nodes {
		n.stopProcess()
	}
	f.httpClient.CloseIdleConnections()
	time.Sleep(time.Minute) // The relays and the handlers end.
}

func chooseValue[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

func (f *fleet) getSpec() *duty.ChainSpec { return f.reference.GetChain().GetSpec() }

func (f *fleet) getSlot() duty.Slot { return f.getSpec().SlotAt(time.Now()) }

func (f *fleet) getEpochEnd(slot duty.Slot) duty.Slot {
	return (slot/slotsPerEpoch + 1) * slotsPerEpoch
}

func (f *fleet) sleepUntil(slot duty.Slot) { time.Sleep(time.Until(f.getSpec().SlotStart(slot))) }

func (f *fleet) logStep(format string, arguments ...any) {
	f.t.Helper()
	f.t.Logf("slot %d +%s: %s", f.getSlot(), time.Since(f.getSpec().SlotStart(f.getSlot())).Round(time.Millisecond),
		fmt.Sprintf(format, arguments...))
}

// listDuties returns the listed validators' duties from firstSlot until before endSlot, on the present canonical branch.
func (f *fleet) listDuties(firstSlot, endSlot duty.Slot) (duties []assignment) {
	chain := f.reference.GetChain()
	for slot := firstSlot; slot < endSlot; slot++ {
		for dutyType := range duty.TypeCount {
			epoch := chain.GetEpoch(slot)
			if !chain.IsEnabled(dutyType, epoch) {
				continue
			}
			root := chain.GetCanonicalRoot(dutyType, epoch, f.reference.Now())
			for validator := range chain.GetDuties(dutyType, epoch, root).GetValidators(slot) {
				if validator < listedValidatorCount {
					duties = append(duties, assignment{dutyType, slot, validator, root})
				}
			}
		}
	}
	return duties
}

// countReceivers counts the operators whose signer has received assigned in time.
func (f *fleet) countReceivers(assigned assignment) (count int) {
	for _, s := range f.signers {
		if s.hasReceived(assigned) {
			count++
		}
	}
	return count
}

// hasAttested reports whether one of signers has received an attestation of assigned's validator earlier in its epoch.
func hasAttested(assigned assignment, signers ...*signer) bool {
	isEarlierAttestation := func(other assignment) bool {
		return other.dutyType == duty.Attester && other.validator == assigned.validator
	}
	return assigned.dutyType == duty.Attester && slices.ContainsFunc(signers, func(s *signer) bool {
		return slices.ContainsFunc(s.listReceived(assigned.slot/slotsPerEpoch*slotsPerEpoch, assigned.slot),
			isEarlierAttestation)
	})
}
