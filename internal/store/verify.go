package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/internal/store/codec"
)

// verifyStore checks the checksums of the logs, and of each file that they or the manifest refer to. It returns an
// error for each corrupt file. A pruned log and the gaps of a partial copy are no corruption. No process may write to
// directory.
func verifyStore(directory *dataDirectory) error {
	c := &catalog{directory: directory}
	recovered, err := recoverCatalog(c)
	if err != nil {
		return err
	}
	m, err := readManifest(directory)
	errs, keyTableIDs := []error{err}, slices.Clone(m.KeyTables)
	for _, s := range c.segments {
		if err := recovered.verifyLog(s); !errors.Is(err, fs.ErrNotExist) {
			errs = append(errs, err)
			keyTableIDs = append(keyTableIDs, s.Contents.KeyTables...)
		}
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(keyTableIDs))) {
		errs = append(errs, c.verifyKeyTable(id))
	}
	for _, set := range m.Sets {
		digest := record.SetDigest(set.Digest)
		_, err := directory.readSetFile(getSetName(digest), digest)
		errs = append(errs, err)
	}
	if recovered.state.ListOrigin == stored.ListLoaded {
		_, err := directory.readList(context.Background(), recovered.state.List)
		errs = append(errs, err)
	}
	if m.sequence == 0 && len(keyTableIDs) > 0 {
		errs = append(errs, fmt.Errorf("%s: %w", directory.getPath("manifest.*"), codec.ErrCorrupt))
	}
	return errors.Join(slices.DeleteFunc(errs, func(err error) bool { return errors.Is(err, ErrPartialCopy) })...)
}

// verifyLog checks the durable frames of s. In the newest log, a last frame that a power loss has torn counts as
// corrupt.
func (r *recovery) verifyLog(s *segment) error {
	_, index, err := r.catalog.loadIndex(s)
	if err != nil {
		return err
	}
	return r.catalog.directory.readFile(fileID{s.Number, logFile}.getName(), func(reader *fileReader) error {
		if s == r.invalidSegment && r.invalidCause == lossCorrupt {
			return codec.ErrCorrupt
		}
		for _, header := range index[logFile] {
			if !reader.verifyChecksums(&header, logFile) && !reader.isFrameUnwritten(header.Offset) {
				return codec.ErrCorrupt
			}
		}
		if index.getIntactLength(s.FileID) < s.DurableLength {
			return reader.findGapError(index[logFile], s.FileID, s.DurableLength)
		}
		return nil
	})
}

func (c *catalog) verifyKeyTable(id uint64) error {
	table, err := c.loadKeyTable(id)
	if err != nil {
		return err
	}
	return c.directory.verifyKeys(table)
}
