// Command gatewayevents runs the example signer against a node or a gateway, and prints how long after their due time
// it has performed, and has stored, the last attestation or aggregation of an instant. See README.md.
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"bifrost.internal/dutyd/client"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

// instant holds the measurements of one due time.
type instant struct {
	dutyCount               int
	performedLag, storedLag time.Duration
}

func main() {
	url := flag.String("url", "http://127.0.0.1:3700", "`URL` of a node or a gateway")
	script := flag.String("signer", "../examples/signer/main.js", "`path` of the signer")
	directory := flag.String("directory", os.TempDir(), "`path` of a directory on the disk to measure")
	slotCount := flag.Uint64("slots", 16, "number of measured slots")
	flag.Parse()
	status := fatal.RequireValue(fatal.RequireValue(client.New(*url, client.Options{})).GetStatus(context.Background()))
	spec, firstSlot := status.Chain, status.Slot+2
	ctx, cancel := context.WithDeadline(context.Background(), spec.SlotStart(firstSlot+duty.Slot(*slotCount)))
	defer cancel()
	stateDirectory := fatal.RequireValue(os.MkdirTemp(*directory, "signer-"))
	defer os.RemoveAll(stateDirectory)
	statePath := filepath.Join(stateDirectory, "state.json")
	signer := exec.CommandContext(ctx, "node", *script, "--url", *url, "--state-file", statePath)
	output := bufio.NewScanner(fatal.RequireValue(signer.StdoutPipe()))
	output.Buffer(nil, 1<<20)
	fatal.ExitOnError(signer.Start())
	writeTimes := make(chan []time.Time)
	go func() { writeTimes <- collectWriteTimes(ctx, statePath) }()

	instants := map[time.Time]*instant{}
	for output.Scan() { // "performed attester of slot 100 for validators 1,2"
		var slot duty.Slot
		fields := strings.Fields(output.Text())
		dutyType := fatal.RequireValue(duty.ParseType(fields[1]))
		fatal.ExitOnError(slot.UnmarshalText([]byte(fields[4])))
		dueAt := spec.SlotStart(slot).Add(spec.Offset(dutyType, spec.EpochOf(slot)))
		if slot < firstSlot || dutyType == duty.Proposer {
			continue
		} else if instants[dueAt] == nil {
			instants[dueAt] = &instant{}
		}
		instants[dueAt].dutyCount += strings.Count(fields[7], ",") + 1
		instants[dueAt].performedLag = time.Since(dueAt)
	}
	_ = signer.Wait() // The deadline has killed it.
	for _, writtenAt := range <-writeTimes {
		for dueAt, measured := range instants {
			if lag := writtenAt.Sub(dueAt); lag > 0 && lag < spec.SlotDuration/3 {
				measured.storedLag = lag
			}
		}
	}
	printSummary(slices.Collect(maps.Values(instants)))
}

// collectWriteTimes returns the times at which the file at path was seen replaced.
func collectWriteTimes(ctx context.Context, path string) (times []time.Time) {
	for last := (time.Time{}); ctx.Err() == nil; time.Sleep(time.Millisecond) {
		if info, err := os.Stat(path); err == nil && !info.ModTime().Equal(last) {
			last = info.ModTime()
			times = append(times, time.Now())
		}
	}
	return times
}

func printSummary(instants []*instant) {
	var performed, stored []time.Duration
	dutyCount := 0
	for _, measured := range instants {
		performed = append(performed, measured.performedLag.Round(time.Millisecond))
		stored = append(stored, measured.storedLag.Round(time.Millisecond))
		dutyCount += measured.dutyCount
	}
	slices.Sort(performed)
	slices.Sort(stored)
	count := len(instants)
	fmt.Printf("%d duties in %d instants; performed: p50 %s, max %s; last write before the next instant: p50 %s, max %s\n",
		dutyCount, count, performed[count/2], performed[count-1], stored[count/2], stored[count-1])
}
