package truetime

import (
	"fmt"
	"time"

	"github.com/beevik/ntp"
)

const (
	samplesPerMeasurement = 8
	sampleTimeout         = 500 * time.Millisecond
	// A tracking step applies 1/trackingDivisor of the measured difference, and at most maxTrackingStep,
	// so that one measurement on a congested link cannot move true time noticeably.
	trackingDivisor = 4
	maxTrackingStep = 200 * time.Microsecond
)

// StepToSource sets the clock to that of the NTP server at address.
func (c *Clock) StepToSource(address string) error {
	return c.adjustOffset(address, func(difference time.Duration) time.Duration { return difference })
}

// TrackSource moves the clock a bounded step towards that of the NTP server at address.
func (c *Clock) TrackSource(address string) error {
	return c.adjustOffset(address, func(difference time.Duration) time.Duration {
		return max(-maxTrackingStep, min(maxTrackingStep, difference/trackingDivisor))
	})
}

// adjustOffset uses the sample with the shortest round trip. The uncertainty is half of that round trip,
// plus the server's own uncertainty, plus the part of the difference that is not corrected.
func (c *Clock) adjustOffset(address string, computeCorrection func(time.Duration) time.Duration) error {
	var best *ntp.Response
	for range samplesPerMeasurement {
		response, err := ntp.QueryWithOptions(address, ntp.QueryOptions{Timeout: sampleTimeout, GetSystemTime: c.GetTime})
		if err != nil {
			return fmt.Errorf("measure the clock of shard %s: %w", address, err)
		}
		if best == nil || response.RTT < best.RTT {
			best = response
		}
	}
	correction := computeCorrection(best.ClockOffset)
	c.hostOffset.Add(-int64(correction))
	c.uncertainty.Store(int64(best.RTT/2 + best.RootDispersion + (best.ClockOffset - correction).Abs()))
	return nil
}
