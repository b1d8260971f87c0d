package mutation

import (
	"maps"
	"slices"
	"testing"
)

// restartMutant changes one rule of the fence or of the epoch lock. Its test, in internal/actor, runs a trace that then
// attests twice.
type restartMutant struct {
	name, test   string
	replacements []replacement
}

func listRestartMutants() []restartMutant {
	const fences, locks, storage = "internal/core/firing/fences.go", "internal/core/firing/locks.go", "internal/core/firing/storage.go"
	const fenceTimes = "internal/core/firing/fence_times.go"
	const standby, takeoverTest = "internal/core/firing/standby.go", "TestInterruptedTakeoverAtAnEpochStartGivesNoRightToAttest"
	const epochHasBegun = "!f.now.Accepted.Earliest.Before(f.spec.EpochStart(epoch))"
	const dueTest = "TestLockDoesNotOverrideTheFenceOfDutiesThatWereDue"
	const standbyTest = "TestAttestationOfAStandbyIsNotRepeatedAfterAReorg"
	ignoreEpochStart := replacement{locks, epochHasBegun, "true"}
	return []restartMutant{
		{"lock is written in the previous epoch", "TestLockIsNotWrittenInThePreviousEpoch", []replacement{
			ignoreEpochStart,
			{locks, "epoch := f.getEpoch()", "epoch := f.spec.EpochOf(f.cursor.slot + 1)"},
			{locks, "GetDuties(duty.Attester, f.cursor.slot)", "GetDuties(duty.Attester, f.cursor.slot+1)"},
		}},
		{"lock's epoch comes from the estimate", "TestLockIsNotWrittenWhileOnlyTheEstimateIsInItsEpoch", []replacement{
			{locks, "f.now.Accepted.Earliest", "f.now.Estimate"},
		}},
		{
			"fence ignores the last commit", "TestFenceOfASlowClockCoversTheLastCommit",
			[]replacement{{fenceTimes, "coverTime(f.config.Start.LastEarliest)", ""}},
		},
		{
			"fence ignores the epochs of stored fences", "TestSecondFenceOfASlowClockCoversTheEpochOfTheFirst",
			[]replacement{{fenceTimes, "stored.IsGlobal()", "stored == nil"}},
		},
		{
			"fence ignores the Date headers", "TestFenceOfASlowClockCoversTheDateHeaders",
			[]replacement{{fenceTimes, "lead = f.now.Accepted.DateLead", "lead = 0"}},
		},
		{
			"fence ignores later Date headers", "TestFenceOfASlowClockCoversTheDateHeaders",
			[]replacement{{fenceTimes, "case isLater || ", "case "}},
		},
		{"ended fence keeps its date", "TestCorrectionOfASlowClockMovesAnEndedFence", []replacement{
			{fenceTimes, "fence.Clock.ClockID != clockID", "fence.Clock.ClockID != clockID && fence.LastEpoch >= f.getEpoch()"},
		}},
		{"lock overrides a stored fence", "TestLockDoesNotOverrideAStoredFence", []replacement{
			{fences, "range start.Fences {", "range start.Fences {\nentry.Exemption = f.findExemption()"},
		}},
		{"any later commit confirms the lock", "TestLockIsNotConfirmedOutsideItsEpoch", []replacement{
			ignoreEpochStart, {locks, "l.Epoch == epoch && f.isDurable(l.commit)", "f.isDurable(l.commit)"},
		}},
		{"lock does not bind a complete history", "TestLockBindsAProcessWithACompleteHistory", []replacement{
			{
				fences, "f.markLocked(slot, set, exclusions)",
				`if f.config.Start.HistoryLoss != "" { f.markLocked(slot, set, exclusions) }`,
			},
		}},
		{"lock permits a later slot after a fenced one", "TestLockPermitsNoLaterSlotAfterAFencedOne", []replacement{
			{locks, "f.findFirstUnfencedSlot(slot)", "duty.Slot(0)"},
		}},
		{
			"lock permits an earlier slot", "TestLockBindsAProcessWithACompleteHistory",
			[]replacement{{locks, "namedSlot <= slot", "namedSlot < slot+2"}},
		},
		{"fence ends at the due time", "TestFenceCoversAnEarlierOffset", []replacement{
			{
				fences, "!f.spec.SlotStart(slot).Before(f.getFenceEnd(fence, dutyType))",
				"!f.getIdealTime(dutyType, slot).Before(fence.DueBefore)",
			},
		}},
		{"lock accepts any set of its root", "TestCorruptLockedSetIsNotReplacedByAnotherAssignmentOfItsRoot", []replacement{
			{locks, "l.Set == set.Digest {", "l.Root == set.Root {"},
		}},
		{"unconfirmed lock overrides the fence", "TestUnconfirmedLockDoesNotOverrideTheFence", []replacement{
			{locks, "loaded.IsConfirmed && loaded.Epoch", "loaded.Epoch"},
		}},
		{"unconfirmed lock does not bind", "TestUnconfirmedLockBinds", []replacement{
			{locks, "l.commit = f.commits.getNextCommit()", "continue"},
		}},
		{"lock overrides the fence of earlier duties", dueTest, []replacement{
			{
				fences, "	slot := f.spec.SlotAt(fence.DueBefore)",
				"if f.isExempt(fence) { return time.Time{} }\nslot := f.spec.SlotAt(fence.DueBefore)",
			},
		}},
		{
			"fence's instant has no margin", "TestFenceCoversASlotThatWasOpenedEarly",
			[]replacement{{fenceTimes, "margin + time.Nanosecond", "0*margin + time.Nanosecond"}},
		},
		{
			"fence ends at the estimate", dueTest,
			[]replacement{{fenceTimes, "margin + time.Nanosecond", "0*margin - f.config.MaxDrift"}},
		},
		{"downtime never bars the epoch", "TestStandbyAcrossAnEpochStartIsNotRepeated", []replacement{
			{fences, " && fence.FirstSlot >= f.spec.FirstSlot(fence.LastEpoch)", ""},
			{standby, "len(moved.Indices) > 0", "false"},
		}},
		{
			"interrupted takeover counts as a run", takeoverTest,
			[]replacement{{standby, "f.getTakeoverRemainder(fence, refreshedAt) > 0", "false"}},
		},
		{"lock does not wait for the takeover", takeoverTest, []replacement{{locks, "f.getTakeoverDelay() <= 0", "true"}}},
		{"fence keeps the timestamp of a slow clock", "TestFenceIsTimestampedAgainByACorrectedClock", []replacement{
			{fenceTimes, "fence.Clock.ClockID != clockID", "false"},
		}},
		{"removal is stored in the background", "TestRemovalIsRecordedBeforeTheReloadReturns", []replacement{
			{"internal/actor/reload.go", "removed = change.removed;", "removed = nil;"},
		}},
		{"list is stored before its fence", "TestAdditionIsStoredWithItsFence", []replacement{
			{fences, "!f.isDurable(fence.commit) {", "!f.isDurable(fence.commit) && fence.IsGlobal() {"},
		}},
		{"publishing precedes the marker", "TestMarkerIsWrittenBeforeAFiringIsPublished", []replacement{
			{"internal/store/commit.go", "if !s.state.NeedsFence {", "if !s.state.NeedsFence && len(commit.Records) == 0 {"},
		}},
		{"marker of an earlier boot counts", "TestMarkerOfAnEarlierBootDoesNotCount", []replacement{
			{
				"internal/store/marker.go", "slices.Equal(d.ReadSlice(sha256.Size), f.bootDigest[:])",
				"!slices.Equal(d.ReadSlice(sha256.Size), nil)",
			},
		}},
		{
			"moved attestation of a standby is not fenced", standbyTest,
			[]replacement{{standby, "len(moved.Indices) > 0", "false"}},
		},
		{
			"fence of a moved attestation is not stored", standbyTest,
			[]replacement{{standby, `f.addFence(moved, "")`, `f.addFence(moved, ""); f.fences[len(f.fences)-1].commit = 0`}},
		},
		{
			"lock does not wait for a removal", "TestLockWaitsUntilARemovalIsStored",
			[]replacement{{locks, " && f.list.isCurrent()", ""}},
		},
	}
}

