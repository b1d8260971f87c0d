// Package inspect derives the reports of "dutyd duties" and "dutyd quorum" from the HTTP API. It only reads.
package inspect

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
)

// Upcoming holds a node's duties from the slot in progress to the end of the next epoch.
type Upcoming struct {
	Slots []SlotDuties `json:"slots"`
	// NextGap and LongestGap are nil if every slot has a proposal or is unresolved.
	NextGap    *Gap `json:"next_gap,omitempty"`
	LongestGap *Gap `json:"longest_gap,omitempty"`
}

// SlotDuties summarizes one slot. Each attester is also an aggregator candidate, and each sync committee member a
// contribution candidate.
type SlotDuties struct {
	Slot      duty.Slot             `json:"slot"`
	SlotStart time.Time             `json:"slot_start"`
	Proposers []duty.ValidatorIndex `json:"proposers,omitempty"`
	// Counts has the resolved ones of SummarizedTypes, and Unresolved the reason for each of the others.
	Counts     map[duty.Type]int         `json:"counts"`
	Unresolved map[duty.Type]duty.Reason `json:"unresolved,omitempty"`
}

// SummarizedTypes lists the duty types that have assignments of their own.
var SummarizedTypes = []duty.Type{duty.Proposer, duty.Attester, duty.SyncMessage, duty.PayloadAttester}

// Gap is a maximal range of slots that are known to have no proposal.
type Gap struct {
	FirstSlot duty.Slot `json:"first_slot"`
	LastSlot  duty.Slot `json:"last_slot"`
	Start     time.Time `json:"start"`
	End       time.Time `json:"end"`
	// EndsAtProposal is false if the proposer of the slot after LastSlot is not known yet.
	EndsAtProposal bool `json:"ends_at_proposal"`
}

// FetchUpcoming queries the duties of all validators, or of one cluster's if cluster is not empty.
func FetchUpcoming(ctx context.Context, node *client.Client, cluster string) (Upcoming, error) {
	status, err := node.GetStatus(ctx)
	if err != nil {
		return Upcoming{}, err
	}
	if status.Chain == nil {
		return Upcoming{}, fmt.Errorf("the node knows no chain yet: %s", strings.Join(status.NotReadyReasons, "; "))
	}
	var upcoming Upcoming
	for slot := status.Slot; slot < status.Chain.FirstSlot(status.Epoch+2); slot++ {
		duties := SlotDuties{Slot: slot, SlotStart: status.Chain.SlotStart(slot), Counts: map[duty.Type]int{}, Unresolved: map[duty.Type]duty.Reason{}}
		for _, dutyType := range SummarizedTypes {
			result, err := queryDuties(ctx, node, dutyType, slot, cluster)
			if err != nil {
				return Upcoming{}, err
			}
			duties.addResult(dutyType, &result)
		}
		upcoming.Slots = append(upcoming.Slots, duties)
	}
	if gaps := listGaps(upcoming.Slots, status.Chain); len(gaps) > 0 {
		longest := slices.MaxFunc(gaps, func(a, b Gap) int { return cmp.Compare(a.LastSlot-a.FirstSlot, b.LastSlot-b.FirstSlot) })
		upcoming.NextGap, upcoming.LongestGap = &gaps[0], &longest
	}
	return upcoming, nil
}

// queryDuties fails for a cluster that the node does not list, which would otherwise look like one without proposals.
func queryDuties(ctx context.Context, node *client.Client, dutyType duty.Type, slot duty.Slot, cluster string) (duty.SetResult, error) {
	result, err := node.ReadDuties(ctx, dutyType, slot, cluster)
	if result.Reason == duty.ReasonUnknownValidator {
		err = NewUnknownClusterError(cluster)
	}
	return result, err
}

// NewUnknownClusterError returns the error for a cluster ID that no listed validator has.
func NewUnknownClusterError(cluster string) error {
	return fmt.Errorf("--cluster: no listed validator has cluster ID %.300q", cluster)
}

func (s *SlotDuties) addResult(dutyType duty.Type, result *duty.SetResult) {
	if result.Status == duty.Unresolved {
		s.Unresolved[dutyType] = result.Reason
		return
	}
	s.Counts[dutyType] = result.Definitions.Len()
	if dutyType == duty.Proposer {
		for definition := range result.Definitions.Values() {
			s.Proposers = append(s.Proposers, definition.ValidatorIndex)
		}
	}
}

func listGaps(slots []SlotDuties, spec *duty.ChainSpec) (gaps []Gap) {
	for _, duties := range slots {
		proposalCount, isResolved := duties.Counts[duty.Proposer]
		followsGap := len(gaps) > 0 && gaps[len(gaps)-1].LastSlot+1 == duties.Slot
		if isResolved && proposalCount == 0 {
			if !followsGap {
				gaps = append(gaps, Gap{FirstSlot: duties.Slot, Start: duties.SlotStart})
			}
			gaps[len(gaps)-1].LastSlot, gaps[len(gaps)-1].End = duties.Slot, spec.SlotStart(duties.Slot+1)
		} else if followsGap {
			gaps[len(gaps)-1].EndsAtProposal = isResolved
		}
	}
	return gaps
}
