package dutyset

import (
	"encoding/binary"
	"maps"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/codec"
)

const publicKeySize = len(duty.PublicKey{})

// GetColumns returns the confirmed validators in increasing index. The caller must not modify the slices.
func (r *Registry) GetColumns() ([]duty.ValidatorIndex, []record.ClusterKey, KeyColumn) {
	return r.indices, r.clusters, r.publicKeys
}

// WriteRegistry writes r as fixed-width arrays, with its sort orders, so that ReadRegistry neither parses nor sorts.
func WriteRegistry(s *codec.Stream, r *Registry) {
	conflicting, names := slices.Sorted(maps.Keys(r.conflicts)), &r.clusterNames
	s.WriteChecked(func() {
		codec.WriteArray(s,
			[]int{len(r.indices), len(r.unconfirmed), len(r.notFound), len(conflicting), len(names.keys), len(names.text)}, 4,
			func(target []byte, count *int) { binary.LittleEndian.PutUint32(target, uint32(*count)) })
	})
	s.WriteChecked(func() {
		codec.WriteIntegers(s, r.indices, 8)
		WriteKeys(s, &r.publicKeys)
		codec.WriteIntegers(s, r.clusters, 8)
		codec.WriteIntegers(s, r.positionsByKey, 4)
		codec.WriteArray(s, r.lifetimes, 16, func(target []byte, l *lifetime) {
			codec.AppendUint64s(target[:0], uint64(l.activationEpoch), uint64(l.exitEpoch))
		})
		codec.WriteArray(s, r.listedNames, 1, func(target []byte, kinds *nameKinds) { target[0] = byte(*kinds) })
		for _, entries := range [...][]listEntry{r.unconfirmed, r.notFound} {
			codec.WriteArray(s, entries, 16+publicKeySize, func(target []byte, entry *listEntry) {
				copy(target[len(codec.AppendUint64s(target[:0], uint64(entry.index), uint64(entry.cluster))):], entry.publicKey[:])
			})
		}
		codec.WriteIntegers(s, conflicting, 8)
		codec.WriteArray(s, conflicting, 16, func(target []byte, index *duty.ValidatorIndex) {
			codec.AppendUint64s(target[:0], uint64(r.conflicts[*index][0]), uint64(r.conflicts[*index][1]))
		})
		codec.WriteIntegers(s, names.keys, 8)
		codec.WriteIntegers(s, names.ends, 4)
		codec.WriteArray(s, []byte(names.text), 1, func(target []byte, character *byte) { target[0] = *character })
	})
}

// WriteKeys writes keys as one array.
func WriteKeys(s *codec.Stream, keys *KeyColumn) {
	for run := range keys.ListRuns() {
		codec.WriteArray(s, run, publicKeySize, func(target []byte, key *duty.PublicKey) { copy(target, key[:]) })
	}
}

// ReadRegistry reads the result of WriteRegistry. It returns nil if s.Err is set.
func ReadRegistry(s *codec.Stream) *Registry {
	var counts []uint32
	s.ReadChecked(func() { counts = codec.ReadIntegers[uint32](s, 6, 4) })
	if !s.RequireCondition(slices.Max(counts[:5]) <= MaxValidatorCount && counts[5] <= counts[4]*MaxClusterIDLength) {
		return nil
	}
	memberCount, conflictCount, clusterCount := int(counts[0]), int(counts[3]), int(counts[4])
	r := &Registry{members: &members{}, conflicts: map[duty.ValidatorIndex]clusterConflict{}}
	s.ReadChecked(func() {
		r.indices = codec.ReadIntegers[duty.ValidatorIndex](s, memberCount, 8)
		r.publicKeys.first = codec.ReadArray(s, memberCount, publicKeySize, func(source []byte, key *duty.PublicKey) {
			*key = duty.PublicKey(source)
		})
		r.clusters, r.positionsByKey = codec.ReadIntegers[record.ClusterKey](s, memberCount, 8), codec.ReadIntegers[uint32](s,
			memberCount, 4)
		r.lifetimes = codec.ReadArray(s, memberCount, 16, func(source []byte, l *lifetime) {
			l.activationEpoch, l.exitEpoch = decodePair[duty.Epoch, duty.Epoch](source)
		})
		r.listedNames = codec.ReadArray(s, memberCount, 1, func(source []byte, kinds *nameKinds) {
			*kinds = nameKinds(source[0])
		})
		r.unconfirmed, r.notFound = readListEntries(s, int(counts[1])), readListEntries(s, int(counts[2]))
		conflicting := codec.ReadIntegers[duty.ValidatorIndex](s, conflictCount, 8)
		for position, conflict := range codec.ReadArray(s, conflictCount, 16, func(source []byte, conflict *clusterConflict) {
			conflict[0], conflict[1] = decodePair[record.ClusterKey, record.ClusterKey](source)
		}) {
			r.conflicts[conflicting[position]] = conflict
		}
		r.clusterNames.keys, r.clusterNames.ends = codec.ReadIntegers[record.ClusterKey](s, clusterCount,
			8), codec.ReadIntegers[uint32](s, clusterCount, 4)
		r.clusterNames.text = string(codec.ReadBytes(s, int(counts[5])))
	})
	if s.Err != nil {
		return nil
	}
	r.computeSummary()
	return r
}

func readListEntries(s *codec.Stream, count int) []listEntry {
	return codec.ReadArray(s, count, 16+publicKeySize, func(source []byte, entry *listEntry) {
		entry.index, entry.cluster = decodePair[duty.ValidatorIndex, record.ClusterKey](source)
		entry.publicKey = duty.PublicKey(source[16:])
	})
}

func decodePair[A, B ~uint64](source []byte) (A, B) {
	return A(binary.LittleEndian.Uint64(source)), B(binary.LittleEndian.Uint64(source[8:]))
}
