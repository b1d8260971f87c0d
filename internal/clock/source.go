package clock

import (
	"slices"
	"time"
)

const (
	// maxRateWander bounds the change of the monotonic clock's rate within a source's history (PHI in RFC 5905).
	maxRateWander = 15e-6
	// maxHistoryLength is the number of measurements that are kept for each source.
	maxHistoryLength = 16
	// maxMeasurementAge is the age at which a measurement is no longer used.
	maxMeasurementAge = time.Hour
)

// Measurement is the result of one poll of a time source.
type Measurement struct {
	// Source is an index into Config.SourceNames.
	Source int
	// Sample was taken before the source was read.
	Sample Sample
	// Earliest and Latest bound true time at Sample, according to the source.
	Earliest, Latest time.Time
	// Duration is the time from Sample to the end of the poll.
	Duration time.Duration
	// Filtered marks a source that combines measurements itself, so that each result supersedes the earlier ones.
	Filtered bool
	// Err is the reason why the poll failed. If it is set, only Source is used.
	Err error
}

// ComputePollInterval returns the time until the next poll of a source that has been polled for historyDuration.
// The uncertainty of the measured rate is the round trip divided by historyDuration, so a poll interval of a sixth
// of it adds at most a sixth of the round trip. Shorter histories double their interval up to the minimum of
// RFC 5905.
func ComputePollInterval(historyDuration time.Duration) time.Duration {
	return max(min(historyDuration, 16*time.Second), historyDuration/6)
}

// timedBounds bounds the true offset at one monotonic time.
type timedBounds struct {
	interval
	measuredAt time.Duration
}

// rateBounds bounds the change of the true offset per unit of monotonic time.
type rateBounds struct {
	lower, upper float64
}

// extrapolate returns the bounds at now.
func (b timedBounds) extrapolate(now time.Duration, rate rateBounds) interval {
	age := now - b.measuredAt
	first, second := scaleDuration(age, rate.lower), scaleDuration(age, rate.upper)
	return interval{b.lower + min(first, second), b.upper + max(first, second)}
}

// widenByAge returns the bounds at now for a rate of at most maxRate in either direction. Empty bounds stay empty.
func (b timedBounds) widenByAge(now time.Duration, maxRate float64) interval {
	if b.isEmpty() {
		return b.interval
	}
	return b.extrapolate(now, rateBounds{-maxRate, maxRate})
}

// source bounds the true offset and its rate of change by one time source's recent measurements.
type source struct {
	name    string
	history []timedBounds
	rate    rateBounds
	// combined is the intersection of history at the time of its last entry.
	combined timedBounds
	// suspendMargin is the sum of the forward steps since the last measurement, each of which may be a suspend.
	// history and combined do not include it.
	suspendMargin time.Duration
	lastError     error
}

// addBounds appends a measurement. One that contradicts the history replaces it.
func (s *source) addBounds(bounds timedBounds) {
	for index := range s.history {
		s.history[index].upper = addSaturating(s.history[index].upper, s.suspendMargin)
	}
	s.suspendMargin = 0
	s.history = slices.DeleteFunc(s.history, func(earlier timedBounds) bool {
		age := bounds.measuredAt - earlier.measuredAt
		return age <= 0 || age > maxMeasurementAge
	})
	if len(s.history) == maxHistoryLength {
		s.history = slices.Delete(s.history, 0, 1)
	}
	s.history = append(s.history, bounds)
	if !s.combineHistory() {
		s.history = append(s.history[:0], bounds)
		s.combineHistory()
	}
}

// combineHistory computes rate and combined, and reports whether the history is consistent.
func (s *source) combineHistory() (consistent bool) {
	s.rate = rateBounds{-maxRateError, maxRateError}
	for index, later := range s.history {
		for _, earlier := range s.history[:index] {
			elapsed := float64(later.measuredAt - earlier.measuredAt)
			s.rate.lower = max(s.rate.lower, float64(later.lower-earlier.upper)/elapsed-maxRateWander)
			s.rate.upper = min(s.rate.upper, float64(later.upper-earlier.lower)/elapsed+maxRateWander)
		}
	}
	s.combined = s.history[len(s.history)-1]
	for _, earlier := range s.history {
		s.combined.interval = s.combined.intersect(earlier.extrapolate(s.combined.measuredAt, s.rate))
	}
	return s.rate.lower <= s.rate.upper && !s.combined.isEmpty()
}

// getNominalBounds returns the bounds on the true offset at now if no suspend followed the last measurement.
// They are empty without a usable measurement.
func (s *source) getNominalBounds(now time.Duration) interval {
	if len(s.history) == 0 || now-s.combined.measuredAt > maxMeasurementAge {
		return newEmptyInterval()
	}
	return s.combined.extrapolate(now, s.rate)
}

// getBounds returns the nominal bounds, extended by suspendMargin.
func (s *source) getBounds(now time.Duration) interval {
	bounds := s.getNominalBounds(now)
	if !bounds.isEmpty() {
		bounds.upper = addSaturating(bounds.upper, s.suspendMargin)
	}
	return bounds
}
