package scheduler

import (
	"fmt"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/handover/selection"
)

// The rules of this file apply where a node has seen both a handover and a change that conflicts with it.

// commandTimeout is how long a command counts as running after its last request for the ticket. It repeats that request
// every second while it waits, and retries a failed step for 30 s.
const commandTimeout = time.Minute

func (h *handoverState) setExpected(ticket *issuedTicket, validators []duty.ValidatorStatus) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if ticket.acceptance == nil {
		ticket.expected = slices.Clone(validators)
	}
}

// listExpected returns the validators of the running commands that have this node as their new one.
func (h *handoverState) listExpected() (expected []duty.ValidatorStatus) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, ticket := range h.tickets {
		if time.Since(ticket.requestedAt) < commandTimeout {
			expected = append(expected, ticket.expected...)
		}
	}
	return expected
}

// omitExpected returns a polled list without the validators that the old node of a running command can still fire, and
// an error that describes them. It keeps those that a reload has added.
func (s *Scheduler) omitExpected(validators []duty.Validator) ([]duty.Validator, error) {
	expected := s.handovers.listExpected()
	if len(expected) == 0 {
		return validators, nil
	}
	omitted := slices.DeleteFunc(s.collectListNames(validators).ListContained(expected), s.isInUse)
	if len(omitted) == 0 {
		return validators, nil
	}
	names := selection.CollectNames(slices.Values(omitted))
	return slices.DeleteFunc(slices.Clone(validators), names.ContainsEntry),
		fmt.Errorf("a handover has not moved %s yet, so only the rest of the list is applied",
			selection.DescribeValidators(omitted))
}

// revokeTickets forgets the unused tickets for validators that this node has released. They have come by another way,
// so a repetition of the ticket's command would add them while their next node fires them.
func (h *handoverState) revokeTickets(released selection.Names) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.tickets = slices.DeleteFunc(h.tickets,
		func(ticket *issuedTicket) bool { return slices.ContainsFunc(ticket.expected, released.Contains) })
}

// refuseSelection returns the error for a request whose validators are not in use, as cause says. Before it tells the
// operator to add them by hand, it forgets their releases for other tickets.
func (s *Scheduler) refuseSelection(request *duty.ReleaseRequest, spec *duty.ChainSpec, cause error) error {
	isSuperseded := func(release *finishedRelease) bool {
		selected, _ := selection.SelectValidators(slices.Values(release.receipt.Validators), request.Selection)
		return release.receipt.Ticket != request.Ticket && len(selected) > 0
	}
	h, oldestValidSlot := &s.handovers, spec.SlotAt(s.actor.ReadClock().Earliest)
	for _, release := range h.releases {
		if release.lastFirstSlot >= oldestValidSlot && isSuperseded(release) {
			return fmt.Errorf("%w: another command has released the validators, and its new node has them or "+
				"can still accept them until slot %d has ended", cause, release.lastFirstSlot)
		}
	}
	h.releases = slices.DeleteFunc(h.releases, isSuperseded)
	return fmt.Errorf("%w, and no release is pending for this new node. Check the spelling. "+
		"If a reload, a restart or another handover has removed it, "+
		"and no other node fires it, add it to the new node's list and reload that node", cause)
}
