package dutyset

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

// A lookup cache is a header that names the format and the chain, a row count, the rows, and their CRC-32.
const (
	cacheRowSize    = 3*8 + len(duty.PublicKey{})
	cacheBufferSize = 64 << 10
)

func formatCacheHeader(chain record.ChainID) string {
	return fmt.Sprintf("dutyd lookup cache 1 %s %d\n", chain.GenesisValidatorsRoot, chain.GenesisUnixSeconds)
}

// WriteCache writes the validators that have an activation epoch. Their deposits are finalized, so their indices and
// public keys cannot change, and a running process does not look them up again either.
func (r *Registry) WriteCache(ctx context.Context, output io.Writer, chain record.ChainID) error {
	writer := bufio.NewWriterSize(output, cacheBufferSize)
	// The writer keeps its first error, and Flush returns it.
	_, _ = writer.Write(binary.LittleEndian.AppendUint32([]byte(formatCacheHeader(chain)), uint32(len(r.indices)-r.unscheduledCount)))
	var checksum uint32
	var row []byte
	for position, lifetime := range r.lifetimes {
		if ctx.Err() != nil {
			return ctx.Err()
		}
		if lifetime.activationEpoch == duty.FarFutureEpoch {
			continue
		}
		row = row[:0]
		for _, value := range [...]uint64{uint64(r.indices[position]), uint64(lifetime.activationEpoch), uint64(lifetime.exitEpoch)} {
			row = binary.LittleEndian.AppendUint64(row, value)
		}
		row = append(row, r.publicKeys[position][:]...)
		checksum = crc32.Update(checksum, crc32.IEEETable, row)
		_, _ = writer.Write(row)
	}
	_, _ = writer.Write(binary.LittleEndian.AppendUint32(nil, checksum))
	return writer.Flush()
}

// HasSameCache reports whether other certainly writes the same cache.
func (r *Registry) HasSameCache(other *Registry) bool {
	return r.members == other.members && slices.Equal(r.lifetimes, other.lifetimes)
}

// ApplyCache returns the registry in which the managed validators that WriteCache has written are confirmed.
// The others still need a lookup.
func (r *Registry) ApplyCache(ctx context.Context, input io.Reader, chain record.ChainID) (*Registry, error) {
	builder := NewLookupBuilder(r)
	err := readCache(bufio.NewReaderSize(input, cacheBufferSize), chain, func(row LookupRow) error {
		if err := builder.AddRow(row); err != nil && !errors.Is(err, errNotRequested) {
			return err
		}
		return ctx.Err()
	})
	if err != nil {
		return nil, err
	}
	next, err := builder.BuildRegistry(ctx)
	if err != nil {
		return nil, err
	}
	next.notFound = nil
	next.computeSummary()
	return next, nil
}

func readCache(reader io.Reader, chain record.ChainID, addRow func(LookupRow) error) error {
	expectedHeader := formatCacheHeader(chain)
	header, row := make([]byte, len(expectedHeader)+4), make([]byte, cacheRowSize)
	if _, err := io.ReadFull(reader, header); err != nil {
		return fmt.Errorf("read header: %w", err)
	}
	if text := string(header[:len(expectedHeader)]); text != expectedHeader {
		return fmt.Errorf("header is %q, expected %q", text, expectedHeader)
	}
	var checksum, storedChecksum uint32
	for rowIndex := range binary.LittleEndian.Uint32(header[len(expectedHeader):]) {
		if _, err := io.ReadFull(reader, row); err != nil {
			return fmt.Errorf("read row %d: %w", rowIndex, err)
		}
		checksum = crc32.Update(checksum, crc32.IEEETable, row)
		index, activationEpoch, exitEpoch := binary.LittleEndian.Uint64(row), binary.LittleEndian.Uint64(row[8:]), binary.LittleEndian.Uint64(row[16:])
		if err := addRow(LookupRow{duty.ValidatorIndex(index), duty.PublicKey(row[24:]), duty.Epoch(activationEpoch), duty.Epoch(exitEpoch)}); err != nil {
			return err
		}
	}
	if err := binary.Read(reader, binary.LittleEndian, &storedChecksum); err != nil {
		return fmt.Errorf("read checksum: %w", err)
	}
	if checksum != storedChecksum {
		return fmt.Errorf("checksum is %08x, expected %08x", checksum, storedChecksum)
	}
	return nil
}
