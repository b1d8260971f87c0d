package clock

import (
	"slices"
	"time"
)

// MaxSourceCount bounds the cost of a reading, which is quadratic in the number of sources.
const MaxSourceCount = 16

const (
	// maxRateWander bounds the change of an oscillator's rate between measurements (PHI in RFC 5905).
	maxRateWander = 15e-6
	// maxContradictedRate exceeds the error of any oscillator. At 1, Earliest would stand still, and a timer for it
	// would spin.
	maxContradictedRate = 0.5
	// minLeapStep is a second, less what a time daemon can slew between two readings.
	minLeapStep = 900 * time.Millisecond
	// maxHistoryLength is the number of measurements that are kept for each source.
	maxHistoryLength = 16
	// maxMeasurementAge is the age at which a measurement is no longer used.
	maxMeasurementAge = time.Hour
)

// Measurement is the result of one poll of an NTP source.
type Measurement struct {
	// Source is an index into Config.SourceNames.
	Source int
	// Sample was taken before the source was read.
	Sample Sample
	// Earliest and Latest bound true time at Sample, according to the source.
	Earliest, Latest time.Time
	// Duration is the time from Sample to the end of the poll.
	Duration time.Duration
	// Err is the reason why the poll failed. If it is set, only Source is used.
	Err error
}

// ComputePollInterval returns the time until the next poll of a source that has been polled for historyDuration.
// The uncertainty of the measured rate is the round trip divided by historyDuration, so a poll interval of a sixth
// of it adds at most a sixth of the round trip.
func ComputePollInterval(historyDuration time.Duration) time.Duration {
	return max(min(historyDuration, 16*time.Second), historyDuration/6)
}

// source bounds the true offset by one time source.
type source struct {
	name      string
	lastError error
	// combined is empty without a usable measurement. minRate and maxRate bound its rate of change.
	combined         timedBounds
	minRate, maxRate float64
	// contradictedRate is the rate that explains the last measurement if that has contradicted the history, or zero.
	contradictedRate float64
	// measuredSlew is Sample.getSlew at an NTP source's last measurement.
	measuredSlew time.Duration
	// history holds an NTP source's measurements since the last step.
	history []timedBounds
	// update is the sample in which the kernel source first saw the daemon's last update. Its Kernel can be nil.
	update Sample
	// beforeStep is the last value of combined before a step. It is empty once a later bound has agreed with it.
	beforeStep timedBounds
}

func (s *source) getBounds(now Counter) interval {
	if now.Sub(s.combined.measuredAt) > maxMeasurementAge {
		return interval{}
	}
	return s.combined.extrapolate(now, s.minRate, s.maxRate)
}

// getBoundsOnBothClocks lowers the source's bounds to those that the monotonic clock and contradictedRate extrapolate.
// The counter's rate error can exceed maxRateError, and a time daemon then corrects only the monotonic clock's. These
// bounds must not decide which sources agree: those of a source that has stepped would soon overlap any other's.
func (s *source) getBoundsOnBothClocks(now Sample) interval {
	bounds := s.getBounds(now.Counter)
	if !bounds.isEmpty() && s.name != KernelSourceName {
		rateError := scaleDuration(now.Counter.Sub(s.combined.measuredAt), s.contradictedRate)
		bounds.lower = min(bounds.lower, s.combined.lower+now.getSlew()-s.measuredSlew, s.combined.lower-rateError)
	}
	return bounds
}

