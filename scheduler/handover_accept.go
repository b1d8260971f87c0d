package scheduler

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/actor"
	"bifrost.internal/dutyd/internal/core/firing"
	"bifrost.internal/dutyd/internal/handover/selection"
	"bifrost.internal/dutyd/internal/record"
)

var _ duty.HandoverNode = (*Scheduler)(nil)

var errUnknownTicket = errors.New("this process has not issued the receipt's ticket")

// CheckAcceptance implements [duty.HandoverNode].
func (s *Scheduler) CheckAcceptance(ctx context.Context, draft duty.HandoverReceipt) error {
	spec, err := s.checkHandoverTicket(draft.Ticket)
	if err != nil {
		return err
	}
	if err := s.probeUpstreams(ctx, spec, &draft); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ticket := s.handovers.findTicket(draft.Ticket.ID)
	if ticket == nil {
		return errUnknownTicket
	}
	if err := s.checkNewValidators(draft.Validators); err != nil {
		return err
	}
	status := s.getMachineStatus()
	if status.Store.Error != "" {
		return fmt.Errorf("its store is failing: %s", status.Store.Error)
	}
	if fences := s.coverage.fences.Load(); fences != nil {
		unfenced := slices.DeleteFunc(slices.Clone(draft.Validators),
			func(validator duty.ValidatorStatus) bool { return validator.Fenced })
		if fenced, _ := listFenced(unfenced, *fences, spec.SlotStart(status.Slot+1)); len(fenced) > 0 {
			return fmt.Errorf("a fence of this node blocks %s: wait until %s", selection.DescribeValidators(fenced),
				status.Store.FencedUntil.UTC().Format(time.RFC3339))
		}
	}
	s.beaconClients.AssignClusters(draft.Validators)
	_, added := splitValidators(&draft)
	_, err = s.actor.GetSnapshot().Registry.AddValidators(s.pacedContext, added)
	if err == nil {
		s.handovers.setExpected(ticket, draft.Validators)
	}
	return err
}

