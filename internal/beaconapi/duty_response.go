package beaconapi

import (
	"fmt"
	"net/http"
	"sync"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
)

const (
	// pageBytes is the size from which the encoded rows are written, so that a slow client holds no more.
	pageBytes = 64 << 10
	// indicesPerPage bounds the time of a page whose validators have no duties.
	indicesPerPage = 4096
)

var pagePool = sync.Pool{New: func() any { return new(make([]byte, 0, pageBytes+firstBufferBytes)) }}

// dutyAnswer is a response that the snapshot determines.
type dutyAnswer struct {
	*dutyQuery
	set           *dutyset.Set
	dependentRoot duty.Root
	isOptimistic  bool

	// nextIndex is the first element of indices that is not encoded yet.
	nextIndex int
	hasRow    bool
}

// writeDuties lists the rows in the order of the request, as beacon nodes do.
func (h *handler) writeDuties(writer http.ResponseWriter, answer *dutyAnswer) {
	h.metrics.countRequest(outcomeSnapshot)
	setResponseHeaders(writer.Header(), jsonType)
	buffer := pagePool.Get().(*[]byte)
	defer pagePool.Put(buffer)
	page := answer.appendPrefix(*buffer)
	for isComplete := false; !isComplete; page = page[:0] {
		h.work.RunTask(func() { page, isComplete = answer.appendRows(page) })
		if isComplete {
			page = append(page, "]}"...)
		}
		if view := h.Node.GetView(); answer.isOrphaned(&view) {
			panic(http.ErrAbortHandler) // A slow reader must not complete a response that a reorg has overtaken.
		}
		if _, err := writer.Write(page); err != nil {
			return
		}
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
	page = fmt.Appendf(page, `"execution_optimistic":%t,"data":[`, a.isOptimistic)
	for _, definition := range a.set.ListProposers() {
		page = a.appendRow(page, &definition)
	}
	return page
}

func (a *dutyAnswer) appendRows(page []byte) (_ []byte, isComplete bool) {
	if len(a.indices) == 0 {
		return page, true
	}
	cursor, endIndex := a.set.NewEpochCursor(), min(a.nextIndex+indicesPerPage, len(a.indices))
	for ; a.nextIndex < endIndex && len(page) < pageBytes; a.nextIndex++ {
		if definition, found := cursor.FindDuty(a.indices[a.nextIndex]); found {
			page = a.appendRow(page, &definition)
		}
	}
	return page, a.nextIndex == len(a.indices)
}

func (a *dutyAnswer) appendRow(page []byte, definition *duty.Definition) []byte {
	if a.hasRow {
		page = append(page, ',')
	}
	a.hasRow = true
	return definition.AppendJSON(page)
}
