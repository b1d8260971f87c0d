package replicamodel

import "testing"

// This model of one validator's attestations in an epoch that starts at time 0 is separate from the search. Replica 0
// and replica 1 have the duty in slot 0. Replica 0 is then wiped, and has it in slot 1, as replica 2 does. Each pair's
// votes reach another gateway process. Times are in milliseconds.
const (
	attestationSlotDuration = 12_000
	attestationOffset       = 4000
	// conflictTolerance is the distance between two replicas' intervals up to which they are compatible.
	conflictTolerance = 100
)

// wipeCase has the clock errors of replica 0 before and after its wipe, and of the other two.
type wipeCase struct{ errorBefore, errorAfter, firstPartnerError, secondPartnerError, wipedAt int }

// isPairFired reports whether both votes reach a gateway inside their slot, and count.
func isPairFired(ownError, partnerError int, comparesClocks bool) bool {
	isInSlot := attestationOffset-min(ownError, partnerError) < attestationSlotDuration
	isCompatible := max(ownError-partnerError, partnerError-ownError) <= 2*maxDrift+conflictTolerance
	return isInSlot && (isCompatible || !comparesClocks)
}

func (c wipeCase) isRepeated(comparesClocks bool) bool {
	hasVotedBeforeWipe := attestationOffset-c.errorBefore < c.wipedAt
	// A node that has lost its store fences the epoch of the latest time that its clock permits.
	isFenced := c.wipedAt+c.errorAfter+maxDrift >= 0
	return hasVotedBeforeWipe && !isFenced && isPairFired(c.errorBefore, c.firstPartnerError, comparesClocks) &&
		isPairFired(c.errorAfter, c.secondPartnerError, comparesClocks)
}

func TestVotesOfAWipedReplicaWithAWrongClock(t *testing.T) {
	for _, comparesClocks := range []bool{false, true} {
		var total, repeatCount, lostCount int
		for errorBefore := -10_000; errorBefore <= 10_000; errorBefore += 250 {
			for errorAfter := -10_000; errorAfter <= 10_000; errorAfter += 250 {
				for _, partners := range [][2]int{{-500, -500}, {-500, 500}, {500, -500}, {500, 500}} {
					for wipedAt := -6000; wipedAt <= attestationSlotDuration; wipedAt += 250 {
						total++
						if (wipeCase{errorBefore, errorAfter, partners[0], partners[1], wipedAt}).isRepeated(comparesClocks) {
							repeatCount++
						}
					}
					if !isPairFired(partners[0], partners[1], comparesClocks) {
						lostCount++
					}
				}
			}
		}
		t.Logf("comparesClocks is %t: %d of %d cases repeat the attestation", comparesClocks, repeatCount, total)
		if (repeatCount == 0) != comparesClocks || lostCount > 0 {
			t.Errorf(
				"with comparesClocks %t, %d cases repeat, and two right clocks lose %d",
				comparesClocks,
				repeatCount,
				lostCount,
			)
		}
	}
}
