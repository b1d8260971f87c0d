// Package inclusion reads from beacon nodes whether the chain has the messages of a slot's duties.
//
// It claims an absence only for a range of blocks whose parent roots link up, because status 404 can also mean that a
// beacon node lacks its history or the route. No outcome quotes an upstream.
package inclusion

import (
	"context"
	"errors"
	"log/slog"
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
	return &Reader{fetch: fetch, heads: heads, reads: semaphore.NewWeighted(maxReadCount), runTask: runTask, logger: logger}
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

// ReadOutcomes sets the Head of explanation, and the Chain of each of its duties.
func (r *Reader) ReadOutcomes(ctx context.Context, spec *duty.ChainSpec, explanation *duty.Explanation) {
	var byType [duty.TypeCount][]*duty.Outcome
	var readable []*duty.Outcome
	for index := range explanation.Duties {
		switch outcome := &explanation.Duties[index]; {
		case outcome.Type == duty.Aggregator, outcome.Type == duty.SyncContribution:
			outcome.Chain = duty.ChainOutcome{Status: duty.Unknown, Reason: duty.ReasonCandidate}
		case outcome.Validator == nil:
			outcome.Chain = duty.ChainOutcome{Status: duty.Unknown, Reason: duty.ReasonUnresolved}
		default:
			byType[outcome.Type] = append(byType[outcome.Type], outcome)
			readable = append(readable, outcome)
		}
	}
	if len(readable) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	if err := r.reads.Acquire(ctx, 1); err != nil {
		r.setUnknown(readable, err)
		return
	}
	defer r.reads.Release(1)
	c, err := r.openChain(ctx, spec, explanation.Slot)
	if err != nil {
		r.setUnknown(readable, err)
		return
	}
	explanation.Head = c.head.Block
	var readers sync.WaitGroup
	for dutyType, outcomes := range byType {
		if len(outcomes) > 0 {
			readers.Go(func() { r.setUnknown(outcomes, c.readType(duty.Type(dutyType), outcomes)) })
		}
	}
	readers.Wait()
}

// readType gives every outcome a status, unless it returns an error.
func (c *chain) readType(dutyType duty.Type, outcomes []*duty.Outcome) error {
	switch dutyType {
	case duty.Proposer:
		return c.readProposals(outcomes)
	case duty.Attester:
		// Since Deneb, an attestation can be included until the end of the next epoch.
		lastSlot := c.spec.FirstSlot(c.spec.EpochOf(c.slot)+2) - 1
		return c.readVotes(outcomes, lastSlot, c.fetchAttestationCommittees)
	case duty.SyncMessage:
		return c.readVotes(outcomes, c.slot+1, c.fetchSyncCommittee)
	default:
		return c.readVotes(outcomes, c.slot+1, c.fetchPayloadCommittee)
	}
}
