//go:build linux

package main

import (
	"context"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
	"bifrost.internal/dutyd/internal/sim/runner/process"
)

type listFormat string

const (
	indexList     listFormat = "indices"
	publicKeyList listFormat = "keys"
)

// daemon is a dutyd process that can be restarted.
type daemon struct {
	instance          *instance
	listPath          string
	arguments         []string
	process           *process.Process
	exitCode          int
	address           string
	peakResidentBytes atomic.Uint64
	// replicaURLs is set in a gateway.
	replicaURLs []string
}

// initDaemon writes the validator list and creates the store.
func (w *worker) initDaemon(format listFormat) *daemon {
	var list []byte
	for _, validator := range w.listValidators() {
		if format == publicKeyList {
			validator.PublicKey = beacontest.GetPublicKey(validator.Index)
		}
		list = fmt.Appendf(list, "%s,%s\n", validator, validator.Cluster)
	}
	config, listPath := w.newConfig(), filepath.Join(w.Directory, string(format))
	fatal.ExitOnError(os.WriteFile(listPath, list, 0o600))
	var offsets []string
	for dutyType, offset := range config.DutyOffsets {
		offsets = append(offsets, fmt.Sprintf("%s=%s", dutyType, offset))
	}
	dataFlag, runtimeFlag := "--data-dir="+config.DataDir+"-"+string(format), "--runtime-dir="+config.RuntimeDir
	fatal.ExitOnError(newCommand(w.Binary, "init", dataFlag, runtimeFlag).Run())
	d := &daemon{instance: &w.instance, listPath: listPath, arguments: []string{
		"run", dataFlag, runtimeFlag, "--validators", listPath, "--beacon-nodes", config.BeaconNodes[0], "--listen",
		"127.0.0.1:0",
		"--max-drift", config.MaxDrift.String(), "--duty-offsets", strings.Join(offsets, ","),
	}}
	d.arguments = append(d.arguments, w.writeCredentials()...)
	if w.CommitLead > 0 {
		d.arguments = append(d.arguments, "--commit-lead", w.CommitLead.String())
	}
	return d
}

// startDaemon starts an upstream and a daemon, and waits until that has finished its first fetches.
func (w *worker) startDaemon(latency latencyModel) *daemon {
	w.startUpstream(latency)
	d := w.initDaemon(publicKeyList)
	d.startUntilReady()
	apiClient := d.newClient()
	waitUntil("the next epoch is resolved", func() bool {
		return fatal.RequireValue(apiClient.QueryDuty(context.Background(), duty.Attester, startSlot+slotsPerEpoch,
			0)).Status != duty.Unresolved
	})
	return d
}

func (d *daemon) newClient() *client.Client {
	return fatal.RequireValue(client.New(d.getURL(), client.Options{AuthToken: d.instance.selectToken(monitorToken)}))
}

func (i *instance) newNodeCommand(arguments ...string) *exec.Cmd {
	return i.restrictProcessors(newCommand(i.Binary, arguments...))
}

func (d *daemon) getLogPath() string { return filepath.Join(d.instance.Directory, "dutyd.log") }

// startProcess returns at once. An unexpected exit ends the benchmark.
func (d *daemon) startProcess() {
	fatal.ExitOnError(os.RemoveAll(d.getLogPath()))
	d.process = fatal.RequireValue(process.Start(d.instance.newNodeCommand(d.arguments...), d.getLogPath(),
		func(exitCode int, unexpectedExit error) {
			fatal.ExitOnError(unexpectedExit)
			d.exitCode = exitCode
		}))
	go d.trackPeakMemory(fatal.RequireValue(procfs.NewProc(d.process.GetID())))
}

// startUntilListening sets d.address to the one that the daemon logs.
func (d *daemon) startUntilListening() {
	d.startProcess()
	pattern := regexp.MustCompile(`dutyd started.*https?://([0-9.:]+)\W`)
	waitUntil("the daemon logs its address", func() bool {
		match := pattern.FindSubmatch(fatal.RequireValue(os.ReadFile(d.getLogPath())))
		if match != nil {
			d.address = string(match[1])
		}
		return match != nil
	})
}

// startUntilReady returns the time from the start of the process until /readyz answers 200.
func (d *daemon) startUntilReady() time.Duration {
	start := time.Now()
	d.startUntilListening()
	d.waitUntilReady(0)
	return time.Since(start)
}

// waitUntilReady polls /readyz, with a pause of at least interval.
func (d *daemon) waitUntilReady(interval time.Duration) {
	waitUntil("the daemon is ready", func() bool {
		time.Sleep(interval)
		response, err := http.Get(d.getURL() + "/readyz")
		fatal.ExitOnError(err)
		defer response.Body.Close()
		fatal.RequireValue(io.Copy(io.Discard, response.Body))
		return response.StatusCode == http.StatusOK
	})
}

func (d *daemon) getURL() string { return d.instance.getScheme() + "://" + d.address }

// terminateProcess requires exit status 0 after SIGTERM, and returns the time until the exit.
func (d *daemon) terminateProcess() time.Duration {
	start := time.Now()
	d.process.Stop(syscall.SIGTERM, waitTimeout)
	if d.exitCode != 0 {
		log.Fatalf("the daemon exited with code %d after SIGTERM, expected 0", d.exitCode)
	}
	return time.Since(start)
}

func (d *daemon) killProcess() { d.process.Stop(syscall.SIGKILL, waitTimeout) }

// trackPeakMemory polls until the process has exited. One final read is not enough: VmHWM can decrease, because the
// kernel does not update it when the Go runtime returns pages.
func (d *daemon) trackPeakMemory(running procfs.Proc) {
	for status, err := running.NewStatus(); err == nil; status, err = running.NewStatus() {
		d.peakResidentBytes.Store(max(d.peakResidentBytes.Load(), status.VmHWM))
		time.Sleep(20 * time.Millisecond)
	}
}

func (d *daemon) getPeakResidentMiB() float64 { return float64(d.peakResidentBytes.Load()) / (1 << 20) }

func (d *daemon) readCPUSeconds() float64 {
	return fatal.RequireValue(fatal.RequireValue(procfs.NewProc(d.process.GetID())).Stat()).CPUTime()
}
