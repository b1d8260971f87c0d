package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"

	"golang.org/x/sync/errgroup"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/examples/host"
	"bifrost.internal/dutyd/scheduler"
)

// operatorNode acknowledges its scheduler's fired duties to every operator, itself included.
type operatorNode struct {
	index      int
	addresses  []string
	scheduler  *scheduler.Scheduler
	startLog   *host.StartLog
	collector  *quorumCollector
	peerClient *http.Client
}

func newOperatorNode(
	config scheduler.Config, index int, addresses []string, onQuorum func(dutyID),
) (*operatorNode, error) {
	if len(addresses) != operatorCount || index < 0 || index >= operatorCount {
		return nil, fmt.Errorf("index %d of %d operators, expected an index below %[3]d of %[3]d",
			index, len(addresses), operatorCount)
	}
	dutyScheduler, err := scheduler.New(config)
	if err != nil {
		return nil, err
	}
	// The log is beside the data directory, whose files belong to the scheduler.
	startLog, err := host.OpenStartLog(filepath.Clean(config.DataDir) + "-started")
	if err != nil {
		return nil, err
	}
	return &operatorNode{
		index, addresses, dutyScheduler, startLog, newQuorumCollector(dutyScheduler, onQuorum), http.DefaultClient,
	}, nil
}

// performDuties runs the scheduler and acts on its events until ctx is cancelled.
func (n *operatorNode) performDuties(ctx context.Context) error {
	subscription, err := n.scheduler.Subscribe(scheduler.SubscribeOptions{Name: "operator"})
	if err != nil {
		return err
	}
	defer subscription.Close()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return n.scheduler.Run(ctx) })
	group.Go(func() error { return n.consumeEvents(ctx, subscription) })
	return group.Wait()
}

func (n *operatorNode) consumeEvents(ctx context.Context, subscription *scheduler.Subscription) error {
	var sends sync.WaitGroup
	defer sends.Wait()
	for {
		switch event, err := subscription.Next(ctx); {
		case ctx.Err() != nil || errors.Is(err, scheduler.ErrStopped):
			return nil // Run reports why it stopped.
		case errors.Is(err, duty.ErrStoreRead): // The subscription goes on with the readable events.
			slog.Warn("events are unreadable", "operator", n.index, "error", err)
		case err != nil:
			return err
		case event.Kind == duty.SlotEvent:
			n.collector.pruneBefore(event.Slot)
		case event.Status == duty.Fired:
			if mayStart, err := n.startLog.RecordStart(event); err != nil {
				slog.Error("duty is not started", "operator", n.index, "id", event.ID, "error", err)
				continue
			} else if !mayStart {
				continue
			}
			// Sending in the background keeps an unreachable operator from delaying the next event.
			for _, address := range n.addresses {
				sends.Go(func() {
					if err := n.sendAcknowledgement(ctx, address, &event); err != nil {
						slog.Warn("acknowledgement failed", "operator", n.index, "peer", address, "error", err)
					}
				})
			}
		}
	}
}

func (n *operatorNode) sendAcknowledgement(ctx context.Context, address string, event *duty.Event) error {
	// The deadline bounds only the start. An operator with a slow clock can fire as late as the slot's end.
	ctx, cancel := context.WithDeadline(ctx, event.Deadline.Add(event.SlotEnd.Sub(event.SlotStart)))
	defer cancel()
	body, err := json.Marshal(acknowledgement{n.index, event.Type, event.Slot, event.DependentRoot, event.Validators})
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+address, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := n.peerClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("HTTP %d", response.StatusCode)
	}
	return nil
}
