package store

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/codec"
)

const (
	// maxInlineClusters bounds a stored record without rows at 2 KiB. A failing lookup causes one per type and slot, so
	// a longer list is written once per clusterListSlots, to a file. The record then has that file's digest twice,
	// which no list of clusters can be.
	maxInlineClusters = 256
	clusterListSlots  = 256

	clusterListExtension = ".clusters"
)

// getClusterListEnd returns the slot after the last one that can refer to the same file as slot.
func getClusterListEnd(slot duty.Slot) duty.Slot {
	return (slot/clusterListSlots + 1) * clusterListSlots
}

func getClusterListName(slot duty.Slot, digest record.ClusterKey) string {
	return fmt.Sprintf("%d-%016x%s", getClusterListEnd(slot), uint64(digest), clusterListExtension)
}

func computeClusterListDigest(content []byte) record.ClusterKey {
	sum := sha256.Sum256(content)
	return record.ClusterKey(binary.LittleEndian.Uint64(sum[:]))
}

// saveClusterLists returns outcomes with references in place of long lists. A list that cannot be written is left out,
// so that its record concerns every cluster.
func (s *Store) saveClusterLists(outcomes []record.Record) []record.Record {
	isLong := func(r record.Record) bool { return len(r.UnresolvedClusters) > maxInlineClusters }
	if !slices.ContainsFunc(outcomes, isLong) {
		return outcomes
	}
	outcomes = slices.Clone(outcomes)
	for index := range outcomes {
		r := &outcomes[index]
		if !isLong(*r) {
			continue
		}
		content := codec.AppendChecksum(codec.AppendDeltas(nil, r.UnresolvedClusters), 0)
		digest := computeClusterListDigest(content)
		r.UnresolvedClusters = []record.ClusterKey{digest, digest}
		name := getClusterListName(r.Header.Slot, digest)
		write := func(writer io.Writer) error {
			_, err := writer.Write(content)
			return err
		}
		if !s.directory.isOwned(name) &&
			errors.Join(s.directory.writeFile(name, write), s.directory.syncEntries()) != nil {
			r.UnresolvedClusters = nil
		}
	}
	return outcomes
}

// loadClusterLists replaces the references of saveClusterLists. A damaged or missing list stands for every cluster,
// and is noted in clusterListErrs unless it is pruned.
func (r *recordReader) loadClusterLists(events []*locatedEvent) (err error) {
	listsByName := map[string][]record.ClusterKey{}
	for _, event := range events {
		reference := event.UnresolvedClusters
		if len(reference) != 2 || reference[0] != reference[1] {
			continue
		}
		name := getClusterListName(event.Header.Slot, reference[0])
		if _, isRead := listsByName[name]; !isRead {
			listsByName[name], err = r.catalog.directory.readClusterList(name, reference[0])
			if ignoreCorruption(err) != nil {
				return err
			}
			isPruned := errors.Is(err, fs.ErrNotExist) && r.catalog.directory.mayBePruned(getClusterListEnd(event.Header.Slot))
			if err != nil && !isPruned {
				r.clusterListErrs = append(r.clusterListErrs, err)
			}
		}
		event.UnresolvedClusters = listsByName[name]
	}
	return nil
}

func (d *dataDirectory) readClusterList(
	name string, digest record.ClusterKey,
) (clusters []record.ClusterKey, err error) {
	err = d.readFile(name, func(reader *fileReader) error {
		content := reader.readBytes(0, reader.size)
		decoder := codec.NewBlockDecoder(content)
		decoder.RequireCondition(computeClusterListDigest(content) == digest)
		clusters = codec.ReadDeltas[record.ClusterKey](decoder)
		return decoder.CheckComplete()
	})
	if err != nil {
		return nil, err
	}
	return clusters, nil
}

// pruneClusterLists deletes the lists that only slots before pruneBefore refer to.
func (s *Store) pruneClusterLists(pruneBefore duty.Slot) (err error) {
	var expiredNames []string
	s.directory.mutex.Lock()
	for name := range s.directory.ownedNames {
		if !strings.HasSuffix(name, clusterListExtension) {
			continue
		}
		var endSlot duty.Slot
		var digest record.ClusterKey
		_, _ = fmt.Sscanf(name, "%d-%x", &endSlot, &digest) // A name that does not parse fails the comparison.
		if endSlot <= pruneBefore && name == getClusterListName(endSlot-1, digest) {
			expiredNames = append(expiredNames, name)
		}
	}
	s.directory.mutex.Unlock()
	for _, name := range slices.Sorted(slices.Values(expiredNames)) {
		err = errors.Join(err, s.directory.removeFile(name))
	}
	return err
}
