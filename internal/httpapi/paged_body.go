package httpapi

import (
	"cmp"
	"errors"
	"io"
	"net"

	"golang.org/x/sys/unix"

	"bifrost.internal/dutyd/internal/lowpriority"
)

// pagedBody is the JSON of a large set, as a position in the pages that all clients share. It refers to no page, so a
// client that does not read keeps none in memory. Every access to a page is a bulk task.
type pagedBody struct {
	server *server
	flow   lowpriority.Flow
	next   pageKey
	offset int
	// header holds the bytes that writeToSocket has yet to write before the body.
	header []byte
}

func (b *pagedBody) readPage(key pageKey, read func([]byte)) {
	b.server.Budget.RunBulkTask(b.flow, func() { b.server.pages.readPage(key, read) })
}

func (b *pagedBody) computeLength() (length int) {
	for key := b.next; key.getRowCount() > 0; key.index++ {
		pageLength := b.server.pages.findLength(key)
		if pageLength == 0 {
			b.readPage(key, func(page []byte) { pageLength = len(page) })
		}
		length += pageLength
	}
	return length
}

// consumePage passes the rest of the current page to consume, and advances by the byte count that it returns.
func (b *pagedBody) consumePage(consume func([]byte) int) (count int) {
	b.readPage(b.next, func(page []byte) {
		count = consume(page[b.offset:])
		b.offset += count
		if b.offset == len(page) {
			b.next.index, b.offset = b.next.index+1, 0
		}
	})
	return count
}

// Read serves a connection that is not a TCP socket.
func (b *pagedBody) Read(buffer []byte) (int, error) {
	if b.next.getRowCount() <= 0 {
		return 0, io.EOF
	}
	return b.consumePage(func(rest []byte) int { return copy(buffer, rest) }), nil
}

// writeToSocket writes without a copy, and waits for the client between tasks.
func (b *pagedBody) writeToSocket(socket *net.TCPConn) (written int64, err error) {
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	pollErr := rawSocket.Write(func(descriptor uintptr) (isDone bool) {
		for err = nil; b.next.getRowCount() > 0 && (err == nil || errors.Is(err, unix.EINTR)); {
			written += int64(b.consumePage(func(rest []byte) (count int) {
				count, err = unix.Writev(int(descriptor), [][]byte{b.header, rest})
				count = max(count, 0)
				headerCount := min(count, len(b.header))
				b.header = b.header[headerCount:]
				return count - headerCount
			}))
		}
		return !errors.Is(err, unix.EAGAIN)
	})
	return written, cmp.Or(pollErr, err)
}
