package httpapi

import (
	"errors"
	"io"
	"maps"
	"net"
	"net/http"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"bifrost.internal/dutyd/internal/access"
	"bifrost.internal/dutyd/internal/lowpriority"
)

var errDisconnected = errors.New("the subscriber closed the connection")

// streamGroup limits and closes the event streams, which net/http does not track after a hijack.
type streamGroup struct {
	// disconnects is nil if the platform has none, or the listener has no TCP sockets.
	disconnects *disconnectPoller
	watcher     sync.WaitGroup

	mutex         sync.Mutex
	streams       map[uint64]*stream
	countsByToken map[access.TokenDigest]int64
	lastID        uint64
	isClosed      bool
}

// startWatcher closes each stream whose subscriber disconnects, at a low priority: thousands can do so at once.
func (g *streamGroup) startWatcher() (err error) {
	g.disconnects, err = openDisconnectPoller()
	if g.disconnects == nil {
		return err
	}
	queue := lowpriority.NewQueue(1, lowpriority.TimeSlice)
	g.watcher.Go(func() {
		g.disconnects.reportDisconnects(func(id uint64) {
			if disconnected := g.findStream(id); disconnected != nil {
				queue.RunTask(func() { disconnected.closeOnError(errDisconnected) })
			}
		})
	})
	return nil
}

// watchStream starts a reader for a connection that the poller cannot watch.
func (g *streamGroup) watchStream(opened *stream) error {
	if socket, isTCP := opened.connection.socket.Conn.(*net.TCPConn); isTCP && g.disconnects != nil {
		return g.disconnects.addSocket(socket, opened.id)
	}
	go func() {
		_, _ = io.Copy(io.Discard, opened.connection.socket.Conn)
		opened.closeOnError(errDisconnected)
	}()
	return nil
}

// addStream fails if the group is closed, or if bounds admits no further stream of that token.
func (g *streamGroup) addStream(bounds *limits, opened *stream) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case g.isClosed:
		return newError(http.StatusServiceUnavailable, "the server is stopping")
	case !bounds.admitsStream(g.countsByToken[opened.access.token], int64(len(g.streams))):
		return newError(http.StatusServiceUnavailable, "the limit of %d subscribers is reached", bounds.maxSubscribers)
	}
	g.countsByToken[opened.access.token]++
	g.lastID++
	opened.id, g.streams[g.lastID] = g.lastID, opened
	return nil
}

func (g *streamGroup) canAddStream(bounds *limits, token access.TokenDigest) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return bounds.admitsStream(g.countsByToken[token], int64(len(g.streams)))
}

func (g *streamGroup) listStreams() []*stream {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return slices.Collect(maps.Values(g.streams))
}

func (g *streamGroup) findStream(id uint64) *stream {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.streams[id]
}

// removeStream reports whether the group had the stream.
func (g *streamGroup) removeStream(ended *stream) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if _, found := g.streams[ended.id]; !found {
		return false
	}
	delete(g.streams, ended.id)
	g.countsByToken[ended.access.token]--
	if g.countsByToken[ended.access.token] == 0 {
		delete(g.countsByToken, ended.access.token)
	}
	return true
}

// closeStreams ends all streams, and refuses new ones. It uses every processor: the kernel would close the sockets of
// an exiting process on one, and release the poller's entries on one.
func (g *streamGroup) closeStreams() {
	g.mutex.Lock()
	g.isClosed = true
	remaining := g.streams
	g.streams = nil
	g.mutex.Unlock()
	ids := slices.Sorted(maps.Keys(remaining)) // Consecutive streams are adjacent in memory, also in the kernel's.
	var takenCount atomic.Int64
	var closers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		closers.Go(func() {
			for count := takenCount.Add(1); count <= int64(len(ids)); count = takenCount.Add(1) {
				open := remaining[ids[count-1]]
				open.cursor.Close()
				open.connection.Close()
			}
		})
	}
	closers.Wait()
	if g.disconnects != nil {
		g.disconnects.closePoller()
	}
	g.watcher.Wait()
}
