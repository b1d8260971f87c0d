//go:build linux

package main

import (
	"bytes"
	"context"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

const (
	// statusInterval separates the status requests during the reloads.
	statusInterval = 250 * time.Millisecond
	// listPollInterval is the node's --validators-poll-interval.
	listPollInterval = 200 * time.Millisecond
	// accessClusterCount cluster IDs fill an access file to 7 of its 8 MiB.
	accessClusterCount = 400_000
)

// measureReloadsAtPeak applies the peak load, without a reorg, while the list changes without a pause. Requests, SIGHUP
// and polls take turns to apply a change, which removes or adds one validator that has no stream and no query.
func measureReloadsAtPeak(w *worker) {
	w.measureBesidePeak(func() (*daemon, func(int)) {
		d := w.initDaemon(publicKeyList)
		d.arguments = append(d.arguments, "--validators-poll-interval", listPollInterval.String())
		d.startUntilReady()
		shortList, extra := fatal.RequireValue(os.ReadFile(d.listPath)), duty.ValidatorIndex(w.ValidatorCount)
		lists := [...][]byte{fmt.Appendf(slices.Clip(shortList), "%s,extra\n", beacontest.GetPublicKey(extra)), shortList}
		apiClient := d.newClient()
		return d, func(number int) {
			replaceFile(d.listPath, lists[number%2])
			start, trigger := time.Now(), [...]string{"request", "signal", "poll"}[number%3]
			switch trigger {
			case "request":
				fatal.RequireValue(apiClient.Reload(context.Background()))
			case "signal":
				d.process.SendSignal(syscall.SIGHUP)
			}
			waitUntil("the node uses the changed list", func() bool {
				time.Sleep(statusInterval)
				return w.timeStatus(apiClient, "node/status").Validators.Total == w.ValidatorCount+1-number%2
			})
			w.addDuration("node/reload_by_"+trigger, time.Since(start))
		}
	})
}

// measureStatusInReloads requests the status every millisecond, while one validator is added and removed. The reference
// is the same request between the reloads.
func measureStatusInReloads(w *worker) {
	d := w.startDaemon(noLatency)
	fullList, apiClient := fatal.RequireValue(os.ReadFile(d.listPath)), d.newClient()
	_, shortList, _ := bytes.Cut(fullList, []byte("\n"))
	time.Sleep(slotDuration) // The node fires, so that a merged set has earlier attestations.
	for number := range 2 * max(reloadCount/w.Divisor, 1) {
		replaceFile(d.listPath, [...][]byte{shortList, fullList}[number%2])
		start := time.Now()
		d.process.SendSignal(syscall.SIGHUP)
		waitUntil("the node has looked up the changed list", func() bool {
			counts := w.timeStatus(apiClient, "status").Validators
			return counts.Active == w.ValidatorCount-1+number%2
		})
		w.addDuration("reload", time.Since(start))
		for end := time.Now().Add(slotDuration / 2); time.Now().Before(end); time.Sleep(time.Millisecond) {
			if counts := w.timeStatus(apiClient, "status").Validators; counts.Fenced > number%2 {
				log.Fatalf("the status has %d fenced validators, expected at most %d", counts.Fenced, number%2)
			}
		}
		w.timeStatus(apiClient, "idle_status")
	}
	w.addValues("peak_rss_mib", d.getPeakResidentMiB())
}

// measureAccessReloadsAtPeak is measureReloadsAtPeak for a gateway, in whose access file a token's scope changes.
func measureAccessReloadsAtPeak(w *worker) {
	w.PeakServer = gatewayServer
	w.measureBesidePeak(func() (*daemon, func(int)) {
		d := w.startReplicatedGateway()
		d.terminateProcess()
		w.enableTLS()
		d.instance.Certificate = w.Certificate
		d.arguments = append(d.arguments, w.writeCredentials()...)
		accessPath, adminPath := filepath.Join(w.Directory, "access.yaml"), filepath.Join(w.Directory, "admin")
		replaceFile(adminPath, []byte("admin"))
		replaceFile(filepath.Join(w.Directory, "large"), []byte("large"))
		// The queries get no scope, which the gateway would forward with each of them.
		queryScope := regexp.MustCompile(`(/` + queryToken + `", role: read), clusters: \[.*]`)
		grants := queryScope.ReplaceAll(fatal.RequireValue(os.ReadFile(accessPath)), []byte("$1"))
		replaceFile(accessPath, grants)
		grants = append(grants, "- {token-file: large, role: read, clusters: ["...)
		for index := range accessClusterCount / w.Divisor {
			grants = fmt.Appendf(grants, "%s,", getClusterID(index))
		}
		d.arguments = append(d.arguments, "--auth-token-file", adminPath)
		d.startUntilReady()
		admin := fatal.RequireValue(client.New(d.getURL(), client.Options{AuthToken: "admin"}))
		scoped := fatal.RequireValue(client.New(d.getURL(), client.Options{AuthToken: "large"}))
		return d, func(number int) {
			cluster := fmt.Sprint("added-", number)
			replaceFile(accessPath, fmt.Appendf(slices.Clip(grants), "%s]}\n", cluster))
			start := time.Now()
			fatal.RequireValue(admin.Reload(context.Background()))
			w.addDuration("node/reload_by_request", time.Since(start))
			fatal.RequireValue(scoped.QueryClusterDuties(context.Background(), duty.Attester, w.getCurrentSlot(), cluster))
		}
	})
}

// measureBesidePeak calls applyChange in a loop during the measured slots. The phase "idle" omits that.
func (w *worker) measureBesidePeak(startServer func() (d *daemon, applyChange func(number int))) {
	config := w.chain.GetConfig()
	config.ValidatorCount++
	w.chain = fatal.RequireValue(beacontest.NewChain(config))
	w.restartChain(12*time.Second + time.Duration(w.ValidatorCount)*12*time.Microsecond)
	w.startUpstream(noLatency)
	d, applyChange := startServer()
	if slot := w.getCurrentSlot(); slot >= peakFirstSlot-1 {
		log.Fatalf("the daemon was ready in slot %d, expected it before slot %d", slot, peakFirstSlot-1)
	}
	peak := peakConfig{Instance: w.instance, Chain: w.chain.GetConfig(), Address: d.address}
	var changes sync.WaitGroup
	changes.Go(func() {
		time.Sleep(time.Until(w.chain.GetSpec().SlotStart(peakFirstSlot).Add(rand.N(slotDuration))))
		isIdle := !regexp.MustCompile(w.PhasePattern).MatchString("reloads")
		for number := 0; !isIdle && w.getCurrentSlot() < peak.getLastSlot(); number++ {
			applyChange(number)
		}
	})
	w.applyPeak("node/", &peak, d.process.GetID())
	changes.Wait()
	w.addValues("node/peak_rss_mib", d.getPeakResidentMiB())
	d.terminateProcess()
}

func (w *worker) timeStatus(apiClient *client.Client, metric string) duty.NodeStatus {
	start := time.Now()
	status := fatal.RequireValue(apiClient.GetStatus(context.Background()))
	w.addDuration(metric, time.Since(start))
	return status
}

// replaceFile never lets a reader see a part of content.
func replaceFile(path string, content []byte) {
	fatal.ExitOnError(os.WriteFile(path+".new", content, 0o600))
	fatal.ExitOnError(os.Rename(path+".new", path))
}
