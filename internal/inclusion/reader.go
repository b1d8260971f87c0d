// Package inclusion reads from beacon nodes whether the chain has the messages of a slot's duties.
//
// It claims an absence only for a range of blocks whose parent roots link up, because status 404 can also mean that a
// beacon node lacks its history or the route. No outcome quotes an upstream.
package inclusion

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"bifrost.internal/dutyd/duty"
)

const (
	// readTimeout bounds one call of ReadOutcomes, including its wait for others.
	readTimeout = 10 * time.Second
	// maxReadCount bounds the concurrent calls, each of which can make a beacon node rebuild an old state.
	maxReadCount = 2
	// maxRequestCount bounds the concurrent requests of one call. It reads an inclusion window in four round trips.
	maxRequestCount = 16
	// membersPerTask keeps a task near 0.2 ms.
	membersPerTask = 1024
)

// ErrNotFound and ErrRefused are the errors of a FetchFunc for status 404, and for any other error status.
var (
	ErrNotFound = errors.New("no beacon node has the object")
	ErrRefused  = errors.New("the beacon nodes refuse the request")
)

// FetchFunc returns the JSON body of a GET request to the winning branch. target is a path with its query.
type FetchFunc func(ctx context.Context, target string) ([]byte, error)

// Reader reads the chain on demand. Its methods are safe for concurrent use.
type Reader struct {
	fetch   FetchFunc
	heads   *HeadHistory
	reads   *semaphore.Weighted
	runTask func(func())
	logger  *slog.Logger
}

// NewReader returns a reader that takes orphaned blocks from heads too. It decodes in short calls of runTask.
func NewReader(fetch FetchFunc, heads *HeadHistory, runTask func(task func()), logger *slog.Logger) *Reader {
	return &Reader{
		fetch: fetch, heads: heads, reads: semaphore.NewWeighted(maxReadCount), runTask: runTask, logger: logger,
	}
}

// unknownError is a cause of duty.Unknown other than duty.ReasonUpstreamError.
type unknownError duty.Reason

func (e unknownError) Error() string { return string(e) }

const (
	errStateUnavailable = unknownError(duty.ReasonStateUnavailable)
	errBlockUnavailable = unknownError(duty.ReasonBlockUnavailable)
)

// setUnknown gives err to the outcomes that have no status yet. Only the log has its text.
func (r *Reader) setUnknown(outcomes []*duty.Outcome, err error) {
	if err == nil {
		return
	}
	reason := duty.ReasonUpstreamError
	if cause, isKnown := errors.AsType[unknownError](err); isKnown {
		reason = duty.Reason(cause)
	} else {
		r.logger.Info("an explanation cannot read the chain", "error", err)
	}
	setRemaining(outcomes, duty.ChainOutcome{Status: duty.Unknown, Reason: reason})
}

func setRemaining(outcomes []*duty.Outcome, result duty.ChainOutcome) {
	for _, outcome := range outcomes {
		if outcome.Chain.Status == "" {
			outcome.Chain = result
		}
	}
}

// SelectFunc returns the cluster ID of a validator, and whether its duties belong to the explanation.
type SelectFunc func(duty.ValidatorIndex) (clusterID string, isSelected bool)

