package dutyset_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/dutyset/dutysettest"
	"bifrost.internal/dutyd/internal/pacing"
	"bifrost.internal/dutyd/internal/store/codec"
)

// A cancellation at any part must give an error, and never a registry with a part of the list.
func TestReplacementOfALongListEndsAtAnyPart(t *testing.T) {
	const count = 2 * pacing.Interval
	var validators []duty.Validator
	var rows []dutyset.LookupRow
	for index := range duty.ValidatorIndex(2 * count) {
		validators = append(validators, duty.Validator{PublicKey: getPublicKey(index), Cluster: fmt.Sprint(index)})
		rows = append(rows, newActiveRow(index))
	}
	base := dutysettest.ApplyLookup(newRegistry(t, validators[:count]...), rows[:count])
	for allowedCount := 0; ; allowedCount++ {
		ctx, cancel := context.WithCancel(t.Context())
		waitCount := 0
		registry, err := base.ReplaceValidators(pacing.WithGate(ctx, func(context.Context) {
			if waitCount++; waitCount > allowedCount {
				cancel()
			}
		}), validators[1:])
		cancel()
		if waitCount > allowedCount && !errors.Is(err, context.Canceled) {
			t.Fatalf("the error is %v after a cancellation in part %d, expected that cancellation", err, allowedCount)
		} else if waitCount > allowedCount {
			continue
		}
		if minCount := 40; err != nil || waitCount < minCount || registry.GetValidatorCount() != len(validators)-1 {
			t.Fatalf("the replacement has %d parts and the error %v, expected %d or more and nil", waitCount, err, minCount)
		}
		return
	}
}

func TestEntriesOfARegistryAreItsList(t *testing.T) {
	registry := dutysettest.ApplyLookup(newRegistry(t,
		duty.Validator{Index: 1, Cluster: "a"}, duty.Validator{PublicKey: getPublicKey(1), Cluster: "b"},
		duty.Validator{PublicKey: getPublicKey(2)}, duty.Validator{Index: 3, Cluster: "c"},
		duty.Validator{PublicKey: getPublicKey(4), Cluster: "d"},
	), []dutyset.LookupRow{newActiveRow(1), newActiveRow(2)})
	entries := slices.Collect(registry.ListEntries)
	if next, err := registry.ReplaceValidators(t.Context(), entries); next != registry || len(entries) != 5 {
		t.Errorf("the entries %v give another registry or the error %v, expected 5 that give the same", entries, err)
	}
}

func TestPreparedMergeServesOnlyItsOwnList(t *testing.T) {
	lookup := confirmIndices(t, newRegistry(t), 1, 2)
	first := newRegistry(t, duty.Validator{Index: 1}, duty.Validator{Index: 3})
	prepared := first.PrepareMerge(t.Context(), lookup)
	if merged, _ := first.MergeLookups(lookup); merged != prepared {
		t.Error("MergeLookups has built another registry, expected the prepared one")
	}
	first.PrepareMerge(t.Context(), lookup)
	merged, err := newRegistry(t, duty.Validator{Index: 2}).MergeLookups(lookup)
	if err != nil || !slices.Equal(merged.GetIndices(), []duty.ValidatorIndex{2}) {
		t.Errorf("a later list has the indices %v and the error %v, expected [2] and nil", merged.GetIndices(), err)
	}
}

func TestAdditionEqualsAReplacement(t *testing.T) {
	drawList := func(t *rapid.T, label string, maxIndex uint64) (validators []duty.Validator) {
		for _, index := range drawDistinctIndices(t, label, maxIndex) {
			validator := duty.Validator{Index: index, Cluster: rapid.StringMatching(`[a-f]?`).Draw(t, "cluster")}
			if rapid.Bool().Draw(t, "isNamedByKey") {
				validator.Index, validator.PublicKey = 0, getPublicKey(index)
			}
			validators = append(validators, validator)
		}
		return validators
	}
	encodeRegistry := func(registry *dutyset.Registry, err error) string {
		var content strings.Builder
		if err == nil {
			dutyset.WriteRegistry(&codec.Stream{Writer: &content}, registry)
		}
		return content.String()
	}
	rapid.Check(t, func(t *rapid.T) {
		listed, added := drawList(t, "listed", 20), drawList(t, "added", 200)
		var rows []dutyset.LookupRow
		for _, index := range drawDistinctIndices(t, "found", 20) {
			rows = append(rows, newActiveRow(index))
		}
		base, err := newRegistry(t, listed...).ApplyStoredLookups(t.Context(), rows)
		if err != nil {
			t.Fatal(err)
		}
		expected := encodeRegistry(base.ReplaceValidators(t.Context(), slices.Concat(listed, added)))
		if encodeRegistry(base.AddValidators(t.Context(), added)) != expected {
			t.Fatalf("adding %v to %v gives another registry than replacing the list", added, listed)
		}
	})
}
