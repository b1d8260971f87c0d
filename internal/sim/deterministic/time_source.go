package deterministic

import (
	"os"
	"time"

	"bifrost.internal/dutyd/internal/clock"
)

const (
	minPollInterval = 4 * time.Second
	maxPollInterval = 64 * time.Second
)

func (p *process) startTimeSources() {
	for index := range p.plan.Scenario.TimeServers {
		p.pollTimeServer(index, p.now)
	}
}

// pollTimeServer measures one time server, and schedules the next poll of a history that began at historyStart.
func (p *process) pollTimeServer(index int, historyStart time.Duration) {
	server := p.plan.GetTimeServer(index, p.now)
	measurement := clock.Measurement{Source: index, Sample: p.host.Now(), Duration: server.RequestDelay + server.ResponseDelay}
	if p.random.Float64() < server.LossProbability {
		measurement.Err = os.ErrDeadlineExceeded
	}
	serverTime := p.genesisTime.Add(p.now + server.RequestDelay + server.Error)
	measurement.Earliest, measurement.Latest = serverTime.Add(-measurement.Duration), serverTime
	p.sendInput(p.now+measurement.Duration, measurement)
	interval := min(max(clock.ComputePollInterval(p.now-historyStart), minPollInterval), maxPollInterval)
	p.scheduleAction(p.now+interval, func() { p.pollTimeServer(index, historyStart) })
}
