package codec

import (
	"math/rand/v2"
	"testing"
)

func TestColumnOfEveryWidthSurvivesARoundTrip(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for width := range 65 {
		for count := range 20 {
			values, minimum := make([]uint64, count), random.Uint64N(1000)
			for index := range values {
				values[index] = minimum + random.Uint64()>>(64-width)
			}
			d := NewDecoder(AppendColumn(nil, count, func(index int) uint64 { return values[index] }))
			column := d.ReadColumn(count)
			if err := d.CheckComplete(); err != nil {
				t.Fatalf("%d values of %d bits: %v", count, width, err)
			}
			for index, expected := range values {
				if actual := column.GetValue(index); actual != expected {
					t.Fatalf("value %d of %d with %d bits = %d, expected %d", index, count, width, actual, expected)
				}
			}
		}
	}
}
