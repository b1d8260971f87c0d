package pipeline

import "time"

const (
	// minWindowSize requests can be unanswered without a queue in the connection.
	minWindowSize = 2
	// maxWindowSize carries 80,000 requests a second over a round trip of 25 ms.
	maxWindowSize = 2048
	// maxQueueDuration is how long a request should wait behind others in the connection.
	maxQueueDuration = 10 * time.Millisecond
)

// window bounds the unanswered requests. Its size can double or halve in one round trip.
type window struct {
	size, minSize float64
	// roundTrip is the least latency since that of the last request which even the smallest window would have admitted.
	roundTrip time.Duration
	// isSaturated suspends minSize from a late response in a full window until the backlog has ended. A server that is
	// slower than Config.MinWindowSize assumes would otherwise answer every request late.
	isSaturated bool
}

func newWindow(config *Config) window {
	return window{size: float64(config.InitialWindowSize), minSize: float64(max(config.MinWindowSize, minWindowSize))}
}

func (w *window) getSize() int { return int(w.size) }

// recordLatency takes the latency of a request that was sent behind position unanswered ones.
func (w *window) recordLatency(latency time.Duration, position int, isLate, isFull bool) {
	isLateBehindQueue := isLate && isFull && position >= w.getSize()/2
	if isLateBehindQueue && !w.isSaturated {
		w.isSaturated = true
		w.roundTrip = 0 // It can include the queue of minSize requests.
	} else if !isLate && !isFull {
		w.isSaturated = false
	}
	minSize := w.minSize
	if w.isSaturated {
		minSize = minWindowSize
	}
	isInSmallestWindow := w.size == minSize && position < w.getSize()
	if position < minWindowSize || isInSmallestWindow || latency < w.roundTrip {
		w.roundTrip = latency
	}
	if isLate || latency > w.roundTrip+maxQueueDuration {
		w.size = max(w.size-0.5, min(w.size, minSize))
	} else if isFull || w.size < minSize {
		w.size = min(w.size+1, maxWindowSize)
	}
}
