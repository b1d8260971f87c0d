package pacing_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"testing"

	"bifrost.internal/dutyd/internal/pacing"
)

const kibibyte = 1 << 10

// workByName holds work of partCount parts. Each function returns nil only if it has done all of it.
var workByName = map[string]func(ctx context.Context, partCount int) error{
	"loop": func(ctx context.Context, partCount int) error {
		return pacing.ForEach(ctx, partCount*pacing.Interval-1, func(int) {})
	},
	"reader": func(ctx context.Context, partCount int) error {
		source := bytes.NewReader(make([]byte, partCount*64*kibibyte-1))
		_, err := io.Copy(io.Discard, pacing.NewReader(ctx, source))
		return err
	},
	"writer": func(ctx context.Context, partCount int) (err error) {
		for writer, count := pacing.NewWriter(ctx, io.Discard), 0; count < partCount*64 && err == nil; count++ {
			_, err = writer.Write(make([]byte, kibibyte))
		}
		return err
	},
}

func TestWorkWaitsAtTheGateBetweenItsParts(t *testing.T) {
	for name, work := range workByName {
		waitCount := 0
		if err := work(pacing.WithGate(t.Context(), func(context.Context) { waitCount++ }), 5); err != nil || waitCount != 4 {
			t.Errorf("the %s of 5 parts has waited %d times with error %v, expected 4 times and nil", name, waitCount, err)
		}
	}
}

func TestCancellationEndsOnlyWorkOfSeveralParts(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for name, work := range workByName {
		if shortErr, longErr := work(ctx, 1), work(ctx, 2); shortErr != nil || !errors.Is(longErr, context.Canceled) {
			t.Errorf("the %s returns %v for one part and %v for two, expected nil and a cancellation", name, shortErr, longErr)
		}
	}
	values := make([]int, 3*pacing.Interval)
	if count := len(slices.Collect(pacing.PaceValues(ctx, slices.Values(values)))); count != len(values) {
		t.Errorf("PaceValues yields %d values after a cancellation, expected all %d", count, len(values))
	}
}
