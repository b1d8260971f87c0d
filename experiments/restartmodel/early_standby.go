package main

import (
	"fmt"
	"time"
)

// earlyStandbyModel searches for a second firing of a duty that is identified by its slot. A standby with a fast clock
// fires it, and the primary then starts with its marker, on a clock that is within max-drift.
type earlyStandbyModel struct {
	// margin extends the fence over later duties of the slots that it reaches.
	margin       time.Duration
	standbyError time.Duration
}

const (
	realMaxDrift     = 500 * time.Millisecond
	realSlotDuration = 12 * time.Second
	// recoveryTime is the time after a start from which each due duty must fire.
	recoveryTime = 6 * time.Second
)

// findCounterexample returns a repeat that the whole-slot fence of release 0.3.0 prevents, or a duty that is blocked
// although it is due recoveryTime after the start. Times count from the start of the duty's slot.
func (m earlyStandbyModel) findCounterexample() (trace []string, stateCount int) {
	const step = 100 * time.Millisecond
	for dueAt := time.Duration(0); dueAt < realSlotDuration; dueAt += time.Second {
		firedAt := max(dueAt, realMaxDrift) - m.standbyError
		for start := -realSlotDuration; start < realSlotDuration; start += step {
			for clockError := -realMaxDrift; clockError <= realMaxDrift; clockError += step {
				stateCount++
				dueBefore := start + clockError + 2*realMaxDrift + 1
				reachesSlot := dueBefore > 0
				isBlocked := reachesSlot && dueAt < dueBefore+m.margin
				started := fmt.Sprintf("primary starts at %s (clock %s)", start, clockError)
				switch {
				case firedAt <= start && reachesSlot && !isBlocked:
					return []string{fmt.Sprint("standby FIRES at ", firedAt), started, fmt.Sprint("FIRES at ", dueAt)}, stateCount
				case isBlocked && dueAt >= start+recoveryTime:
					return []string{started, fmt.Sprint("LOSES the duty of ", dueAt)}, stateCount
				}
			}
		}
	}
	return nil, stateCount
}

type earlyStandbyCase struct {
	name           string
	isExpectedSafe bool
	earlyStandbyModel
}

func listEarlyStandbyCases() []earlyStandbyCase {
	const marginInUse = 4 * time.Second
	return []earlyStandbyCase{
		{"early standby: no margin, 0.5 s fast", true, earlyStandbyModel{0, realMaxDrift}},
		{"early standby: no margin, 0.7 s fast", false, earlyStandbyModel{0, 700 * time.Millisecond}},
		{"early standby: 4.5 s fast: in use", true, earlyStandbyModel{marginInUse, marginInUse + realMaxDrift}},
		{"early standby: 5 s fast: in use", false, earlyStandbyModel{marginInUse, 5 * time.Second}},
		{"early standby: a margin of 4.5 s, 0.5 s fast", false, earlyStandbyModel{4500 * time.Millisecond, realMaxDrift}},
	}
}
