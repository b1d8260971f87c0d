// Package handover moves validators between two running nodes, through duty.HandoverNode. It keeps no state, so an
// interrupted move is repeated from its start.
package handover

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/capacity"
	"bifrost.internal/dutyd/internal/handover/selection"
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
	// listDuration is how long validators took to arrive.
	listDuration time.Duration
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
	if shared := selection.CollectNames(slices.Values(to.validators)).ListContained(selected); len(shared) > 0 {
		return Result{}, fmt.Errorf("both nodes fire %s: remove them from one node's list, and reload it now",
			selection.DescribeValidators(shared))
	}
	if err := checkNewNode(&from.status, &to.status); err != nil {
		return Result{}, fmt.Errorf("new node: %w", err)
	}
	key, _ := json.Marshal([]any{from.status.ReplicaID, m.Selection}) // These types always encode.
	t := transfer{Move: m, key: fmt.Sprintf("%x", sha256.Sum256(key))}
	t.ticket, err = m.To.IssueHandoverTicket(ctx, t.key)
	if err != nil {
		return Result{}, fmt.Errorf("new node: %w", err)
	}
	if len(selected) > 0 {
		if err := t.checkTransfer(context.WithoutCancel(ctx), &from, &to, selected); err != nil {
			return Result{}, err
		}
		if m.ReportStart != nil {
			m.ReportStart(from.status.Chain.SlotDuration)
		}
	}
	result, err := t.transferValidators(ctx)
	// The new node can have a part of a cluster, so only the old one knows whether a release is pending.
	if len(selected) == 0 && !t.isReleased && errors.Is(err, duty.ErrRejected) {
		if present, absence := selection.SelectValidators(slices.Values(to.validators), m.Selection); absence == nil {
			return Result{}, fmt.Errorf("%w: the --to node fires %d selected validators, and the --from node none. "+
				"If an earlier run has moved them, check that the list of the --to node names them. "+
				"Otherwise --from and --to are swapped: do not add them to the list of the --from node",
				ErrNothingToMove, len(present))
		}
	}
	return result, err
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
	// After the previous move, the new node is still fetching those validators' duties. After its start, its
	// upstreams have not answered yet.
	for err == nil && isFetching(&to.status) && time.Since(start) < from.status.Chain.SlotDuration {
		time.Sleep(retryDelay)
		to.status, err = m.To.GetStatus(ctx)
		err = wrapError("new node", err)
	}
	if err == nil {
		err = runOnBoth(func(node Node, state *nodeState) (err error) {
			start := time.Now()
			state.validators, err = node.ListValidators(ctx, "")
			state.listDuration = time.Since(start)
			return err
		})
	}
	return from, to, err
}

func isFetching(status *duty.NodeStatus) bool {
	return !slices.ContainsFunc(status.Upstreams, capacity.CanServeDuties) ||
		slices.ContainsFunc(status.NotReadyReasons, func(reason string) bool {
			return strings.HasPrefix(reason, "unresolved:") || strings.HasPrefix(reason, "validators:")
		})
}

func wrapError(prefix string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s: %w", prefix, err)
}
