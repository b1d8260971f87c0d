package history

import (
	"bufio"
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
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
			file := File{Path: path}
			if err = file.readBlocks(nil); err == nil {
				files = append(files, file)
			} else if errors.Is(err, ErrTruncated) {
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
	return f.readBlocks(visit)
}

// readBlocks sets f.Manifest, and then reads the records unless visit is nil.
func (f *File) readBlocks(visit func(Record) error) error {
	file, err := os.Open(f.Path)
	if err != nil {
		return err
	}
	defer file.Close()
	decompressor, err := zstd.NewReader(bufio.NewReader(file), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	decoder, signature := gob.NewDecoder(decompressor), ""
	if err = decoder.Decode(&signature); err == nil && signature != formatSignature {
		return fmt.Errorf("%s has the format %.40q, expected %q", f.Path, signature, formatSignature)
	}
	for err = cmp.Or(err, decoder.Decode(&f.Manifest)); err == nil && visit != nil; {
		var next block
		if err = decoder.Decode(&next); err == nil && next.Checksum != next.computeChecksum() {
			err = errors.New("checksum mismatch")
		} else if err == nil {
			if err := next.readRecords(visit); err != nil {
				return fmt.Errorf("%s: %w", f.Path, err)
			} else if next.IsLast {
				return nil
			}
		}
	}
	if err != nil {
		return fmt.Errorf("%s: %w: %w", f.Path, ErrTruncated, err)
	}
	return nil
}
