// Package keytable maps validator indices to clusters and public keys in immutable files, so that records need not
// repeat them.
package keytable

import (
	"context"
	"io"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/pacing"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/codec"
)

const (
	// KeySize is the size of a public key in the file.
	KeySize = len(duty.PublicKey{})
	// The file's first block has a header, and an index, a cluster and a key's checksum per entry. The keys follow it.
	headerSize, entrySize = 2 * 8, 8 + 8 + codec.ChecksumSize
)

// Names holds validators in parallel slices, in increasing index. A validator's name is its cluster and public key.
type Names struct {
	Indices    []duty.ValidatorIndex
	Clusters   []record.ClusterKey
	PublicKeys dutyset.KeyColumn
}

// Table is a key table without its public keys, which stay in the file.
type Table struct {
	ID uint64
	// Indices and Clusters are parallel, in increasing index.
	Indices      []duty.ValidatorIndex
	Clusters     []record.ClusterKey
	keyChecksums []uint32
}

// Write writes the file of a table. The result shares the slices of names.
func Write(ctx context.Context, writer io.Writer, id uint64, names Names) (*Table, error) {
	t := &Table{id, names.Indices, names.Clusters, make([]uint32, len(names.Indices))}
	s := &codec.Stream{Writer: writer}
	s.Err = pacing.ForEach(ctx, len(names.Indices), func(position int) {
		t.keyChecksums[position] = codec.ComputeChecksum(names.PublicKeys.At(position)[:])
	})
	s.WriteChecked(func() {
		codec.WriteIntegers(s, []uint64{id, uint64(len(t.Indices))}, 8)
		codec.WriteIntegers(s, t.Indices, 8)
		codec.WriteIntegers(s, t.Clusters, 8)
		codec.WriteIntegers(s, t.keyChecksums, codec.ChecksumSize)
	})
	dutyset.WriteKeys(s, &names.PublicKeys)
	return t, s.Err
}

// Read reads the file of the table with id up to its public keys. It shares the columns of known that are equal.
func Read(reader io.Reader, id uint64, known *Names) (*Table, error) {
	s, t := &codec.Stream{Reader: reader}, &Table{ID: id}
	s.ReadChecked(func() {
		header := codec.ReadIntegers[uint64](s, 2, 8)
		if count := int(header[1]); s.RequireCondition(header[0] == id && header[1] <= dutyset.MaxValidatorCount) {
			t.Indices, t.Clusters = codec.ReadSharedIntegers(s, count, known.Indices), codec.ReadSharedIntegers(s, count,
				known.Clusters)
			t.keyChecksums = codec.ReadIntegers[uint32](s, count, codec.ChecksumSize)
		}
	})
	return t, s.Err
}

// VerifyKeys reads the public keys from reader, which is at GetKeyOffset(0), and compares their checksums.
func (t *Table) VerifyKeys(reader io.Reader) error {
	s, position := &codec.Stream{Reader: reader}, 0
	codec.ReadArray(s, len(t.Indices), KeySize, func(key []byte, _ *struct{}) {
		s.RequireCondition(t.MatchesKey(position, key))
		position++
	})
	return s.Err
}

// GetKeyOffset returns the file offset of the public key at position.
func (t *Table) GetKeyOffset(position int) int64 {
	return int64(headerSize + entrySize*len(t.Indices) + codec.ChecksumSize + KeySize*position)
}

// MatchesKey reports whether publicKey has the checksum of the key at position.
func (t *Table) MatchesKey(position int, publicKey []byte) bool {
	return len(publicKey) == KeySize && codec.ComputeChecksum(publicKey) == t.keyChecksums[position]
}

// ListKeyCandidates returns the positions whose key has the checksum of publicKey.
func (t *Table) ListKeyCandidates(publicKey duty.PublicKey) (positions []int) {
	expected := codec.ComputeChecksum(publicKey[:])
	for position, checksum := range t.keyChecksums {
		if checksum == expected {
			positions = append(positions, position)
		}
	}
	return positions
}
