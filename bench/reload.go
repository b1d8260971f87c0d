//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"runtime"
	"sync"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
	"bifrost.internal/dutyd/internal/validatorfile"
)

const reloadCount = 4

// measureReloads removes the list's first validator and adds it again, while it queries another cluster in a loop.
// The floor is the time to parse the list. A removal also waits until the list is stored.
func measureReloads(w *worker) {
	d := w.startDaemon(noLatency)
	runtime.GOMAXPROCS(nodeProcessorCount)
	apiClient, validators := d.newClient(), w.listValidators()
	otherCluster := getClusterID(w.ValidatorCount/meanClusterSize - 1)
	if otherCluster == validators[0].Cluster {
		otherCluster = getClusterID(0)
	}
	var counts queryCounts
	queryCluster := func() {
		counts.countStatus(fatal.RequireValue(apiClient.QueryClusterDuties(context.Background(), duty.Attester,
			w.getCurrentSlot(), otherCluster)).Status)
	}
	measureRate := func(metric string) {
		start, initialCount := time.Now(), counts.total.Load()
		for time.Since(start) < time.Second/time.Duration(w.Divisor) {
			queryCluster()
		}
		w.addValues(metric, float64(counts.total.Load()-initialCount)/time.Since(start).Seconds())
	}
	reloadList := func(metric string, list []byte) time.Time {
		fatal.ExitOnError(os.WriteFile(d.listPath, list, 0o600))
		start := time.Now()
		changes := fatal.RequireValue(apiClient.Reload(context.Background()))
		if len(changes.Added)+len(changes.Removed) != 1 {
			fatal.ExitOnError(fmt.Errorf("the reload reports %d added and %d removed validators, expected one change",
				len(changes.Added), len(changes.Removed)))
		}
		w.addDuration(metric, time.Since(start))
		return start
	}

	fullList := fatal.RequireValue(os.ReadFile(d.listPath))
	_, reducedList, _ := bytes.Cut(fullList, []byte("\n"))
	measureRate("cluster_queries_per_s")
	for range max(1, reloadCount/w.Divisor) {
		start := time.Now()
		fatal.RequireValue(validatorfile.Load(d.listPath, slog.New(slog.DiscardHandler)))
		w.addDuration("floor_parse", time.Since(start))
		w.addDuration("floor_store", w.measureListWrite())
		reloadList("remove", reducedList)
		measureRate("removed_cluster_queries_per_s")

		ctx, cancel := context.WithCancel(context.Background())
		var group sync.WaitGroup
		group.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Millisecond) {
				queryCluster()
			}
		})
		start = reloadList("add", fullList)
		waitUntil("the added validator is resolved", func() bool {
			result := fatal.RequireValue(apiClient.QueryDuty(ctx, duty.Attester, w.getCurrentSlot(), validators[0].Index))
			return result.Status != duty.Unresolved && result.Reason == ""
		})
		w.addDuration("add_resolved", time.Since(start))
		cancel()
		group.Wait()
	}
	w.addValues("other_cluster_unresolved", float64(counts.unresolved.Load()))
	w.addValues("peak_rss_mib", d.getPeakResidentMiB())
}

// measureListWrite returns the time to write and sync as many bytes as the stored list has.
func (w *worker) measureListWrite() time.Duration {
	content, start := make([]byte, w.ValidatorCount*stateBytesPerValidator), time.Now()
	file := fatal.RequireValue(os.CreateTemp(w.Directory, "floor-list"))
	fatal.RequireValue(file.Write(content))
	fatal.ExitOnError(errors.Join(file.Sync(), file.Close()))
	return time.Since(start)
}
