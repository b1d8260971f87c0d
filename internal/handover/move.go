// Package handover moves validators between two running nodes, through duty.HandoverNode. It keeps no state, so an
// interrupted move is repeated from its start.
package handover

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/handover/selection"
)

const (
	// retryTimeout and retryDelay apply to the steps after the checks. The validators can have no node meanwhile.
	retryTimeout = 30 * time.Second
	retryDelay   = 250 * time.Millisecond
	// ticketCheckInterval is how often the new node is asked for its ticket while the old one waits.
	ticketCheckInterval = time.Second
)

// ErrNothingToMove is no success, because a finished move looks like one whose nodes are swapped. A script that went on
// to its next step would then start the validators on a second node.
var ErrNothingToMove = errors.New("nothing was moved")

// Node is one side of a move. An error that wraps duty.ErrRejected means that the call has changed nothing.
type Node interface {
	duty.HandoverNode
	GetStatus(ctx context.Context) (duty.NodeStatus, error)
	ListValidators(ctx context.Context, cluster string) ([]duty.ValidatorStatus, error)
}

// Move holds the arguments of one handover.
type Move struct {
	From, To  Node
	Selection duty.Selection
	// Wait is how long From waits for its list to stop naming the selection.
	Wait time.Duration
	// ReportStart can be nil. It is called after the checks, before the wait for a slot's last duty.
	ReportStart func(slotDuration time.Duration)
}

// Result describes a finished move.
type Result struct {
	ValidatorCount int `json:"validator_count"`
	// FirstSlot is the new node's first slot. Neither node fires in the LostSlotCount slots before it.
	FirstSlot     duty.Slot `json:"first_slot,omitzero"`
	LostSlotCount uint64    `json:"lost_slot_count"`
	// FencedCount counts the active validators that do not attest in the rest of that slot's epoch.
	FencedCount int `json:"fenced_count"`
	// UnlistedCount counts the validators that the new node's next reload or start removes, unless they are added to
	// its list.
	UnlistedCount int `json:"unlisted_count"`
}

type nodeState struct {
	status     duty.NodeStatus
	validators []duty.ValidatorStatus
}

// Run checks both nodes, and moves the validators. It also completes an earlier run with the same arguments.
//
// After the checks, the end of ctx stops only the wait for the old node's list. Once that list lacks the validators,
// the old node can stop them at any time, so only the completed move loses no duty.
func (m *Move) Run(ctx context.Context) (Result, error) {
	if err := selection.CheckRequest(m.Selection); err != nil {
		return Result{}, err
	}
	from, to, err := m.readNodes(ctx)
	if err != nil {
		return Result{}, err
	}
	selected, _ := selection.SelectValidators(slices.Values(from.validators),
		m.Selection) // The old node reports an error, unless it has released them.
	if present, err := selection.SelectValidators(slices.Values(to.validators), m.Selection); err == nil &&
		len(selected) == 0 {
		return Result{}, fmt.Errorf("%w: the --to node fires all %d validators, and the --from node none. "+
			"If an earlier run has moved them, check that the list of the --to node names them. "+
			"Otherwise --from and --to are swapped: do not add them to the list of the --from node",
			ErrNothingToMove, len(present))
	}
	if shared := selection.CollectNames(slices.Values(to.validators)).ListContained(selected); len(shared) > 0 {
		return Result{}, fmt.Errorf("both nodes fire %s: remove them from one node's list, and reload it now",
			selection.DescribeValidators(shared))
	}
	if err := cmp.Or(checkNewNode(&from.status, &to.status),
		checkSigners(&from.status, &to.status, selected)); err != nil {
		return Result{}, fmt.Errorf("new node: %w", err)
	}
	if m.ReportStart != nil {
		m.ReportStart(from.status.Chain.SlotDuration)
	}
	key, _ := json.Marshal([]any{from.status.ReplicaID, m.Selection}) // These types always encode.
	return m.transferValidators(ctx, fmt.Sprintf("%x", sha256.Sum256(key)))
}

func (m *Move) readNodes(ctx context.Context) (from, to nodeState, err error) {
	runOnBoth := func(read func(Node, *nodeState) error) error {
		var group errgroup.Group
		group.Go(func() error { return wrapError("old node", read(m.From, &from)) })
		group.Go(func() error { return wrapError("new node", read(m.To, &to)) })
		return group.Wait()
	}
	start := time.Now()
	err = runOnBoth(func(node Node, state *nodeState) (err error) {
		state.status, err = node.GetStatus(ctx)
		if err != nil {
			return err
		}
		return checkRole(&state.status)
	})
	if err == nil {
		err = checkPair(&from.status, &to.status, time.Since(start))
	}
	// After the previous move, the new node is still fetching those validators' duties.
	for err == nil && isFetching(&to.status) && time.Since(start) < from.status.Chain.SlotDuration {
		time.Sleep(retryDelay)
		to.status, err = m.To.GetStatus(ctx)
		err = wrapError("new node", err)
	}
	if err == nil {
		err = runOnBoth(func(node Node, state *nodeState) (err error) {
			state.validators, err = node.ListValidators(ctx, "")
			return err
		})
	}
	return from, to, err
}

