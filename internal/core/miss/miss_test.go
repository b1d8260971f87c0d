package miss

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/dutyset"
	"bifrost.internal/dutyd/internal/record"
)

// newRows puts each validator into the cluster with its index.
func newRows(validators ...duty.ValidatorIndex) *record.Rows {
	rows := &record.Rows{Validators: validators}
	for _, validator := range validators {
		rows.Clusters = append(rows.Clusters, record.ClusterKey(validator))
	}
	return rows
}

func newRecord(
	dutyType duty.Type, slot duty.Slot, status duty.Status, rows *record.Rows, clusters ...record.ClusterKey,
) record.Record {
	return record.Record{
		Header: duty.Event{Type: dutyType, Slot: slot, Status: status}, Rows: rows, UnresolvedClusters: clusters,
	}
}

func describeMisses(misses []record.Record) (descriptions []string) {
	for _, r := range misses {
		if r.Rows == nil {
			descriptions = append(descriptions, fmt.Sprintf("%s unknown %v", r.Header.Reason, r.UnresolvedClusters))
		} else {
			descriptions = append(descriptions, fmt.Sprint(r.Header.Reason, " ", r.Rows.Validators))
		}
	}
	return descriptions
}

func TestDerive(t *testing.T) {
	const slot, attester, aggregator, fired = 5, duty.Attester, duty.Aggregator, duty.Fired
	assigned := []Duties{{Reason: duty.ReasonDowntime, Rows: newRows(1, 2, 3)}}
	unknown := []Duties{{Reason: duty.ReasonNoRecord}}
	partlyUnknown := []Duties{{Reason: duty.ReasonNoRecord, UnresolvedClusters: []record.ClusterKey{9}}}
	for name, test := range map[string]struct {
		dutyType duty.Type
		assigned []Duties
		record   record.Record
		expected []string
	}{
		"nothing is assigned": {attester, nil, record.Record{}, nil},
		"nothing has fired":   {attester, assigned, record.Record{}, []string{"downtime [1 2 3]"}},
		"some have fired": {
			attester, assigned, newRecord(attester, slot, fired, newRows(2)), []string{"downtime [1 3]"},
		},
		"all have fired": {attester, assigned, newRecord(attester, slot, fired, newRows(1, 2, 3)), nil},
		"another type has": {
			attester, assigned, newRecord(aggregator, slot, fired, newRows(2)), []string{"downtime [1 2 3]"},
		},
		"a live miss stays": {
			attester, assigned, newRecord(attester, slot, duty.Missed, newRows(1)), []string{"downtime [2 3]"},
		},
		"a live unknown stays": {attester, assigned, newRecord(attester, slot, duty.Missed, nil), nil},
		"one cluster's unknown": {
			attester, assigned, newRecord(attester, slot, duty.Missed, nil, 2), []string{"downtime [1 3]"},
		},
		"attested in another slot": {
			attester, assigned, newRecord(attester, 2, fired, newRows(2)), []string{"downtime [1 3]", "already_fired [2]"},
		},
		"missed in another slot": {
			attester, assigned, newRecord(attester, 2, duty.Missed, newRows(2)), []string{"downtime [1 2 3]"},
		},
		"aggregated in another slot": {
			aggregator, assigned, newRecord(aggregator, 2, fired, newRows(2)), []string{"downtime [1 2 3]"},
		},
		"unknown": {
			attester, unknown, newRecord(attester, 2, fired, newRows(2)), []string{"no_record unknown []"},
		},
		"unknown after a firing": {attester, unknown, newRecord(attester, slot, fired, newRows(2)), nil},
		"cluster after a firing": {
			attester, partlyUnknown, newRecord(attester, slot, fired, newRows(2)), []string{"no_record unknown [9]"},
		},
		"cluster after a proposal": {duty.Proposer, partlyUnknown, newRecord(duty.Proposer, slot, fired, newRows(2)), nil},
		"one event per reason": {
			attester, []Duties{
				{Reason: duty.ReasonReorg, Rows: newRows(4)}, assigned[0], {Reason: duty.ReasonReorg, Rows: newRows(0, 7)},
			},
			record.Record{}, []string{"downtime [1 2 3]", "reorg [0 4 7]"},
		},
	} {
		misses := Derive(duty.Event{Type: test.dutyType, Slot: slot}, test.assigned, []record.Record{test.record})
		if actual := describeMisses(misses); !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the misses are %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestIDsFollowFiringsInTheOrderOfTypeAndReason(t *testing.T) {
	previous := duty.EventID{Slot: 5, Incarnation: 1<<63 - 1, Sequence: 1 << 31}
	for dutyType := range duty.TypeCount {
		for _, reason := range reasonOrder {
			for variant, isUnknown := range []bool{false, false, true} {
				header := duty.Event{
					Slot: 5, Type: dutyType, Reason: reason, Voided: variant == 0, DependentRoot: duty.Root{byte(variant)},
				}
				id := NewID(&header, isUnknown)
				header.DependentRoot[31]++
				if id.Compare(previous) <= 0 || !IsDerivedID(id) || NewID(&header, isUnknown) == id {
					t.Fatalf("%s %s has ID %s, expected one after %s that depends on the root", dutyType, reason, id, previous)
				}
				previous = id
			}
		}
	}
	// Stores and subscribers keep IDs, so the function never changes.
	const expected = "5-f0102191aa939c79-1"
	id := NewID(&duty.Event{Slot: 5, Type: duty.Attester, Reason: duty.ReasonDowntime, DependentRoot: duty.Root{1}}, false)
	if id.String() != expected {
		t.Errorf("the ID is %s, expected %s", id, expected)
	}
}

func newSpec() *duty.ChainSpec {
	return &duty.ChainSpec{
		GenesisTime: time.Unix(1000, 0), SlotDuration: time.Second, SlotsPerEpoch: 4, EpochsPerSyncCommitteePeriod: 2,
		GloasForkEpoch: duty.FarFutureEpoch,
	}
}

func TestGapSlotDerivesAttestations(t *testing.T) {
	const attester = duty.Attester
	earlier := []record.Record{newRecord(attester, 4, duty.Fired, newRows(2))}
	for name, test := range map[string]struct {
		slot     duty.Slot
		change   func(*GapSlot, *Assignment)
		expected []string
	}{
		"known":           {6, func(*GapSlot, *Assignment) {}, []string{"downtime [4]"}},
		"no assignment":   {6, func(g *GapSlot, _ *Assignment) { clear(g.Assignments[:]) }, []string{"no_record unknown []"}},
		"in a lost range": {6, func(_ *GapSlot, a *Assignment) { a.HistorySlot = 7 }, []string{"no_record unknown []"}},
		"unresolved cluster": {
			6, func(_ *GapSlot, a *Assignment) { a.UnresolvedClusters = []record.ClusterKey{9} },
			[]string{"no_record unknown [9]", "downtime [4]"},
		},
		"moved":                    {7, func(*GapSlot, *Assignment) {}, []string{"reorg [1 3 4]"}},
		"moved before the history": {7, func(g *GapSlot, _ *Assignment) { g.FirstCoveredSlot = 5 }, []string{"reorg [3 4]"}},
		"moved after a loss":       {7, func(_ *GapSlot, a *Assignment) { a.HistorySlot = 5 }, []string{"reorg unknown []"}},
		"moved into an unknown slot": {
			7, func(g *GapSlot, _ *Assignment) {
				g.Records = append(g.Records, newRecord(attester, 5, duty.Missed, nil))
			},
			[]string{"reorg [1 4]"},
		},
	} {
		assignment := &Assignment{
			Key: Key{FirstSlot: 4, EndSlot: 8}, Rows: []*record.Rows{newRows(1), newRows(2, 3), newRows(4), nil},
		}
		facts := GapSlot{Timing: Timing{Spec: newSpec()}, Slot: test.slot, Records: slices.Clone(earlier)}
		facts.Assignments[dutyset.AttesterEndpoint] = assignment
		test.change(&facts, assignment)
		misses, isComplete := facts.DeriveMisses()
		if actual := describeMisses(record.SelectType(misses, attester)); !slices.Equal(actual, test.expected) || isComplete {
			t.Errorf("%s: the misses are %q and isComplete is %t, expected %q and false",
				name, actual, isComplete, test.expected)
		}
	}
}

func TestCoverageHasAGapBeforeEachProcess(t *testing.T) {
	spec := newSpec()
	at := spec.SlotStart
	earlier := []record.TimeRange{{Start: at(2), End: at(4)}, {Start: at(7), End: at(7)}}
	for name, test := range map[string]struct {
		completeSince, unreportedSince time.Time
		expected                       []Gap
	}{
		"no commit":        {time.Time{}, time.Time{}, nil},
		"two restarts":     {at(9), at(12), []Gap{{4, 7}, {7, 9}}},
		"in the same slot": {at(7), at(12), []Gap{{4, 7}}},
		"on a slow clock":  {at(3), at(3), nil},
	} {
		coverage := NewCoverage(spec, JoinRanges(earlier, test.completeSince, test.unreportedSince))
		if !slices.Equal(coverage.Gaps, test.expected) {
			t.Errorf("%s: the gaps are %v, expected %v", name, coverage.Gaps, test.expected)
		}
	}
}

func TestKeyHasTheSlotsOfOneSet(t *testing.T) {
	for _, test := range []struct {
		endpoint           dutyset.Endpoint
		epoch              duty.Epoch
		firstSlot, endSlot duty.Slot
	}{
		{dutyset.ProposerEndpoint, 1, 6, 8}, {dutyset.AttesterEndpoint, 1, 4, 8}, {dutyset.AttesterEndpoint, 2, 8, 10},
		{dutyset.SyncEndpoint, 1, 6, 7}, {dutyset.SyncEndpoint, 2, 7, 10}, {dutyset.PTCEndpoint, 2, 0, 0},
	} {
		key := newKey(newSpec(), Gap{6, 10}, test.endpoint, test.epoch)
		if key.FirstSlot != test.firstSlot || key.EndSlot != test.endSlot {
			t.Errorf("the key is %+v, expected %+v", key, test)
		}
	}
}

// A cursor at the standby's miss is then unknown to the primary, which delivers its saved firing.
func TestGapMissOfAStandbyHasAnotherIDThanThatAfterASavedFiring(t *testing.T) {
	getMissID := func(records ...record.Record) duty.EventID {
		misses, _ := (&GapSlot{Timing: Timing{Spec: newSpec()}, Slot: 5, Records: records}).DeriveMisses()
		return record.SelectType(misses, duty.Attester)[0].Header.ID
	}
	newProposal := func(slot duty.Slot, processGeneration uint64) record.Record {
		proposal := newRecord(duty.Proposer, slot, duty.Fired, newRows(1))
		proposal.Header.ID = duty.EventID{Slot: slot, Incarnation: processGeneration, Sequence: 1}
		return proposal
	}
	primaryID := getMissID(newProposal(5, 100))
	for _, standbyID := range []duty.EventID{getMissID(), getMissID(newProposal(5, 200))} {
		if standbyID == primaryID || standbyID.Incarnation != primaryID.Incarnation {
			t.Errorf("the IDs are %s and %s, expected only their sequences to differ", standbyID, primaryID)
		}
	}
	if id, expected := getMissID(newProposal(4, 100)), getMissID(); id != expected {
		t.Errorf("the ID after a firing of an earlier slot is %s, expected %s", id, expected)
	}
}
