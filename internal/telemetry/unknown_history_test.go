package telemetry

import (
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
)

func TestRepublishedFiringIsNeitherLoggedNorCounted(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		header := duty.Event{Kind: duty.DutyEvent, Type: duty.Proposer, Status: duty.Fired}
		for _, isRepublished := range []bool{false, true} {
			f.ObserveEvent(record.Record{
				Header: header, Rows: &record.Rows{Validators: []duty.ValidatorIndex{7}}, IsRepublished: isRepublished,
			})
		}
		f.assertLogs(`"proposal fired" slot=0`)
		f.assertSamples(`dutyd_duties_fired_total{type="proposer"} 1`)
	})
}

func TestRepublishedLateFiringCountsAsLate(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		header := duty.Event{Kind: duty.DutyEvent, Type: duty.Proposer, Status: duty.Fired, Late: true}
		f.ObserveEvent(record.Record{
			Header: header, Rows: &record.Rows{Validators: []duty.ValidatorIndex{7}}, IsRepublished: true,
		})
		f.assertSamples(`dutyd_duties_late_total{type="proposer"} 1`, `dutyd_duties_fired_total{type="proposer"} 0`)
	})
}

func TestFencedProposalFromBeforeTheStartIsUnconfirmed(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		for slot := range duty.Slot(3) {
			if slot > 0 {
				f.observeSlot(slot)
			}
			header := duty.Event{
				Kind: duty.DutyEvent, Type: duty.Proposer, Slot: slot, Status: duty.Missed, Reason: duty.ReasonHistoryUnknown,
			}
			f.ObserveEvent(record.Record{Header: header, Rows: &record.Rows{Validators: []duty.ValidatorIndex{7}}})
		}
		f.assertLogs(`"proposal unconfirmed" slot=0`, `"proposal unconfirmed" slot=1`, `"proposal missed" slot=2`)
		f.assertSamples(`dutyd_duties_missed_total{reason="history_unknown",type="proposer"} 1`,
			`dutyd_duties_unconfirmed_total{type="proposer"} 2`)
	})
}

func TestDowntimeRecordDoesNotReopenAFiredProposal(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		rows := &record.Rows{Validators: []duty.ValidatorIndex{7}}
		f.ObserveEvent(record.Record{
			Header: duty.Event{Kind: duty.DutyEvent, Type: duty.Proposer, Slot: 5, Status: duty.Fired}, Rows: rows,
		})
		f.ObserveEvent(record.Record{
			Header: duty.Event{
				Kind: duty.DutyEvent, Type: duty.Proposer, Slot: 2, Status: duty.Missed, Reason: duty.ReasonDowntime,
			}, Rows: rows,
		})
		f.ObserveEvent(
			record.Record{
				Header: duty.Event{
					Kind:   duty.DutyEvent,
					Type:   duty.Proposer,
					Slot:   5,
					Status: duty.Missed,
					Reason: duty.ReasonUnresolved,
				},
			},
		)
		f.ReportLostProposals(func(_ duty.Type, slot duty.Slot) duty.SetResult {
			t.Errorf("slot %d awaits its proposer, expected none", slot)
			return duty.SetResult{}
		})
	})
}

func TestUnknownProposerWithoutAQuorumIsNoMissedProposal(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		header := duty.Event{Kind: duty.DutyEvent, Type: duty.Proposer, Reason: duty.ReasonNoQuorum}
		for _, status := range []duty.Status{duty.Unconfirmed, duty.Missed} {
			header.Status = status
			f.ObserveEvent(record.Record{Header: header})
			header.Slot++
		}
		f.ObserveEvent(record.Record{Header: header, Rows: &record.Rows{Validators: []duty.ValidatorIndex{7}}})
		f.assertLogs(`"proposal missed" slot=2`)
		f.assertSamples(`dutyd_duties_missed_total{reason="no_quorum",type="proposer"} 1`,
			`dutyd_duties_unconfirmed_total{type="proposer"} 0`, `dutyd_proposer_unknown_slots_total 2`)
	})
}
