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

	"bifrost.internal/dutyd/internal/lowpriority"
)

var errDisconnected = errors.New("the subscriber closed the connection")

// streamGroup limits and closes the event streams, which net/http does not track after a hijack.
type streamGroup struct {
	// disconnects is nil if the platform has none.
	disconnects *disconnectPoller
	watcher     sync.WaitGroup

	mutex    sync.Mutex
	streams  map[uint64]*stream
	lastID   uint64
	isClosed bool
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

// addStream fails if the group is closed or has maxCount streams.
func (g *streamGroup) addStream(maxCount int64, opened *stream) error {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	switch {
	case g.isClosed:
		return newError(http.StatusServiceUnavailable, "the server is stopping")
	case int64(len(g.streams)) == maxCount:
		return newError(http.StatusServiceUnavailable, "the limit of %d subscribers is reached", maxCount)
	}
	g.lastID++
	opened.id, g.streams[g.lastID] = g.lastID, opened
	return nil
}

func (g *streamGroup) countStreams() int64 {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return int64(len(g.streams))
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
	_, found := g.streams[ended.id]
	delete(g.streams, ended.id)
	return found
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
