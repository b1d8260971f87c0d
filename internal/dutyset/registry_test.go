package dutyset_test

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
	"bifrost.internal/dutyd/test/require"
)

const modelValidatorCount = 24

// registryModel is a map-based reference for Registry.
type registryModel struct {
	listed    map[duty.ValidatorIndex]duty.Validator
	confirmed map[duty.ValidatorIndex]dutyset.LookupRow
}

func (m *registryModel) drawList(t *rapid.T) []duty.Validator {
	var validators []duty.Validator
	clear(m.listed)
	for _, index := range drawIndices(t) {
		if _, isRepeated := m.listed[index]; !isRepeated {
			validator := duty.Validator{Index: index}
			if rapid.Bool().Draw(t, "byPublicKey") {
				validator = duty.Validator{PublicKey: getPublicKey(index)}
			}
			validator.Cluster = rapid.SampledFrom([]string{"", "a", "b"}).Draw(t, "cluster")
			m.listed[index] = validator
		}
		validators = append(validators, m.listed[index])
	}
	maps.DeleteFunc(m.confirmed, func(index duty.ValidatorIndex, _ dutyset.LookupRow) bool {
		_, isListed := m.listed[index]
		return !isListed
	})
	return validators
}

func (m *registryModel) drawLookup(t *rapid.T) []dutyset.LookupRow {
	var rows []dutyset.LookupRow
	epochs := rapid.SliceOfN(rapid.SampledFrom([]duty.Epoch{0, 1, 2, duty.FarFutureEpoch}), modelValidatorCount,
		modelValidatorCount)
	activationEpochs, exitEpochs := epochs.Draw(t, "activationEpochs"), epochs.Draw(t, "exitEpochs")
	for _, index := range drawIndices(t) {
		row := dutyset.LookupRow{
			Index: index, PublicKey: getPublicKey(index), ActivationEpoch: activationEpochs[index], ExitEpoch: exitEpochs[index],
		}
		if _, isListed := m.listed[index]; isListed {
			rows, m.confirmed[index] = append(rows, row), row
		}
	}
	return rows
}

func (m *registryModel) checkRegistry(t *rapid.T, registry *dutyset.Registry) {
	indices := slices.Sorted(maps.Keys(m.confirmed))
	if !slices.Equal(registry.GetIndices(), indices) {
		t.Fatalf("GetIndices = %v, expected %v", registry.GetIndices(), indices)
	}
	cleared, fresh := registry.ClearLookups(), newRegistry(t, slices.Collect(maps.Values(m.listed))...)
	if actual, expected := slices.Collect(
		cleared.GetLookupIDs(nil),
	), slices.Collect(
		fresh.GetLookupIDs(nil),
	); !slices.Equal(
		actual,
		expected,
	) {
		t.Fatalf("ClearLookups has the list %#v, expected %#v", actual, expected)
	}
	lookupIDs, recheckIDs := slices.Collect(registry.GetLookupIDs(nil)), slices.Collect(registry.GetLookupIDs(indices))
	activeCount, lookupCount := 0, 0
	for index := range duty.ValidatorIndex(modelValidatorCount) {
		validator, isListed := m.listed[index]
		row, isConfirmed := m.confirmed[index]
		for _, name := range []duty.Validator{{Index: index}, {PublicKey: getPublicKey(index)}} {
			if actual, found := registry.FindIndex(name); found != isConfirmed || found && actual != index {
				t.Fatalf("FindIndex(%s) = %d, %t, expected %d, %t", name, actual, found, index, isConfirmed)
			}
		}
		isActive := isConfirmed && row.ActivationEpoch <= 1 && 1 < row.ExitEpoch
		if registry.IsActive(index, 1) != isActive {
			t.Fatalf("IsActive(%d, 1) = %t", index, !isActive)
		}
		if isActive {
			activeCount++
		}
		if !isListed {
			continue
		}
		if registry.IsUnconfirmed(validator) == isConfirmed {
			t.Fatalf("IsUnconfirmed(%s) = %t", validator, isConfirmed)
		}
		if isConfirmed {
			validator = duty.Validator{Index: index, Cluster: validator.Cluster}
		}
		needsLookup := !isConfirmed || row.ActivationEpoch == duty.FarFutureEpoch
		if slices.Contains(lookupIDs, validator) != needsLookup || !slices.Contains(recheckIDs, validator) {
			t.Fatalf("validator %#v needs lookup: %t; IDs are %v, and %v with recheck",
				validator, needsLookup, lookupIDs, recheckIDs)
		}
		if needsLookup {
			lookupCount++
		}
	}
	if len(lookupIDs) != lookupCount || registry.NeedsRefresh() != (lookupCount > 0) {
		t.Fatalf("%d lookup IDs and NeedsRefresh = %t, expected %d IDs", len(lookupIDs), registry.NeedsRefresh(), lookupCount)
	}
	counts := registry.CountValidators(1)
	if counts.Total != len(m.listed) || counts.Active != activeCount || counts.Unknown != len(m.listed)-len(m.confirmed) {
		t.Fatalf("CountValidators = %+v, expected %d listed, %d confirmed, %d active",
			counts, len(m.listed), len(m.confirmed), activeCount)
	}
}