// AcceptValidators implements [duty.HandoverNode]. It needs Config.LoadValidators, and applies no change of that list.
func (s *Scheduler) AcceptValidators(_ context.Context, receipt duty.HandoverReceipt) (duty.HandoverAcceptance, error) {
	var acceptance duty.HandoverAcceptance
	spec, err := s.checkHandoverTicket(receipt.Ticket)
	if err != nil {
		return acceptance, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	ticket := s.handovers.findTicket(receipt.Ticket.ID)
	if ticket == nil {
		return acceptance, errUnknownTicket
	} else if ticket.acceptance != nil {
		return *ticket.acceptance, nil
	}
	if err := s.checkReceipt(&receipt, spec); err != nil {
		return acceptance, err
	}
	unfenced, fenced := splitValidators(&receipt)
	reload := actor.Reload{Added: slices.Concat(unfenced, fenced)}
	reload.Origin, reload.Accepted = actor.OriginAcceptance, selection.ListNames(receipt.Validators)
	reload.Handover = appendHandoverFence(nil, unfenced, receipt.DependentRoot, receipt.FirstSlot, spec)
	reload.Handover = appendHandoverFence(reload.Handover, fenced, duty.Root{}, receipt.FirstSlot, spec)
	var fences []firing.FenceStatus
	reload.Done = func(duty.ValidatorChanges, error) { fences = s.actor.ListFences() }
	accepted := s.handovers.accepted
	if _, err := s.replaceValidators(reload); err != nil {
		return acceptance, err
	}
	for _, validator := range receipt.Validators {
		if validator.Index != nil && !validator.PublicKey.IsZero() {
			s.handovers.acceptedIndices[validator.PublicKey] = *validator.Index
		}
	}
	source := s.tryLoadNames()
	s.updateUnlistedCount(source, receipt.Validators)
	unlisted := slices.DeleteFunc(slices.Clone(receipt.Validators), source.Contains)
	s.handovers.accepted = slices.Concat(accepted, unlisted)
	// These are the receipt's fences and the node's own. That of an addition applies if the receipt has just expired.
	blocked, proposalEnd := listFenced(receipt.Validators, fences, spec.SlotStart(receipt.FirstSlot))
	acceptance = duty.HandoverAcceptance{
		FirstSlot: spec.SlotAt(proposalEnd), FencedCount: len(blocked), UnlistedCount: len(unlisted),
	}
	s.handovers.mutex.Lock()
	defer s.handovers.mutex.Unlock()
	ticket.acceptance = &acceptance
	ticket.expected = nil
	s.config.Logger.Info("validators accepted from a handover", "count", len(receipt.Validators), "first_slot",
		acceptance.FirstSlot, "fenced", acceptance.FencedCount, "unlisted", acceptance.UnlistedCount)
	return acceptance, nil
}

// listFenced returns the active validators whose attestations one of fences blocks from start on. proposalEnd is when
// their other duties can fire, and at least start.
func listFenced(
	validators []duty.ValidatorStatus, fences []firing.FenceStatus, start time.Time,
) (fenced []duty.ValidatorStatus, proposalEnd time.Time) {
	proposalEnd = start
	for _, validator := range validators {
		if validator.State != duty.ValidatorActive || validator.Index == nil {
			continue
		}
		isFenced := false
		for _, fence := range fences {
			if !fence.End.After(start) || !fence.Names.CoversValidator(*validator.Index, validator.PublicKey) {
				continue
			}
			isFenced = true
			if fence.ProposalEnd.After(proposalEnd) {
				proposalEnd = fence.ProposalEnd
			}
		}
		if isFenced {
			fenced = append(fenced, validator)
		}
	}
	return fenced, proposalEnd
}

// tryLoadNames returns no name if the list cannot be read now. A release can hold loadMutex for longer than a receipt
// is valid.
func (s *Scheduler) tryLoadNames() selection.Names {
	if !s.loadMutex.TryLock() {
		return selection.Names{}
	}
	defer s.loadMutex.Unlock()
	list, _, _ := s.config.LoadValidators([32]byte{})
	return s.collectListNames(list)
}

func (s *Scheduler) checkNewValidators(validators []duty.ValidatorStatus) error {
	isUnnamed := func(validator duty.ValidatorStatus) bool {
		return validator.Index == nil && validator.PublicKey.IsZero()
	}
	if len(validators) == 0 || slices.ContainsFunc(validators, isUnnamed) {
		return errors.New("the receipt has no validator, or one without an index and a public key")
	}
	isAbsent := func(validator duty.ValidatorStatus) bool { return !s.isInUse(validator) }
	if shared := slices.DeleteFunc(slices.Clone(validators), isAbsent); len(shared) > 0 {
		return fmt.Errorf("a reload or a start has already added %s, with the fence of an addition",
			selection.DescribeValidators(shared))
	}
	return nil
}

func (s *Scheduler) checkReceipt(receipt *duty.HandoverReceipt, spec *duty.ChainSpec) error {
	if err := s.checkNewValidators(receipt.Validators); err != nil {
		return err
	}
	switch slot := spec.SlotAt(s.actor.ReadClock().Latest); {
	case receipt.FirstSlot < slot:
		return fmt.Errorf("%w: the receipt has expired: its first_slot is %d, expected at least %d",
			duty.ErrHandoverIncomplete, receipt.FirstSlot, slot)
	case receipt.FirstSlot > slot+duty.Slot(spec.SlotsPerEpoch):
		return fmt.Errorf("the receipt's first_slot is %d, which is over an epoch after this node's slot %d",
			receipt.FirstSlot, slot)
	}
	return nil
}

// splitValidators returns the receipt's validators as list entries. An unfenced one is named by its index, which a
// beacon node looks up faster.
func splitValidators(receipt *duty.HandoverReceipt) (unfenced, fenced []duty.Validator) {
	isUnfenced := make(map[duty.ValidatorIndex]bool, len(receipt.Unfenced))
	for _, index := range receipt.Unfenced {
		isUnfenced[index] = !receipt.DependentRoot.IsZero()
	}
	for _, validator := range receipt.Validators {
		if validator.Index != nil && isUnfenced[*validator.Index] {
			unfenced = append(unfenced, duty.Validator{Index: *validator.Index, Cluster: validator.Cluster})
		} else {
			fenced = append(fenced, selection.GetName(validator))
		}
	}
	return unfenced, fenced
}

// appendHandoverFence appends nothing without validators, because that fence would be global.
func appendHandoverFence(
	fences []record.Fence, validators []duty.Validator, root duty.Root, firstSlot duty.Slot, spec *duty.ChainSpec,
) []record.Fence {
	if len(validators) == 0 {
		return fences
	}
	fence := record.NewFence(validators)
	fence.IsHandover, fence.PermittedRoot = true, root
	fence.DueBefore, fence.LastEpoch = spec.SlotStart(firstSlot), spec.EpochOf(firstSlot)
	return append(fences, fence)
}
