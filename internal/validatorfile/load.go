// Package validatorfile reads validator lists: plain text and CSV, Charon's cluster-lock.json, SSV's keyshares.json,
// deposit data and signers' key lists. The format is detected from the content. Errors name the file and the line, and
// quote no text, because the file may hold a secret.
package validatorfile

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/pacing"
	"bifrost.internal/dutyd/internal/textfile"
)

const (
	maxFileSize   = 256 << 20
	maxLineLength = 16 << 10
)

// Load reads a file, or the files of a directory in name order. Each validator is returned once.
// Skipped directory entries and title lines are reported to logger.
func Load(path string, logger *slog.Logger) ([]duty.Validator, error) {
	return loadFiles(context.Background(), path, logger, io.Discard, func(string) {})
}

// loadFiles copies each file to rawCopy, and then calls endFile.
func loadFiles(
	ctx context.Context, path string, logger *slog.Logger, rawCopy io.Writer, endFile func(path string),
) ([]duty.Validator, error) {
	paths, err := listFiles(path, logger)
	if err != nil {
		return nil, err
	}
	list, reader := newValidatorList(ctx), bufio.NewReaderSize(nil, maxLineLength)
	for index, path := range paths {
		if err := yieldBeforeFile(ctx, index); err != nil {
			return nil, err
		}
		file, err := textfile.OpenRaw(path, maxFileSize)
		if err != nil {
			return nil, err
		}
		reader.Reset(textfile.NewDecoder(io.TeeReader(pacing.NewReader(ctx, file), rawCopy)))
		err = parseFile(path, reader, list, logger)
		file.Close()
		if err != nil {
			return nil, err
		}
		endFile(path)
	}
	return list.validators, nil
}

// yieldBeforeFile paces a directory of short files.
func yieldBeforeFile(ctx context.Context, index int) error {
	const filesPerPart = 32
	if index%filesPerPart != filesPerPart-1 {
		return nil
	}
	return pacing.Yield(ctx)
}

func listFiles(path string, logger *slog.Logger) ([]string, error) {
	if !isDirectory(path) {
		return []string{path}, nil
	}
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil, err
	}
	var paths, skippedNames []string
	for _, entry := range entries {
		switch entryPath := filepath.Join(path, entry.Name()); {
		case strings.HasPrefix(entry.Name(), "."):
		case isBackupName(entry.Name()) || !entry.Type().IsRegular() && isDirectory(entryPath):
			skippedNames = append(skippedNames, entry.Name())
		default:
			paths = append(paths, entryPath)
		}
	}
	if len(skippedNames) > 0 {
		logger.Warn("skipped subdirectories and backup files", "directory", path, "count", len(skippedNames), "first",
			skippedNames[0])
	}
	if len(paths) == 0 {
		// An error would keep the last removed file's validators firing after they have moved to another node.
		logger.Warn("the validator directory has no list, so no validator is scheduled", "directory", path)
	}
	return paths, nil
}

func isDirectory(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}

// isBackupName matches editors' copies, which would keep a removed validator in the list.
func isBackupName(name string) bool {
	return slices.ContainsFunc([]string{"~", "#", ".bak", ".old", ".orig", ".swp", ".tmp"}, func(suffix string) bool {
		return strings.HasSuffix(name, suffix)
	})
}

func isJSON(reader *bufio.Reader) bool {
	prefix, _ := reader.Peek(512) // The next read reports an error again.
	prefix = bytes.TrimSpace(prefix)
	return len(prefix) > 0 && (prefix[0] == '{' || prefix[0] == '[')
}

func parseFile(path string, reader *bufio.Reader, list *validatorList, logger *slog.Logger) error {
	list.startFile(path)
	if isJSON(reader) {
		return parseJSON(reader, list, logger)
	}
	var size int64
	if info, err := os.Stat(path); err == nil {
		size = min(info.Size(), maxFileSize)
	}
	return parseText(reader, int(size), list, logger)
}
