//go:build linux

// Command definitions compares three ways to store the definitions of attester records: inline, by reference to the
// epoch's stored set, and with only their names in a key table. journal/store-format-2.md has the results.
package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/sha512"
	"encoding/binary"
	"flag"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"reflect"
	"slices"
	"syscall"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
	"bifrost.internal/dutyd/internal/fatal"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/internal/store/frame"
	"bifrost.internal/dutyd/internal/store/keytable"
)

const slotsPerEpoch, epochsPerWeek, commitCount, metadataSize = 32, 1575, 200, 600

// candidate is one design's bytes for a slot.
type candidate struct {
	name string
	rows []byte
	// bytesPerEpoch and bytesPerList are the files that must last as long as the records.
	bytesPerEpoch, bytesPerList int
	latencies                   []time.Duration
}

func main() {
	validatorCount := flag.Int("validators", 40000, "validators, spread over 2,000,000 indices")
	flag.Parse()
	registry, set := drawSet(*validatorCount)
	rows := set.GetView(registry, 0).BuildRows(registry)
	var names keytable.Names
	names.Indices, names.Clusters, names.PublicKeys = registry.GetColumns()
	table := fatal.RequireValue(keytable.Write(context.Background(), io.Discard, 1, names))
	tableSize, storedSet := int(table.GetKeyOffset(*validatorCount)), set.Encode()
	validatorBlock, _ := frame.EncodeRows(rows, nil).GetBlocks()
	digest := sha256.Sum256(storedSet)
	candidates := []*candidate{
		{name: "no rows (floor)"},
		{name: "inline", rows: frame.EncodeRows(rows, nil)},
		{
			name: "set reference", rows: slices.Concat(validatorBlock, digest[:]), bytesPerEpoch: len(storedSet),
			bytesPerList: tableSize,
		},
		{name: "key table", rows: frame.EncodeRows(rows, keytable.Stack{table}), bytesPerList: tableSize},
	}
	measureCommits(candidates)
	for _, c := range candidates {
		slices.Sort(c.latencies)
		weekSize := epochsPerWeek*(slotsPerEpoch*len(c.rows)+c.bytesPerEpoch) + c.bytesPerList
		fmt.Printf("%-16s %8d B per commit, %6d MiB of rows per week, commit p50 %s\n",
			c.name, len(c.rows), weekSize>>20, c.latencies[commitCount/2].Round(10*time.Microsecond))
	}
	start := time.Now()
	resolved := resolveReference(validatorBlock, storedSet, digest, registry)
	fmt.Printf("one slot from a set reference: %s, equal to the original: %t\n",
		time.Since(start).Round(10*time.Microsecond), reflect.DeepEqual(resolved, rows.Definitions))
}

func drawSet(validatorCount int) (*dutyset.Registry, *dutyset.Set) {
	var validators []duty.Validator
	var lookups []dutyset.LookupRow
	for position, index := range rand.Perm(2_000_000)[:validatorCount] {
		publicKey := duty.PublicKey(sha512.Sum384(binary.AppendUvarint(nil, uint64(index))))
		validators = append(validators, duty.Validator{PublicKey: publicKey, Cluster: fmt.Sprint(position / 4)})
		lookups = append(lookups,
			dutyset.LookupRow{Index: duty.ValidatorIndex(index), PublicKey: publicKey, ExitEpoch: duty.FarFutureEpoch})
	}
	registry := dutysettest.ApplyLookup(fatal.RequireValue(dutyset.NewRegistry(validators)), lookups)
	builder := dutyset.NewBuilder(&duty.ChainSpec{SlotsPerEpoch: slotsPerEpoch}, registry, dutyset.AttesterEndpoint, 0)
	for position, row := range lookups {
		fatal.RequireValue(0, builder.AddDuty(&duty.Definition{ValidatorIndex: row.Index, PublicKey: row.PublicKey,
			Slot:           duty.Slot(position % slotsPerEpoch),
			CommitteeIndex: rand.Uint64N(64), CommitteesAtSlot: 64, CommitteeLength: 488 + rand.Uint64N(2),
			ValidatorCommitteeIndex: rand.Uint64N(488)}))
	}
	return registry, fatal.RequireValue(builder.BuildSet(duty.Root{1}))
}

// resolveReference is the read path of a set reference, given the names in memory.
func resolveReference(
	validatorBlock, storedSet []byte, digest record.SetDigest, registry *dutyset.Registry,
) (definitions []duty.Definition) {
	if sha256.Sum256(storedSet) != digest {
		log.Fatal("the set does not match its digest")
	}
	set, _, setErr := dutyset.DecodeSet(storedSet, registry)
	column, rowCount, err := frame.DecodeValidators(validatorBlock)
	validators := make([]duty.ValidatorIndex, fatal.RequireValue(rowCount, err))
	codec.UnpackColumn(&column, 0, validators)
	for _, validator := range fatal.RequireValue(validators, setErr) {
		definition, _ := set.FindDuty(0, validator)
		definitions = append(definitions, definition)
	}
	return definitions
}

// measureCommits writes and syncs each candidate's frame into zero-filled space, in a new order each round.
func measureCommits(candidates []*candidate) {
	file := fatal.RequireValue(os.CreateTemp("", "definitions-"))
	defer os.Remove(file.Name())
	defer file.Close()
	fatal.RequireValue(file.Write(make([]byte, 16<<20)))
	fatal.RequireValue(0, file.Sync())
	for round := range commitCount {
		for _, index := range rand.Perm(len(candidates)) {
			c := candidates[index]
			content := append(bytes.Repeat([]byte{byte(round)}, metadataSize), c.rows...)
			time.Sleep(5 * time.Millisecond)
			start := time.Now()
			fatal.RequireValue(file.WriteAt(content, int64(index)<<22))
			fatal.RequireValue(0, syscall.Fdatasync(int(file.Fd())))
			c.latencies = append(c.latencies, time.Since(start))
		}
	}
}
