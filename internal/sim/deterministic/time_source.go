package deterministic

import (
	"time"

	"bifrost.internal/dutyd/internal/clock"
)

// The poll schedule follows package timesource: it starts fast, and starts again after a forward step.
const (
	minPollInterval = 4 * time.Second
	maxPollInterval = 64 * time.Second
	maxPacketDelay  = 20 * time.Millisecond
)

// pollState is a process's schedule for all of its time sources, on the monotonic clock.
type pollState struct {
	historyStart, nextPollAt time.Duration
	lastSample               clock.Sample
}

func (p *process) pollTimeSources() {
	sample := p.clock.readSample()
	if p.polls.historyStart == 0 || sample.HasSteppedSince(p.polls.lastSample) {
		p.polls = pollState{historyStart: sample.Monotonic}
	}
	p.polls.lastSample = sample
	if sample.Monotonic >= p.polls.nextPollAt {
		p.polls.nextPollAt = sample.Monotonic + min(clock.ComputePollInterval(sample.Monotonic-p.polls.historyStart), maxPollInterval)
		for index := range p.scenario.TimeSources {
			measurement := p.measureTimeSource(index, sample)
			p.sendInput(measurement.Duration, measurement)
		}
	}
	p.scheduleTask(minPollInterval, p.pollTimeSources)
}

func (p *process) measureTimeSource(index int, sample clock.Sample) clock.Measurement {
	requestDelay, responseDelay := p.random.drawLogDuration(50*time.Microsecond, maxPacketDelay), p.random.drawLogDuration(50*time.Microsecond, maxPacketDelay)
	measurement := clock.Measurement{Source: index, Sample: sample, Duration: requestDelay + responseDelay}
	var sourceError time.Duration
	for _, fault := range p.scenario.TimeSources[index].Faults {
		if !p.now.Before(fault.Start) && p.now.Before(fault.End) {
			if sourceError = fault.Error; sourceError == 0 {
				measurement.Err = errInjected
			}
		}
	}
	measurement.Earliest, measurement.Latest = p.now.Add(sourceError-responseDelay), p.now.Add(sourceError+requestDelay)
	return measurement
}
