package scheduler

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/actor"
	"bifrost.internal/dutyd/internal/handover/selection"
	"bifrost.internal/dutyd/internal/pacing"
)

const (
	// maxHandoverCount bounds the tickets and the releases that a process remembers. Forgetting one is safe.
	maxHandoverCount     = 64
	maxHandoverKeyLength = 128
)

// handoverState is not stored, because a restored copy could answer for validators that have moved on since.
type handoverState struct {
	// mutex guards tickets, and Scheduler.mutex guards releases, accepted and acceptedIndices.
	mutex    sync.Mutex
	tickets  []*issuedTicket
	releases []*finishedRelease
	// accepted holds the validators that handovers have added since the last reload, unless a poll has found them
	// listed.
	accepted []duty.ValidatorStatus
	// acceptedIndices has the index by which each validator was accepted, until a list change finds its lookup done.
	acceptedIndices map[duty.PublicKey]duty.ValidatorIndex
	// unfinished is nil, or the last request that has waited for the list and has no release.
	unfinished atomic.Pointer[unfinishedRelease]
	// releaseSemaphore admits one release at a time.
	releaseSemaphore chan struct{}
	// suspensionMutex guards suspensionCount, the number of requests for a release that share Scheduler.loadMutex.
	suspensionMutex sync.Mutex
	suspensionCount int
	// unlistedCount counts the validators in use that the list did not name at the last handover. A reload clears it.
	unlistedCount atomic.Int64
}

type issuedTicket struct {
	key, id string
	// acceptance is nil while the ticket is unused.
	acceptance *duty.HandoverAcceptance
	// expected has the validators of the last draft, while the ticket is unused.
	expected []duty.ValidatorStatus
	// requestedAt is when a command last asked for the ticket.
	requestedAt time.Time
}

type unfinishedRelease struct {
	request   duty.ReleaseRequest
	expiresAt time.Time
}

type finishedRelease struct {
	receipt duty.HandoverReceipt
	stored  <-chan struct{}
	// selection is that of the request. A request with another one is not answered with receipt.
	selection duty.Selection
	// lastFirstSlot is the FirstSlot of the last answer, which Scheduler.mutex guards.
	lastFirstSlot duty.Slot
}

// IssueHandoverTicket implements [duty.HandoverNode].
func (s *Scheduler) IssueHandoverTicket(_ context.Context, key string) (duty.HandoverTicket, error) {
	if key == "" || len(key) > maxHandoverKeyLength {
		return duty.HandoverTicket{}, fmt.Errorf("key has %d bytes, expected 1 to %d", len(key), maxHandoverKeyLength)
	}
	spec, err := s.getHandoverSpec()
	if err != nil {
		return duty.HandoverTicket{}, err
	}
	h := &s.handovers
	h.mutex.Lock()
	defer h.mutex.Unlock()
	index := slices.IndexFunc(h.tickets,
		func(ticket *issuedTicket) bool { return ticket.key == key && ticket.acceptance == nil })
	if index < 0 {
		h.tickets = appendBounded(h.tickets, &issuedTicket{key: key, id: rand.Text()})
		index = len(h.tickets) - 1
	}
	h.tickets[index].requestedAt = time.Now()
	return newHandoverTicket(h.tickets[index].id, spec), nil
}

func newHandoverTicket(id string, spec *duty.ChainSpec) duty.HandoverTicket {
	return duty.HandoverTicket{
		ID:                    id,
		GenesisValidatorsRoot: spec.GenesisValidatorsRoot,
		GenesisUnixSeconds:    spec.GenesisTime.Unix(),
	}
}

func (s *Scheduler) getHandoverSpec() (*duty.ChainSpec, error) {
	if s.config.LoadValidators == nil {
		return nil, errors.New(
			"LoadValidators is not set, so the scheduler cannot tell which validators its next start has",
		)
	}
	spec := s.actor.GetSnapshot().Spec
	if spec == nil {
		return nil, errors.New("the node does not know its chain yet")
	}
	if s.actor.IsListUnconfirmed() {
		return nil, errors.New("the node has not read its validator list since its start")
	}
	return spec, nil
}

// checkHandoverTicket returns the spec, unless ticket is of another chain.
func (s *Scheduler) checkHandoverTicket(ticket duty.HandoverTicket) (*duty.ChainSpec, error) {
	spec, err := s.getHandoverSpec()
	if err == nil && (ticket.ID == "" || ticket != newHandoverTicket(ticket.ID, spec)) {
		err = fmt.Errorf("ticket %.40q is of genesis %s at %d, expected an ID and genesis %s at %d", ticket.ID,
			ticket.GenesisValidatorsRoot, ticket.GenesisUnixSeconds, spec.GenesisValidatorsRoot,
			spec.GenesisTime.Unix())
	}
	return spec, err
}

func appendBounded[T any](values []T, value T) []T {
	return append(slices.Delete(values, 0, max(len(values)+1-maxHandoverCount, 0)), value)
}

// findTicket returns nil unless this process has issued id.
func (h *handoverState) findTicket(id string) *issuedTicket {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if index := slices.IndexFunc(h.tickets, func(ticket *issuedTicket) bool { return ticket.id == id }); index >= 0 {
		return h.tickets[index]
	}
	return nil
}

