package gateway

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/replicas"
)

// rebuildSlot is the event log's archive. It waits for the third replica too, whose votes can have changed the order.
func (g *Gateway) rebuildSlot(spec *duty.ChainSpec, slot duty.Slot) ([]record.Record, error) {
	status := g.status.Load()
	histories := g.collectHistories(status, slot)
	if err := g.checkAvailable(g.lifetime); err != nil {
		return nil, err
	}
	return replicas.RebuildSlot(spec, slot, histories)
}

// collectHistories returns once each replica of ListVoters has answered or failed, or at the timeout, which
// a duty of the live slot can shorten.
func (g *Gateway) collectHistories(status *duty.NodeStatus, slot duty.Slot) (histories []replicas.SlotHistory) {
	ctx, cancel := context.WithTimeout(g.lifetime, replicas.GetHistoryTimeout(status, g.config.MaxDrift))
	defer cancel()
	fetchContext, cancelFetches := context.WithCancel(ctx)
	defer cancelFetches()
	answers := make(chan replicas.SlotHistory)
	g.startRequests(replicas.ListHistorySources(status), func(voter replicas.Voter) {
		for {
			regained := *g.replicaRegained.Load()
			history := g.fetchHistory(fetchContext, voter.Index, replicas.GetHistoryOptions(slot))
			select {
			case answers <- history:
			case <-ctx.Done():
			}
			if history.ID != "" {
				return
			}
			select {
			case <-regained:
			case <-fetchContext.Done():
				return
			}
		}
	})
	limitFetches := func(timeout time.Duration) { time.AfterFunc(timeout, cancelFetches) }
	var failed []replicas.Voter
	for pendingVoters := replicas.ListVoters(status); len(pendingVoters) > 0; {
		live := g.liveSlot.Load()
		if timeout, isLimited := live.GetRebuildTimeout(slot, g.clock.Now().Wall, failed); isLimited {
			limitFetches(timeout)
		}
		select {
		case history := <-answers:
			isSender := func(voter replicas.Voter) bool { return voter.Index == history.Index }
			pendingVoters = slices.DeleteFunc(pendingVoters, isSender)
			failed = slices.DeleteFunc(failed, isSender)
			if history.ID == "" || history.IsPartial {
				failed = append(failed, history.Voter)
			}
			if history.ID != "" {
				histories = append(histories, history)
			}
			if len(histories) == replicas.QuorumSize {
				limitFetches(replicas.LastHistoryTimeout)
			}
		case <-live.replaced:
		case <-ctx.Done():
			return histories
		}
	}
	return histories
}

// liveSlot is a replicas.LiveSlot with a channel that is closed when a different one is published.
type liveSlot struct {
	replicas.LiveSlot
	replaced chan struct{}
}

func (g *Gateway) publishLiveSlot(current replicas.LiveSlot) {
	if g.liveSlot.Load().LiveSlot != current {
		close(g.liveSlot.Swap(&liveSlot{current, make(chan struct{})}).replaced)
	}
}

// replayAttestations passes the events that options selects to the machine. It retries until it has all, or
// until ctx or their epoch ends.
func (g *Gateway) replayAttestations(ctx context.Context, index int, options duty.SubscribeOptions) {
	spec := g.status.Load().Chain
	for ctx.Err() == nil && g.status.Load().Epoch <= spec.EpochOf(*options.ToSlot) {
		history := g.fetchHistory(ctx, index, options)
		for _, event := range history.Events {
			g.sendInput(replicas.Replayed{Index: index, Event: event})
			options.FromSlot = &event.Slot
		}
		if !history.IsPartial {
			return
		}
		g.sleep(replicas.PollInterval)
	}
}

// fetchHistory returns a history without a replica ID if the request fails.
func (g *Gateway) fetchHistory(ctx context.Context, index int, options duty.SubscribeOptions) replicas.SlotHistory {
	history := replicas.SlotHistory{Voter: replicas.Voter{Index: index}, IsPartial: true}
	connection, err := g.replicas[index].queryClient.Load().Connect(ctx, options)
	if err != nil {
		return history
	}
	defer connection.Close()
	history.ID = connection.GetReplicaID()
	for {
		event, err := connection.ReadEvent()
		if err != nil {
			history.IsPartial = !errors.Is(err, io.EOF)
			return history
		}
		history.Events = append(history.Events, event)
	}
}
