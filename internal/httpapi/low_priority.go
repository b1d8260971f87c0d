package httpapi

import (
	"os"
	"time"
)

// lowPriorityQueue runs tasks at a lower priority than all other goroutines, a bounded number at a time, in FIFO order.
//
// The Go scheduler has no priorities. But a processor polls the network only when it has no goroutine to run, so a
// goroutine that waits for a readable pipe resumes after the runnable ones, and together with the queries and timers
// that became ready meanwhile. A plain semaphore hands the processor from task to task, and the network is then polled
// every 10 ms. See journal/expensive-requests.md.
type lowPriorityQueue chan *pollerPipe

// pollerPipe is opened by its first use, and closed by the garbage collector.
type pollerPipe struct {
	reader, writer *os.File
	buffer         [1]byte
	polledAt       time.Time
	// timeSlice is how long consecutive tasks run before they yield, which costs up to 40 µs.
	timeSlice time.Duration
}

func newLowPriorityQueue(concurrency int, timeSlice time.Duration) lowPriorityQueue {
	queue := make(lowPriorityQueue, concurrency)
	for range concurrency {
		queue <- &pollerPipe{timeSlice: timeSlice}
	}
	return queue
}

// runTask calls task, which must be short and must not wait for a client.
func (q lowPriorityQueue) runTask(task func()) {
	pipe := <-q
	defer func() { q <- pipe }()
	if time.Since(pipe.polledAt) >= pipe.timeSlice {
		_ = pipe.waitForPoll() // Without free descriptors, the task only loses its lower priority.
		pipe.polledAt = time.Now()
	}
	task()
}

// isSaturated reports whether a new task would wait for another.
func (q lowPriorityQueue) isSaturated() bool { return len(q) == 0 }

// yieldProcessor gives a loop the queue's priority, if nothing else runs that loop concurrently.
func (q lowPriorityQueue) yieldProcessor() { q.runTask(func() {}) }

func (p *pollerPipe) waitForPoll() (err error) {
	if p.reader == nil {
		if p.reader, p.writer, err = os.Pipe(); err != nil {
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
