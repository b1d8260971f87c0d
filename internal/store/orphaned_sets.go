package store

import (
	"fmt"
	"slices"

	"bifrost.internal/dutyd/internal/record/stored"
)

// orphanedSetsExtension ends the name of a runtime file whose length names the manifest's sets that have since gone out
// of use. Bit 0 is the manifest's parity, and each further bit stands for one of its sets in use, in their order. The
// save that replaces the manifest can fail or hang, and a start in an outage would then fire the orphan's duties.
const orphanedSetsExtension = ".withdrawn"

// getParity returns bit 0 of the length of an orphaned-sets file that refers to m.
func (m *manifest) getParity() int64 {
	if m.InvertsParity {
		return int64(^m.sequence & 1)
	}
	return int64(m.sequence & 1)
}

// SaveOrphanedSets is the first step of SaveState, and must not run beside it. It writes only to the runtime directory.
func (s *Store) SaveOrphanedSets(sets []stored.Set) error {
	return s.runWriter(func() error { return s.saveOrphanedSets(sets) })
}

// saveOrphanedSets must be called before the save of sets. It writes nothing while the manifest's roots stay in use.
func (s *Store) saveOrphanedSets(sets []stored.Set) error {
	var length int64
	synced := slices.DeleteFunc(slices.Clone(s.saver.manifest.syncedSets), func(set manifestSet) bool {
		return set.IsOrphaned
	})
	for index, old := range synced {
		if stored.IsRootOrphaned(sets, old.Endpoint, old.Epoch, old.Root) {
			length |= 2<<index | s.saver.manifest.syncedParity
		}
	}
	if length == s.orphanedSetsLength {
		return nil
	}
	if err := s.orphanedSetsFile.writeLength(length); err != nil {
		return fmt.Errorf("record the orphaned sets in the runtime directory: %w", err)
	}
	s.orphanedSetsLength = length
	return nil
}

// applyOrphanedSets returns the sets of m, and marks those as orphaned that the orphaned-sets file names.
func (s *Store) applyOrphanedSets(m *manifest) []manifestSet {
	s.saver.manifest.syncedParity = m.getParity()
	s.orphanedSetsLength, _ = s.orphanedSetsFile.readLength()
	if s.orphanedSetsLength&1 != m.getParity() {
		return m.Sets
	}
	sets, mask := slices.Clone(m.Sets), s.orphanedSetsLength
	for index := range sets {
		if set := &sets[index]; !set.IsOrphaned {
			if mask >>= 1; mask&1 != 0 {
				set.IsFinal, set.IsOrphaned = false, true
			}
		}
	}
	return sets
}
