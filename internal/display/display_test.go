package display

import (
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/duty"
)

func assertText(t *testing.T, actual, expected string) {
	t.Helper()
	if actual != expected {
		t.Errorf("text:\n%s\nexpected:\n%s", actual, expected)
	}
}

func TestFormatEventExplainsMissedProposal(t *testing.T) {
	start := time.Unix(0, 0)
	getTime := func(milliseconds time.Duration) time.Time { return start.Add(milliseconds * time.Millisecond) }
	assertText(t, FormatEvent(duty.Event{
		Kind: duty.DutyEvent, Slot: 9, Type: duty.Proposer, Status: duty.Missed, Reason: duty.ReasonDeadline, Voided: true,
		SlotStart: start,
		DueAt:     getTime(500), Deadline: getTime(11_500), SyncDuration: 11 * time.Second, ClockEarliest: getTime(11_000),
		ClockLatest:   getTime(12_000),
		DependentRoot: duty.Root{0xab}, Validators: []duty.ValidatorIndex{7},
	}), "1970-01-01T00:00:00.000Z  9  proposer           missed (deadline)  validators=7 due=+0.5000s deadline=+11.5000s sync=11s "+
		"clock=[+11.0000s,+12.0000s] root=0xab0000000000 voided\n")
}

func TestFormatStatusQuotesControlCharacters(t *testing.T) {
	assertText(t, FormatStatus(duty.NodeStatus{
		NotReadyReasons: []string{"a", "b"},
		Clock:           duty.ClockStatus{Estimate: time.Unix(0, 0), UncertaintySeconds: 0.5},
		Store: duty.StoreStatus{
			SizeBytes: 3 << 19, FreeBytes: 2 << 30, IsMarkerOnDisk: true, FencedUntil: time.Unix(60, 0),
			RebootSafeUntil: time.Unix(90, 0),
		},
		Subscribers: []duty.SubscriberStatus{{Name: "signer", Slot: 9}, {Name: "\x1b[2J", Slot: 4, LagSlots: 5}},
	}), `Ready        no: a; b
Slot         unknown until an upstream answers
Clock        1970-01-01T00:00:00.000Z ± 500ms, not in use
Validators   0: 0 active, 0 pending, 0 exited, 0 unknown
Subscribers  2
Store        1.5 MiB, 2.0 GiB free; runtime-dir is not on tmpfs; fenced, all firing resumes at 1970-01-01T00:01:00.000Z
Reboot       costs only the duties of the downtime if dutyd runs again by 1970-01-01T00:01:30.000Z

SUBSCRIBER  SLOT  LAG IN SLOTS
"\x1b[2J"   4     5
signer      9     0
`)
}

func TestFormatChangesTruncatesLongLists(t *testing.T) {
	text := FormatChanges(duty.ValidatorChanges{
		Added: make([]duty.Validator, 60), Removed: []duty.Validator{{Index: 5, Cluster: "c"}},
	})
	assertText(t, text,
		"60 added, 1 removed, 0 not confirmed by the chain yet\n"+strings.Repeat("added    0\n",
			50)+"added    and 10 more\nremoved  5            c\n")
}

func TestDisabledTypeNamesTheSettings(t *testing.T) {
	actual := FormatStatus(duty.NodeStatus{DisabledTypes: []duty.Type{duty.PayloadAttester}})
	if expected := "  payload_attester: offset and max-drift leave no window"; !strings.Contains(actual, expected) {
		t.Errorf("text:\n%s\nexpected it to contain %q", actual, expected)
	}
}

func TestReadyTypesAreSeparatedByCommas(t *testing.T) {
	actual := FormatStatus(duty.NodeStatus{ReadyTypes: []duty.Type{duty.Proposer, duty.Aggregator}})
	if expected := "only proposer, aggregator\n"; !strings.Contains(actual, expected) {
		t.Errorf("text:\n%s\nexpected it to contain %q", actual, expected)
	}
}

func TestFormatUpcomingMergesEqualSlots(t *testing.T) {
	var upcoming duty.Upcoming
	for slot := range duty.Slot(3) {
		upcoming.Slots = append(upcoming.Slots, duty.SlotDuties{
			Slot: slot, SlotStart: time.Unix(12*int64(slot), 0),
			Counts:     map[duty.Type]int{duty.Proposer: 0, duty.SyncMessage: 2, duty.PayloadAttester: 0},
			Unresolved: map[duty.Type]duty.Reason{duty.Attester: duty.ReasonReorg},
		})
	}
	upcoming.Slots[2].Counts[duty.Proposer], upcoming.Slots[2].Proposers = 1, []duty.ValidatorIndex{7}
	assertText(t, FormatUpcoming(upcoming),
		`SLOT  START                     PROPOSER     ATTESTER            SYNC_MESSAGE  PAYLOAD_ATTESTER
0-1   1970-01-01T00:00:00.000Z  -            unresolved (reorg)  2             -
2     1970-01-01T00:00:24.000Z  validator 7  unresolved (reorg)  2             -
`)
}
