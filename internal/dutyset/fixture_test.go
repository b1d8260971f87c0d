package dutyset_test

import (
	"context"
	"crypto/sha512"
	"encoding/binary"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
)

var testSpec = &duty.ChainSpec{SlotsPerEpoch: 4}

// reporter is the part of testing.TB that rapid.T also implements.
type reporter interface {
	Helper()
	Fatal(...any)
}

func getPublicKey(index duty.ValidatorIndex) duty.PublicKey {
	// Neighbouring validators share a prefix, which exercises the tie-break of the sort.
	key := sha512.Sum384(binary.LittleEndian.AppendUint64(nil, uint64(index/2)))
	key[47] = byte(index) ^ 1
	return key
}

func newActiveRow(index duty.ValidatorIndex) dutyset.LookupRow {
	return dutyset.LookupRow{Index: index, PublicKey: getPublicKey(index), ExitEpoch: duty.FarFutureEpoch}
}

func newRegistry(t reporter, validators ...duty.Validator) *dutyset.Registry {
	t.Helper()
	registry, err := dutyset.NewRegistry(validators)
	if err != nil {
		t.Fatal(err)
	}
	return registry
}

// confirmIndices returns the successor of registry in which exactly indices are managed and confirmed.
func confirmIndices(t reporter, registry *dutyset.Registry, indices ...duty.ValidatorIndex) *dutyset.Registry {
	t.Helper()
	var validators []duty.Validator
	var rows []dutyset.LookupRow
	for _, index := range indices {
		validators, rows = append(validators, duty.Validator{Index: index}), append(rows, newActiveRow(index))
	}
	registry, err := registry.ReplaceValidators(context.Background(), validators)
	if err != nil {
		t.Fatal(err)
	}
	return dutysettest.ApplyLookup(registry, rows)
}
