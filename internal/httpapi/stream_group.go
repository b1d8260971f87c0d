package httpapi

import (
	"maps"
	"net/http"
	"slices"
	"sync"
)

// streamGroup limits, closes and joins the event streams, which net/http does not track after a hijack.
type streamGroup struct {
	mutex     sync.Mutex
	streams   map[*stream]struct{}
	closed    bool
	waitGroup sync.WaitGroup
}

// addStream fails if the group is closed or has maxCount streams.
func (g *streamGroup) addStream(maxCount int64, opened *stream) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case g.closed:
		return newError(http.StatusServiceUnavailable, "the server is stopping")
	case int64(len(g.streams)) == maxCount:
		return newError(http.StatusServiceUnavailable, "the limit of %d subscribers is reached", maxCount)
	}
	g.streams[opened] = struct{}{}
	g.waitGroup.Add(1)
	return nil
}

func (g *streamGroup) removeStream(ended *stream) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	delete(g.streams, ended)
	g.waitGroup.Done()
}

// closeAndWait closes one stream at a time, so that the scheduler's own shutdown does not queue behind all of them.
func (g *streamGroup) closeAndWait() {
	g.mutex.Lock()
	g.closed = true
	remaining := slices.Collect(maps.Keys(g.streams))
	g.mutex.Unlock()
	for _, stream := range remaining {
		stream.closeStream()
	}
	g.waitGroup.Wait()
}
