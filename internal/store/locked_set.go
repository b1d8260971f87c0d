package store

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"slices"

	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/internal/store/codec"
)

// findLockedSet returns the digest that the newest lock names, or zero.
func (s *Store) findLockedSet() (digest record.SetDigest) {
	s.catalog.runLocked(func() {
		for _, file := range s.shared.committedFiles {
			digest = cmp.Or(file.set, digest)
		}
	})
	return digest
}

// listLockableSets returns the digests that the newest lock names, or that the next one can name.
func (s *Store) listLockableSets(sets []stored.Set) (digests []record.SetDigest) {
	if locked := s.findLockedSet(); locked != (record.SetDigest{}) {
		digests = append(digests, locked)
	}
	for _, set := range sets {
		digest, isSaved := s.saver.setDigests[set.Duties]
		if isSaved && set.Endpoint == dutyset.AttesterEndpoint && !set.IsOrphaned {
			digests = append(digests, digest)
		}
	}
	return digests
}

// copyLockableSets gives each of those sets two intact files, because after a change of the list no fetch can replace a
// locked one. A process verifies a set's files once.
func (s *Store) copyLockableSets(sets []stored.Set) (err error) {
	saver, digests := &s.saver, s.listLockableSets(sets)
	saver.copiedSets = slices.DeleteFunc(saver.copiedSets, func(digest record.SetDigest) bool {
		return !slices.Contains(digests, digest)
	})
	for _, digest := range digests {
		if !slices.Contains(saver.copiedSets, digest) {
			err = errors.Join(err, s.copySet(digest))
		}
	}
	return err
}

// copySet writes the missing or corrupt files of a set. A file that cannot be read is left as it is.
func (s *Store) copySet(digest record.SetDigest) (err error) {
	var content []byte
	var invalidNames []string
	for _, name := range []string{getSetName(digest), getSetCopyName(digest)} {
		switch verified, readErr := s.directory.readSetFile(name, digest); {
		case readErr == nil:
			content = verified
		case errors.Is(readErr, codec.ErrCorrupt):
			invalidNames = append(invalidNames, name)
		}
	}
	if content == nil {
		content = s.encodeSavedSet(digest)
	}
	if content == nil { // A fetch can still return an equal set.
		return nil
	}
	for _, name := range invalidNames {
		err = errors.Join(err, s.writeSetFile(name, content))
	}
	if err == nil {
		s.saver.copiedSets = append(s.saver.copiedSets, digest)
	}
	return err
}

// readSetFile returns codec.ErrCorrupt if the file is missing, or if its content does not have digest.
func (d *dataDirectory) readSetFile(name string, digest record.SetDigest) (content []byte, err error) {
	err = d.readFile(name, func(reader *fileReader) error {
		if content = reader.readBytes(0, reader.size); sha256.Sum256(content) != digest {
			return codec.ErrCorrupt
		}
		return nil
	})
	return content, err
}

// encodeSavedSet returns nil unless a set in memory has digest. A loaded set lacks the rows of removed validators.
func (s *Store) encodeSavedSet(digest record.SetDigest) []byte {
	for set, savedDigest := range s.saver.setDigests {
		if savedDigest != digest {
			continue
		}
		if content, err := set.EncodePaced(s.stateContext); err == nil && sha256.Sum256(content) == digest {
			return content
		}
	}
	return nil
}
