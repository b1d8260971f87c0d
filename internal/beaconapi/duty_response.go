package beaconapi

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
)

const (
	// pageLength is the number of indices whose rows are written at once. A slow client holds up to two pages.
	pageLength = 2048
	// maxRowBytes exceeds the size of an attester's row.
	maxRowBytes = 320
	// From minParallelPageCount pages, two goroutines take alternate ones, so that one encodes while the other writes.
	// With smaller pages, their wakeups cost more than that gains. See journal/beacon-api-load.md.
	minParallelPageCount = 4
)

// encodingBuffers holds the buffers of one goroutine.
type encodingBuffers struct {
	page        []byte
	definitions []duty.Definition
}

var bufferPool = sync.Pool{New: func() any { return &encodingBuffers{} }}

// dutyAnswer is a response that the snapshot determines.
type dutyAnswer struct {
	*dutyQuery
	set           *dutyset.Set
	dependentRoot duty.Root
	isOptimistic  bool
}

// dutyWriter writes the pages of an answer in order.
type dutyWriter struct {
	*dutyAnswer
	handler                 *handler
	origin                  *origin
	writer                  http.ResponseWriter
	pageCount, encoderCount int

	// turn guards the remaining fields.
	turn              *sync.Cond
	writtenCount      int
	hasRow, isAborted bool
}

// writeDuties lists the rows in the order of the request, as beacon nodes do. It returns an error only if it has written
// nothing. It aborts the response if the client has left, or if a reorg has overtaken a slow reader.
func (h *handler) writeDuties(ctx context.Context, writer http.ResponseWriter, o *origin, answer *dutyAnswer) error {
	if err := h.memory.reserveBytes(ctx, min(len(answer.indices), 2*pageLength)*maxRowBytes); err != nil {
		return err
	}
	h.metrics.countRequest(outcomeSnapshot)
	setResponseHeaders(writer.Header(), jsonType)
	w := &dutyWriter{
		dutyAnswer: answer, handler: h, origin: o, writer: writer, turn: sync.NewCond(&sync.Mutex{}),
		pageCount: max((len(answer.indices)+pageLength-1)/pageLength, 1), encoderCount: 1,
	}
	var secondEncoder sync.WaitGroup
	if w.pageCount >= minParallelPageCount && w.dutyType == duty.Attester { // The other routes have few rows.
		w.encoderCount = 2
		secondEncoder.Go(func() { w.encodePages(1) })
	}
	w.encodePages(0)
	secondEncoder.Wait()
	if w.isAborted {
		panic(http.ErrAbortHandler)
	}
	return nil
}

// encodePages encodes and writes the page with the given number, and every encoderCount-th after it.
func (w *dutyWriter) encodePages(number int) {
	b := bufferPool.Get().(*encodingBuffers)
	defer bufferPool.Put(b)
	for ; number < w.pageCount; number += w.encoderCount {
		indices := w.indices[number*pageLength : min((number+1)*pageLength, len(w.indices))]
		b.page = slices.Grow(b.page[:0], len(indices)*maxRowBytes)
		rowsOffset := 0
		if number == 0 {
			b.page = w.appendPrefix(b.page)
			rowsOffset = len(b.page)
			b.page = appendRows(b.page, w.set.ListProposers())
		}
		for batch := range slices.Chunk(indices, dutyset.BatchLength) {
			encodeBatch := func() {
				b.definitions = w.set.AppendDuties(b.definitions[:0], batch)
				b.page = appendRows(b.page, b.definitions)
			}
			if len(batch) == dutyset.BatchLength {
				w.handler.runTask(w.origin, encodeBatch)
			} else {
				encodeBatch()
			}
		}
		if !w.writePage(number, b.page, rowsOffset) {
			return
		}
	}
}

// writePage waits for the earlier pages, and returns false if the response is aborted. page has rows from rowsOffset.
func (w *dutyWriter) writePage(number int, page []byte, rowsOffset int) bool {
	w.turn.L.Lock()
	defer w.turn.Signal()
	defer w.turn.L.Unlock()
	for w.writtenCount < number && !w.isAborted {
		w.turn.Wait()
	}
	if view := w.handler.Node.GetView(); w.isAborted || w.isOrphaned(&view) {
		w.isAborted = true
		return false
	}
	if !w.hasRow && len(page) > rowsOffset {
		w.hasRow = true
		page = slices.Delete(page, rowsOffset, rowsOffset+1)
	}
	if number == w.pageCount-1 {
		page = append(page, "]}"...)
	}
	w.turn.L.Unlock() // The other goroutine waits for its turn, and not for the client.
	_, err := w.writer.Write(page)
	w.turn.L.Lock()
	w.isAborted = err != nil
	w.writtenCount++
	return err == nil
}

func (a *dutyAnswer) isOrphaned(view *View) bool {
	set, reason := view.FindSet(view.Clock.Elapsed, a.dutyType, a.epoch, nil)
	return reason == duty.ReasonReorg || (set != nil && set.DependentRoot != a.set.DependentRoot)
}

func (a *dutyAnswer) appendPrefix(page []byte) []byte {
	page = append(page, '{')
	if !a.dependentRoot.IsZero() {
		page = fmt.Appendf(page, `"dependent_root":"%s",`, a.dependentRoot)
	}
	return fmt.Appendf(page, `"execution_optimistic":%t,"data":[`, a.isOptimistic)
}

// appendRows puts a comma before each row.
func appendRows(page []byte, definitions []duty.Definition) []byte {
	for index := range definitions {
		page = definitions[index].AppendJSON(append(page, ','))
	}
	return page
}
