//go:build linux

package main

import (
	"cmp"
	"fmt"
	"io"
	"log"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

const (
	peakQueriesPerSecond = 5000
	// scrapeInterval is no multiple of the slot, so that scrapes meet every firing instant.
	scrapeInterval = 4700 * time.Millisecond
	// The measured slots start at peakFirstSlot, 10 slots before an epoch's end. The reorg is in peakReorgSlot.
	peakFirstSlot = (startSlot/slotsPerEpoch+2)*slotsPerEpoch - 10
	peakReorgSlot = peakFirstSlot + 3
)

// peakServer is the API that the streams and the queries of the peak load use.
type peakServer int

const (
	nodeServer peakServer = iota
	gatewayServer
	beaconAPIServer
)

// getConnectionLead returns how long before the measured slots the streams connect.
func (i *instance) getConnectionLead() time.Duration {
	if i.Certificate != nil && i.Divisor == 1 {
		return 5 * slotDuration
	}
	return 2 * slotDuration
}

// peakConfig describes one application of the peak load, to the daemon or to the floor.
type peakConfig struct {
	Instance instance
	Chain    beacontest.ChainConfig
	Address  string
	// ReplicaURLs is empty unless Address is that of a gateway.
	ReplicaURLs []string
}

func (c *peakConfig) getLastSlot() duty.Slot {
	return peakFirstSlot + duty.Slot(c.Instance.SlotCount) - 1
}

// measurePeak applies the peak load to the daemon, and then to its floor on the same processors: a stream for each of
// the largest clusters, open-loop queries and scrapes. The first of three upstreams hangs, the others have a latency
// tail, and a reorg replaces the duties of the current and the next epoch.
func measurePeak(w *worker) {
	pattern := regexp.MustCompile(w.PhasePattern)
	if pattern.MatchString("node") {
		w.measurePeakNode()
	}
	if pattern.MatchString("floor") {
		w.measurePeakFloor()
	}
	for _, name := range []string{"query", "slot", "attester", "aggregator", "head"} {
		w.addRatio("ratio/"+name+"_p99", "node/"+name+"_ms", "floor/"+name+"_ms", 99)
	}
}

// measurePeakWithTLS gives every stream and query a scoped token.
func measurePeakWithTLS(w *worker) {
	w.enableTLS()
	measurePeak(w)
}

// restartChain moves the genesis so that peakFirstSlot starts after startDuration and the connection lead.
func (w *worker) restartChain(startDuration time.Duration) {
	config := w.chain.GetConfig()
	config.Reorgs = nil
	config.GenesisTime = time.Now().Add(startDuration +
		w.getConnectionLead() - peakFirstSlot*slotDuration).Truncate(slotDuration)
	w.chain = fatal.RequireValue(beacontest.NewChain(config))
}

func (w *worker) getPeakReorgTime() time.Time {
	return w.chain.GetSpec().SlotStart(peakReorgSlot).Add(slotDuration / 8)
}

func (w *worker) measurePeakNode() {
	w.restartChain(12*time.Second + time.Duration(w.ValidatorCount)*20*time.Microsecond)
	instant := w.chain.GetElapsed(w.getPeakReorgTime())
	depth := w.chain.GetReorgDepth(duty.Attester, w.chain.GetEpoch(peakReorgSlot), instant)
	w.chain = fatal.RequireValue(w.chain.AddReorg(beacontest.Reorg{At: instant, Depth: depth}))
	var urls []string
	for index := range 3 {
		config := w.newUpstreamConfig(tailLatency)
		if index == 0 {
			config.Faults = []beacontest.Fault{{Kind: beacontest.FaultHang}}
		}
		urls = append(urls, "http://"+startServer(newRoleCommand(upstreamRole, config)))
	}
	w.upstreamAddress = strings.TrimPrefix(strings.Join(urls, ","), "http://")
	d, address := w.startPeakServer()
	if slot := w.getCurrentSlot(); slot >= peakFirstSlot-1 {
		log.Fatalf("the daemon was ready in slot %d, expected it before slot %d", slot, peakFirstSlot-1)
	}
	config := peakConfig{w.instance, w.chain.GetConfig(), address, d.replicaURLs}
	var scraper sync.WaitGroup
	scraper.Go(func() { w.repeatScrapes(d, &config) })
	w.applyPeak("node/", &config, d.process.GetID())
	scraper.Wait()
	w.addValues("node/peak_rss_mib", d.getPeakResidentMiB())
	d.terminateProcess()
}

// startPeakServer returns a ready process, and the address for the streams and the queries.
func (w *worker) startPeakServer() (d *daemon, address string) {
	if w.PeakServer == gatewayServer {
		d = w.startReplicatedGateway()
		return d, d.address
	}
	d = w.initDaemon(indexList)
	if w.PeakServer == nodeServer {
		w.addDuration("node/ready", d.startUntilReady())
		return d, d.address
	}
	d.arguments = append(d.arguments, "--beacon-api-listen", "127.0.0.1:0")
	d.startUntilReady()
	return d, strings.TrimPrefix(d.readBeaconAPIURL(), "http://")
}

func (w *worker) measurePeakFloor() {
	w.restartChain(4*time.Second + time.Duration(w.ValidatorCount*w.SlotCount)*200*time.Nanosecond)
	config := peakConfig{Instance: w.instance, Chain: w.chain.GetConfig()}
	floor := w.restrictProcessors(newRoleCommand(peakFloorRole, config))
	config.Address = startServer(floor)
	w.applyPeak("floor/", &config, floor.Process.Pid)
}

// applyPeak returns after the measured slots. It adds the server's processor time, in percent of one processor.
func (w *worker) applyPeak(prefix string, config *peakConfig, processID int) {
	start, end := w.chain.GetSpec().SlotStart(peakFirstSlot), w.chain.GetSpec().SlotStart(config.getLastSlot()+1)
	var group sync.WaitGroup
	defer group.Wait()
	group.Go(func() { fatal.ExitOnError(w.collectSamples(prefix, peakStreamsRole, config)) })
	time.Sleep(time.Until(start))
	queries := openLoopConfig{
		Instance: w.instance, Chain: config.Chain, Address: config.Address, IsFloor: prefix == "floor/",
		EndTime: end, QueriesPerSecond: peakQueriesPerSecond / w.Divisor,
	}
	group.Go(func() {
		fatal.ExitOnError(w.collectSamples(prefix, queryRole, queries))
		w.addCountAbove(prefix+"queries_over_50_ms", prefix+queryMetric, 50)
	})
	server := fatal.RequireValue(procfs.NewProc(processID))
	initial := fatal.RequireValue(server.Stat())
	time.Sleep(time.Until(end))
	final := fatal.RequireValue(server.Stat())
	w.addValues(prefix+"cpu_user_percent", float64(final.UTime-initial.UTime)/end.Sub(start).Seconds())
	w.addValues(prefix+"cpu_kernel_percent", float64(final.STime-initial.STime)/end.Sub(start).Seconds())
}

// repeatScrapes requests what monitors the clusters. Up to 0.3.0 that is /metrics?clusters=true. Later releases refuse
// that, and their exporter reads the status each time, and the validators once.
func (w *worker) repeatScrapes(d *daemon, config *peakConfig) {
	time.Sleep(time.Until(w.chain.GetSpec().SlotStart(peakFirstSlot)))
	hasList := false
	for ticks := time.Tick(scrapeInterval); w.getCurrentSlot() <= config.getLastSlot(); <-ticks {
		if w.timeRequest("node/scrape", d.getURL()+"/metrics?clusters=true") {
			continue
		}
		hasList = hasList || w.timeRequest("node/validators", d.getURL()+"/v1/validators")
		if !hasList || !w.timeRequest("node/scrape", d.getURL()+"/metrics") ||
			!w.timeRequest("node/status", d.getURL()+"/v1/status") {
			log.Fatal("the daemon refused a request of the exporter")
		}
	}
}

// timeRequest adds the duration of a successful request, and returns false after status 400.
func (w *worker) timeRequest(metric, url string) bool {
	start := time.Now()
	request := fatal.RequireValue(http.NewRequest(http.MethodGet, url, nil))
	if w.Certificate != nil {
		request.Header.Set("Authorization", "Bearer "+monitorToken)
	}
	response, err := http.DefaultClient.Do(request)
	fatal.ExitOnError(err)
	defer response.Body.Close()
	if response.StatusCode == http.StatusBadRequest {
		return false
	}
	_, err = io.Copy(io.Discard, response.Body)
	if response.StatusCode != http.StatusOK {
		err = cmp.Or(err, fmt.Errorf("GET %s: status %s", url, response.Status))
	}
	fatal.ExitOnError(err)
	w.addDuration(metric, time.Since(start))
	return true
}
