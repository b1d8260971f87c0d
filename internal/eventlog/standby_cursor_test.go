package eventlog_test

import (
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/eventlog/eventlogtest"
	"bifrost.internal/dutyd/test/require"
)

// Process 1 saves a firing and is killed. The subscriber then reads an event of that slot from process 2, a standby.
func TestCursorOfAStandbyReceivesTheSavedFiring(t *testing.T) {
	archive := &eventlogtest.Archive{}
	primary := eventlogtest.NewNode(1, archive)
	defer primary.Log.Close()
	primary.PublishSlot(5)
	savedID := primary.PublishDuty(duty.Attester, eventlogtest.NewRows(5, 1, 1))
	restarted := eventlogtest.NewNode(3, archive)
	defer restarted.Log.Close()
	restarted.PublishSlot(6)
	standbyID := duty.EventID{Slot: 5, Incarnation: 2, Sequence: 1}
	event, _, err := openCursor(t, restarted, duty.SubscribeOptions{Cursor: standbyID}).Poll()
	if require.NoError(t, err); event.ID != savedID {
		t.Errorf("the next event is %s, expected the saved firing %s", event.ID, savedID)
	}
}
