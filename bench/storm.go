//go:build linux

package main

import (
	"bufio"
	"net"
	"regexp"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

const (
	stormCount = 3
	// burstConnectionCount queries connect at once. abandonedConnectionCount is the largest queue that Linux permits
	// by default.
	burstConnectionCount     = 2000
	abandonedConnectionCount = 4096
)

// measureStorms applies three kinds of connection bursts to a daemon, beside queries on established connections.
func measureStorms(w *worker) {
	d, pattern := w.startDaemon(noLatency), regexp.MustCompile(w.PhasePattern)
	growDescriptorTable(maxClusterStreamCount + burstConnectionCount)
	for range max(1, stormCount/w.Divisor) {
		if pattern.MatchString("subscribers") {
			w.measureBesideQueries("subscribers/", d, w.connectSubscribers)
		}
		if pattern.MatchString("queries") {
			w.measureBesideQueries("queries/", d, w.queryOnNewConnections)
		}
		if pattern.MatchString("pause") {
			w.measureQueryAfterPause(d)
		}
	}
	w.addValues("peak_rss_mib", d.getPeakResidentMiB())
}

func measureStormsWithTLS(w *worker) {
	w.enableTLS()
	measureStorms(w)
}

// growDescriptorTable keeps the kernel from blocking this process for about 10 ms each time that the table doubles.
func growDescriptorTable(count int) {
	if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, count); err == nil {
		unix.Close(descriptor)
	}
}

func (w *worker) measureBesideQueries(prefix string, d *daemon, applyBurst func(prefix, address string)) {
	queries := openLoopConfig{
		Instance: w.instance, Chain: w.chain.GetConfig(), Address: d.address,
		EndTime:          time.Now().Add(w.getConnectionLead() / time.Duration(min(w.Divisor, 4))),
		QueriesPerSecond: baselineQueriesPerSecond,
	}
	var group sync.WaitGroup
	group.Go(func() { fatal.ExitOnError(w.collectSamples(prefix+"established_", queryRole, queries)) })
	time.Sleep(slotDuration / 4)
	applyBurst(prefix, d.address)
	group.Wait()
}

// connectSubscribers opens all streams at once, and closes them at once when each has begun. Meanwhile it sends a query
// on a new connection every 10 ms.
func (w *worker) connectSubscribers(prefix, address string) {
	streams := w.listPeakStreams()
	connections, start := make([]net.Conn, len(streams)), time.Now()
	var dialers, queries sync.WaitGroup
	isDone := make(chan struct{})
	queries.Go(func() {
		for ticks := time.Tick(10 * time.Millisecond); ; {
			select {
			case <-isDone:
				return
			case <-ticks:
				queries.Go(func() { w.addDuration(prefix+"new_connection_query", w.queryOnNewConnection(address, time.Now())) })
			}
		}
	})
	for index := range streams {
		dialers.Go(func() {
			connections[index] = streams[index].openConnection(w, address, "/v1/events?cluster="+streams[index].cluster)
			w.addDuration(prefix+"connected", time.Since(start))
		})
	}
	dialers.Wait()
	close(isDone)
	queries.Wait()
	for _, connection := range connections {
		connection.Close()
	}
}

func (w *worker) queryOnNewConnections(prefix, address string) {
	start := time.Now()
	var group sync.WaitGroup
	for range burstConnectionCount / w.Divisor {
		group.Go(func() { w.addDuration(prefix+"answered", w.queryOnNewConnection(address, start)) })
	}
	group.Wait()
}

// queryOnNewConnection returns the time from start until the checked answer.
func (w *worker) queryOnNewConnection(address string, start time.Time) time.Duration {
	load := &queryLoad{worker: w, address: address}
	connection := w.dialServer(address)
	defer connection.Close()
	return load.sendQuery(connection, bufio.NewReaderSize(connection, 1024), duty.ValidatorIndex(w.newHotKeys().Uint64()),
		start)
}

// measureQueryAfterPause fills the accept queue of a stopped daemon with requests whose clients have timed out.
func (w *worker) measureQueryAfterPause(d *daemon) {
	fatal.ExitOnError(syscall.Kill(d.process.GetID(), syscall.SIGSTOP))
	for range abandonedConnectionCount / w.Divisor {
		connection, err := net.DialTimeout("tcp", d.address, 100*time.Millisecond)
		if err != nil {
			break // The queue is full.
		}
		fatal.RequireValue(connection.Write([]byte("GET /livez HTTP/1.0\r\n\r\n")))
		connection.Close()
	}
	time.Sleep(1200 * time.Millisecond)
	fatal.ExitOnError(syscall.Kill(d.process.GetID(), syscall.SIGCONT))
	time.Sleep(2 * time.Millisecond) // A connection before the first accept would find the queue full.
	w.addDuration("pause/query", w.queryOnNewConnection(d.address, time.Now()))
	time.Sleep(slotDuration / 2)
}
