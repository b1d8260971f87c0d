package history

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"os"
	"sync"
	"time"

	"github.com/klauspost/compress/zstd"
)

// A file is one zstd stream of blocks. A block is its payload's length and CRC-32, then the payload. The first payload
// is formatSignature and the manifest's JSON; each later one is a batch of records. An empty payload ends the file.
const (
	formatSignature = "dutysim history 2\n"
	fileExtension   = ".history"
	blockHeaderSize = 8
	maxPayloadSize  = 1 << 30
	windowSize      = 8 << 20
)

// FlushInterval is the longest time for which a record stays in a Writer's memory.
const FlushInterval = time.Second

// Writer appends records to a history file. It is safe for concurrent use.
type Writer struct {
	mutex sync.Mutex
	codec *codec

	// The flushing goroutine owns file, compressor and err until it closes stopped.
	file             *os.File
	compressor       *zstd.Encoder
	err              error
	closing, stopped chan struct{}
}

// Create starts a history file with a new name in directory, so a restarted shard keeps its earlier files.
func Create(directory string, manifest Manifest) (*Writer, error) {
	manifestJSON, err := json.Marshal(manifest)
	if err != nil {
		return nil, fmt.Errorf("encode manifest: %w", err)
	}
	compressor, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(windowSize),
		zstd.WithEncoderLevel(zstd.SpeedBetterCompression))
	if err != nil {
		return nil, fmt.Errorf("create compressor: %w", err)
	}
	file, err := os.CreateTemp(directory, "shard-*"+fileExtension)
	if err != nil {
		return nil, fmt.Errorf("create history file: %w", err)
	}
	compressor.Reset(file)
	w := &Writer{codec: newCodec(false), file: file, compressor: compressor, closing: make(chan struct{}), stopped: make(chan struct{})}
	w.writeBlock(append([]byte(formatSignature), manifestJSON...))
	go w.flushPeriodically()
	return w, nil
}

// Append encodes record in memory and keeps no reference to it. It never waits for I/O; Close reports write errors.
func (w *Writer) Append(record Record) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.codec.kinds.data = append(w.codec.kinds.data, byte(record.getKind()))
	w.codec.transcodeRecord(record)
}

// Close writes the remaining records, marks the file complete and returns the first write error. Call it once.
func (w *Writer) Close() error {
	close(w.closing)
	<-w.stopped
	w.flushRecords()
	w.writeBlock(nil)
	if err := cmp.Or(w.err, w.compressor.Close(), w.file.Sync(), w.file.Close()); err != nil {
		return fmt.Errorf("write history file: %w", err)
	}
	return nil
}

// flushPeriodically does not sync the file, because a sync would delay the syncs of the operators under test.
func (w *Writer) flushPeriodically() {
	defer close(w.stopped)
	for ticks := time.Tick(FlushInterval); ; {
		select {
		case <-ticks:
			w.flushRecords()
		case <-w.closing:
			return
		}
	}
}

func (w *Writer) flushRecords() {
	var block column
	w.mutex.Lock()
	w.codec.transcodeBlock(&block)
	w.mutex.Unlock()
	w.writeBlock(block.data)
}

func (w *Writer) writeBlock(payload []byte) {
	header := binary.LittleEndian.AppendUint32(nil, uint32(len(payload)))
	header = binary.LittleEndian.AppendUint32(header, crc32.ChecksumIEEE(payload))
	_, err := w.compressor.Write(append(header, payload...))
	w.err = cmp.Or(w.err, err, w.compressor.Flush())
}
