package history

import (
	"cmp"
	"encoding/gob"
	"fmt"
	"os"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
)

// A file is a gob stream of formatSignature, the Manifest and blocks. The blocks have their own checksums and
// share a zstd frame, which is flushed after each.
const (
	formatSignature = "dutysim history 6"
	fileExtension   = ".history"
)

// FlushInterval is the longest time for which a record stays in a Writer's memory.
const FlushInterval = time.Second

// Writer appends records to a history file. It is safe for concurrent use.
type Writer struct {
	mutex sync.Mutex
	block *block

	// The flushing goroutine owns the other fields until it has received from closing.
	file       *os.File
	compressor *zstd.Encoder
	encoder    *gob.Encoder
	err        error
	closing    chan struct{}
}

// Create starts a history file with a new name in directory, so a restarted shard keeps its earlier files.
func Create(directory string, manifest Manifest) (*Writer, error) {
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1),
		zstd.WithEncoderLevel(zstd.SpeedBetterCompression))
	if err != nil {
		return nil, fmt.Errorf("create compressor: %w", err)
	}
	file, err := os.CreateTemp(directory, "shard-*"+fileExtension)
	if err != nil {
		return nil, fmt.Errorf("create history file: %w", err)
	}
	w := &Writer{
		block: newBlock(), file: file, compressor: compressor, encoder: gob.NewEncoder(compressor),
		closing: make(chan struct{}),
	}
	compressor.Reset(file)
	w.err = cmp.Or(w.encoder.Encode(formatSignature), w.encoder.Encode(manifest), compressor.Close())
	compressor.Reset(file)
	go w.flushPeriodically()
	return w, nil
}

// Append encodes record in memory and keeps no reference to it. It never waits for I/O; Close reports write errors.
func (w *Writer) Append(record Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.block.appendRecord(record)
}

// Close writes the remaining records, marks the file complete and returns the first write error. Call it once.
func (w *Writer) Close() error {
	w.closing <- struct{}{}
	w.flushRecords(true)
	if err := cmp.Or(w.err, w.compressor.Close(), w.file.Sync(), w.file.Close()); err != nil {
		return fmt.Errorf("write history file: %w", err)
	}
	return nil
}

// flushPeriodically does not sync the file, because a sync would delay the syncs of the operators under test.
func (w *Writer) flushPeriodically() {
	for ticks := time.Tick(FlushInterval); ; {
		select {
		case <-ticks:
			w.flushRecords(false)
		case <-w.closing:
			return
		}
	}
}

func (w *Writer) flushRecords(isLast bool) {
	w.mutex.Lock()
	full := w.block
	w.block, full.IsLast = newBlock(), isLast
	w.mutex.Unlock()
	full.Checksum = full.computeChecksum()
	w.err = cmp.Or(w.err, w.encoder.Encode(full), w.compressor.Flush())
}
