package validatorfile

import (
	"fmt"
	"hash/maphash"
	"strings"
	"unicode"
	"unicode/utf8"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
)

// chunkLength is the number of entries per allocation. Growing one slice would allocate five times the list's size.
const chunkLength = 512

// validatorList accumulates the validators of several files and merges repeated ones.
type validatorList struct {
	paths  []string
	chunks []*[chunkLength]listEntry
	count  int
	// positions maps the hash of a validator's name to its entry.
	positions map[uint64]int32
	seed      maphash.Seed
}

type listEntry struct {
	duty.Validator
	pathIndex, line int32
}

func newValidatorList() *validatorList {
	return &validatorList{positions: map[uint64]int32{}, seed: maphash.MakeSeed()}
}

func (l *validatorList) startFile(path string) { l.paths = append(l.paths, path) }

func (l *validatorList) getCurrentPath() string { return l.paths[len(l.paths)-1] }

// locateError prefixes err with the current file and line.
func (l *validatorList) locateError(line int, err error) error {
	return fmt.Errorf("%s:%d: %w", l.getCurrentPath(), line, err)
}

func (l *validatorList) getEntry(position int) *listEntry {
	return &l.chunks[position/chunkLength][position%chunkLength]
}

// addValidator adds the validator on a line of the current file.
func (l *validatorList) addValidator(validator duty.Validator, line int) error {
	if err := validateCluster(validator.Cluster); err != nil {
		return err
	}
	hash := maphash.Comparable(l.seed, duty.Validator{Index: validator.Index, PublicKey: validator.PublicKey})
	if position, found := l.positions[hash]; found {
		if entry := l.getEntry(int(position)); entry.Index == validator.Index && entry.PublicKey == validator.PublicKey {
			return l.mergeCluster(entry, validator.Cluster)
		}
	}
	if l.count == dutyset.MaxValidatorCount {
		return fmt.Errorf("the list exceeds the limit of %d validators", dutyset.MaxValidatorCount)
	}
	if l.count%chunkLength == 0 {
		l.chunks = append(l.chunks, new([chunkLength]listEntry))
	}
	*l.getEntry(l.count) = listEntry{validator, int32(len(l.paths) - 1), int32(line)}
	l.positions[hash] = int32(l.count)
	l.count++
	return nil
}

// mergeCluster lets deposit data, which has no cluster, share a directory with the cluster's lock file.
func (l *validatorList) mergeCluster(entry *listEntry, cluster string) error {
	if entry.Cluster == "" {
		entry.Cluster = cluster
	} else if cluster != "" && cluster != entry.Cluster {
		return fmt.Errorf("validator %s is in cluster %q here, but already in cluster %q (first listed at %s:%d)",
			entry.Validator, cluster, entry.Cluster, l.paths[entry.pathIndex], entry.line)
	}
	return nil
}

func (l *validatorList) collectValidators() []duty.Validator {
	validators := make([]duty.Validator, l.count)
	for position := range validators {
		validators[position] = l.getEntry(position).Validator
	}
	return validators
}

func validateCluster(cluster string) error {
	switch {
	case len(cluster) > dutyset.MaxClusterIDLength:
		return fmt.Errorf("cluster ID of %d bytes exceeds the limit of %d", len(cluster), dutyset.MaxClusterIDLength)
	case !utf8.ValidString(cluster):
		return fmt.Errorf("cluster ID %q is not valid UTF-8; save the file as UTF-8", cluster)
	case strings.ContainsFunc(cluster, unicode.IsControl):
		return fmt.Errorf("cluster ID %q contains a control character", cluster)
	}
	return nil
}
