// Package lowpriority runs the work of HTTP clients so that it delays neither a firing nor a query.
package lowpriority

import (
	"os"
	"time"
)

// TimeSlice is the usual time slice of a queue, which adds to the latency of a query.
const TimeSlice = 250 * time.Microsecond

// Queue runs tasks at a lower priority than all other goroutines, a bounded number at a time, in FIFO order.
//
// The Go scheduler has no priorities. But a processor polls the network only when it has no goroutine to run, so a
// goroutine that waits for a readable pipe resumes after the runnable ones, and together with the queries and timers
// that became ready meanwhile. A plain semaphore hands the processor from task to task, and the network is then polled
// every 10 ms. See journal/expensive-requests.md.
type Queue chan *pollerPipe

// pollerPipe is opened by its first use, and closed by the garbage collector.
type pollerPipe struct {
	reader, writer *os.File
	buffer         [1]byte
	polledAt       time.Time
	// timeSlice is how long consecutive tasks run before they yield, which costs up to 40 µs.
	timeSlice time.Duration
}

// NewQueue returns a queue that runs concurrency tasks at a time, which yield after timeSlice.
func NewQueue(concurrency int, timeSlice time.Duration) Queue {
	queue := make(Queue, concurrency)
	for range concurrency {
		queue <- &pollerPipe{timeSlice: timeSlice}
	}
	return queue
}

// RunTask calls task, which must be short and must not wait for a client.
func (q Queue) RunTask(task func()) {
	pipe := <-q
	defer func() { q <- pipe }()
	if time.Since(pipe.polledAt) >= pipe.timeSlice {
		_ = pipe.waitForPoll() // Without free descriptors, the task only loses its lower priority.
		pipe.polledAt = time.Now()
	}
	task()
}

// IsSaturated reports whether a new task would wait for another.
func (q Queue) IsSaturated() bool { return len(q) == 0 }

// YieldProcessor gives a loop the queue's priority, if nothing else runs that loop concurrently.
func (q Queue) YieldProcessor() { q.RunTask(func() {}) }

func (p *pollerPipe) waitForPoll() (err error) {
	if p.reader == nil {
		p.reader, p.writer, err = os.Pipe()
		if err != nil {
			return err
		}
	}
	rawReader, err := p.reader.SyscallConn()
	if err != nil {
		return err
	}
	// The callback's first call returns false although the pipe is readable, which parks this goroutine in the poller.
	isWritten := false
	if err := rawReader.Read(func(uintptr) (isDone bool) {
		if isWritten {
			return true
		}
		_, err = p.writer.Write(p.buffer[:])
		isWritten = true
		return err != nil
	}); err != nil {
		return err
	}
	if err == nil {
		_, err = p.reader.Read(p.buffer[:])
	}
	return err
}
