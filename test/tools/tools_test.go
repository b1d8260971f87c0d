//go:build !race

package tools_test

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/handover"
	"bifrost.internal/dutyd/internal/inspect"
	"bifrost.internal/dutyd/internal/maintenance"
)

var (
	seedCount = flag.Uint64("seeds", 4, "number of random fleets")
	firstSeed = flag.Uint64("first-seed", 1, "seed of the first fleet")
)

const (
	roundCount = 10
	// detectionTime is how long the manual lets a status take to show a fault.
	detectionTime = 2*slotDuration + 3*time.Second
)

var quorumOptions = inspect.QuorumOptions{Threshold: threshold, Timeout: 3 * time.Second}

// No fault begins or ends while an answer is compared with what follows it, because no command can foresee that.
func TestCommandsAgreeWithWhatHappens(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				f := newFleet(t, seed)
				for range roundCount {
					firstSlot := f.getSlot()
					f.injectFault()
					f.repairFaults(f.random.IntN(3))
					time.Sleep(detectionTime + time.Duration(f.random.Int64N(int64(slotDuration))))
					chooseValue(f.random, f.checkQuorum, f.checkMaintenance, f.checkMaintenance, f.checkHandover)()
					f.checkExplanations(firstSlot + duty.Slot(f.random.Uint64N(uint64(f.getSlot()-firstSlot))))
				}
				f.repairFaults(0)
				f.sleepUntil(f.getEpochEnd(f.getSlot()) + slotsPerEpoch + 2)
				if !f.checkQuorum() || !f.checkHandover() || !f.checkMaintenance() {
					t.Error("the last command has failed in a fleet without faults")
				}
			})
		})
	}
}

func (f *fleet) listTargets() (targets []inspect.Target) {
	for _, s := range f.signers {
		targets = append(targets, inspect.Target{URL: s.source.host, Client: s.source.client})
	}
	return targets
}

// checkQuorum compares each margin with the receivers of the epoch's remaining duties. It reports whether the command
// has succeeded.
func (f *fleet) checkQuorum() bool {
	quorum, err := inspect.FetchQuorum(f.t.Context(), f.listTargets(), quorumOptions)
	f.logStep("quorum: %+v, %v", quorum.Clusters, err)
	firstSlot, endSlot := f.getSlot()+1, f.getEpochEnd(f.getSlot())
	f.sleepUntil(endSlot)
	for _, assigned := range f.listDuties(firstSlot, endSlot) {
		// The margin ignores a validator that has attested and cannot do so again.
		if hasAttested(assigned, f.signers...) && f.countReceivers(assigned) == 0 {
			continue
		}
		for _, cluster := range quorum.Clusters {
			margin := f.countReceivers(assigned) - threshold
			if cluster.ID == getClusterID(assigned.validator) && cluster.Margin > margin && cluster.Margin >= 0 {
				f.t.Fatalf("%+v has the margin %d, but quorum has reported %+v", assigned, margin, cluster)
			}
		}
	}
	return err == nil && quorum.CheckMargins() == nil
}

// checkMaintenance stops a random node if the command allows it, which it reports.
func (f *fleet) checkMaintenance() bool {
	n := chooseValue(f.random, f.nodes...)
	config := maintenance.Config{Node: n.client, QuorumOptions: quorumOptions, Logger: slog.New(slog.DiscardHandler)}
	config.Duration = chooseValue(f.random, time.Second, 10*time.Second, time.Minute)
	config.IsRestartOnly = f.random.IntN(2) == 0
	own := f.signers[len(f.signers)-1]
	if slices.Contains(f.replicas, n) {
		config.Gateway = f.gateway.client
	} else {
		own = f.signers[slices.Index(f.nodes, n)]
		config.Operators = append(f.listTargets(), inspect.Target{URL: "this node", Client: n.client})
	}
	maxWait := slotsPerEpoch * slotDuration / 2
	if len(f.repairs) == 0 {
		maxWait = time.Hour
	}
	ctx, cancel := context.WithTimeout(f.t.Context(), maxWait)
	defer cancel()
	var plan maintenance.Plan
	planner, err := maintenance.NewPlanner(ctx, config)
	if err == nil {
		plan, err = planner.WaitForWindow(ctx)
	}
	f.logStep("maintenance of %s with %+v: %+v, %q, %v", n.host, config.Options, plan.Window, plan.Obstacles, err)
	if err != nil {
		return false
	}
	firstSlot := f.getSlot() + 1
	n.stopProcess()
	if !config.IsRestartOnly {
		n.deleteFiles(n.config.RuntimeDir)
	}
	time.Sleep(config.Duration)
	n.startProcess()
	endSlot := f.getSpec().SlotAt(plan.Window.ResumesAt) + 2
	f.sleepUntil(endSlot)
	f.assertCost(n, own, plan.Window, f.listDuties(firstSlot, endSlot))
	return true
}

