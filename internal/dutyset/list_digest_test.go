package dutyset_test

import (
	"context"
	"errors"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/test/require"
)

func TestListDigestMatchesSetOperations(t *testing.T) {
	listGenerator := rapid.SliceOf(rapid.Map(rapid.IntRange(0, 40), func(number int) duty.Validator {
		if number%2 == 0 {
			return duty.Validator{Index: duty.ValidatorIndex(number)}
		}
		return duty.Validator{PublicKey: duty.PublicKey{0: byte(number % 3), 47: byte(number)}}
	}))
	rapid.Check(t, func(t *rapid.T) {
		previous, current := listGenerator.Draw(t, "previous"), listGenerator.Draw(t, "current")
		var added, retained []duty.Validator
		for _, validator := range current {
			if slices.Contains(previous, validator) {
				retained = append(retained, validator)
			} else if !slices.Contains(added, validator) {
				added = append(added, validator)
			}
		}
		digest := dutyset.NewListDigest(previous)
		if actual, expected := dutyset.NewListDigest(current).
			Intersect(digest),
			dutyset.NewListDigest(
				retained,
			); !slices.Equal(
			actual,
			expected,
		) {
			t.Fatalf("intersection = %v, expected %v", actual, expected)
		}
		registry, err := dutyset.NewRegistry(current)
		if err != nil {
			t.Fatal(err)
		}
		fence, err := digest.NewFenceOfAdded(context.Background(), registry)
		expected := record.NewFence(added)
		if retained == nil {
			expected = record.Fence{}
		}
		if err != nil || (fence == nil) != (added == nil) ||
			(fence != nil &&
				(!slices.Equal(fence.Indices, expected.Indices) || !slices.Equal(fence.PublicKeys, expected.PublicKeys))) {
			t.Fatalf("fence = %v with error %v, expected %v", fence, err, expected)
		}
	})
}

func TestNewFenceOfAddedStopsOnCancellation(t *testing.T) {
	registry, err := dutyset.NewRegistry([]duty.Validator{{Index: 1}})
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := (dutyset.ListDigest{}).NewFenceOfAdded(ctx, registry); !errors.Is(err, context.Canceled) {
		t.Errorf("error = %v, expected context.Canceled", err)
	}
}
