// Package ntp_test runs the library in real time against NTP servers on loopback. It is a package of its own because it
// replaces net.DefaultResolver.
package ntp_test

import (
	"net/http"
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/sim/ntpserver"
	"bifrost.internal/dutyd/scheduler"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

func startScheduler(t *testing.T, config scheduler.Config) *scheduler.Scheduler {
	config.BeaconNodes, config.DataDir, config.RuntimeDir = []string{
		harness.ServeHandler(t, http.NotFoundHandler()),
	}, t.TempDir(), t.TempDir()
	s, err := scheduler.New(config)
	require.NoError(t, err)
	result := make(chan error)
	go func() { result <- s.Run(t.Context()) }()
	t.Cleanup(func() { require.NoError(t, <-result) })
	return s
}

func TestIntervalContainsTrueTimeWhileATimeDaemonSlewsTheWallClock(t *testing.T) {
	directory := t.TempDir()
	config := scheduler.Config{FaultFile: harness.WriteFile(t, directory, "faults.json", `{"clock_offset_ms": -400}`)}
	for range 3 {
		server, err := ntpserver.Start(ntpserver.Config{})
		require.NoError(t, err)
		t.Cleanup(server.Close)
		config.TimeSources = append(config.TimeSources, server.GetURL())
	}
	s := startScheduler(t, config)
	harness.WaitUntil(t, "a majority of the sources", func() bool { return s.GetStatus().Clock.Synchronized })
	harness.WriteFile(t, directory, "faults.json", `{"clock_offset_ms": -400, "clock_slew_ppm": 83333}`)
	require.NoError(t, s.ReloadFaults())
	for end := time.Now().Add(2 * time.Second); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		before, status, after := time.Now(), s.GetStatus().Clock, time.Now()
		if status.Earliest.After(after) || status.Latest.Before(before) {
			t.Fatalf("interval [%s, %s] around true time", status.Earliest.Sub(after), status.Latest.Sub(before))
		}
	}
}
