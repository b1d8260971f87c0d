package operator

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/fault"
	"bifrost.internal/dutyd/internal/sim/plan"
	"bifrost.internal/dutyd/internal/sim/runner/shard"
	"bifrost.internal/dutyd/internal/sim/runner/truetime"
	"bifrost.internal/dutyd/test/require"
)

func TestFaultFileOfARestartedDaemonMatchesThePlan(t *testing.T) {
	config, err := plan.Parse([]byte(`
clocks: {max_rate_ppm: 10000}
faults:
  - {kind: clock_step, targets: [2], slot: 125, step: -5s}
  - {kind: slow_disk, targets: [2], slot: 125, latency: 30ms}
  - {kind: clock_slew, targets: [2], slot: 121, step: 100ms, duration: 2s}
  - {kind: stalled_disk, targets: [2], slot: 125, duration: 1s}
  - {kind: full_disk, targets: [2], slot: 125, external: true}`))
	require.NoError(t, err)
	p, err := plan.Expand(config)
	require.NoError(t, err)
	localShard := &shard.Shard{Plan: p, Clock: truetime.NewClock(time.Now()), RuntimeDirectory: t.TempDir()}
	restartTime, now := config.GetSlotStart(124), config.GetSlotStart(130)
	supervisor := NewSupervisor(localShard, 2)
	supervisor.startedAt, supervisor.activeFaults = restartTime, localShard.ListActiveFaults(plan.TargetOperator, 2, now)
	if _, err := supervisor.writeFaultFile(); err != nil {
		t.Fatal(err)
	}
	injector, err := fault.Load(supervisor.faultFile.path)
	require.NoError(t, err)

	settings := injector.GetSettings()
	actual := plan.Clock{Error: settings.ClockOffset, RatePPM: settings.ClockRatePPM}.GetErrorAfter(now - restartTime)
	if expected := p.GetClockError(2, now); (actual - expected).Abs() > time.Microsecond {
		t.Errorf("the daemon's clock error is %v, expected %v", actual, expected)
	}
	if settings.SyncLatency != 30*time.Millisecond || settings.SyncStalled || settings.DiskFull {
		t.Errorf("settings are %+v, expected a sync latency of 30ms as the only disk fault", settings)
	}
}
