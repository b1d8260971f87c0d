package workload

import "time"

const (
	// decodeDelay keeps decoding from competing for the CPU with operators that fire at the same instant.
	decodeDelay     = 40 * time.Millisecond
	decodeQueueSize = 64
)

// frameQueue holds each frame for decodeDelay, unless that would block the connection's reader.
type frameQueue struct {
	frames chan frame
	// overflows receives a value when the reader finds frames full.
	overflows chan struct{}
}

func newFrameQueue(size int) frameQueue {
	return frameQueue{make(chan frame, size), make(chan struct{}, 1)}
}

// pushFrame and close are called by one goroutine.
func (q frameQueue) pushFrame(received frame) {
	if len(q.frames) == cap(q.frames) && len(q.overflows) == 0 {
		q.overflows <- struct{}{}
	}
	q.frames <- received
}

func (q frameQueue) close() { close(q.frames) }

// popFrame reports false once the queue is closed and empty. now is the clock of frame.receivedAt.
func (q frameQueue) popFrame(now func() time.Duration) (frame, bool) {
	received, ok := <-q.frames
	if ok {
		select {
		case <-time.After(received.receivedAt + decodeDelay - now()):
		case <-q.overflows:
		}
	}
	return received, ok
}
