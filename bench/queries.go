//go:build linux

package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

const (
	queryConnectionCount = 64
	queryMetric          = "query_ms"
)

// newHotKeys returns a distribution of validator indices in which ten of 40,000 receive 40% of the queries.
func (w *worker) newHotKeys() *rand.Zipf {
	return rand.NewZipf(rand.New(rand.NewPCG(rand.Uint64(), 0)), 1.1, 1, uint64(w.ValidatorCount-1))
}

type queryCounts struct{ total, unresolved atomic.Int64 }

func (c *queryCounts) countStatus(status duty.Status) {
	c.total.Add(1)
	if status == duty.Unresolved {
		c.unresolved.Add(1)
	}
}

func (c *queryCounts) getUnresolvedPercent() float64 {
	return 100 * float64(c.unresolved.Load()) / float64(c.total.Load())
}

// queryLoad sends attester queries for the next 32 slots over keep-alive connections.
type queryLoad struct {
	*worker
	queryCounts
	address string
	// queriesPerSecond makes the load open-loop: latency counts from the scheduled send time. Zero saturates the
	// server.
	queriesPerSecond int
	// isFloor is true if the server's answer is a constant.
	isFloor bool
}

// sendQueries runs until ctx ends, and returns the number of answers per second.
func (q *queryLoad) sendQueries(ctx context.Context) float64 {
	// Connecting is not timed: the socket that grows this process's descriptor table waits for an RCU grace period.
	var connections [queryConnectionCount]net.Conn
	for index := range connections {
		connections[index] = q.dialServer(q.address)
	}
	start, initialCount := time.Now(), q.total.Load()
	var group sync.WaitGroup
	for index, connection := range connections {
		group.Go(func() { q.runConnection(ctx, connection, start, index) })
	}
	group.Wait()
	return float64(q.total.Load()-initialCount) / time.Since(start).Seconds()
}

// runConnection avoids net/http, whose client needs more CPU than the server under test.
func (q *queryLoad) runConnection(ctx context.Context, connection net.Conn, start time.Time, connectionIndex int) {
	defer connection.Close()
	reader, keys := bufio.NewReader(connection), q.newHotKeys()
	latencies, wait := map[string][]float64{}, reorgWait{reorgAt: q.getPeakReorgTime()}
	// Connecting can outlast ctx on a busy host, and a load without a query has no percentages.
	for sequence := connectionIndex; sequence == connectionIndex || ctx.Err() == nil; sequence += queryConnectionCount {
		sendAt, isOnSchedule := time.Now(), true
		if q.queriesPerSecond > 0 {
			sendAt = start.Add(time.Duration(sequence) * time.Second / time.Duration(q.queriesPerSecond))
			isOnSchedule = time.Now().Before(sendAt)
			time.Sleep(time.Until(sendAt))
		}
		latency, metric, index := time.Duration(0), queryMetric, duty.ValidatorIndex(keys.Uint64())
		if q.PeakServer == beaconAPIServer {
			var hasCanonicalRoot bool
			latency, hasCanonicalRoot = q.sendDutyRequest(connection, reader, index, sendAt)
			metric = wait.selectMetric(hasCanonicalRoot, isOnSchedule)
		} else {
			latency = q.sendQuery(connection, reader, index, sendAt)
		}
		if q.queriesPerSecond > 0 {
			latencies[metric] = append(latencies[metric], float64(latency.Microseconds())/1000)
		}
	}
	q.addSeries("", latencies)
}

// sendQuery checks the answer, and returns the time from scheduledAt until it arrived.
func (q *queryLoad) sendQuery(
	connection net.Conn, reader *bufio.Reader, index duty.ValidatorIndex, scheduledAt time.Time,
) time.Duration {
	slot := q.getCurrentSlot() + rand.N[duty.Slot](slotsPerEpoch)
	fatal.RequireValue(fmt.Fprintf(connection, "GET /v1/duties/attester/%d/%d HTTP/1.1\r\nHost: %s\r\n%s\r\n",
		slot, index, q.address, q.formatAuthorization(queryToken)))
	var line []byte
	for !bytes.HasPrefix(line, []byte("{")) {
		line = fatal.RequireValue(reader.ReadSlice('\n'))
	}
	latency := time.Since(scheduledAt)
	var result duty.Result
	fatal.ExitOnError(json.Unmarshal(line, &result))
	if !q.isFloor {
		fatal.ExitOnError(checkResult(q.chain, slot, index, &result, scheduledAt))
	}
	q.countStatus(result.Status)
	return latency
}

// openLoopConfig is the configuration of a process that only sends queries, so that their latency excludes the time
// that the worker spends decoding events and collecting their garbage.
type openLoopConfig struct {
	Instance         instance
	Chain            beacontest.ChainConfig
	Address          string
	IsFloor          bool
	EndTime          time.Time
	QueriesPerSecond int
}

func runOpenLoop(config openLoopConfig) {
	w := newLoadWorker(config.Instance, config.Chain)
	load := queryLoad{
		worker: w, address: config.Address, isFloor: config.IsFloor, queriesPerSecond: config.QueriesPerSecond,
	}
	ctx, cancel := context.WithDeadline(context.Background(), config.EndTime)
	defer cancel()
	w.addValues("queries_per_s", load.sendQueries(ctx))
	if !config.IsFloor {
		w.addValues("unresolved_percent", load.getUnresolvedPercent())
	}
	w.printSamples()
}

// measureThroughput saturates the daemon and a trivial handler alternately, for one second each.
func measureThroughput(w *worker) {
	node := &queryLoad{worker: w, address: w.startDaemon(noLatency).address}
	floor := &queryLoad{worker: w, address: w.startFloorServer(floorConfig{}), isFloor: true}
	measureRate := func(load *queryLoad) float64 {
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		return load.sendQueries(ctx)
	}
	for range max(1, 10/w.Divisor) {
		rate, floorRate := measureRate(node), measureRate(floor)
		w.addValues("queries_per_s", rate)
		w.addValues("floor_per_s", floorRate)
		w.addValues("floor_percent", 100*rate/floorRate)
	}
	w.addValues("unresolved_percent", node.getUnresolvedPercent())
}
