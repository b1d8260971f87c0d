package daemon

import "testing"

func TestHeadroomOfALargeHeapFollowsItsScannableBytes(t *testing.T) {
	for _, test := range []struct{ liveMiB, scannableMiB, expected uint64 }{
		{0, 0, 50}, {4, 1, 50}, {48, 2, 50}, {150, 5, 15}, {200, 80, 40}, {200, 160, 50}, {1000, 5, 5},
	} {
		if actual := getHeadroomPercent(test.liveMiB<<20, test.scannableMiB<<20); actual != test.expected {
			t.Errorf("%+v: the headroom is %d%%", test, actual)
		}
	}
}
