package store

import (
	"errors"
	"io/fs"

	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/internal/store/migration"
)

// Release 0.1.0 kept the names of its validators in the runtime directory, and their lookups in the data directory.
const listRecordExtension, lookupCacheName = ".list", "validators.cache"

// importListRecord reads the validators of a store of format 1.
func (s *Store) importListRecord(start *stored.Start) error {
	content, err := s.listRecord.readContent(migration.MaxListRecordSize)
	if errors.Is(err, fs.ErrNotExist) && start.Chain == (record.ChainID{}) {
		start.ListOrigin = stored.ListNeverUsed
		return nil
	}
	if ignoreMissing(err) != nil {
		return err
	}
	start.ImportedNames, err = migration.DecodeListRecord(content)
	if err != nil {
		start.ListOrigin = stored.ListUnknown
	}
	return nil
}

// importLookupCache spares the first start after an upgrade a validator lookup, for which its first duties would wait.
func (s *Store) importLookupCache(start *stored.Start) error {
	return ignoreCorruption(s.directory.readFile(lookupCacheName, func(reader *fileReader) (err error) {
		start.ImportedLookups, err = migration.DecodeLookupCache(reader.readBytes(0, reader.size), start.Chain)
		return err
	}))
}

// removeImportedFiles deletes the files that a committed list replaces.
func (s *Store) removeImportedFiles() error {
	var hasImportedFiles bool
	s.catalog.runLocked(func() { hasImportedFiles = s.shared.hasImportedFiles })
	if !hasImportedFiles {
		return nil
	}
	err := errors.Join(ignoreMissing(s.listRecord.fileSystem.RemoveFile(s.listRecord.path)),
		s.directory.removeFile(lookupCacheName))
	s.catalog.runLocked(func() { s.shared.hasImportedFiles = err != nil })
	return err
}

// readOutcomesFile returns nil if the directory has no such file of format 2.
func (d *dataDirectory) readOutcomesFile() (content []byte, err error) {
	err = d.readFile(migration.OutcomesName, func(reader *fileReader) error {
		content = reader.readBytes(0, reader.size)
		return nil
	})
	return content, ignoreMissing(err)
}
