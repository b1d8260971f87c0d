package beaconnode

import (
	"encoding/hex"
	"io"
	"strconv"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/chain"
)

const chunkBytes = 64 << 10

// encoder appends JSON to a buffer and writes it in chunks. Each value method takes the literal text that precedes
// the value, and adds the value's quotes.
type encoder struct {
	writer   io.Writer
	buffer   []byte
	rowCount int
	err      error
}

func (e *encoder) appendText(text string) { e.buffer = append(e.buffer, text...) }

// appendString appends a value that needs no escaping.
func (e *encoder) appendString(prefix, value string) {
	e.buffer = append(append(e.openValue(prefix), value...), '"')
}

func (e *encoder) appendUint(prefix string, value uint64) {
	e.buffer = append(strconv.AppendUint(e.openValue(prefix), value, 10), '"')
}

func (e *encoder) appendHex(prefix string, value []byte) {
	e.buffer = append(hex.AppendEncode(append(e.openValue(prefix), "0x"...), value), '"')
}

func (e *encoder) appendBool(prefix string, value bool) {
	e.buffer = strconv.AppendBool(append(e.buffer, prefix...), value)
}

func (e *encoder) appendRoot(prefix string, root duty.Root) { e.appendHex(prefix, root[:]) }

func (e *encoder) appendPublicKey(prefix string, index duty.ValidatorIndex) {
	key := chain.GetPublicKey(index)
	e.appendHex(prefix, key[:])
}

func (e *encoder) openValue(prefix string) []byte { return append(append(e.buffer, prefix...), '"') }

// beginRow starts an element of the response's only array.
func (e *encoder) beginRow() {
	if len(e.buffer) >= chunkBytes {
		e.flushBuffer()
	}
	if e.rowCount > 0 {
		e.appendText(",")
	}
	e.rowCount++
}

func (e *encoder) flushBuffer() {
	if e.err == nil && len(e.buffer) > 0 {
		_, e.err = e.writer.Write(e.buffer)
	}
	e.buffer = e.buffer[:0]
}
