package history

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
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
func FindFiles(directories ...string) (files []File, err error) {
	for _, directory := range directories {
		err := filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || filepath.Ext(path) != fileExtension {
				return err
			}
			err = readPayloads(path, func(_ int, payload []byte) error {
				manifestJSON, hasSignature := bytes.CutPrefix(payload, []byte(formatSignature))
				if !hasSignature {
					return fmt.Errorf("the file starts with %.20q, expected %q", payload, formatSignature)
				}
				files = append(files, File{Path: path})
				return cmp.Or(json.Unmarshal(manifestJSON, &files[len(files)-1].Manifest), fs.SkipAll)
			})
			if errors.Is(err, ErrTruncated) || errors.Is(err, fs.SkipAll) {
				return nil
			}
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("find history files: %w", err)
		}
	}
	if len(files) == 0 {
		return nil, fmt.Errorf("no readable *%s file of format %q in %q", fileExtension, formatSignature, directories)
	}
	slices.SortStableFunc(files, func(a, b File) int { return cmp.Compare(a.Manifest.StartedAt, b.Manifest.StartedAt) })
	return files, nil
}

// ReadRecords calls visit with each record in order, and stops at its first error. A record, but not its slice of
// validators, is reused after the call. After the last intact block of a truncated file, the error wraps ErrTruncated.
func (f File) ReadRecords(visit func(Record) error) error {
	return readPayloads(f.Path, func(index int, payload []byte) error {
		if index == 0 {
			return nil
		}
		return decodePayload(payload, visit)
	})
}

// readPayloads calls visit with the payload of each frame, and stops at its first error.
func readPayloads(path string, visit func(index int, payload []byte) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	decompressor, err := zstd.NewReader(bufio.NewReader(file), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(windowSize))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	for index, decoder := 0, gob.NewDecoder(decompressor); ; index++ {
		var next frame
		if err := decoder.Decode(&next); err != nil || crc32.ChecksumIEEE(next.Payload) != next.Checksum {
			return fmt.Errorf("%s: %w: %w", path, ErrTruncated, cmp.Or(err, errors.New("checksum mismatch")))
		} else if next.IsEnd {
			return nil
		} else if err := visit(index, next.Payload); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
}