// assertCost checks the duties of a stop of n, whose operator's signer is own.
func (f *fleet) assertCost(n *node, own *signer, window *maintenance.Window, duties []assignment) {
	isReplica, lostCounts := slices.Contains(f.replicas, n), map[duty.Type]int{}
	for _, assigned := range duties {
		if !n.hasCluster(getClusterID(assigned.validator)) || hasAttested(assigned, f.signers...) {
			continue
		}
		if !own.hasReceived(assigned) && own.stop != nil {
			lostCounts[assigned.dutyType]++
			f.logStep("the operator has lost %+v", assigned)
		}
		if count := f.countReceivers(assigned); count < threshold && !isReplica {
			f.t.Fatalf("%+v has reached %d operators, expected %d", assigned, count, threshold)
		}
	}
	for dutyType, count := range lostCounts {
		if count > window.LostDuties[dutyType] && window.UnknownSlots[dutyType] == 0 {
			f.t.Fatalf("%d %s duties are lost, expected at most those of %+v", count, dutyType, window)
		}
	}
}

// checkHandover moves a random cluster by the manual's steps, and reports whether that has succeeded without a cost.
func (f *fleet) checkHandover() bool {
	clusterID, from, to := chooseValue(f.random, clusterIDs...), f.pair[0], f.pair[1]
	if to.hasCluster(clusterID) {
		from, to = to, from
	}
	from.editList(clusterID, false)
	move := handover.Move{From: from.client, To: to.client, Selection: duty.Selection{Clusters: []string{clusterID}}}
	result, err := move.Run(f.t.Context())
	f.logStep("handover of %s from %s to %s: %+v, %v", clusterID, from.host, to.host, result, err)
	if err != nil {
		from.editList(clusterID, true)
		return false
	}
	to.editList(clusterID, true)
	to.reloadList()
	endSlot, receiver := f.getEpochEnd(result.FirstSlot), f.signers[slices.Index(f.nodes, to)]
	f.sleepUntil(endSlot)
	fencedCount := 0
	for _, assigned := range f.listDuties(result.FirstSlot, endSlot) {
		isDone := receiver.hasReceived(assigned) || hasAttested(assigned, f.signers[:len(f.pair)]...)
		if getClusterID(assigned.validator) != clusterID || isDone || receiver.stop == nil {
			continue
		}
		fencedCount++
		if assigned.dutyType != duty.Attester || fencedCount > result.FencedCount {
			f.t.Fatalf("%+v is lost, but the handover has reported %+v", assigned, result)
		}
	}
	return result.FencedCount == 0 && result.LostSlotCount == 0
}

// checkExplanations compares each endpoint's deliveries in slot with the record of its signer.
func (f *fleet) checkExplanations(slot duty.Slot) {
	for _, s := range f.signers {
		if s.source.stop == nil {
			continue
		}
		// A node whose only beacon node has failed since its first start has no chain, and so no slots.
		if status, err := s.source.client.GetStatus(f.t.Context()); err == nil && status.Chain == nil {
			continue
		}
		explanation, err := s.source.client.Explain(f.t.Context(), slot, duty.ExplainOptions{})
		if err != nil {
			f.t.Fatalf("explain of slot %d at %s: %v", slot, s.source.host, err)
		}
		unexplained := s.listReceived(slot, slot+1)
		for _, outcome := range explanation.Duties {
			if outcome.Validator == nil {
				continue
			}
			assigned := assignment{outcome.Type, slot, *outcome.Validator, outcome.Firing.DependentRoot}
			status := outcome.Delivery.Status
			if status == duty.InTime && !s.hasReceived(assigned) {
				f.t.Fatalf("%s explains %+v as %+v, but its signer has not received it", s.source.host, assigned, outcome)
			}
			// A node cannot know what it has fired before a history loss.
			if status == duty.InTime || status == duty.Unknown || outcome.Firing.Reason == duty.ReasonHistoryUnknown {
				unexplained = slices.DeleteFunc(unexplained, func(other assignment) bool { return other == assigned })
			}
		}
		if len(unexplained) > 0 && explanation.Incomplete == "" {
			f.t.Fatalf("the signer of %s has received %+v, but the explanation is %+v", s.source.host, unexplained,
				explanation)
		}
	}
}
