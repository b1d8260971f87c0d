package mutation

import "testing"

// handoverMutant removes one rule of a handover. Its test, in internal/handover, then prints expectedOutput.
type handoverMutant struct {
	name, test, expectedOutput string
	replacement                replacement
}

func listHandoverMutants() []handoverMutant {
	const (
		firing     = "internal/core/firing/handover.go"
		release    = "scheduler/handover_release.go"
		wait       = "scheduler/handover_wait.go"
		conflict   = "scheduler/handover_conflict.go"
		accept     = "scheduler/handover_accept.go"
		reorgTest  = "TestNoAttestationRepeatsAcrossAReorg"
		repeatTest = "TestRepeatedAnswerCoversWhatAThirdNodeHasFired"
		repeat     = "has fired twice"
	)
	return []handoverMutant{
		{
			"reload precedes the lookup", "TestMoveOfASelectionByPublicKey", "have not fired",
			replacement{"scheduler/validators.go", "s.renameAccepted(&reload)", ""},
		},
		{
			"receipt omits the records",
			reorgTest,
			repeat,
			replacement{
				firing,
				"f.identities.markRecorded(f.spec, duty.Attester, rowsKey{slot, set, moved}, &exclusions)",
				"",
			},
		},
		{
			"receipt omits the fences",
			reorgTest,
			repeat,
			replacement{firing, "f.fencer.markFencedAndLocked(duty.Attester, slot, set, &exclusions)", ""},
		},
		{
			"receipt omits the lock",
			"TestRestoredOldNodePassesOnItsLock",
			repeat,
			replacement{firing, "f.fencer.markFencedAndLocked(duty.Attester, slot, set, &exclusions)", ""},
		},
		{
			"receipt permits any root",
			"TestNewNodeAttestsOnlyUnderTheReceiptsRoot",
			repeat,
			replacement{firing, "return permissionDenied", "return permissionGranted"},
		},
		{
			"ticket is valid twice",
			"TestReplayedReceiptAddsNothing",
			repeat,
			replacement{accept, "ticket.acceptance = &acceptance", ""},
		},
		{
			"repeated answer begins in the present slot",
			repeatTest,
			repeat,
			replacement{release, ".Latest)+1)", ".Latest))"},
		},
		{
			"repeated answer permits the next epoch",
			repeatTest,
			"of the next epoch",
			replacement{release, "receipt.Unfenced, receipt.DependentRoot = nil, duty.Root{}", ""},
		},
		{
			"answer precedes the commit",
			"TestReleaseIsNotAnsweredUntilItIsStored",
			"precedes the commit",
			replacement{release, "case <-release.stored:", "default:"},
		},
		{
			"old list can name the validators",
			"TestRefusedMoveChangesNothing",
			"expected one with \"still names",
			replacement{wait, "len(listed) > 0", "false"},
		},
		{
			"new node's lock blocks the moved validators",
			"TestMovesInALoopLoseNoDuty",
			"have not fired",
			replacement{firing, "return set != nil &&", "return false &&"},
		},
		{
			"old node's slots are misses",
			"TestMovesInALoopLoseNoDuty",
			"expected fired",
			replacement{"internal/core/firing/batch.go", "f.fencer.markHandedOver(slot, &exclusions)", ""},
		},
		{
			"unconfirmed list fires", "TestStoredListDoesNotFireAfterItsValidatorsCanHaveMoved", repeat,
			replacement{"internal/core/firing/fences.go", "f.markUnconfirmed(exclusions)", ""},
		},
		{
			"second start confirms the list", "TestStoredListDoesNotFireAfterItsValidatorsCanHaveMoved", "list_unavailable",
			replacement{
				"internal/core/firing/unconfirmed_list.go", "return time.Nanosecond", "return time.Duration(f.now.Counter)",
			},
		},
		{
			"stored list outlasts its removal", "TestStoredListDoesNotFireAfterItsValidatorsCanHaveMoved", "list_unavailable",
			replacement{"internal/actor/start.go", " && start.UnstoredRemovals == nil", ""},
		},
		{
			"release is not stored", "TestReleasedValidatorsReturnOnlyByAReloadOrAHandover", "expected 192",
			replacement{"internal/actor/released.go", "err := a.store.SaveReleased(names.fence)", "var err error"},
		},
		{
			"release answers a later move", "TestReleaseDoesNotAnswerALaterMoveOfItsCluster", "another selection",
			replacement{release, " && len(inUse) == 0", ""},
		},
		{
			"release does not expire", "TestReleaseExpiresAfterAnEpoch", "no release is pending",
			replacement{release, "+duty.Slot(spec.SlotsPerEpoch)", "+1000"},
		},
		{
			"new node is not checked", "TestNewNodeWithAFenceOfTheValidatorsIsRefused", "a fence of this node",
			replacement{"internal/handover/checks.go", "t.To.CheckAcceptance(ctx, draft)", "ctx.Err()"},
		},
		{
			"late receipt is not foreseen", "TestMoveWhoseReceiptWouldBeLateOrRefusedChangesNothing", "the transfer of",
			replacement{"internal/handover/checks.go", "duration > limit", "false"},
		},
		{
			"result omits the node's fences", "TestResultCountsAFenceThatArisesAfterTheCheck", "fenced validators",
			replacement{accept, "fences = s.actor.ListFences()", ""},
		},
		{
			"failed read ends the wait", "TestWaitOutlastsOutagesOfTheListAndOfTheNewNode", "cannot be read",
			replacement{wait, " || errors.Is(err, errUnreadable)", ""},
		},
		{
			"poll ignores a killed command", "TestPollReleasesTheValidatorsOfAKilledCommand", "no release is pending",
			replacement{"scheduler/poll.go", "s.finishRelease(validators)", ""},
		},
		{
			"poll precedes a waiting command", "TestPollOfTheNewNodeDoesNotPrecedeAWaitingCommand", repeat,
			replacement{conflict, "len(expected) == 0", "true"},
		},
		{
			"ticket outlasts a move onward", "TestCommandIsNotContinuedAfterAnotherMoveThatItsNodesHaveSeen", repeat,
			replacement{release, "h.revokeTickets(names)", ""},
		},
		{
			"release outlasts a refusal", "TestCommandIsNotContinuedAfterAnotherMoveThatItsNodesHaveSeen", repeat,
			replacement{conflict, "h.releases = slices.DeleteFunc(h.releases, isSuperseded)", ""},
		},
		{
			"store drops the fence's kind",
			"TestNewNodeReportsNoMissOfTheOldNodesSlotsAfterADowntime",
			"missed",
			replacement{"internal/store/frame/entries.go", ", fence.IsHandover,", ", false,"},
		},
	}
}

func TestEveryHandoverMutantMatchesItsSource(t *testing.T) {
	for _, defect := range listHandoverMutants() {
		if _, err := applyReplacements([]replacement{defect.replacement}); err != nil {
			t.Errorf("mutant %q: %v", defect.name, err)
		}
	}
}

func TestSimulationCatchesHandoverMutants(t *testing.T) {
	skipWithoutMutantsFlag(t)
	for _, defect := range listHandoverMutants() {
		t.Run(defect.name, func(t *testing.T) {
			t.Parallel()
			requireTestOutput(t, []replacement{defect.replacement}, "./internal/handover", defect.test,
				defect.expectedOutput)
		})
	}
}
