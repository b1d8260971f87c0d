//go:build linux

package main

import (
	"fmt"
	"strings"

	"bifrost.internal/dutyd/duty"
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
	gateway.startUntilReady()
	return gateway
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