// applyListChange is called after each replacement of the list, under Scheduler.mutex. A validator that has returned
// can fire here or move on, so no earlier receipt is repeated.
func (h *handoverState) applyListChange(changes duty.ValidatorChanges) {
	h.unlistedCount.Store(0)
	h.accepted = nil
	if len(changes.Added) > 0 {
		added := selection.NewNames(changes.Added)
		h.releases = slices.DeleteFunc(h.releases,
			func(r *finishedRelease) bool { return slices.ContainsFunc(r.receipt.Validators, added.Contains) })
	}
}

// renameAccepted replaces the public keys of accepted validators in reload by their indices, until their lookup. The
// list in use has only those, so the keys would be added again, with the fence of an addition.
func (s *Scheduler) renameAccepted(reload *actor.Reload) {
	h, registry := &s.handovers, s.actor.GetSnapshot().Registry
	maps.DeleteFunc(h.acceptedIndices, func(_ duty.PublicKey, index duty.ValidatorIndex) bool {
		return !registry.IsUnconfirmed(duty.Validator{Index: index})
	})
	if len(h.acceptedIndices) == 0 {
		return
	}
	reload.Validators = slices.Clone(reload.Validators)
	for position, validator := range reload.Validators {
		if index, isAccepted := h.acceptedIndices[validator.PublicKey]; isAccepted {
			reload.Validators[position] = duty.Validator{Index: index, Cluster: validator.Cluster}
			reload.SourceDigest = [32]byte{}
		}
	}
}

// replaceKeepingAccepted applies a polled list. The operator adds accepted validators to it only after their handover,
// and cannot delay a poll until then.
func (s *Scheduler) replaceKeepingAccepted(
	validators []duty.Validator, digest [32]byte,
) (duty.ValidatorChanges, error) {
	reload := actor.Reload{Validators: validators, Origin: actor.OriginPoll, SourceDigest: digest}
	if len(s.handovers.accepted) == 0 {
		return s.replaceValidators(reload)
	}
	unlisted := slices.DeleteFunc(slices.Clone(s.handovers.accepted), s.collectListNames(validators).Contains)
	retained := s.listEntries(selection.CollectNames(slices.Values(unlisted)), true)
	if len(retained) > 0 { // Without a digest, a start reads the list instead of the stored one.
		reload = actor.Reload{Validators: slices.Concat(validators, retained), Origin: actor.OriginPoll}
	}
	changes, err := s.replaceValidators(reload)
	if err == nil {
		s.handovers.accepted = unlisted
		s.handovers.unlistedCount.Store(int64(len(retained)))
	}
	return changes, err
}

func (h *handoverState) addWarning(status *duty.NodeStatus) {
	if h.unlistedCount.Load() > 0 {
		// The message has no count, because /readyz and scoped tokens get it.
		const message = "the validator list lacks validators that are in use; the next reload or start removes them"
		status.Warnings = append(slices.Clip(status.Warnings),
			duty.Warning{Kind: duty.WarningUnlistedValidators, Message: message})
	}
}

// updateUnlistedCount compares the list in use with source, which names what the next start loads. accepted has both
// names of the validators that no lookup has confirmed yet.
func (s *Scheduler) updateUnlistedCount(source selection.Names, accepted []duty.ValidatorStatus) {
	var count int64
	listed := selection.CollectNames(slices.Values(source.ListContained(accepted)))
	for validator := range s.listInUse(0) {
		if !source.Contains(validator) && !listed.Contains(validator) {
			count++
		}
	}
	s.handovers.unlistedCount.Store(count)
}

// listEntries returns the list in use, with the names that it was given by, where names.ContainsEntry equals
// isContained.
func (s *Scheduler) listEntries(names selection.Names, isContained bool) (entries []duty.Validator) {
	registry := s.actor.GetSnapshot().Registry
	if !isContained {
		entries = make([]duty.Validator, 0, registry.GetValidatorCount())
	}
	for validator := range pacing.PaceValues(s.pacedContext, registry.ListEntries) {
		if names.ContainsEntry(validator) == isContained {
			entries = append(entries, validator)
		}
	}
	return entries
}

// listInUse yields the validators in use, at the lowest priority.
func (s *Scheduler) listInUse(epoch duty.Epoch) iter.Seq[duty.ValidatorStatus] {
	return pacing.PaceValues(s.pacedContext, s.actor.GetSnapshot().Registry.ListValidators(epoch, nil))
}

// isInUse reports whether the list in use has either name of validator.
func (s *Scheduler) isInUse(validator duty.ValidatorStatus) bool {
	registry := s.actor.GetSnapshot().Registry
	hasIndex := validator.Index != nil && registry.HasName(duty.Validator{Index: *validator.Index})
	return hasIndex || !validator.PublicKey.IsZero() && registry.HasName(duty.Validator{PublicKey: validator.PublicKey})
}

// collectListNames is selection.NewNames for a whole list, at the lowest priority.
func (s *Scheduler) collectListNames(list []duty.Validator) selection.Names {
	return selection.CollectEntries(pacing.PaceValues(s.pacedContext, slices.Values(list)))
}
