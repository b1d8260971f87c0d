package httpapi

import (
	"bufio"
	"bytes"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog"
	"bifrost.internal/dutyd/internal/eventlog/eventlogtest"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/rowreference"
	"bifrost.internal/dutyd/test/require"
)

// announceRows publishes the upcoming notice of the attesters of slot 101.
func (f *fixture) announceRows(rows *record.Rows) {
	notices := []eventlog.Notice{{Kind: duty.UpcomingNotice, Slot: 101, Type: duty.Attester}}
	f.node.Log.SetNotices(&f.node.Spec, notices, func(duty.Type, duty.Slot, string) duty.SetResult {
		return duty.SetResult{Status: duty.Assigned, Definitions: duty.WrapDefinitions(rows.Definitions)}
	})
}

func readLineWith(t *testing.T, lines *bufio.Scanner, part string) string {
	for lines.Scan() {
		if strings.Contains(lines.Text(), part) {
			return lines.Text()
		}
	}
	t.Fatalf("the stream has ended without %s: %v", part, lines.Err())
	return ""
}

func TestOnlyAClientThatAsksReceivesRowReferences(t *testing.T) {
	for _, isRequested := range []bool{false, true} {
		f, rows := newFixture(t).startServer(), eventlogtest.NewRows(101, 3, 1)
		f.announceRows(rows)
		lines := bufio.NewScanner(f.openConnection(fmt.Sprintf("GET /v1/events?notices=upcoming HTTP/1.0\r\n%s: %t\r\n\r\n",
			rowreference.RequestHeader, isRequested)))
		readLineWith(t, lines, `"notice":"upcoming"`)
		f.node.PublishSlot(101)
		f.node.PublishDuty(duty.Attester, rows)
		line := readLineWith(t, lines, `"status":"fired"`)
		if strings.Contains(line, `"rows_of_notice":1,`) != isRequested || strings.Contains(line, "pubkey") == isRequested {
			t.Errorf("fired event is %s, expected a reference instead of definitions: %t", line, isRequested)
		}
	}
}

func TestClientReceivesTheFiredRowsWhateverWasAnnounced(t *testing.T) {
	announced := eventlogtest.NewRows(101, 500, 1)
	changed := eventlogtest.NewRows(101, 500, 1)
	changed.Definitions[499].CommitteeIndex++
	for name, fired := range map[string]*record.Rows{
		"same": eventlogtest.NewRows(101, 500, 1), "subset": eventlogtest.NewRows(101, 7, 1),
		"superset": eventlogtest.NewRows(101, 501, 1), "changed": changed,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t).startServer()
			f.announceRows(announced)
			options := duty.SubscribeOptions{Notices: []duty.EventKind{duty.UpcomingNotice}}
			connection, err := f.newClient().Connect(t.Context(), options)
			require.NoError(t, err)
			defer connection.Close()
			expectRows := func(kind duty.EventKind, expected *record.Rows) {
				var event duty.Event
				for event.Kind != kind {
					event, err = connection.ReadEvent()
					require.NoError(t, err)
				}
				if !reflect.DeepEqual(event.Validators, expected.Validators) ||
					!reflect.DeepEqual(event.Definitions, expected.Definitions) {
					t.Fatalf("%s event has other rows than were published", kind)
				}
			}
			expectRows(duty.UpcomingNotice, announced)
			f.node.PublishSlot(101)
			f.node.PublishDuty(duty.Attester, fired)
			expectRows(duty.DutyEvent, fired)
		})
	}
}

func TestClientRestoresTheHeadersThatAGatewayOmits(t *testing.T) {
	const rowCount = 300 // Each type's events span several chunks.
	f := newFixture(t)
	f.node.Log = newGatewayLog(t, rowCount)
	f.startServer()
	cursor, err := f.node.Log.Subscribe(duty.SubscribeOptions{})
	require.NoError(t, err)
	defer cursor.Close()
	connection, err := f.newClient().Connect(t.Context(), duty.SubscribeOptions{})
	require.NoError(t, err)
	defer connection.Close()
	for range 2*rowCount + 1 {
		expected, err := cursor.Next(t.Context())
		require.NoError(t, err)
		actual, err := connection.ReadEvent()
		require.NoError(t, err)
		if actual.Kind != expected.Kind || !bytes.Equal(actual.AppendJSON(nil), expected.AppendJSON(nil)) {
			t.Fatalf("event is %s, expected %s", actual.AppendJSON(nil), expected.AppendJSON(nil))
		}
	}
	for _, isRequested := range []bool{false, true} {
		lines := bufio.NewScanner(f.openConnection(fmt.Sprintf("GET /v1/events HTTP/1.0\r\n%s: %t\r\n\r\n",
			rowreference.RequestHeader, isRequested)))
		line := readLineWith(t, lines, `"validators":["1000001"]`)
		if strings.HasPrefix(line, `data: {"id":`) != isRequested {
			t.Errorf("second firing is %s, expected it without a header: %t", line, isRequested)
		}
	}
}
