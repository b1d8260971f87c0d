package beaconhttp

import (
	"bytes"
	"encoding/hex"
	"io"
	"strconv"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/upstream"
)

// idList is the text that names the validators of a request. It is encoded while it is read, because a lookup's would
// hold 4 MiB in each hedged attempt. See journal/steady-cost.md.
type idList struct {
	prefix, separator, suffix string
	// count is at least 1.
	count int
	getID func(position int) upstream.ValidatorID
}

func newLookupList(prefix, separator, suffix string, ids []upstream.ValidatorID) *idList {
	return &idList{prefix, separator, suffix, len(ids), func(position int) upstream.ValidatorID { return ids[position] }}
}

func newIndexList(indices []duty.ValidatorIndex) *idList {
	return &idList{
		`["`, `","`, `"]`, len(indices), func(position int) upstream.ValidatorID {
			return upstream.ValidatorID{Index: indices[position]}
		},
	}
}

// getLength returns the number of bytes of newReader. Not every proxy accepts a request without Content-Length.
func (l *idList) getLength() int64 {
	length := len(l.prefix) + (l.count-1)*len(l.separator) + len(l.suffix)
	for position := range l.count {
		id := l.getID(position)
		if !id.PublicKey.IsZero() {
			length += len("0x") + hex.EncodedLen(len(id.PublicKey))
			continue
		}
		for length++; id.Index >= 10; id.Index /= 10 {
			length++
		}
	}
	return int64(length)
}

// appendID appends the ID at position, and the text that follows it.
func (l *idList) appendID(buffer []byte, position int) []byte {
	if id := l.getID(position); id.PublicKey.IsZero() {
		buffer = strconv.AppendUint(buffer, uint64(id.Index), 10)
	} else {
		buffer = hex.AppendEncode(append(buffer, "0x"...), id.PublicKey[:])
	}
	if position == l.count-1 {
		return append(buffer, l.suffix...)
	}
	return append(buffer, l.separator...)
}

// release frees the IDs, which the request would keep in memory while its response is decoded. Readers have a copy of
// l.
func (l *idList) release() { l.getID = nil }

func (l *idList) newReader() io.Reader {
	return &idReader{list: *l, unread: bytes.NewBufferString(l.prefix)}
}

type idReader struct {
	list idList
	// position is that of the first ID that has not been encoded.
	position int
	unread   *bytes.Buffer
}

func (r *idReader) Read(buffer []byte) (int, error) {
	for ; r.unread.Len() < len(buffer) && r.position < r.list.count; r.position++ {
		r.unread.Write(r.list.appendID(r.unread.AvailableBuffer(), r.position))
	}
	if r.position == r.list.count {
		r.list.release()
	}
	return r.unread.Read(buffer)
}
