package main

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

func TestEveryInterfaceShowsAWarning(t *testing.T) {
	t.Parallel()
	for kind, test := range map[duty.WarningKind]struct {
		fault        beacontest.Fault
		expectedCode int
	}{
		duty.WarningSplit: {
			beacontest.Fault{Kind: beacontest.FaultMinorityFork, Depth: 16, Probability: 1}, http.StatusOK,
		},
		duty.WarningStreamClosed: {beacontest.Fault{Kind: beacontest.FaultStreamDropped}, http.StatusOK},
		duty.WarningClockSuspect: {beacontest.Fault{Kind: beacontest.FaultWrongClock, Step: 3 * time.Second}, http.StatusOK},
		// An epoch of this chain has four slots, and a head that is older than one epoch ends readiness.
		duty.WarningOldHead: {beacontest.Fault{Kind: beacontest.FaultFrozen}, http.StatusServiceUnavailable},
	} {
		t.Run(string(kind), func(t *testing.T) {
			t.Parallel()
			upstream := harness.NewBeaconNode(t)
			urls := harness.ServeHandler(t, upstream)
			if kind == duty.WarningSplit {
				var err error
				upstream, err = beacontest.NewNode(upstream.GetChain(), beacontest.NodeConfig{})
				require.NoError(t, err)
				urls += "," + harness.ServeHandler(t, upstream)
			}
			require.NoError(t, upstream.AddFault(test.fault))
			n := newNode(t, urls)
			n.runCommand("init")
			daemon, url := n.startDaemon("")
			daemon.WaitForOutput(`WARN msg="warning started" kind=` + string(kind))
			harness.WaitUntil(t, "the warning in /readyz", func() bool {
				code, body := harness.FetchURL(url + "/readyz")
				return code == test.expectedCode && strings.Contains(body, fmt.Sprintf(`{"kind":%q,"message":"`, kind))
			})
			_, metrics := harness.FetchURL(url + "/metrics")
			harness.AssertContains(t, metrics, fmt.Sprintf("dutyd_warning{kind=%q} 1", kind))
			harness.AssertContains(t, n.runCommand("status"), fmt.Sprintf("Warning      %s: ", kind))
		})
	}
}
