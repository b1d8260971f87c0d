package quorum_test

import (
	"strings"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/chainview"
	"bifrost.internal/dutyd/internal/core/quorum"
	"bifrost.internal/dutyd/test/require"
)

const currentSlot duty.Slot = 100

// parseReport accepts a one-letter root and options. Without options the view has a lease on that final root, has held
// it since slot 90, and has a head in currentSlot.
func parseReport(t *testing.T, text string) chainview.UpstreamRoot {
	t.Helper()
	fields := strings.Fields(text)
	r := chainview.UpstreamRoot{
		LeaseState: chainview.Leased, Root: duty.Root{fields[0][0]}, IsFinal: true, WasValidated: true,
		HeadSlot: currentSlot, AdoptedSlot: 90,
	}
	for _, option := range fields[1:] {
		switch option {
		case "unreachable":
			r.LeaseState = chainview.Unreachable
		case "pending":
			r.LeaseState = chainview.Pending
		case "expired":
			r.LeaseState = chainview.Expired
		case "out-of-sync":
			r.HeadSlot = currentSlot - quorum.OutOfSyncSlots
		case "optimistic":
			r.Optimism = chainview.Optimistic
		case "inconsistent":
			r.IsInconsistent = true
		case "replaying":
			r.MayBeReplayed = true
		case "provisional":
			r.IsFinal = false
		case "reorged":
			r.IsReorged = true
		case "of-head":
			r.IsOfHead = true
		case "without-root":
			r = chainview.UpstreamRoot{LeaseState: chainview.Pending}
		case "candidate":
			r.Candidate.Root = duty.Root{'z'}
		default:
			t.Fatalf("report %q has the unknown option %q", text, option)
		}
	}
	return r
}

// runElections starts from the verified final root a. In rounds, semicolons separate the elections, and commas the
// reports of one election.
func runElections(t *testing.T, rounds string) quorum.Choice {
	t.Helper()
	choice := quorum.Choice{State: quorum.Verified, Root: duty.Root{'a'}, IsFinal: true}
	for round := range strings.SplitSeq(rounds, ";") {
		election := quorum.Election{Previous: choice, Now: 1, Slot: currentSlot}
		for report := range strings.SplitSeq(round, ",") {
			election.Reports = append(election.Reports, parseReport(t, report))
		}
		choice = election.ChooseRoot()
		require.NoError(t, election.CheckInvariants(&choice))
	}
	return choice
}

type electionCase struct {
	rounds        string
	expectedRoot  byte
	expectedState quorum.State
}

func checkElections(t *testing.T, cases map[string]electionCase) {
	t.Helper()
	for name, test := range cases {
		choice := runElections(t, test.rounds)
		if choice.Root != (duty.Root{test.expectedRoot}) || choice.State != test.expectedState {
			t.Errorf("%s: the choice is root %c in state %d, expected root %c in state %d",
				name, choice.Root[0], choice.State, test.expectedRoot, test.expectedState)
		}
	}
}

func TestRootChangesOnlyToOneThatALeasedViewHolds(t *testing.T) {
	checkElections(t, map[string]electionCase{
		"sole upstream":                    {"b", 'b', quorum.Verified},
		"majority against the first":       {"a, b, b", 'b', quorum.Verified},
		"minority":                         {"b, a, a", 'a', quorum.Verified},
		"tie for the first upstream's new": {"b, a", 'b', quorum.Verified},
		"tie for the first upstream's old": {"a, b", 'a', quorum.Verified},
		"one beside unreachable views":     {"a unreachable, a unreachable, b", 'b', quorum.Verified},
		"one beside out-of-sync views":     {"a out-of-sync, b", 'b', quorum.Verified},
		"outage":                           {"a unreachable, a unreachable", 'a', quorum.Unverified},
		"expired leases":                   {"a expired, a expired", 'a', quorum.Unverified},
		"ended lease":                      {"a pending", 'a', quorum.Pending},
		"other root without a lease":       {"b pending", 'a', quorum.EvidenceConflict},
		"restart behind the boundary":      {"b provisional", 'a', quorum.ViewConflict},
		"reorg to before the boundary":     {"b provisional reorged", 'b', quorum.Verified},
	})
}

