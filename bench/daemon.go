//go:build linux

package main

import (
	"bufio"
	"context"
	"fmt"
	"io"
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
)

type listFormat string

const (
	indexList     listFormat = "indices"
	publicKeyList listFormat = "keys"
)

// daemon is a dutyd process that can be restarted.
type daemon struct {
	binary            string
	arguments         []string
	command           *exec.Cmd
	address           string
	peakResidentBytes atomic.Uint64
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
	exitOnError(os.WriteFile(listPath, list, 0o600))
	var offsets []string
	for dutyType, offset := range config.DutyOffsets {
		offsets = append(offsets, fmt.Sprintf("%s=%s", dutyType, offset))
	}
	dataFlag, runtimeFlag := "--data-dir="+config.DataDir+"-"+string(format), "--runtime-dir="+config.RuntimeDir
	exitOnError(newCommand(w.Binary, "init", dataFlag, runtimeFlag).Run())
	return &daemon{binary: w.Binary, arguments: []string{
		"run", dataFlag, runtimeFlag, "--validators", listPath, "--beacon-nodes", config.BeaconNodes[0], "--listen", "127.0.0.1:0",
		"--max-drift", config.MaxDrift.String(), "--duty-offsets", strings.Join(offsets, ","),
	}}
}

// startDaemon starts an upstream and a daemon, and waits until that has finished its first fetches.
func (w *worker) startDaemon(latency latencyModel) *daemon {
	w.startUpstream(latency)
	d := w.initDaemon(publicKeyList)
	d.startUntilReady()
	apiClient := d.newClient()
	waitUntil("the next epoch is resolved", func() bool {
		return requireValue(apiClient.QueryDuty(context.Background(), duty.Attester, startSlot+slotsPerEpoch, 0)).Status != duty.Unresolved
	})
	return d
}

func (d *daemon) newClient() *client.Client {
	return requireValue(client.New(d.getURL(), client.Options{}))
}

func newNodeCommand(binary string, arguments ...string) *exec.Cmd {
	command := newCommand(binary, arguments...)
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", nodeProcessorCount))
	return command
}

// startProcess returns a channel that receives the address that the daemon logs, and is closed when it exits.
func (d *daemon) startProcess() <-chan string {
	logReader, logWriter, err := os.Pipe()
	exitOnError(err)
	defer logWriter.Close()
	d.command = newNodeCommand(d.binary, d.arguments...)
	d.command.Stderr = logWriter
	exitOnError(d.command.Start())
	go d.trackPeakMemory(requireValue(procfs.NewProc(d.command.Process.Pid)))
	addresses := make(chan string, 1)
	go scanLog(logReader, addresses)
	return addresses
}

// scanLog forwards the lines that are not structured logs, such as a fatal error.
func scanLog(logs io.ReadCloser, addresses chan<- string) {
	defer logs.Close()
	defer close(addresses)
	pattern := regexp.MustCompile(`dutyd started.*http://([0-9.:]+)`)
	for scanner := bufio.NewScanner(logs); scanner.Scan(); {
		if match := pattern.FindStringSubmatch(scanner.Text()); match != nil {
			addresses <- match[1]
		} else if !strings.HasPrefix(scanner.Text(), "time=") {
			fmt.Fprintln(os.Stderr, scanner.Text())
		}
	}
}

// startUntilReady returns the time from the start of the process until /readyz answers 200.
func (d *daemon) startUntilReady() time.Duration {
	start := time.Now()
	if d.address = <-d.startProcess(); d.address == "" {
		exitOnError(fmt.Errorf("the daemon exited before it listened: %w", d.command.Wait()))
	}
	waitUntil("the daemon is ready", func() bool {
		response, err := http.Get(d.getURL() + "/readyz")
		exitOnError(err)
		defer response.Body.Close()
		requireValue(io.Copy(io.Discard, response.Body))
		return response.StatusCode == http.StatusOK
	})
	return time.Since(start)
}

func (d *daemon) getURL() string { return "http://" + d.address }

// terminateProcess requires exit status 0 after SIGTERM, and returns the time until the exit.
func (d *daemon) terminateProcess() time.Duration {
	start := time.Now()
	exitOnError(d.command.Process.Signal(syscall.SIGTERM))
	exitOnError(d.command.Wait())
	return time.Since(start)
}

// trackPeakMemory polls until the process has exited. One final read is not enough: VmHWM can decrease, because the
// kernel does not update it when the Go runtime returns pages.
func (d *daemon) trackPeakMemory(process procfs.Proc) {
	for status, err := process.NewStatus(); err == nil; status, err = process.NewStatus() {
		d.peakResidentBytes.Store(max(d.peakResidentBytes.Load(), status.VmHWM))
		time.Sleep(20 * time.Millisecond)
	}
}

func (d *daemon) getPeakResidentMiB() float64 { return float64(d.peakResidentBytes.Load()) / (1 << 20) }

func (d *daemon) readCPUSeconds() float64 {
	return requireValue(requireValue(procfs.NewProc(d.command.Process.Pid)).Stat()).CPUTime()
}
