package history

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/klauspost/compress/zstd"
)

// ErrTruncated reports a file that its writer did not close, or whose tail is damaged.
var ErrTruncated = errors.New("history is truncated")

// File is a history file.
type File struct {
	Path     string
	Manifest Manifest
}

// FindFiles returns the history files in directories and their subdirectories, ordered by Manifest.StartedAt.
// It skips a file that was truncated inside its manifest, since that holds no record.
func FindFiles(directories ...string) ([]File, error) {
	var files []File
	for _, directory := range directories {
		err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || filepath.Ext(path) != fileExtension {
				return err
			}
			reader, err := openBlocks(path)
			if errors.Is(err, ErrTruncated) {
				return nil
			} else if err != nil {
				return err
			}
			reader.closeFile()
			files = append(files, File{Path: path, Manifest: reader.manifest})
			return nil
		})
		if err != nil {
			return nil, fmt.Errorf("find history files: %w", err)
		}
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("no readable *%s file in %q", fileExtension, directories)
	}
	slices.SortStableFunc(files, func(a, b File) int { return cmp.Compare(a.Manifest.StartedAt, b.Manifest.StartedAt) })
	return files, nil
}

// ReadRecords calls visit with each record in order, and stops at its first error. A record and its slices are
// valid only during the call. After the last intact block of a truncated file, the error wraps ErrTruncated.
func (f File) ReadRecords(visit func(Record) error) error {
	reader, err := openBlocks(f.Path)
	if err != nil {
		return err
	}
	defer reader.closeFile()
	decoder, records := newCodec(true), newRecords()
	for {
		payload, err := reader.readBlock()
		if err != nil || len(payload) == 0 {
			return err
		}
		if err := decodeBlock(decoder, payload, &records, visit); err != nil {
			return fmt.Errorf("%s: %w", f.Path, err)
		}
	}
}

func decodeBlock(decoder *codec, payload []byte, records *[kindCount]Record, visit func(Record) error) error {
	decoder.transcodeBlock(&column{data: payload})
	for _, kind := range decoder.kinds.data {
		if kind >= byte(kindCount) {
			return fmt.Errorf("unknown record kind %d", kind)
		}
		if decoder.transcodeRecord(records[kind]); decoder.isMalformed {
			break
		}
		if err := visit(records[kind]); err != nil {
			return err
		}
	}
	if decoder.isMalformed {
		return errors.New("malformed block with a valid checksum")
	}
	return nil
}

type blockReader struct {
	file         *os.File
	decompressor *zstd.Decoder
	buffer       bytes.Buffer
	manifest     Manifest
}

// openBlocks opens the file at path and reads its manifest.
func openBlocks(path string) (*blockReader, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	decompressor, err := zstd.NewReader(bufio.NewReader(file), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(windowSize))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	reader := &blockReader{file: file, decompressor: decompressor}
	if err := reader.readManifest(); err != nil {
		reader.closeFile()
		return nil, err
	}
	return reader, nil
}

func (r *blockReader) readManifest() error {
	payload, err := r.readBlock()
	if err != nil {
		return err
	}
	manifestJSON, ok := bytes.CutPrefix(payload, []byte(formatSignature))
	if !ok {
		return fmt.Errorf("%s starts with %.20q, expected %q", r.file.Name(), payload, formatSignature)
	}
	if err := json.Unmarshal(manifestJSON, &r.manifest); err != nil {
		return fmt.Errorf("%s: decode manifest: %w", r.file.Name(), err)
	}
	return nil
}

// readBlock returns the next payload, which is valid until the next call.
func (r *blockReader) readBlock() ([]byte, error) {
	var header [blockHeaderSize]byte
	r.buffer.Reset()
	_, err := io.ReadFull(r.decompressor, header[:])
	if err == nil {
		_, err = io.CopyN(&r.buffer, r.decompressor, min(int64(binary.LittleEndian.Uint32(header[:])), maxPayloadSize))
	}
	if err == nil && crc32.ChecksumIEEE(r.buffer.Bytes()) != binary.LittleEndian.Uint32(header[4:]) {
		err = errors.New("checksum mismatch")
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w: %w", r.file.Name(), ErrTruncated, err)
	}
	return r.buffer.Bytes(), nil
}

func (r *blockReader) closeFile() {
	r.decompressor.Close()
	r.file.Close()
}
