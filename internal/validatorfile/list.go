package validatorfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"strings"
	"unicode"
	"unicode/utf8"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/pacing"
)

// validatorList accumulates the validators of several files and merges repeated ones.
type validatorList struct {
	// ctx paces addValidator.
	ctx        context.Context
	paths      []string
	validators []duty.Validator
	// locations is parallel to validators.
	locations []location
	// positions maps the hash of a validator's name to its position. A colliding name takes the next unused hash.
	positions map[uint32]int32
	seed      maphash.Seed
}

type location struct{ pathIndex, line int32 }

func newValidatorList(ctx context.Context) *validatorList {
	return &validatorList{ctx: ctx, positions: map[uint32]int32{}, seed: maphash.MakeSeed()}
}

// reserveCapacity allocates an empty list for capacity validators, because growing allocates five times the final size.
func (l *validatorList) reserveCapacity(capacity int) {
	capacity = min(capacity, dutyset.MaxValidatorCount)
	if cap(l.validators) == 0 {
		l.validators, l.locations, l.positions = make([]duty.Validator, 0, capacity), make([]location, 0,
			capacity), make(map[uint32]int32, capacity)
	}
}

func (l *validatorList) startFile(path string) { l.paths = append(l.paths, path) }

func (l *validatorList) getCurrentPath() string { return l.paths[len(l.paths)-1] }

func (l *validatorList) logEmptyFile(logger *slog.Logger) {
	logger.Warn("file lists no validator", "file", l.getCurrentPath())
}

// locateError prefixes err with the current file and line.
func (l *validatorList) locateError(line int, err error) error {
	return fmt.Errorf("%s:%d: %w", l.getCurrentPath(), line, err)
}

// addValidator adds the validator on a line of the current file.
func (l *validatorList) addValidator(validator duty.Validator, line int) error {
	if err := cmp.Or(validateCluster(validator.Cluster), pacing.YieldAt(l.ctx, len(l.validators))); err != nil {
		return err
	}
	hash := uint32(maphash.Bytes(l.seed, validator.PublicKey[:]) ^ maphash.Comparable(l.seed, validator.Index))
	for position, found := l.positions[hash]; found; position, found = l.positions[hash] {
		if listed := &l.validators[position]; listed.Index == validator.Index && listed.PublicKey == validator.PublicKey {
			return l.mergeCluster(position, validator.Cluster)
		}
		hash++
	}
	if len(l.locations) == dutyset.MaxValidatorCount {
		return fmt.Errorf("the list exceeds the limit of %d validators", dutyset.MaxValidatorCount)
	}
	l.positions[hash] = int32(len(l.validators))
	l.validators, l.locations = append(l.validators, validator), append(l.locations,
		location{int32(len(l.paths) - 1), int32(line)})
	return nil
}

// mergeCluster lets deposit data, which has no cluster, share a directory with the cluster's lock file.
func (l *validatorList) mergeCluster(position int32, cluster string) error {
	if listed, first := &l.validators[position], l.locations[position]; listed.Cluster == "" {
		listed.Cluster = cluster
	} else if cluster != "" && cluster != listed.Cluster {
		return fmt.Errorf("validator %s is in cluster %q here, but already in cluster %q (first listed at %s:%d)",
			listed, cluster, listed.Cluster, l.paths[first.pathIndex], first.line)
	}
	return nil
}

func validateCluster(cluster string) error {
	switch {
	case len(cluster) > dutyset.MaxClusterIDLength:
		return fmt.Errorf("cluster ID of %d bytes exceeds the limit of %d", len(cluster), dutyset.MaxClusterIDLength)
	case !utf8.ValidString(cluster):
		return errors.New("the cluster ID is not valid UTF-8; save the file as UTF-8")
	case strings.ContainsFunc(cluster, unicode.IsControl):
		return errors.New("the cluster ID contains a line break or another control character")
	}
	return nil
}
