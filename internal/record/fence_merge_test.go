package record

import (
	"reflect"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
)

func TestMergeFencesDropsOnlyCoveredFences(t *testing.T) {
	first := Fence{
		DueBefore: time.Unix(100, 0), LastEpoch: 5, IsDueOnly: true, FirstSlot: 160,
		Clock: FenceClock{BootID: 1, ClockID: 1, Counter: time.Minute},
	}
	for name, test := range map[string]struct {
		change        func(*Fence)
		expectedCount int
	}{
		"dated again":               {func(f *Fence) { f.Clock.ClockID++ }, 1},
		"later start":               {func(f *Fence) { f.Clock.Counter++ }, 1},
		"downtime of a later epoch": {func(f *Fence) { f.FirstSlot, f.LastEpoch = 193, 6 }, 1},
		"later downtime":            {func(f *Fence) { f.FirstSlot++ }, 2},
		"earlier request":           {func(f *Fence) { f.Clock.Counter-- }, 2},
		"other boot":                {func(f *Fence) { f.Clock.BootID++ }, 2},
		"other kind":                {func(f *Fence) { f.IsDueOnly = false }, 2},
		"other exemption":           {func(f *Fence) { f.Exemption.Epoch = 5 }, 2},
		"other permitted root":      {func(f *Fence) { f.PermittedRoot[0] = 1 }, 2},
		"any root is permitted":     {func(f *Fence) { f.PermitsAnyRoot = true }, 2},
		"named by index":            {func(f *Fence) { f.Indices = []duty.ValidatorIndex{1} }, 2},
		"named by public key":       {func(f *Fence) { f.PublicKeys = []duty.PublicKey{{1}} }, 2},
	} {
		second := first
		second.DueBefore = first.DueBefore.Add(time.Nanosecond)
		test.change(&second)
		merged := MergeFences(nil, []Fence{first, second, first, second})
		if len(merged) != test.expectedCount || !reflect.DeepEqual(merged[len(merged)-1], second) {
			t.Errorf("%s: the merged fences are %+v, expected %d that end with %+v", name, merged, test.expectedCount, second)
		}
	}
}
