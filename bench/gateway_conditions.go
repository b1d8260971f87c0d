//go:build linux

package main

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"regexp"
	"sync"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

// sporadicQueryCount whole slots are queried one at a time, and none twice.
const sporadicQueryCount = 24

// measureGatewayConditions reports the latency of a gateway's queries below its capacity, beside a node's.
func measureGatewayConditions(w *worker) {
	pattern := regexp.MustCompile(w.PhasePattern)
	if pattern.MatchString("reorg") {
		w.scheduleQueryReorgs()
	}
	c := w.startGatewayQueryCase()
	if reorgs := c.chain.GetConfig().Reorgs; pattern.MatchString("reorg") {
		time.Sleep(time.Until(c.chain.GetTime(reorgs[0].At - slotDuration)))
		c.sendOpenLoop("reorg", c.gateway, time.Duration(len(reorgs)+1)*slotDuration)
	}
	if pattern.MatchString("sporadic-slots") {
		c.sendSporadicSetQueries()
	}
	if pattern.MatchString("steady") {
		c.sendOpenLoop("node", c.node, c.getPhaseDuration())
		c.sendOpenLoop("steady", c.gateway, c.getPhaseDuration())
	}
	if pattern.MatchString("distant") {
		var proxies []*daemon
		for index, roundTrip := range []time.Duration{time.Millisecond, 20 * time.Millisecond, 25 * time.Millisecond} {
			proxy := &daemon{instance: &w.instance, address: startDelayProxy(c.replicas[index].address, roundTrip/2)}
			proxies = append(proxies, proxy)
		}
		distant := w.newNodeWorker("distant").startGateway(proxies)
		c.sendOpenLoop("distant-start", distant, c.getPhaseDuration())
		c.sendOpenLoop("distant", distant, c.getPhaseDuration())
		distant.terminateProcess()
	}
	if pattern.MatchString("one-down") {
		c.replicas[0].killProcess()
		c.replicas = c.replicas[1:]
		c.sendOpenLoop("one-down", c.gateway, c.getPhaseDuration())
	}
	w.addValues("peak_rss_mib", c.gateway.getPeakResidentMiB())
	c.gateway.terminateProcess()
}

// sendOpenLoop counts a query's latency from the time for which it was scheduled.
func (c *gatewayQueryCase) sendOpenLoop(phase string, server *daemon, duration time.Duration) {
	connections := c.getConnections(server, recoveryConnectionCount)
	var counts queryCounts
	var group sync.WaitGroup
	start, spacing := time.Now(), time.Second*time.Duration(c.Divisor)/recoveryQueriesPerSecond
	serverSeconds, replicaSeconds := server.readCPUSeconds(), c.readReplicaCPUSeconds()
	for index, connection := range connections {
		group.Go(func() {
			var latencies []float64
			for sequence := index; time.Duration(sequence)*spacing < duration; sequence += len(connections) {
				sendAt := start.Add(time.Duration(sequence) * spacing)
				time.Sleep(time.Until(sendAt))
				counts.countStatus(connection.sendQuery(mixedQuery))
				latencies = append(latencies, float64(time.Since(sendAt).Microseconds())/1000)
			}
			c.addValues(phase+"/"+queryMetric, latencies...)
		})
	}
	group.Wait()
	elapsed := time.Since(start).Seconds()
	c.addValues(phase+"/cpu_percent", 100*(server.readCPUSeconds()-serverSeconds)/elapsed)
	c.addValues(phase+"/replicas_cpu_percent", 100*(c.readReplicaCPUSeconds()-replicaSeconds)/elapsed)
	c.addValues(phase+"/unresolved_percent", counts.getUnresolvedPercent())
}

// sendSporadicSetQueries reads consecutive slots, as a client does that asks once a slot.
func (c *gatewayQueryCase) sendSporadicSetQueries() {
	firstSlot, count := c.getCurrentSlot(), max(2, sporadicQueryCount/c.Divisor)
	for _, server := range []struct {
		name string
		*daemon
	}{{"node-slots", c.node}, {"sporadic-slots", c.gateway}} {
		connection := c.getConnections(server.daemon, 1)[0]
		for offset := range duty.Slot(count) {
			time.Sleep(c.getPhaseDuration()/40 + rand.N(10*time.Millisecond))
			sentAt := time.Now()
			requestSet(connection.socket, firstSlot+offset)
			isAnswered := connection.readResponse()
			c.addDuration(server.name+"/query", time.Since(sentAt))
			result := duty.Result{Status: duty.Unresolved}
			if isAnswered {
				result = c.checker.checkSet(firstSlot+offset, "", connection.body)
			}
			if result.Status == duty.Unresolved {
				c.addValues(server.name+"/unresolved_offsets", float64(offset))
			} else {
				fatal.ExitOnError(checkRoot(c.chain, duty.Attester, firstSlot+offset, result.DependentRoot, sentAt, time.Now()))
			}
		}
	}
}

// startDelayProxy returns the address of a TCP proxy that delays each direction, and runs until the process exits.
func startDelayProxy(target string, delay time.Duration) (address string) {
	listener := fatal.RequireValue(net.Listen("tcp", "127.0.0.1:0"))
	go func() {
		for {
			client := fatal.RequireValue(listener.Accept())
			server, err := net.Dial("tcp", target)
			if err != nil {
				client.Close()
				continue
			}
			go copyDelayed(client, server, delay)
			go copyDelayed(server, client, delay)
		}
	}()
	return fmt.Sprint(listener.Addr())
}

func copyDelayed(destination, source net.Conn, delay time.Duration) {
	type chunk struct {
		data  []byte
		dueAt time.Time
	}
	chunks := make(chan chunk, 1024)
	go func() {
		defer close(chunks)
		for buffer := make([]byte, 64<<10); ; {
			count, err := source.Read(buffer)
			if err != nil {
				return
			}
			chunks <- chunk{bytes.Clone(buffer[:count]), time.Now().Add(delay)}
		}
	}()
	defer destination.Close()
	for next := range chunks {
		time.Sleep(time.Until(next.dueAt))
		_, _ = destination.Write(next.data) // After an error, the other direction closes source.
	}
}