func TestEvidenceConflictEndsOnlyByAnAnswer(t *testing.T) {
	checkElections(t, map[string]electionCase{
		"unconfirmed contradiction":      {"a pending candidate", 'a', quorum.EvidenceConflict},
		"failure after that":             {"a pending candidate; a unreachable candidate", 'a', quorum.EvidenceConflict},
		"refutation after that":          {"a pending candidate; a pending", 'a', quorum.Pending},
		"confirmation after that":        {"a pending candidate; a", 'a', quorum.Verified},
		"failure after a change of root": {"b pending; b unreachable", 'a', quorum.EvidenceConflict},
		"return without a lease":         {"b pending; a pending", 'a', quorum.EvidenceConflict},
		"return with a lease":            {"b pending; a", 'a', quorum.Verified},
		"lease on the other root":        {"b pending; b", 'b', quorum.Verified},
	})
}

func TestDegradedViewsElectNoRootAgainstAHealthyView(t *testing.T) {
	checkElections(t, map[string]electionCase{
		"optimistic first":                {"b optimistic, a", 'a', quorum.Verified},
		"optimistic majority":             {"b optimistic, b optimistic, a", 'a', quorum.Verified},
		"optimistic beside an outage":     {"b optimistic, a unreachable", 'a', quorum.EvidenceConflict},
		"inconsistent first":              {"b inconsistent, a", 'a', quorum.EvidenceConflict},
		"inconsistent part of a majority": {"a, b inconsistent, b", 'a', quorum.EvidenceConflict},
		"replaying first":                 {"b replaying, a", 'a', quorum.EvidenceConflict},
		"inconsistent second":             {"a, b inconsistent", 'a', quorum.Verified},
		"inconsistent sole upstream":      {"b inconsistent", 'b', quorum.Verified},
	})
}

func TestOnlyReportedRootsCountInASplit(t *testing.T) {
	checkElections(t, map[string]electionCase{
		"first without a root":        {"a without-root, a, b", 'a', quorum.EvidenceConflict},
		"inconsistent steady dissent": {"a unreachable, a, b inconsistent of-head", 'a', quorum.EvidenceConflict},
		"dissent beside old heads":    {"a, b, b out-of-sync provisional", 'a', quorum.EvidenceConflict},
		"dissent before any answer":   {"a pending, b", 'a', quorum.EvidenceConflict},
		"answer of the first":         {"a pending, b; a, b", 'a', quorum.Verified},
	})
}

func TestDescendantFollowsThePreviousBoundary(t *testing.T) {
	for name, test := range map[string]struct {
		earlierRoot            byte
		earlierState, expected quorum.State
	}{
		"verified ancestor":    {'p', quorum.Verified, quorum.Pending},
		"conflicting ancestor": {'p', quorum.EvidenceConflict, quorum.EvidenceConflict},
		"replaced ancestor":    {'q', quorum.Verified, quorum.OrphanedAncestor},
	} {
		election := quorum.Election{
			Reports:        []chainview.UpstreamRoot{parseReport(t, "a pending")},
			EarlierReports: []chainview.UpstreamRoot{parseReport(t, string(test.earlierRoot))},
			Earlier:        quorum.Choice{State: test.earlierState, Root: duty.Root{test.earlierRoot}},
			Previous:       quorum.Choice{State: quorum.Verified, Root: duty.Root{'a'}, Ancestor: duty.Root{'p'}},
			Slot:           currentSlot,
		}
		if actual := election.ChooseRoot().State; actual != test.expected {
			t.Errorf("%s: the state is %d, expected %d", name, actual, test.expected)
		}
	}
}