// addBounds appends a measurement. One that contradicts the history replaces it. Either the source has stepped or the
// rate is outside its bounds.
func (s *source) addBounds(bounds timedBounds) {
	s.history = slices.DeleteFunc(s.history, func(earlier timedBounds) bool {
		age := bounds.measuredAt.Sub(earlier.measuredAt)
		return age <= 0 || age > maxMeasurementAge
	})
	s.history = append(slices.Delete(s.history, 0, max(len(s.history)+1-maxHistoryLength, 0)), bounds)
	s.combined, s.minRate, s.maxRate, s.contradictedRate = bounds, -maxRateError, maxRateError, 0
	for index, later := range s.history {
		for _, earlier := range s.history[:index] {
			elapsed := float64(later.measuredAt.Sub(earlier.measuredAt))
			s.minRate = max(s.minRate, float64(later.lower-earlier.upper)/elapsed-maxRateWander)
			s.maxRate = min(s.maxRate, float64(later.upper-earlier.lower)/elapsed+maxRateWander)
		}
	}
	for _, earlier := range s.history {
		s.combined.interval = s.combined.intersect(earlier.extrapolate(bounds.measuredAt, s.minRate, s.maxRate))
	}
	if len(s.history) > 1 && (s.minRate > s.maxRate || s.combined.isEmpty()) {
		previous := s.history[len(s.history)-2]
		rate := float64(bounds.union(previous.interval).getWidth())/float64(bounds.measuredAt.Sub(previous.measuredAt)) +
			maxRateWander
		s.history, s.combined, s.contradictedRate = append(s.history[:0], bounds), bounds, min(rate, maxContradictedRate)
		s.minRate, s.maxRate = -maxRateError, maxRateError
	}
}

// sourceSet holds the configured time sources.
type sourceSet struct {
	members   []source
	steppedAt Counter
}

func newSourceSet(names []string) sourceSet {
	set := sourceSet{steppedAt: -Counter(maxUnixTime)}
	for _, name := range names {
		set.members = append(set.members, source{name: name})
	}
	return set
}

// observeStep ends the histories after a step or a suspend. A backward step of a second can be a leap second, which
// moves true time too, so the earlier measurements would make every duty a second early.
func (s *sourceSet) observeStep(step time.Duration, now Counter) {
	s.steppedAt = now
	for index := range s.members {
		member := &s.members[index]
		member.history = member.history[:0]
		if !member.combined.isEmpty() {
			member.beforeStep = member.combined
		}
		if step < -minLeapStep {
			member.combined = timedBounds{}
		}
	}
}

func (s *sourceSet) addMeasurement(measurement Measurement) {
	member, measuredAt := &s.members[measurement.Source], measurement.Sample.Counter
	member.lastError = measurement.Err
	if measurement.Err == nil && measuredAt > s.steppedAt {
		bounds := interval{computeOffset(measurement.Earliest, measuredAt), computeOffset(measurement.Latest, measuredAt)}
		member.addBounds(timedBounds{bounds.widen(scaleDuration(measurement.Duration, maxRateError)), measuredAt})
		member.measuredSlew = measurement.Sample.getSlew()
	}
}

func (s *sourceSet) getMajorityBounds(now Counter) interval {
	return s.intersectMajority(func(member *source) interval { return member.getBounds(now) })
}

// intersectMajority returns an interval that contains the true offset unless half of the sources are wrong (Marzullo).
// A source that has no bounds may be a correct one, so it counts for every offset. The result is empty
// unless a strict majority agrees on some offset without such sources.
func (s *sourceSet) intersectMajority(getBounds func(*source) interval) interval {
	votes := make([]interval, 0, MaxSourceCount)
	for index := range s.members {
		if bounds := getBounds(&s.members[index]); !bounds.isEmpty() {
			votes = append(votes, bounds)
		}
	}
	result, maxVoteCount := interval{}, 0
	for _, vote := range votes {
		for _, offset := range [...]time.Duration{vote.lower, vote.upper} {
			voteKindCount := 0
			for _, other := range votes {
				if other.contains(offset) {
					voteKindCount++
				}
			}
			maxVoteCount = max(maxVoteCount, voteKindCount)
			if isMajority(voteKindCount+len(s.members)-len(votes), len(s.members)) {
				result = result.union(interval{offset, offset})
			}
		}
	}
	if !isMajority(maxVoteCount, len(s.members)) {
		return interval{}
	}
	return result
}
