//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"bifrost.internal/dutyd/duty"
	dutyd "bifrost.internal/dutyd/internal/daemon"
	"bifrost.internal/dutyd/internal/fatal"
)

// Sizes in bytes of an event and of each of its duties, in the segment log and in the event stream.
const (
	storedHeaderSize, storedRowSize = 200, 64
	streamHeaderSize, streamRowSize = 600, 270
)

// floorFiring is the least work that one firing needs.
type floorFiring struct {
	DueAt                  time.Time
	StoredSize, StreamSize int
}

type floorConfig struct {
	Directory string
	Firings   []floorFiring
	// Body is the answer to every query. The default is one short result.
	Body []byte
}

func (w *worker) startFloorServer(config floorConfig) (address string) {
	return startServer(w.restrictProcessors(newRoleCommand(floorRole, config)))
}

func (w *worker) getRowsPerSlot() int {
	return w.ValidatorCount/slotsPerEpoch + min(syncCommitteeSize, w.ValidatorCount)
}

func (w *worker) getFloorDueTime(dutyType duty.Type, slot duty.Slot) time.Time {
	return w.getDueTime(dutyType, slot).Add(w.chain.GetConfig().SlotDuration / 2)
}

// startFloor repeats each measured firing half a slot later in a process without a scheduler: a kernel
// timer, one write and fdatasync in a preallocated file, and one loopback write. The result waits for its end.
func (w *worker) startFloor(options duty.SubscribeOptions) (wait func()) {
	config, rowCount := floorConfig{Directory: w.Directory}, w.getRowsPerSlot()
	for slot := *options.FromSlot; slot <= *options.ToSlot; slot++ {
		// An aggregation's record refers to the rows that the attestation's record has stored.
		for dutyType, rows := range [...]struct{ stored, sent int }{
			duty.Proposer: {1, 1}, duty.Attester: {rowCount, rowCount}, duty.Aggregator: {0, rowCount},
		} {
			dueAt := w.getFloorDueTime(duty.Type(dutyType), slot)
			config.Firings = append(config.Firings,
				floorFiring{dueAt, storedHeaderSize + rows.stored*storedRowSize, streamHeaderSize + rows.sent*streamRowSize})
		}
	}
	lines := openDataLines("http://"+w.startFloorServer(config)+"/firings", w.getStreamBufferSize(), checkDelay)
	var group sync.WaitGroup
	group.Go(func() {
		for line := range lines {
			var dueAt, wokenAt, syncedAt time.Duration
			fatal.RequireValue(fmt.Fscan(bytes.NewReader(line.data), &dueAt, &wokenAt, &syncedAt))
			w.addDuration("floor_timer", wokenAt-dueAt)
			w.addDuration("floor_lag", line.receivedAt.Sub(time.Unix(0, int64(dueAt))))
			w.addDuration("floor_sync", syncedAt-wokenAt)
			w.addDuration("floor_sync_send", line.receivedAt.Sub(time.Unix(0, int64(wokenAt))))
		}
	})
	return group.Wait
}

func newFloorHandler() http.Handler {
	config := readConfig[floorConfig]()
	constant := newConstantHandler(config.Body)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/firings" {
			config.serveFirings(writer)
			return
		}
		constant.ServeHTTP(writer, request)
	})
}

// newConstantHandler answers with body, or with one short result if that is nil.
func newConstantHandler(body []byte) http.Handler {
	if body == nil {
		body = append((&duty.Result{Status: duty.NotAssigned}).AppendJSON(nil), '\n')
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		fatal.RequireValue(io.Copy(io.Discard, request.Body))
		writer.Header().Set("Content-Type", "application/json")
		writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
		fatal.RequireValue(writer.Write(body))
	})
}

func (c *floorConfig) serveFirings(writer http.ResponseWriter) {
	dutyd.LockMemory(slog.New(slog.DiscardHandler))
	file := fatal.RequireValue(os.Create(filepath.Join(c.Directory, "floor")))
	defer file.Close()
	payload := bytes.Repeat([]byte("x"), c.Firings[duty.Attester].StreamSize)
	for _, firing := range c.Firings {
		fatal.RequireValue(file.Write(make([]byte, firing.StoredSize)))
	}
	controller := http.NewResponseController(writer)
	fatal.ExitOnError(errors.Join(file.Sync(), controller.Flush()))
	offset := 0
	for _, firing := range c.Firings {
		sleepInKernel(firing.DueAt)
		wokenAt := time.Now()
		offset += fatal.RequireValue(file.WriteAt(payload[:firing.StoredSize], int64(offset)))
		fatal.ExitOnError(unix.Fdatasync(int(file.Fd())))
		fmt.Fprint(writer, "data: ", firing.DueAt.UnixNano(), wokenAt.UnixNano(), time.Now().UnixNano(), " ")
		fatal.RequireValue(writer.Write(payload[:firing.StreamSize]))
		fmt.Fprint(writer, "\n\n")
		fatal.ExitOnError(controller.Flush())
	}
}

func sleepInKernel(until time.Time) {
	err := error(unix.EINTR)
	for errors.Is(err, unix.EINTR) {
		err = unix.ClockNanosleep(unix.CLOCK_REALTIME, unix.TIMER_ABSTIME, new(unix.NsecToTimespec(until.UnixNano())), nil)
	}
	fatal.ExitOnError(err)
}
