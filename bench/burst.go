//go:build linux

package main

import (
	"bufio"
	"context"
	"net"
	"sync"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

const (
	baselineQueriesPerSecond = 1000
	burstQueriesPerSecond    = 30_000
	baselineDuration         = 4 * time.Second
	burstCount               = 5
)

// measureBursts raises the query rate for one second, for a daemon with default settings and for a trivial handler.
func measureBursts(w *worker) {
	w.ProcessorCount, w.NodeCPUs = 0, ""
	d := w.startDaemon(noLatency)
	node := &queryLoad{worker: w, address: d.address, queriesPerSecond: baselineQueriesPerSecond}
	ctx, cancel := context.WithTimeout(context.Background(), baselineDuration/time.Duration(w.Divisor))
	defer cancel()
	initialCPUSeconds := d.readCPUSeconds()
	node.sendQueries(ctx)
	w.addValues("calm_cpu_per_query_us", 1e6*(d.readCPUSeconds()-initialCPUSeconds)/float64(node.total.Load()))
	floor := &queryLoad{worker: w, address: w.startFloorServer(floorConfig{}), isFloor: true}
	growDescriptorTable(maxClusterStreamCount)
	for range max(1, burstCount/w.Divisor) {
		w.addDuration("burst_max", node.sendBurst())
		w.addDuration("floor_burst_max", floor.sendBurst())
	}
	w.addValues("peak_rss_mib", d.getPeakResidentMiB())
}

// sendBurst returns the longest time from a query's scheduled instant until its answer. As in an HTTP client's pool, a
// query opens a connection if none is idle.
func (q *queryLoad) sendBurst() (maxLatency time.Duration) {
	type pooledConnection struct {
		net.Conn
		reader *bufio.Reader
	}
	var mutex sync.Mutex
	var idle []pooledConnection
	var group sync.WaitGroup
	sendAt, keys := time.Now(), q.newHotKeys()
	for _, rate := range [...]int{baselineQueriesPerSecond, burstQueriesPerSecond / q.Divisor} {
		for range rate {
			sendAt = sendAt.Add(time.Second / time.Duration(rate))
			time.Sleep(time.Until(sendAt))
			scheduledAt, index := sendAt, duty.ValidatorIndex(keys.Uint64())
			var connection pooledConnection
			mutex.Lock()
			if len(idle) > 0 {
				connection, idle = idle[len(idle)-1], idle[:len(idle)-1]
			}
			mutex.Unlock()
			group.Go(func() {
				if connection.Conn == nil {
					connection.Conn = fatal.RequireValue(net.Dial("tcp", q.address))
					connection.reader = bufio.NewReaderSize(connection, 1024)
				}
				latency := q.sendQuery(connection, connection.reader, index, scheduledAt)
				mutex.Lock()
				defer mutex.Unlock()
				idle, maxLatency = append(idle, connection), max(maxLatency, latency)
			})
		}
	}
	group.Wait()
	if !q.isFloor {
		q.addValues("connections", float64(len(idle)))
	}
	for _, connection := range idle {
		connection.Close()
	}
	return maxLatency
}
