// Package pacing divides work whose length grows with the validator list into short parts. Between two parts, the work
// waits at the gate of its context, and ends if that context is cancelled. See journal/reload-priority.md.
//
// Invariant: the package reads no clock and starts no goroutine, so work without a gate stays deterministic.
package pacing

import (
	"context"
	"io"
	"iter"
	"slices"
)

const (
	// Interval is the number of elements in a part. That takes 0.05 to 1 ms.
	Interval = 4096
	// intervalBytes is the size of a part of a file.
	intervalBytes = 64 << 10
)

// Gate returns once work of the lowest priority may go on, or ctx is cancelled.
type Gate func(ctx context.Context)

type gateKey struct{}

// WithGate returns a context whose work waits at gate. The actor's goroutine must not use it, because a gate can wait
// for a firing.
func WithGate(ctx context.Context, gate Gate) context.Context {
	return context.WithValue(ctx, gateKey{}, gate)
}

// Yield waits at the gate of ctx, if that has one, and returns ctx.Err().
func Yield(ctx context.Context) error {
	if gate, hasGate := ctx.Value(gateKey{}).(Gate); hasGate {
		gate(ctx)
	}
	return ctx.Err()
}

// YieldAt is Yield after each Interval values of index. A shorter loop neither waits nor fails.
func YieldAt(ctx context.Context, index int) error {
	if index&(Interval-1) != Interval-1 {
		return nil
	}
	return Yield(ctx)
}

// ForEach calls visit with the indices below count, unless ctx is cancelled first.
func ForEach(ctx context.Context, count int, visit func(index int)) error {
	for index := range count {
		if err := YieldAt(ctx, index); err != nil {
			return err
		}
		visit(index)
	}
	return nil
}

// PaceValues yields all of values, also after a cancellation, so that its caller never takes a part for the whole.
func PaceValues[T any](ctx context.Context, values iter.Seq[T]) iter.Seq[T] {
	return func(yield func(T) bool) {
		index := 0
		for value := range values {
			_ = YieldAt(ctx, index)
			if !yield(value) {
				return
			}
			index++
		}
	}
}

// SortFunc is slices.SortFunc. Like PaceValues, it also finishes after a cancellation.
func SortFunc[T any](ctx context.Context, values []T, compare func(a, b T) int) {
	comparisonCount := 0
	slices.SortFunc(values, func(a, b T) int {
		_ = YieldAt(ctx, comparisonCount)
		comparisonCount++
		return compare(a, b)
	})
}

// byteCounter calls Yield after each intervalBytes.
type byteCounter struct {
	ctx   context.Context
	count int
}

func (c *byteCounter) yieldIfDue() error {
	if c.count < intervalBytes {
		return nil
	}
	c.count = 0
	return Yield(c.ctx)
}

type reader struct {
	byteCounter
	source io.Reader
}

// NewReader paces the consumer of source. Its reads fail once ctx is cancelled, unless source is short.
func NewReader(ctx context.Context, source io.Reader) io.Reader {
	return &reader{byteCounter{ctx: ctx}, source}
}

func (r *reader) Read(buffer []byte) (int, error) {
	if err := r.yieldIfDue(); err != nil {
		return 0, err
	}
	count, err := r.source.Read(buffer)
	r.count += count
	return count, err
}

type writer struct {
	byteCounter
	target io.Writer
}

// NewWriter is NewReader for the producer of target.
func NewWriter(ctx context.Context, target io.Writer) io.Writer {
	return &writer{byteCounter{ctx: ctx}, target}
}

func (w *writer) Write(content []byte) (int, error) {
	if err := w.yieldIfDue(); err != nil {
		return 0, err
	}
	count, err := w.target.Write(content)
	w.count += count
	return count, err
}
