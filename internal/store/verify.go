package store

import (
	"context"
	"errors"
	"maps"
	"slices"

	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/internal/store/codec"
)

// verifyStore returns an error for each file that is corrupt, or that is missing although a log or the manifest refers
// to it. No process may write to directory.
func verifyStore(directory *dataDirectory) error {
	c := &catalog{directory: directory}
	recovered, err := recoverCatalog(c)
	if err != nil {
		return err
	}
	m, err := readManifest(directory)
	errs := append(c.verifyManifests(&m), err, recovered.verifyNewestFrame())
	keyTableIDs, reader := slices.Clone(m.KeyTables), recordReader{catalog: c}
	defer reader.closeFiles()
	for _, s := range c.segments {
		if reader.probeLogUnpruned(s.Number) {
			errs = append(errs, reader.verifyLog(s))
			keyTableIDs = append(keyTableIDs, s.Contents.KeyTables...)
		}
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(keyTableIDs))) {
		errs = append(errs, c.verifyKeyTable(id))
	}
	for _, set := range m.Sets {
		digest := record.SetDigest(set.Digest)
		_, err := directory.readSetFile(getSetName(digest), digest)
		_, copyErr := directory.readSetFile(getSetCopyName(digest), digest)
		errs = append(errs, err, ignoreMissing(copyErr))
	}
	for _, lock := range recovered.state.Locks {
		for _, name := range []string{getSetName(lock.Set), getSetCopyName(lock.Set)} {
			_, err := directory.readSetFile(name, lock.Set)
			errs = append(errs, ignoreMissing(err))
		}
	}
	if recovered.state.ListOrigin == stored.ListLoaded {
		_, err := directory.readList(context.Background(), recovered.state.List)
		errs = append(errs, err)
	}
	for _, file := range slices.Sorted(maps.Keys(c.assignments.files)) {
		errs = append(errs, c.verifyAssignments(file))
	}
	_, damage, err := directory.readReleased()
	errs = append(errs, damage, err)
	return errors.Join(removeRepeatedErrors(slices.Concat(errs, reader.clusterListErrs))...)
}

// verifyManifests returns the errors of the copies that are corrupt, or missing although a later one was written.
// newest is the result of readManifest. Records refer to a key table only after the first manifest.
func (c *catalog) verifyManifests(newest *manifest) (errs []error) {
	hasKeyTables := len(c.getContents(getAllSlots()).KeyTables) > 0
	for sequence := uint64(1); sequence <= manifestCopyCount; sequence++ {
		_, err := c.directory.readManifestCopy(getManifestName(sequence))
		if newest.sequence < sequence && (newest.sequence > 0 || !hasKeyTables) {
			err = ignoreMissing(err)
		}
		errs = append(errs, err)
	}
	return errs
}

// verifyNewestFrame fails if the invalid bytes of the newest log are not those of an incomplete write. It reads them
// again, because a running node can have been writing them, or releasing the free space of that log.
func (r *recovery) verifyNewestFrame() error {
	if r.invalidSegment == nil {
		return nil
	}
	offset := r.intactLengths[r.invalidSegment]
	name := fileID{r.invalidSegment.Number, logFile}.getName()
	return ignoreMissing(r.catalog.directory.readFile(name, func(reader *fileReader) error {
		header, err := reader.readHeader(offset)
		isValid := err == nil && reader.verifyChecksums(&header, logFile)
		if isValid || offset >= reader.size || reader.isFrameUnwritten(offset) {
			return nil
		}
		return codec.ErrCorrupt
	}))
}

// verifyLog checks the durable frames of s, and notes the damage of their cluster lists in clusterListErrs.
func (r *recordReader) verifyLog(s *segment) error {
	_, index, err := r.catalog.loadIndex(s)
	if err != nil {
		return err
	}
	if _, err := r.readEvents(s.Slots); err != nil {
		return err
	}
	return r.catalog.directory.readFile(fileID{s.Number, logFile}.getName(), func(reader *fileReader) error {
		for _, header := range index[logFile] {
			if !reader.verifyChecksums(&header, logFile) {
				return codec.ErrCorrupt
			}
		}
		if index.getIntactLength(s.FileID) < s.DurableLength {
			return reader.findGapError(index[logFile], s.FileID)
		}
		return nil
	})
}

func (c *catalog) verifyKeyTable(id uint64) error {
	table, err := c.loadKeyTable(id)
	if err != nil {
		return err
	}
	return c.directory.verifyKeys(context.Background(), table)
}

// removeRepeatedErrors also removes nil.
func removeRepeatedErrors(errs []error) (distinct []error) {
	for _, err := range errs {
		if err != nil && !slices.ContainsFunc(distinct, func(other error) bool { return other.Error() == err.Error() }) {
			distinct = append(distinct, err)
		}
	}
	return distinct
}
