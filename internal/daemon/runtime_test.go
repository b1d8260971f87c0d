package daemon

import (
	"runtime"
	"testing"
)

func TestProcessorsAreLimitedUnlessTheEnvironmentSetsThem(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, test := range []struct {
		variable          string
		initial, expected int
	}{{"", 32, 8}, {"", 2, 2}, {"32", 32, 32}} {
		t.Setenv("GOMAXPROCS", test.variable)
		runtime.GOMAXPROCS(test.initial)
		if limitProcessors(); runtime.GOMAXPROCS(0) != test.expected {
			t.Errorf("%+v: GOMAXPROCS is %d", test, runtime.GOMAXPROCS(0))
		}
	}
}
