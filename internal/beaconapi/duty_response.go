package beaconapi

import (
	"fmt"
	"net/http"
	"slices"
	"sync"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
)

// pageBytes is the size from which the encoded rows are written. A slow client holds about that much.
const pageBytes = 192 << 10

// encodingBuffers holds the buffers of one response.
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
	hasRow        bool
}

// writeDuties lists the rows in the order of the request, as beacon nodes do.
func (h *handler) writeDuties(writer http.ResponseWriter, answer *dutyAnswer) {
	h.metrics.countRequest(outcomeSnapshot)
	setResponseHeaders(writer.Header(), jsonType)
	b := bufferPool.Get().(*encodingBuffers)
	defer bufferPool.Put(b)
	b.page = answer.appendRows(answer.appendPrefix(b.page[:0]), answer.set.ListProposers())
	for batch := range slices.Chunk(answer.indices, dutyset.BatchLength) {
		if len(b.page) >= pageBytes {
			h.writePage(writer, answer, b.page)
			b.page = b.page[:0]
		}
		encodeBatch := func() {
			b.definitions = answer.set.AppendDuties(b.definitions[:0], batch)
			b.page = answer.appendRows(b.page, b.definitions)
		}
		if len(batch) == dutyset.BatchLength {
			h.work.RunTask(encodeBatch)
		} else {
			encodeBatch()
		}
	}
	h.writePage(writer, answer, append(b.page, "]}"...))
}

// writePage aborts the response if the client has left, or if a reorg has overtaken a slow reader.
func (h *handler) writePage(writer http.ResponseWriter, answer *dutyAnswer, page []byte) {
	if view := h.Node.GetView(); answer.isOrphaned(&view) {
		panic(http.ErrAbortHandler)
	}
	if _, err := writer.Write(page); err != nil {
		panic(http.ErrAbortHandler)
	}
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

func (a *dutyAnswer) appendRows(page []byte, definitions []duty.Definition) []byte {
	for index := range definitions {
		if a.hasRow {
			page = append(page, ',')
		}
		a.hasRow = true
		page = definitions[index].AppendJSON(page)
	}
	return page
}
