package daemon

import "testing"

func TestUnresolvedListenHostPermitsARestart(t *testing.T) {
	t.Setenv(notifySocketVariable, "unused")
	// The resolver refuses an empty label without sending a query.
	for address, expected := range map[string]int{"dutyd..test:3700": 1, "127.0.0.1": exitInvalidSettings, "127.0.0.1:3700/": exitInvalidSettings} {
		if _, _, err := (&Options{ListenAddress: address}).readAPISettings(); err == nil || GetExitStatus(err) != expected {
			t.Errorf("listen %q: error %v has exit status %d, expected %d", address, err, GetExitStatus(err), expected)
		}
	}
}
