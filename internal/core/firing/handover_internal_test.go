package firing

import (
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

func TestLockOfFormat2PermitsAHandoverUnderTheRootOfItsSet(t *testing.T) {
	root := duty.Root{1}
	accepted := record.Fence{IsHandover: true, PermittedRoot: root, Indices: []duty.ValidatorIndex{7}}
	f, inUse := fencer{fences: []fence{{Fence: accepted}}}, &dutyset.Set{DependentRoot: root}
	for name, test := range map[string]struct {
		lockedSet  *dutyset.Set
		isExpected bool
	}{
		"same root":   {&dutyset.Set{DependentRoot: root}, true},
		"other root":  {&dutyset.Set{DependentRoot: duty.Root{2}}, false},
		"damaged set": {nil, false},
	} {
		if isPermitted := f.isHandedOverUnder(&lock{set: test.lockedSet}, inUse, 7); isPermitted != test.isExpected {
			t.Errorf("%s: isHandedOverUnder returns %t, expected %t", name, isPermitted, test.isExpected)
		}
	}
}