// listEventMutants returns the mutants whose second attestation has the same ID or another index, so that only the list
// of events shows it. The key is that list.
func listEventMutants() map[string]restartMutant {
	return map[string]restartMutant{
		`["3 fired [1 2]" "3 fired [1 2]"]`: {"record of a fast clock fires again after a power loss",
			"TestFiringOfAFastClockIsNotRepeatedAfterAPowerLoss", []replacement{
				{"internal/core/firing/recovery.go", "r.Header.Slot > f.history.firstSlot", "false"},
			}},
		`["0 fired [11]" "3 fired [1]"]`: {
			"attestation under an unsaved lookup is not fenced", "TestKeyAttestsOnceIfItsLookupWasNotSaved",
			[]replacement{{"internal/core/firing/storage.go", "return append(fences, fence)", "return fences"}},
		},
		`["0 fired [2]" "0 fired [3]" "0 missed unknown_validator voided [1]"]`: {
			"reassignment ignores a record that was saved ahead",
			"TestKeyAttestsOnceIfItIsReassignedWithinTheCommitLead",
			[]replacement{
				{"internal/core/firing/firing.go", "count := len(f.pending); count > 0", "count := len(f.pending); false"},
			},
		},
	}
}

func TestEveryRestartMutantMatchesItsSource(t *testing.T) {
	for _, defect := range slices.AppendSeq(listRestartMutants(), maps.Values(listEventMutants())) {
		if _, err := applyReplacements(defect.replacements); err != nil {
			t.Errorf("mutant %q: %v", defect.name, err)
		}
	}
}

func TestSimulationCatchesRestartMutants(t *testing.T) {
	skipWithoutMutantsFlag(t)
	runMutant := func(defect restartMutant, expectedOutput string) {
		t.Run(defect.name, func(t *testing.T) {
			t.Parallel()
			requireTestOutput(t, defect.replacements, "./internal/actor", defect.test, expectedOutput)
		})
	}
	for _, defect := range listRestartMutants() {
		runMutant(defect, "has 2 attestations")
	}
	for events, defect := range listEventMutants() {
		runMutant(defect, "the attester events are "+events+", expected")
	}
}
