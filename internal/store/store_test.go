package store

import (
	"errors"
	"os"
	"reflect"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store/vfs"
)

func TestRecordsSurviveRestartAndWipeIsDetected(t *testing.T) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	options := Options{DataDir: t.TempDir(), RuntimeDir: t.TempDir()}
	requireNoError(Init(options))
	s, err := Open(t.Context(), options)
	requireNoError(err)
	if _, err := Open(t.Context(), options); !errors.Is(err, vfs.ErrLocked) {
		t.Fatalf("second Open = %v, expected ErrLocked", err)
	}
	event := duty.Event{ID: duty.EventID{Slot: 5, Incarnation: 1, Sequence: 1}, Kind: duty.DutyEvent, Slot: 5, Status: duty.Unconfirmed}
	rows := &record.Rows{Validators: []duty.ValidatorIndex{7}, Clusters: []record.ClusterKey{1}, Definitions: []duty.Definition{{ValidatorIndex: 7, Slot: 5}}}
	requireNoError(s.Commit(record.Commit{Records: []record.Record{{Header: event, Rows: rows}}}))
	event.Status, event.FiredAt = duty.Fired, time.Unix(100, 5).UTC()
	requireNoError(s.AppendOutcomes([]record.Record{{Header: event}}))
	var events []duty.Event
	for stored, err := range ReadRecords(options.DataDir, Filter{}) {
		requireNoError(err)
		events = append(events, stored)
	}
	event.Validators, event.Definitions = rows.Validators, rows.Definitions
	if !reflect.DeepEqual(events, []duty.Event{event}) {
		t.Fatalf("ReadRecords = %+v, expected %+v", events, event)
	}
	requireNoError(s.Close())
	s, err = Open(t.Context(), options)
	requireNoError(err)
	if history, err := s.LoadHistory(record.HistoryRequest{}); err != nil || len(history.Records) != 1 || s.GetHistoryLoss() != "" {
		t.Fatalf("LoadHistory = %+v, %v with history loss %q", history, err, s.GetHistoryLoss())
	}
	requireNoError(errors.Join(s.Close(), os.RemoveAll(options.DataDir)))
	s, err = Open(t.Context(), options)
	requireNoError(err)
	defer s.Close()
	if s.GetHistoryLoss() == "" {
		t.Fatal("a wiped directory counts as complete")
	}
}