func drawIndices(t *rapid.T) []duty.ValidatorIndex {
	index := rapid.Map(rapid.IntRange(0, modelValidatorCount-1), func(value int) duty.ValidatorIndex {
		return duty.ValidatorIndex(value)
	})
	return rapid.SliceOfN(index, rapid.IntRange(0, 30).Draw(t, "minLength"), 40).Draw(t, "indices")
}

func TestRegistryMatchesModelAndIsImmutable(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		model := registryModel{map[duty.ValidatorIndex]duty.Validator{}, map[duty.ValidatorIndex]dutyset.LookupRow{}}
		registry := newRegistry(t)
		for range 12 {
			previous, previousModel := registry, registryModel{maps.Clone(model.listed), maps.Clone(model.confirmed)}
			var err error
			if rapid.Bool().Draw(t, "isLookup") {
				registry = dutysettest.ApplyLookup(registry, model.drawLookup(t))
			} else if registry, err = registry.ReplaceValidators(context.Background(), model.drawList(t)); err != nil {
				t.Fatal(err)
			}
			model.checkRegistry(t, registry)
			previousModel.checkRegistry(t, previous)
		}
	})
}

func TestLookupIsPendingOnlyForNewValidators(t *testing.T) {
	registry := newRegistry(t, duty.Validator{Index: 1})
	if !registry.IsLookupPending() {
		t.Error("a new registry has no pending lookup")
	}
	registry = dutysettest.ApplyLookup(registry, nil)
	for index, expected := range map[duty.ValidatorIndex]bool{1: false, 2: true} {
		next, err := registry.ReplaceValidators(context.Background(), []duty.Validator{{Index: 1}, {Index: index}})
		if err != nil || next.IsLookupPending() != expected {
			t.Errorf("after adding validator %d: expected IsLookupPending = %t, error is %v", index, expected, err)
		}
	}
}

func TestListChangesNamesAddedRemovedAndPendingValidators(t *testing.T) {
	previous := confirmIndices(t, newRegistry(t), 1, 2)
	next, err := previous.ReplaceValidators(
		context.Background(),
		[]duty.Validator{{PublicKey: getPublicKey(2)}, {Index: 3}},
	)
	require.NoError(t, err)
	changes, added := next.ListChanges(previous), []duty.Validator{{Index: 3}}
	if !slices.Equal(changes.Added, added) || !slices.Equal(changes.Pending, added) ||
		!slices.Equal(changes.Removed, []duty.Validator{{Index: 1}}) {
		t.Errorf("changes = %+v, expected 3 added and pending, 1 removed", changes)
	}
}

func TestInvalidListIsRejected(t *testing.T) {
	registry := confirmIndices(t, newRegistry(t), 1)
	for expected, validators := range map[string][]duty.Validator{
		`validator 1 is listed in clusters "a" and "b"`: {{Index: 1, Cluster: "a"}, {Index: 1, Cluster: "b"}},
		`validator 2 is listed in clusters "a" and "b"`: {{Index: 2, Cluster: "a"}, {Index: 2, Cluster: "b"}},
		"cluster ID of 257 bytes":                       {{Cluster: strings.Repeat("x", 257)}},
		"2000001 validators exceed":                     make([]duty.Validator, dutyset.MaxValidatorCount+1),
	} {
		_, err := registry.ReplaceValidators(context.Background(), validators)
		checkError(t, err, expected)
	}
}

func TestInconsistentLookupIsRejected(t *testing.T) {
	registry := newRegistry(t, duty.Validator{Index: 1}, duty.Validator{PublicKey: getPublicKey(2)},
		duty.Validator{PublicKey: getPublicKey(3)}, duty.Validator{Index: 4})
	registry = dutysettest.ApplyLookup(registry, []dutyset.LookupRow{newActiveRow(1)})
	for expected, rows := range map[string][]dutyset.LookupRow{
		"validator 5 was not requested":   {newActiveRow(5)},
		"validator 4: public key is zero": {{Index: 4}},
		"validator 1: public key is 0x":   {{Index: 1, PublicKey: getPublicKey(2)}},
		"conflicts with validator 2":      {newActiveRow(2), {Index: 2, PublicKey: getPublicKey(3)}},
		"conflicts with validator 4":      {{Index: 4, PublicKey: getPublicKey(1)}},
	} {
		checkError(t, validateLookup(t.Context(), registry, rows), expected)
	}
}

func TestBuildRegistryStopsOnCancellation(t *testing.T) {
	var validators []duty.Validator
	var rows []dutyset.LookupRow
	for index := range duty.ValidatorIndex(10_000) {
		validators, rows = append(validators, duty.Validator{Index: index}), append(rows, newActiveRow(index))
	}
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := validateLookup(ctx, newRegistry(t, validators...), rows); !errors.Is(err, context.Canceled) {
		t.Errorf("error = %v, expected context.Canceled", err)
	}
}

func validateLookup(ctx context.Context, registry *dutyset.Registry, rows []dutyset.LookupRow) error {
	builder := dutyset.NewLookupBuilder(registry)
	for _, row := range rows {
		if err := builder.AddRow(row); err != nil {
			return err
		}
	}
	_, err := builder.BuildRegistry(ctx)
	return err
}

func checkError(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Errorf("error = %v, expected %q", err, expected)
	}
}
