package daemon

import "testing"

func TestReloadKeepsTheTokenOfAPublicBeaconAPI(t *testing.T) {
	r := &reloader{options: &Options{}, isLoopback: true, isBeaconAPIPublic: true}
	if r.reloadToken("") == nil {
		t.Error("the token was removed")
	}
}
