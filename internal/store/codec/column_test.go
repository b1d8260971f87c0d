package codec

import (
	"math/rand/v2"
	"slices"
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
			d := NewDecoder(AppendColumn(nil, values))
			column := d.ReadColumn(count)
			if err := d.CheckComplete(); err != nil {
				t.Fatalf("%d values of %d bits: %v", count, width, err)
			}
			requireValues(t, &column, values)
			slices.Sort(values)
			column, storedCount := NewDecoder(AppendSequence(nil, values)).ReadSequence(count)
			if requireValues(t, &column, values); storedCount != count {
				t.Fatalf("sequence has %d values, expected %d", storedCount, count)
			}
		}
	}
}

func requireValues(t *testing.T, column *Column, expected []uint64) {
	t.Helper()
	unpacked := make([]uint64, len(expected))
	middle := len(expected) / 2
	UnpackColumn(column, 0, unpacked[:middle])
	UnpackColumn(column, middle, unpacked[middle:])
	for index := range expected {
		if actual := column.GetValue(index); actual != expected[index] || unpacked[index] != actual {
			t.Fatalf("value %d of %v = %d, and %d when unpacked", index, expected, actual, unpacked[index])
		}
	}
}
