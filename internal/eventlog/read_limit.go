package eventlog

import (
	"fmt"
	"sync"
	"time"
)

const (
	// maxLogReadCount and maxReadCount bound the threads that the stalled reads of a replay queue occupy, in one log and
	// in all. Nothing can end such a read.
	maxLogReadCount, maxReadCount = 16, 256
	// hungReadTimeout is the time without a returning read after which a full readSemaphore refuses further ones.
	hungReadTimeout = 10 * time.Second
)

var errReadsHung = fmt.Errorf("no earlier read has returned for %s", hungReadTimeout)

// readSemaphore has an element for each read in progress. There are several only if one is stalled or cancelled.
type readSemaphore struct {
	elements chan struct{}

	mutex sync.Mutex
	// progressAt is when a read has last returned, or has started as the only one.
	progressAt time.Time
}

// acquireElement returns errReadsHung, or ErrStopped once logClosed is closed.
func (s *readSemaphore) acquireElement(logClosed <-chan struct{}) error {
	for {
		s.mutex.Lock()
		if len(s.elements) == 0 {
			s.progressAt = time.Now()
		}
		delay := time.Until(s.progressAt.Add(hungReadTimeout))
		s.mutex.Unlock()
		if delay <= 0 && len(s.elements) == cap(s.elements) {
			return errReadsHung
		}
		select {
		case s.elements <- struct{}{}:
			return nil
		case <-logClosed:
			return ErrStopped
		case <-time.After(delay):
		}
	}
}

func (s *readSemaphore) releaseElement() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.progressAt = time.Now()
	<-s.elements
}

// readLimiter bounds the reads of one replay queue. It is safe for concurrent use.
type readLimiter struct {
	total readSemaphore
	// byLog maps the number of each log that has been read to its *readSemaphore.
	byLog sync.Map
}

func newReadLimiter() *readLimiter {
	return &readLimiter{total: readSemaphore{elements: make(chan struct{}, maxReadCount)}}
}

// runRead calls read within the bounds, or returns an error of acquireElement.
func (l *readLimiter) runRead(logNumber uint64, logClosed <-chan struct{}, read func()) error {
	ofLog, _ := l.byLog.LoadOrStore(logNumber, &readSemaphore{elements: make(chan struct{}, maxLogReadCount)})
	for _, semaphore := range [...]*readSemaphore{ofLog.(*readSemaphore), &l.total} {
		if err := semaphore.acquireElement(logClosed); err != nil {
			return err
		}
		defer semaphore.releaseElement()
	}
	if isClosed(logClosed) {
		return ErrStopped
	}
	read()
	return nil
}
