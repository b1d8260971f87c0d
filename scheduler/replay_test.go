package scheduler_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

func findLastFrame(t *testing.T, dataDir string) (logPath string, offset int64) {
	paths, err := filepath.Glob(filepath.Join(dataDir, "*.log"))
	require.NoError(t, err)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if index := bytes.LastIndex(content, []byte("DUTY")); index >= 0 {
			logPath, offset = path, int64(index)
		}
	}
	return logPath, offset
}

func TestReplayReportsACorruptRecordAndDeliversTheOthers(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		const corruptSlot = startSlot + 3
		f.startScheduler()
		f.sleepUntil(corruptSlot, slotDuration/2)
		logPath, attesterFrameOffset := findLastFrame(t, f.config.DataDir)
		f.sleepUntil(corruptSlot+3, 0)
		f.stopScheduler()
		logFile, err := os.OpenFile(logPath, os.O_WRONLY, 0)
		require.NoError(t, err)
		_, err = logFile.WriteAt([]byte{0}, attesterFrameOffset)
		require.NoError(t, err)
		require.NoError(t, logFile.Close())

		f.deliveries = f.deliveries[:1] // The subscriber resumes after its first event.
		f.startScheduler()
		f.sleepUntil(corruptSlot+6, 0)
		var errorSlots []duty.Slot
		for _, event := range f.listDeliveries() {
			if event.Kind == duty.SlotEvent && event.Reason == duty.ReasonStoreError {
				errorSlots = append(errorSlots, event.Slot)
			}
		}
		if !slices.Equal(errorSlots, []duty.Slot{corruptSlot}) {
			t.Errorf("slots with reason store_error: %v, expected only %d", errorSlots, corruptSlot)
		}
		if events := f.listDutyEvents(duty.Aggregator, corruptSlot); len(events) != 1 || events[0].Status != duty.Expired {
			t.Errorf("aggregator outcomes of slot %d: %v, expected one expired event", corruptSlot, listOutcomes(events))
		}
	})
}

func TestReplayFlagsTheSlotsOfADeletedDirectory(t *testing.T) {
	runWithFixture(t, 1, nil, func(t *testing.T, f *fixture) {
		f.startScheduler()
		f.sleepUntil(startSlot+3, 0)
		require.NoError(t, os.RemoveAll(f.config.DataDir))
		f.sleepUntil(startSlot+80, 0)
		for slot, expected := range map[duty.Slot]duty.Reason{
			startSlot + 1: duty.ReasonNoRecord, startSlot + 5: duty.ReasonDeadline,
		} {
			subscription, err := f.scheduler.Subscribe(duty.SubscribeOptions{FromSlot: &slot})
			require.NoError(t, err)
			event, err := subscription.Next(t.Context())
			if subscription.Close(); err != nil || event.Reason != expected {
				t.Errorf("slot %d has reason %q and error %v, expected reason %q", slot, event.Reason, err, expected)
			}
		}
	})
}
