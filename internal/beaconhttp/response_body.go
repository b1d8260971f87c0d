package beaconhttp

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/go-faster/jx"
)

// Limits of a response body.
const (
	// A body has at most baseResponseBytes + maxRowBytes for each requested row. Real rows have 250 to 500 bytes.
	baseResponseBytes = 1 << 20
	maxRowBytes       = 2 << 10
	// maxUnparsedBytes bounds the input between two rows, and thereby what the decoder buffers for one value.
	maxUnparsedBytes = 1 << 20
	// maxBlockBytes is added to both for a block. Gossip permits 10 MiB, which JSON doubles.
	maxBlockBytes = 32 << 20

	maxReadBufferBytes = 64 << 10
)

func getMaxBodySize(maxRowCount int) int64 { return baseResponseBytes + int64(maxRowCount)*maxRowBytes }

// responseBody decodes a body as it arrives, and enforces the size limits.
type responseBody struct {
	reader      io.Reader
	maxRowCount int
	// extraByteCount raises both limits.
	extraByteCount int64
	// rowReader is between Read and the decoder if the body has rows. Otherwise its source is nil.
	rowReader rowAlignedReader
	// byteCount counts the bytes read. lastRowByteCount is its value at the last row.
	byteCount, lastRowByteCount int64
	// err is the first error of Read other than io.EOF. The decoder can report that as a syntax error.
	err error
}

// Read supplies the decoder.
func (b *responseBody) Read(buffer []byte) (count int, err error) {
	if b.err != nil {
		return 0, b.err
	}
	count, err = io.ReadAtLeast(b.reader, buffer, 1)
	b.byteCount += int64(count)
	switch maxByteCount := getMaxBodySize(b.maxRowCount) + b.extraByteCount; {
	case b.byteCount > maxByteCount:
		b.err = fmt.Errorf("response body exceeds the limit of %d bytes", maxByteCount)
	case b.byteCount-b.lastRowByteCount > maxUnparsedBytes+b.extraByteCount:
		b.err = fmt.Errorf("response body exceeds the limit of %d bytes between two rows", maxUnparsedBytes)
	case !errors.Is(err, io.EOF):
		b.err = err
	}
	return count, cmp.Or(b.err, err)
}

func (b *responseBody) getBufferSize() int {
	return min((b.maxRowCount+1)*maxRowBytes, maxReadBufferBytes)
}

// readDocument requires that the body is one JSON object.
func (b *responseBody) readDocument(members []member) error {
	var d *jx.Decoder
	if b.rowReader.source != nil {
		d = jx.Decode(b.rowReader, maxRowBytes)
	} else {
		d = jx.Decode(b, b.getBufferSize())
	}
	err := readObject(d, members)
	if b.byteCount == 0 {
		err = errors.New("response body is empty")
	} else if err == nil &&
		d.Skip() != io.EOF { //nolint:errorlint // A wrapped io.EOF ends the body inside a second value.
		err = errors.New("response body continues after its JSON value")
	}
	return cmp.Or(b.err, err)
}

// newRowsMember returns the member "data", an array of objects. It calls addRow after reading each with rowMembers.
func (b *responseBody) newRowsMember(rowMembers []member, addRow func() error) member {
	completeRow := func() error {
		b.lastRowByteCount = b.byteCount
		return addRow()
	}
	b.rowReader.source = bufio.NewReaderSize(b, b.getBufferSize())
	var layout *compactRow
	isFirstRow := true
	readRow := func(d *jx.Decoder) error {
		if !isFirstRow {
			return readObject(d, rowMembers)
		}
		isFirstRow = false
		row, err := d.Raw()
		if err != nil {
			return err
		}
		layout = newCompactRow(row, rowMembers)
		return readObject(jx.DecodeBytes(row), rowMembers)
	}
	readRows := func(d *jx.Decoder) error {
		if err := readRow(d); err != nil {
			return err
		}
		if err := completeRow(); err != nil || layout == nil {
			return err
		}
		return b.rowReader.readCompactRows(layout, completeRow)
	}
	return member{name: "data", read: func(d *jx.Decoder) error { return readArray(d, readRows) }}
}
