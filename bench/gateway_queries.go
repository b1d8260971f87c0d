//go:build linux

package main

import (
	"context"
	"fmt"
	"log"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

const (
	manyConnectionCount = 3000
	// The open loop of a recovery phase has about a quarter of a node's capacity.
	recoveryQueriesPerSecond, recoveryConnectionCount = 10_000, 1000
	stallDuration                                     = 200 * time.Millisecond
	queryReorgCount                                   = 4
)

// gatewayQueryCase has a gateway and a reference node on the node's processors, and the replicas on the others.
type gatewayQueryCase struct {
	*worker
	replicas      []*daemon
	gateway, node *daemon
	checker       *answerChecker
	// pools holds the connections to each server, which all phases share.
	pools map[*daemon][]*queryConnection
}

func measureGatewayQueriesWithTLS(w *worker) {
	w.enableTLS()
	measureGatewayQueries(w)
}

// measureGatewayQueries compares a gateway's resolved queries per second with a node's, and measures its recovery.
// With TLS, the links to the replicas have it too.
func measureGatewayQueries(w *worker) {
	pattern := regexp.MustCompile(w.PhasePattern)
	if pattern.MatchString("reorg") {
		w.scheduleQueryReorgs()
	}
	c := w.startGatewayQueryCase()
	if pattern.MatchString("reorg") {
		c.measureReorgAnswers()
	}
	for _, kind := range []queryKind{validatorQuery, clusterQuery, largeClusterQuery, slotQuery, wideTokenQuery} {
		for _, connectionCount := range kind.listConnectionCounts(w.Certificate != nil) {
			if phase := fmt.Sprintf("%s-%d", kind, connectionCount); pattern.MatchString(phase) {
				c.compareRates(phase, kind, connectionCount)
			}
		}
	}
	faults := []struct {
		phase  string
		inject func()
	}{
		{"gateway-stall", func() { stallProcesses(c.gateway) }},
		{"replica-stall", func() { stallProcesses(c.replicas[0]) }},
		{"two-replicas-stall", func() { stallProcesses(c.replicas[:2]...) }},
		{"overload", func() { c.sendClosedLoop(c.gateway, mixedQuery, manyConnectionCount, c.getPhaseDuration()) }},
	}
	for _, fault := range faults {
		if pattern.MatchString(fault.phase) {
			c.measureRecovery(fault.phase, fault.inject)
		}
	}
	w.addValues("peak_rss_mib", c.gateway.getPeakResidentMiB())
	c.gateway.terminateProcess()
}

// scheduleQueryReorgs replaces the duties of the current and the next epoch once a slot, after the processes' start.
func (w *worker) scheduleQueryReorgs() {
	first := w.chain.GetElapsed(time.Now()) + 6*time.Second + time.Duration(w.ValidatorCount)*20*time.Microsecond
	for index := range time.Duration(max(1, queryReorgCount/w.Divisor)) {
		instant := first + index*slotDuration
		depth := w.chain.GetReorgDepth(duty.Attester, w.chain.GetEpoch(w.chain.GetSlot(instant)), instant)
		w.chain = fatal.RequireValue(w.chain.AddReorg(beacontest.Reorg{At: instant, Depth: depth}))
	}
}

func (w *worker) startGatewayQueryCase() *gatewayQueryCase {
	w.startUpstream(noLatency)
	c := &gatewayQueryCase{worker: w, checker: w.newAnswerChecker(), pools: map[*daemon][]*queryConnection{}}
	var urls []string
	for index := range replicaCount {
		node := w.newNodeWorker(fmt.Sprint("replica-", index))
		node.NodeCPUs = ""
		c.replicas = append(c.replicas, node.initDaemon(indexList))
		c.replicas[index].startUntilListening()
		urls = append(urls, c.replicas[index].getURL())
	}
	c.node = w.newNodeWorker("node").initDaemon(indexList)
	c.node.startUntilReady()
	for _, replica := range c.replicas {
		replica.waitUntilReady(0)
	}
	own := &w.newNodeWorker("gateway").instance
	c.gateway = &daemon{instance: own, arguments: append([]string{
		"gateway", "--replicas", strings.Join(urls, ","), "--listen", "127.0.0.1:0",
	}, own.writeCredentials()...)}
	if w.Certificate != nil {
		c.gateway.arguments = append(c.gateway.arguments, "--tls-ca-file", filepath.Join(own.Directory, "tls.crt"),
			"--replica-token-files", filepath.Join(own.Directory, monitorToken))
	}
	c.gateway.startUntilReady()
	return c
}

func (c *gatewayQueryCase) getPhaseDuration() time.Duration {
	return 2 * slotDuration / time.Duration(min(c.Divisor, 20))
}

// getConnections returns count connections of the server's pool, divided by the case's divisor.
func (c *gatewayQueryCase) getConnections(server *daemon, count int) []*queryConnection {
	count = max(1, count/c.Divisor)
	for len(c.pools[server]) < count {
		c.pools[server] = append(c.pools[server], c.checker.openConnection(server.address))
	}
	return c.pools[server][:count]
}

// sendClosedLoop returns the resolved answers per second, and the percentage of the others.
func (c *gatewayQueryCase) sendClosedLoop(
	server *daemon, kind queryKind, connectionCount int, duration time.Duration,
) (rate, unresolvedPercent float64) {
	connections := c.getConnections(server, connectionCount)
	var counts queryCounts
	var group sync.WaitGroup
	start := time.Now()
	for _, connection := range connections {
		group.Go(func() {
			for time.Since(start) < duration {
				counts.countStatus(connection.sendQuery(kind))
			}
		})
	}
	group.Wait()
	return float64(counts.total.Load()-counts.unresolved.Load()) / time.Since(start).Seconds(),
		counts.getUnresolvedPercent()
}

func (c *gatewayQueryCase) readReplicaCPUSeconds() (seconds float64) {
	for _, replica := range c.replicas {
		seconds += replica.readCPUSeconds()
	}
	return seconds
}

// compareRates alternates between the node and the gateway. It reports processor time in percent of one processor,
// and that of the replicas is their sum.
func (c *gatewayQueryCase) compareRates(phase string, kind queryKind, connectionCount int) {
	const roundCount = 3
	c.getConnections(c.gateway, connectionCount)
	c.getConnections(c.node, connectionCount)
	for range max(1, roundCount/c.Divisor) {
		duration := c.getPhaseDuration() / roundCount
		nodeStart, nodeSeconds := time.Now(), c.node.readCPUSeconds()
		nodeRate, _ := c.sendClosedLoop(c.node, kind, connectionCount, duration)
		c.addValues(phase+"/node_cpu_percent", 100*(c.node.readCPUSeconds()-nodeSeconds)/time.Since(nodeStart).Seconds())
		start, gatewaySeconds, replicaSeconds := time.Now(), c.gateway.readCPUSeconds(), c.readReplicaCPUSeconds()
		rate, unresolvedPercent := c.sendClosedLoop(c.gateway, kind, connectionCount, duration)
		elapsed := time.Since(start).Seconds()
		c.addValues(phase+"/gateway_cpu_percent", 100*(c.gateway.readCPUSeconds()-gatewaySeconds)/elapsed)
		c.addValues(phase+"/replicas_cpu_percent", 100*(c.readReplicaCPUSeconds()-replicaSeconds)/elapsed)
		c.addValues(phase+"/resolved_per_s", rate)
		c.addValues(phase+"/unresolved_percent", unresolvedPercent)
		c.addValues(phase+"/node_per_s", nodeRate)
		c.addValues(phase+"/node_percent", 100*rate/max(1, nodeRate))
	}
}

func stallProcesses(daemons ...*daemon) {
	for _, d := range daemons {
		d.process.SendSignal(syscall.SIGSTOP)
		defer d.process.SendSignal(syscall.SIGCONT)
	}
	time.Sleep(stallDuration)
}

// measureRecovery injects a fault under an open loop. An answer is good if it is resolved within 50 ms of the time
// for which its query was scheduled. The recovery ends at the start of five intervals of 100 ms in a row with 95% of good
// answers each, or with the phase.
func (c *gatewayQueryCase) measureRecovery(phase string, injectFault func()) {
	const intervalDuration, goodDuration, minGoodPercent = 100 * time.Millisecond, 500 * time.Millisecond, 95
	shared := len(c.getConnections(c.gateway, manyConnectionCount))
	connections := c.getConnections(c.gateway, manyConnectionCount+recoveryConnectionCount)[shared:]
	ctx, cancel := context.WithCancel(context.Background())
	var mutex sync.Mutex
	var answerTimes, badAnswerTimes []time.Time
	var group sync.WaitGroup
	start, spacing := time.Now(), time.Second*time.Duration(c.Divisor)/recoveryQueriesPerSecond
	for index, connection := range connections {
		group.Go(func() {
			for sequence := index; ctx.Err() == nil; sequence += len(connections) {
				sendAt := start.Add(time.Duration(sequence) * spacing)
				if time.Since(sendAt) > 2*stallDuration { // Catching up on seconds of queries would prolong an overload.
					continue
				}
				time.Sleep(time.Until(sendAt))
				isBad := connection.sendQuery(mixedQuery) == duty.Unresolved || time.Since(sendAt) > 50*time.Millisecond
				now := time.Now()
				mutex.Lock()
				answerTimes = append(answerTimes, now)
				if isBad {
					badAnswerTimes = append(badAnswerTimes, now)
				}
				mutex.Unlock()
			}
		})
	}
	time.Sleep(c.getPhaseDuration() / 4)
	faultStart := time.Now()
	injectFault()
	faultEnd := time.Now()
	time.Sleep(c.getPhaseDuration() * 3 / 4)
	cancel()
	group.Wait()
	getGoodPercent := func(from, until time.Time) float64 {
		countWithin := func(times []time.Time) float64 {
			isOutside := func(at time.Time) bool { return at.Before(from) || !at.Before(until) }
			return float64(len(slices.DeleteFunc(slices.Clone(times), isOutside)))
		}
		answerCount := countWithin(answerTimes)
		return 100 * (answerCount - countWithin(badAnswerTimes)) / max(1, answerCount)
	}
	var recovery time.Duration
	for end := intervalDuration; end <= min(recovery+goodDuration, c.getPhaseDuration()*3/4); end += intervalDuration {
		if getGoodPercent(faultEnd.Add(end-intervalDuration), faultEnd.Add(end)) < minGoodPercent {
			recovery = end
		}
	}
	c.addDuration(phase+"/recovery", recovery)
	c.addValues(phase+"/good_before_percent", getGoodPercent(start, faultStart))
	c.addValues(phase+"/good_during_percent", getGoodPercent(faultStart, faultEnd))
	c.addValues(phase+"/good_after_percent", getGoodPercent(faultEnd, time.Now()))
}

// measureReorgAnswers saturates the gateway through the reorgs. It fails if a query is answered from a root that two
// replicas had left before the query was sent.
func (c *gatewayQueryCase) measureReorgAnswers() {
	reorgs := c.chain.GetConfig().Reorgs
	if c.Divisor == 1 && c.chain.GetElapsed(time.Now()) > reorgs[0].At {
		log.Fatal("the gateway was ready after the first reorg, expected it before")
	}
	var orphanedAt sync.Map
	var group sync.WaitGroup
	for _, reorg := range reorgs {
		for epochOffset := range duty.Epoch(2) {
			group.Go(func() {
				epoch := c.chain.GetEpoch(c.chain.GetSlot(reorg.At)) + epochOffset
				root := c.chain.GetCanonicalRoot(duty.Attester, epoch, reorg.At-time.Millisecond)
				time.Sleep(time.Until(c.chain.GetTime(reorg.At)))
				orphanedAt.Store(root, c.waitUntilTwoReplicasLeave(epoch, root))
			})
		}
	}
	duration := time.Until(c.chain.GetTime(reorgs[len(reorgs)-1].At + slotDuration))
	rate, unresolvedPercent := c.sendClosedLoop(c.gateway, mixedQuery, queryConnectionCount, duration)
	group.Wait()
	c.addValues("reorg/resolved_per_s", rate)
	c.addValues("reorg/unresolved_percent", unresolvedPercent)
	for _, connection := range c.pools[c.gateway] {
		for root, sentAt := range connection.lastSentAt {
			if leftAt, isOrphaned := orphanedAt.Load(root); isOrphaned && sentAt.After(leftAt.(time.Time)) {
				log.Fatalf("an answer has root %s, which two replicas had left %s before its query was sent",
					root, sentAt.Sub(leftAt.(time.Time)))
			}
		}
	}
}

// waitUntilTwoReplicasLeave returns when the second replica has answered a query for epoch without root.
func (c *gatewayQueryCase) waitUntilTwoReplicasLeave(epoch duty.Epoch, root duty.Root) time.Time {
	leftAt := make(chan time.Time, replicaCount)
	for _, replica := range c.replicas {
		go func() {
			apiClient, lastSlot := replica.newClient(), duty.Slot(epoch+1)*slotsPerEpoch-1
			waitUntil("a replica has left an orphaned root", func() bool {
				result := fatal.RequireValue(apiClient.QueryDuty(context.Background(), duty.Attester, lastSlot, 0))
				return result.Status == duty.Unresolved || result.DependentRoot != root
			})
			leftAt <- time.Now()
		}()
	}
	<-leftAt
	return <-leftAt
}
