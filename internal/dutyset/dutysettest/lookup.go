// Package dutysettest builds registries for tests and simulations.
package dutysettest

import (
	"context"

	"bifrost.internal/dutyd/internal/dutyset"
)

// ApplyLookup returns registry after a lookup that found rows. It panics if the rows are inconsistent.
func ApplyLookup(registry *dutyset.Registry, rows []dutyset.LookupRow) *dutyset.Registry {
	builder := dutyset.NewLookupBuilder(registry)
	for _, row := range rows {
		if err := builder.AddRow(row); err != nil {
			panic(err)
		}
	}
	next, err := builder.BuildRegistry(context.Background())
	if err != nil {
		panic(err)
	}
	return next
}
