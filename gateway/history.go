package gateway

import (
	"context"
	"errors"
	"io"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/replicas"
)

// historyTimeSlice exceeds the usual one, because a subscriber that is behind loses duties.
const historyTimeSlice = 2 * time.Millisecond

// selectHistoryWork returns nil for a slot in which subscribers resume after a restart, because live duties wait for it.
func (g *Gateway) selectHistoryWork(slot duty.Slot) *backgroundWork {
	if slot+eventlog.ResumeSlotCount >= g.status.Load().Slot {
		return nil
	}
	return g.historyWork
}

// rebuildSlot is the event log's archive.
func (g *Gateway) rebuildSlot(spec *duty.ChainSpec, slot duty.Slot) ([]record.Record, error) {
	work := g.selectHistoryWork(slot)
	ctx, cancel := context.WithCancel(withBodyPolicy(g.lifetime, bodyPolicy{work: work}))
	defer cancel()
	rebuild := replicas.NewRebuild(spec, slot, g.config.MaxDrift, g.log)
	answers := make(chan historyAnswer)
	pendingCount := g.startRequests(replicas.ListHistorySources(g.status.Load()), func(voter replicas.Voter) {
		g.requestHistory(ctx, voter.Index, slot, answers)
	})
	for pendingCount > 0 {
		var timeout <-chan time.Time
		live := g.liveSlot.Load()
		if wait := rebuild.GetWait(live.LiveSlot, g.clock.Now().Wall); wait > 0 && ctx.Err() == nil {
			timeout = time.After(wait)
		} else {
			cancel()
		}
		select {
		case answer := <-answers:
			rebuild.AddHistory(answer.SlotHistory)
			if answer.isLast {
				pendingCount--
			}
		case <-live.replaced:
		case <-timeout:
		}
	}
	if err := g.checkAvailable(g.lifetime); err != nil {
		return nil, err
	}
	return rebuild.GetRecords()
}

type historyAnswer struct {
	replicas.SlotHistory
	isLast bool
}

// requestHistory repeats a failed request whenever a replica returns, until ctx ends. The caller reads every answer.
func (g *Gateway) requestHistory(ctx context.Context, index int, slot duty.Slot, answers chan<- historyAnswer) {
	for {
		regained := *g.replicaRegained.Load()
		history := g.fetchHistory(ctx, index, replicas.GetHistoryOptions(slot))
		isLast := history.ID != "" || ctx.Err() != nil
		answers <- historyAnswer{history, isLast}
		if isLast {
			return
		}
		select {
		case <-regained:
		case <-ctx.Done():
			answers <- historyAnswer{history, true}
			return
		}
	}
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