func isFetching(status *duty.NodeStatus) bool {
	return slices.ContainsFunc(status.NotReadyReasons, func(reason string) bool {
		return strings.HasPrefix(reason, "unresolved:") || strings.HasPrefix(reason, "validators:")
	})
}

func wrapError(prefix string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", prefix, err)
}

// transferValidators repeats the release after each error but a refusal, because only a new answer is valid.
func (m *Move) transferValidators(ctx context.Context, key string) (Result, error) {
	ticket, err := m.To.IssueHandoverTicket(ctx, key)
	if err != nil {
		return Result{}, fmt.Errorf("new node: %w", err)
	}
	var failedAt time.Time
	isReleased := false
	for {
		receipt, err := m.releaseValidators(ctx, key, ticket)
		if failedAt.IsZero() && errors.Is(err, duty.ErrRejected) {
			if ctx.Err() != nil {
				err = fmt.Errorf("interrupted, and nothing was moved: %w", err)
			}
			return Result{}, err
		}
		if err == nil {
			// The wait for the list can exceed retryTimeout, so the failures before it do not limit the acceptance.
			if !isReleased {
				isReleased, failedAt = true, time.Time{}
			}
			var result Result
			if result, err = m.acceptValidators(context.WithoutCancel(ctx), receipt); err == nil {
				return result, nil
			}
		}
		failedAt = cmp.Or(failedAt, time.Now())
		if time.Since(failedAt) >= retryTimeout || errors.Is(err, duty.ErrRejected) || errors.Is(err, errTicketLost) {
			return Result{}, fmt.Errorf(
				"%w. The old node may have stopped firing the validators: run this command again", err)
		}
		time.Sleep(retryDelay)
	}
}

var errTicketLost = errors.New("its ticket is lost, so it has stopped or restarted")

// releaseValidators cancels the old node's wait once the new node could no longer accept its answer. At the end of
// interruption, a second request without a wait decides. It overlaps the first, because a poll between the two would
// remove the validators without a receipt.
func (m *Move) releaseValidators(
	interruption context.Context, key string, ticket duty.HandoverTicket,
) (duty.HandoverReceipt, error) {
	type outcome struct {
		receipt duty.HandoverReceipt
		err     error
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(context.WithoutCancel(interruption))
	defer cancel()
	outcomes := make(chan outcome, 3)
	sendRequest := func(wait time.Duration) {
		waitSeconds := uint32((wait + time.Second - 1) / time.Second)
		request := duty.ReleaseRequest{Ticket: ticket, Selection: m.Selection, WaitSeconds: waitSeconds}
		receipt, err := m.From.ReleaseValidators(ctx, request)
		outcomes <- outcome{receipt, wrapError("old node", err)}
	}
	group.Go(func() { sendRequest(m.Wait) })
	group.Go(func() { outcomes <- outcome{err: m.watchTicket(ctx, key, ticket)} })
	select {
	case first := <-outcomes:
		return first.receipt, first.err
	case <-interruption.Done():
	}
	if m.Wait > 0 {
		group.Go(func() { sendRequest(0) })
	}
	first := <-outcomes
	return first.receipt, first.err
}

// watchTicket returns an error once the new node does not confirm ticket, or ctx has ended.
func (m *Move) watchTicket(ctx context.Context, key string, ticket duty.HandoverTicket) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(ticketCheckInterval):
		}
		if current, err := m.To.IssueHandoverTicket(ctx, key); current != ticket {
			return fmt.Errorf("new node: %w: %w", errTicketLost, cmp.Or(err, errors.New("it has issued another")))
		}
	}
}

func (m *Move) acceptValidators(ctx context.Context, receipt duty.HandoverReceipt) (Result, error) {
	acceptance, err := m.To.AcceptValidators(ctx, receipt)
	if err != nil {
		return Result{}, fmt.Errorf("new node: %w", err)
	}
	result := Result{
		ValidatorCount: len(receipt.Validators),
		FirstSlot:      acceptance.FirstSlot,
		LostSlotCount: uint64(
			acceptance.FirstSlot - receipt.EndSlot,
		),
		FencedCount:   acceptance.FencedCount,
		UnlistedCount: acceptance.UnlistedCount,
	}
	return result, nil
}
