//go:build linux

package main

import (
	"errors"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

const firstFiringCount = 8

// measureFirstFirings kills a daemon just before a slot's attestations are due, and starts it when they are. It
// measures the time from the exec until their record is submitted, and until a subscriber holds them.
func measureFirstFirings(w *worker) {
	d := w.startDaemon(noLatency)
	for range max(firstFiringCount/w.Divisor, 1) {
		slot := w.getCurrentSlot() + 2
		dueTime := w.getDueTime(duty.Attester, slot)
		time.Sleep(time.Until(dueTime.Add(-100 * time.Millisecond)))
		d.killProcess()
		time.Sleep(time.Until(dueTime))
		start := time.Now()
		d.startUntilListening()
		err := errors.New("the attestations did not fire after a restart")
		for event, receivedAt := range d.openEvents(duty.SubscribeOptions{FromSlot: &slot, ToSlot: &slot},
			w.getStreamBufferSize(), 0) {
			if event.Type == duty.Attester && event.Status == duty.Fired {
				w.addDuration("submitted", event.FiredAt.Sub(start))
				w.addDuration("received", receivedAt.Sub(start))
				err = nil
			}
		}
		fatal.ExitOnError(err)
		w.measureStartFloor(d.listPath)
	}
	d.terminateProcess()
}
