package replicamodel

import "testing"

// This extends wipeCase. After replica 0's second vote, its clock can be corrected and its process can restart. A new
// gateway process then reads its status and that vote.

// laterFault happens at replica 0 between its vote and the status.
type laterFault int

const (
	_ laterFault = iota // The zero value is no fault.
	// unseenCorrection is a step of the wall clock that the status shows before the node has processed it.
	unseenCorrection
	// pendingCorrection leaves an interval that spans both clocks, and a fence that has not moved yet.
	pendingCorrection
	confirmedCorrection
	// correctionByRestart lets the status precede the new process's first clock reading, and so its fences.
	correctionByRestart
	// laterDowntime and laterAddition request a fence of the epoch, which leaves the vote valid.
	laterDowntime
	laterAddition
	// laterReboot is a history loss, while the vote is in the gateway's socket.
	laterReboot
	laterFaultCount
)

type correctionCase struct {
	wipeCase
	fault laterFault
	// voteDelay is how long after its due time the replica fires, and readDelay how much later the gateway reads that.
	voteDelay, readDelay int
}

func (c correctionCase) isCorrected() bool {
	return c.fault >= unseenCorrection && c.fault <= correctionByRestart
}

// isFenceMoved reports whether the wipe's fence covers the epoch on the partner's clock, which the correction adopts.
func (c correctionCase) isFenceMoved() bool {
	return c.isCorrected() && c.wipedAt+c.secondPartnerError+maxDrift >= 0
}

func (c correctionCase) hasConflictingClocks() bool {
	return !c.isCorrected() && !isPairFired(c.errorAfter, c.secondPartnerError, true)
}

func TestVotesOfAWipedReplicaWithACorrectedClock(t *testing.T) {
	for _, rule := range []struct {
		name                string
		isRefused           func(correctionCase) bool
		canRepeat, hasCosts bool
	}{
		{"present clocks only", func(correctionCase) bool { return false }, true, false},
		{"the two votes' times differ", func(c correctionCase) bool {
			return c.voteDelay > 2*maxDrift+conflictTolerance
		}, true, true},
		{"the vote's interval has ended at its arrival", func(c correctionCase) bool {
			return c.readDelay-c.errorAfter > 2*maxDrift+conflictTolerance
		}, false, true},
		{"any fence in the status", func(c correctionCase) bool {
			return c.fault >= laterDowntime || (c.fault == confirmedCorrection && c.isFenceMoved())
		}, true, true},
		{"a moved fence in the status", func(c correctionCase) bool {
			return c.fault == confirmedCorrection && c.isFenceMoved()
		}, true, false},
		{"also a pending move", func(c correctionCase) bool {
			return c.fault != correctionByRestart && c.fault != unseenCorrection && c.isFenceMoved()
		}, true, false},
		{"also an unseen step", func(c correctionCase) bool {
			return c.fault != correctionByRestart && c.isFenceMoved()
		}, true, false},
		{"also no delivery after a restart", correctionCase.isFenceMoved, false, false},
	} {
		var unsafeCount, repeatCount, validCount, lostCount int
		for _, c := range listCorrectionCases() {
			isRefused := c.hasConflictingClocks() || rule.isRefused(c)
			if c.isRepeated(false) && isPairFired(c.errorBefore, c.firstPartnerError, true) {
				unsafeCount++
				if !isRefused {
					repeatCount++
				}
			}
			// A clock within maxDrift needs no correction.
			isRight := max(c.errorAfter, -c.errorAfter) <= maxDrift && !c.isCorrected()
			if isRight && c.wipedAt+c.errorAfter+maxDrift < 0 {
				validCount++
				if isRefused {
					lostCount++
				}
			}
		}
		t.Logf("%s: %d of %d repeat, %d of %d are lost", rule.name, repeatCount, unsafeCount, lostCount, validCount)
		if (repeatCount > 0) != rule.canRepeat || (lostCount > 0) != rule.hasCosts {
			t.Errorf("%s: expected canRepeat %t and hasCosts %t", rule.name, rule.canRepeat, rule.hasCosts)
		}
	}
}

func listCorrectionCases() (cases []correctionCase) {
	for errorAfter := -10_000; errorAfter <= 10_000; errorAfter += 250 {
		for _, errors := range [][2]int{{-500, -500}, {-500, 500}, {500, -500}, {500, 500}} {
			for wipedAt := -6000; wipedAt <= attestationSlotDuration; wipedAt += 250 {
				wipe := wipeCase{errors[0], errorAfter, errors[0], errors[1], wipedAt}
				for fault := range laterFaultCount {
					for _, delays := range [][2]int{{0, 0}, {3000, 0}, {0, 3000}} {
						cases = append(cases, correctionCase{wipe, fault, delays[0], delays[1]})
					}
				}
			}
		}
	}
	return cases
}
