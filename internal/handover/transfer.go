package handover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"bifrost.internal/dutyd/duty"
)

const (
	// retryTimeout and retryDelay apply to the steps after the checks. The validators can have no node meanwhile.
	retryTimeout = 30 * time.Second
	retryDelay   = 250 * time.Millisecond
	// ticketCheckInterval is how often the new node is asked for its ticket while the old one waits.
	ticketCheckInterval = time.Second
)

var errTicketLost = errors.New("its ticket is lost, so it has restarted")

// transfer is the release and the acceptance of a Move.
type transfer struct {
	*Move
	// key names the move at the new node, which has issued ticket for it.
	key    string
	ticket duty.HandoverTicket
	// isReleased is true once the old node has answered with a receipt.
	isReleased bool
	// waitEnd is the end of Move.Wait.
	waitEnd time.Time
}

// transferValidators repeats the release after each error but a refusal, because only a new answer is valid.
func (t *transfer) transferValidators(ctx context.Context) (Result, error) {
	t.waitEnd = time.Now().Add(t.Wait)
	var failedAt time.Time
	for {
		start := time.Now()
		receipt, err := t.releaseValidators(ctx, !failedAt.IsZero())
		if failedAt.IsZero() && errors.Is(err, duty.ErrRejected) {
			if ctx.Err() != nil {
				err = fmt.Errorf("interrupted, and nothing was moved: %w", err)
			}
			return Result{}, err
		}
		// The wait for the list can exceed retryTimeout, so the failures before it do not limit the retries after it.
		hasWaited := start.Before(t.waitEnd) && time.Since(start) >= retryTimeout
		if !t.isReleased && (err == nil || hasWaited) {
			failedAt = time.Time{}
		}
		if err == nil {
			t.isReleased = true
			var result Result
			if result, err = t.acceptValidators(context.WithoutCancel(ctx), receipt); err == nil {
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

// releaseValidators lets the old node stop only while the new one confirms its ticket. At the end of interruption, a
// second request without a wait decides. It overlaps the first, so that no reload runs between the two.
func (t *transfer) releaseValidators(interruption context.Context, isRetry bool) (duty.HandoverReceipt, error) {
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
		request := duty.ReleaseRequest{Ticket: t.ticket, Selection: t.Selection, WaitSeconds: waitSeconds}
		receipt, err := t.From.ReleaseValidators(ctx, request)
		outcomes <- outcome{receipt, wrapError("old node", err)}
	}
	wait := max(time.Until(t.waitEnd), 0)
	if t.isReleased {
		wait = 0
	} else {
		if isRetry {
			if err := t.checkTicket(ctx); err != nil {
				return duty.HandoverReceipt{}, err
			}
		}
		group.Go(func() { outcomes <- outcome{err: t.watchTicket(ctx)} })
	}
	group.Go(func() { sendRequest(wait) })
	select {
	case first := <-outcomes:
		return first.receipt, first.err
	case <-interruption.Done():
	}
	if wait > 0 {
		group.Go(func() { sendRequest(0) })
	}
	first := <-outcomes
	return first.receipt, first.err
}

// watchTicket returns an error once the new node does not confirm the ticket, or ctx has ended.
func (t *transfer) watchTicket(ctx context.Context) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(ticketCheckInterval):
		}
		if err := t.checkTicket(ctx); err != nil {
			return err
		}
	}
}

// checkTicket returns errTicketLost only if the new node has answered.
func (t *transfer) checkTicket(ctx context.Context) error {
	current, err := t.To.IssueHandoverTicket(ctx, t.key)
	if err == nil && current != t.ticket {
		err = errTicketLost
	}
	return wrapError("new node", err)
}

func (t *transfer) acceptValidators(ctx context.Context, receipt duty.HandoverReceipt) (Result, error) {
	acceptance, err := t.To.AcceptValidators(ctx, receipt)
	if err != nil {
		return Result{}, fmt.Errorf("new node: %w", err)
	}
	return Result{
		ValidatorCount: len(receipt.Validators),
		FirstSlot:      acceptance.FirstSlot,
		LostSlotCount:  uint64(acceptance.FirstSlot - receipt.EndSlot),
		FencedCount:    acceptance.FencedCount,
		UnlistedCount:  acceptance.UnlistedCount,
	}, nil
}
