//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

// replicaCount is the number of nodes behind a gateway.
const replicaCount = 3

// measureGatewayPeak applies the peak load to a gateway. Its replicas have the upstreams of the peak load.
func measureGatewayPeak(w *worker) {
	w.PeakServer = gatewayServer
	measurePeak(w)
}

// startReplicatedGateway returns a ready gateway. Only the gateway is pinned to the node's processors.
func (w *worker) startReplicatedGateway() *daemon {
	var replicas []*daemon
	for index := range replicaCount {
		node := w.newNodeWorker(fmt.Sprint("node-", index))
		node.NodeCPUs = ""
		replicas = append(replicas, node.initDaemon(indexList))
		replicas[index].startUntilListening()
	}
	for _, replica := range replicas {
		replica.waitUntilReady(0)
	}
	return w.startGateway(replicas)
}

func (w *worker) startGateway(replicas []*daemon) *daemon {
	var urls []string
	for _, replica := range replicas {
		urls = append(urls, replica.getURL())
	}
	gateway := &daemon{instance: &w.newNodeWorker("gateway").instance, arguments: []string{
		"gateway", "--replicas", strings.Join(urls, ","), "--listen", "127.0.0.1:0",
		"--max-drift", w.getMaxDrift().String(),
	}}
	gateway.replicaURLs = urls
	gateway.startUntilReady()
	return gateway
}

// firingKey names the duties that replicas vote for together.
type firingKey struct {
	dutyType duty.Type
	slot     duty.Slot
	root     duty.Root
}

// readLateQuorums returns when the second replica fired each set of duties that had resolved after its due time. A
// node's event has that time, and a gateway's does not.
func readLateQuorums(config *peakConfig) map[firingKey]time.Time {
	votes := map[firingKey][]duty.Event{}
	options := duty.SubscribeOptions{
		FromSlot: new(duty.Slot(peakReorgSlot)), ToSlot: new(config.getLastSlot()), OmitDefinitions: true,
	}
	for _, url := range config.ReplicaURLs {
		hasVoted := map[firingKey]bool{}
		connection := fatal.RequireValue(
			fatal.RequireValue(client.New(url, client.Options{})).Connect(context.Background(), options))
		for event, err := connection.ReadEvent(); !errors.Is(err, io.EOF); event, err = connection.ReadEvent() {
			fatal.ExitOnError(err)
			key := firingKey{event.Type, event.Slot, event.DependentRoot}
			if !event.FiredAt.IsZero() && !hasVoted[key] {
				hasVoted[key] = true
				votes[key] = append(votes[key], duty.Event{FiredAt: event.FiredAt, Late: event.Late})
			}
		}
		connection.Close()
	}
	quorums := map[firingKey]time.Time{}
	for key, events := range votes {
		slices.SortFunc(events, func(a, b duty.Event) int { return a.FiredAt.Compare(b.FiredAt) })
		if len(events) > 1 && events[1].Late {
			quorums[key] = events[1].FiredAt
		}
	}
	return quorums
}

// appendValidatorEvents encodes batch as a gateway does, with one event per validator.
func appendValidatorEvents(buffer []byte, batch *duty.Event) []byte {
	event := *batch
	for rowIndex := range batch.Validators {
		event.Validators = batch.Validators[rowIndex : rowIndex+1]
		event.Definitions = batch.Definitions[rowIndex : rowIndex+1]
		event.ID.Incarnation = uint64(event.Validators[0]) + 1
		buffer = appendEvent(buffer, &event)
	}
	return buffer
}
