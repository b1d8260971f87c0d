package checker

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
	"bifrost.internal/dutyd/internal/sim/plan"
)

func TestTwoListingsAreMergedOnlyForOneRecord(t *testing.T) {
	newRecord := func(status duty.Status, processGeneration uint64, sequence uint32, validators ...duty.ValidatorIndex) observation {
		return observation{
			Outcome:    history.Outcome{Status: status, Voided: status == duty.Missed, Validators: validators},
			subscriber: fromStore, id: duty.EventID{Incarnation: processGeneration, Sequence: sequence},
		}
	}
	type listing = []observation
	fired, expired, aborted := newRecord(duty.Fired, 1, 5, 1), newRecord(duty.Expired, 1, 5, 1), newRecord(duty.Missed, 1,
		6, 2)
	undecided, wider := newRecord(duty.Unconfirmed, 1, 5, 1), newRecord(duty.Unconfirmed, 1, 5, 1, 2)
	const interruptedCommit = "interrupted commit"
	for _, test := range []struct {
		name           string
		earlier, later listing
		fault          plan.FaultKind
		commitLead     time.Duration
		expectedCount  int
	}{
		{"same firing", listing{fired}, listing{fired}, plan.FaultKill, 0, 1},
		{"recovered outcome", listing{undecided}, listing{fired}, plan.FaultKill, 0, 1},
		{
			"firing of another process after a wipe", listing{undecided}, listing{newRecord(duty.Fired, 2, 5, 1)},
			plan.FaultWipe, time.Second, 2,
		},
		{interruptedCommit, listing{undecided}, listing{newRecord(duty.Fired, 2, 5, 1)}, plan.FaultRestore, 0, 1},
		{interruptedCommit, listing{undecided}, listing{newRecord(duty.Fired, 2, 5, 1)}, plan.FaultStandby, time.Second, 1},
		{interruptedCommit, listing{undecided}, listing{newRecord(duty.Fired, 2, 5, 1)}, plan.FaultWipe, 0, 2},
		{interruptedCommit, listing{undecided}, listing{newRecord(duty.Fired, 2, 5, 1)}, plan.FaultKill, time.Second, 2},
		{"renumbered record", listing{undecided}, listing{newRecord(duty.Fired, 1, 7, 1)}, plan.FaultKill, time.Second, 1},
		{
			"higher sequence without a commit lead", listing{undecided}, listing{newRecord(duty.Fired, 1, 7, 1)}, plan.FaultKill,
			0, 2,
		},
		{"lower sequence", listing{undecided}, listing{newRecord(duty.Fired, 1, 4, 1)}, plan.FaultKill, time.Second, 2},
		{"outcome lost to a corruption", listing{fired}, listing{undecided}, plan.FaultCorrupt, 0, 1},
		{"outcome lost to a reboot", listing{fired}, listing{undecided}, plan.FaultReboot, 0, 1},
		{"outcome lost without a data loss", listing{fired}, listing{undecided}, plan.FaultKill, 0, 2},
		{"narrowed outcome lost", listing{fired, aborted}, listing{wider}, plan.FaultCorrupt, 0, 2},
		{"narrowed outcome lost without a data loss", listing{fired, aborted}, listing{wider}, plan.FaultKill, 0, 3},
		{
			"another validator was aborted", listing{fired, newRecord(duty.Missed, 1, 6, 3)}, listing{wider}, plan.FaultCorrupt,
			0, 3,
		},
		{
			"undecided record with another ID", listing{fired, aborted}, listing{newRecord(duty.Unconfirmed, 2, 5, 1, 2)},
			plan.FaultCorrupt, 0, 3,
		},
		{"wider record beside its firing", listing{fired, aborted}, listing{fired, aborted, wider}, plan.FaultCorrupt, 0, 3},
		{
			"wider record before its expired firing", listing{expired, aborted}, listing{wider, expired, aborted},
			plan.FaultCorrupt, 0, 3,
		},
		{"same validators beside their firing", listing{fired}, listing{fired, undecided}, plan.FaultCorrupt, 0, 2},
	} {
		c := &checker{
			model: &model{scenario: &plan.Scenario{}},
			operators: []operatorHistory{
				{faults: []appliedFault{{Fault: &plan.Fault{Start: time.Second}, endedBy: 2 * time.Second}}},
			},
		}
		c.scenario.Daemon.CommitLead, c.operators[0].faults[0].Kind = test.commitLead, test.fault
		if test.name == interruptedCommit {
			c.scenario.Chain.SlotDuration, c.operators[0].faults[0].Start = time.Second, 0
		}
		var observations []*observation
		for index, records := range []listing{test.earlier, test.later} {
			for _, record := range records {
				record.at = time.Duration(index) * time.Minute
				observations = append(observations, &record)
			}
		}
		if retained := c.removeRepeatedReads(observations); len(retained) != test.expectedCount {
			t.Errorf("%s, with fault %s: %d observations remain, expected %d",
				test.name, test.fault, len(retained), test.expectedCount)
		}
	}
}