// ReadOutcomes sets the Head of explanation, and the Chain of each of its duties. It also appends the duties that the
// chain gives to the validators of selectValidator and that have no record, as before a validator's addition.
func (r *Reader) ReadOutcomes(
	ctx context.Context, spec *duty.ChainSpec, explanation *duty.Explanation, selectValidator SelectFunc,
) {
	var byType [duty.TypeCount][]*duty.Outcome
	for index := range explanation.Duties {
		switch outcome := &explanation.Duties[index]; {
		case outcome.Type == duty.Aggregator, outcome.Type == duty.SyncContribution:
			outcome.Chain = duty.ChainOutcome{Status: duty.Unknown, Reason: duty.ReasonCandidate}
		case outcome.Validator == nil:
			outcome.Chain = duty.ChainOutcome{Status: duty.Unknown, Reason: duty.ReasonUnresolved}
		default:
			byType[outcome.Type] = append(byType[outcome.Type], outcome)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if err := r.reads.Acquire(ctx, 1); err != nil {
		r.setUnknown(slices.Concat(byType[:]...), err)
		return
	}
	defer r.reads.Release(1)
	c, err := r.openChain(ctx, spec, explanation.Slot)
	if err != nil {
		r.setUnknown(slices.Concat(byType[:]...), err)
		return
	}
	explanation.Head = c.head.Block
	var unrecorded [duty.TypeCount][]*duty.Outcome
	var readers sync.WaitGroup
	for _, dutyType := range c.listTypes() {
		readers.Go(func() { unrecorded[dutyType] = c.readType(dutyType, byType[dutyType], selectValidator) })
	}
	readers.Wait()
	// A stored record can be of a fork that the spec no longer schedules.
	setRemaining(slices.Concat(byType[:]...), duty.ChainOutcome{Status: duty.Reassigned})
	for _, outcome := range slices.Concat(unrecorded[:]...) {
		explanation.Duties = append(explanation.Duties, *outcome)
	}
}

// listTypes returns the types of c.slot that leave a message in a block.
func (c *chain) listTypes() []duty.Type {
	types, epoch := []duty.Type{duty.Proposer, duty.Attester}, c.spec.EpochOf(c.slot)
	if c.spec.EpochOf(c.slot+1) >= c.spec.AltairForkEpoch {
		types = append(types, duty.SyncMessage)
	}
	if epoch >= c.spec.GloasForkEpoch {
		types = append(types, duty.PayloadAttester)
	}
	return types
}

// readType gives each of recorded a status, and returns the outcomes of the selected duties without a record.
func (c *chain) readType(dutyType duty.Type, recorded []*duty.Outcome, selectValidator SelectFunc) []*duty.Outcome {
	firstSlot, lastSlot := c.getWindow(dutyType)
	if c.head.Slot < firstSlot {
		setRemaining(recorded, duty.ChainOutcome{Status: duty.Pending, LastSlot: lastSlot})
		return nil
	}
	assigned, err := c.fetchCommittee(dutyType)
	unrecorded := c.listUnrecorded(dutyType, assigned.members, recorded, selectValidator)
	outcomes := slices.Concat(recorded, unrecorded)
	switch {
	case len(outcomes) == 0:
		return nil
	case dutyType == duty.Proposer: // A recorded proposal needs no assignment.
		err = c.readProposals(outcomes)
	case err == nil:
		err = c.readVotes(outcomes, assigned, lastSlot)
	}
	c.setUnknown(outcomes, err)
	return unrecorded
}

// getWindow returns the slots whose blocks can have a message of dutyType.
func (c *chain) getWindow(dutyType duty.Type) (firstSlot, lastSlot duty.Slot) {
	switch dutyType {
	case duty.Proposer:
		return c.slot, c.slot
	case duty.Attester: // Since Deneb, an attestation can be included until the end of the next epoch.
		return c.slot + 1, c.spec.FirstSlot(c.spec.EpochOf(c.slot)+2) - 1
	}
	return c.slot + 1, c.slot + 1
}

// fetchCommittee returns no member with an error.
func (c *chain) fetchCommittee(dutyType duty.Type) (committee, error) {
	result, err := [duty.TypeCount]func() (committee, error){
		duty.Proposer: c.fetchProposer, duty.Attester: c.fetchAttestationCommittees,
		duty.SyncMessage: c.fetchSyncCommittee, duty.PayloadAttester: c.fetchPayloadCommittee,
	}[dutyType]()
	if err != nil {
		return committee{}, err
	}
	return result, nil
}

func (c *chain) listUnrecorded(
	dutyType duty.Type, members []duty.ValidatorIndex, recorded []*duty.Outcome, selectValidator SelectFunc,
) (unrecorded []*duty.Outcome) {
	hasOutcome := make(map[duty.ValidatorIndex]bool, len(recorded))
	for _, outcome := range recorded {
		hasOutcome[*outcome.Validator] = true
	}
	for batch := range slices.Chunk(members, membersPerTask) {
		c.runTask(func() {
			for index, member := range batch {
				if clusterID, isSelected := selectValidator(member); isSelected && !hasOutcome[member] {
					hasOutcome[member] = true // A validator can have several seats.
					unrecorded = append(unrecorded, &duty.Outcome{
						Type: dutyType, Validator: &batch[index], Cluster: clusterID,
						Firing: duty.FiringOutcome{Status: duty.Unknown, Reason: duty.ReasonNoRecord},
					})
				}
			}
		})
	}
	return unrecorded
}
