//go:build linux

package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

// broadcast names the events of all streams that are due at one instant.
type broadcast struct {
	kind string
	slot duty.Slot
}

// peakChecker compares every event of the peak load with the chain, and collects the lags.
type peakChecker struct {
	*worker
	lastSlot duty.Slot
	lags     map[broadcast][]float64
	// statusCounts counts the events by kind and status.
	statusCounts map[string]float64
	// attestations holds the fired ones.
	attestations map[attestationKey]bool
	lateQuorums  map[firingKey]time.Time
}

type attestationKey struct {
	validator duty.ValidatorIndex
	epoch     duty.Epoch
}

// checkPeakStreams adds each event's lag, and for each broadcast the lags by which the first, half, 90% and all of
// its streams had received it.
func (w *worker) checkPeakStreams(config *peakConfig, streams []recordedStream) {
	c := &peakChecker{worker: w, lastSlot: config.getLastSlot(), lags: map[broadcast][]float64{}}
	c.attestations = map[attestationKey]bool{}
	c.lateQuorums = readLateQuorums(config)
	c.statusCounts = map[string]float64{"slot_late": 0, "duty_expired": 0, "duty_missed": 0}
	for index := range streams {
		if err := c.checkStream(&streams[index]); err != nil {
			fatal.ExitOnError(fmt.Errorf("stream of %s: %w", streams[index].cluster, err))
		}
	}
	for name, count := range c.statusCounts {
		w.addValues("events/"+name, count)
	}
	for key, lags := range c.lags {
		w.addBroadcastLags(key.kind, lags)
	}
}

// addBroadcastLags sorts lags, which are those of one instant's events.
func (w *worker) addBroadcastLags(kind string, lags []float64) {
	slices.Sort(lags)
	w.addValues(kind+"_ms", lags...)
	if len(lags) > syncCommitteeSize {
		w.addValues(kind+"/event_count", float64(len(lags)))
		w.addValues(kind+"/first_ms", lags[0])
		w.addValues(kind+"/half_ms", getPercentile(lags, 50))
		w.addValues(kind+"/ninety_ms", getPercentile(lags, 90))
		w.addValues(kind+"/last_ms", getPercentile(lags, 100))
	}
}

// isAfterReorg reports whether a reorg has replaced the duties of slot's epoch. Its misses are then counted, not
// refused.
func (c *peakChecker) isAfterReorg(slot duty.Slot) bool {
	return len(c.chain.GetConfig().Reorgs) > 0 && slot >= peakReorgSlot &&
		c.chain.GetEpoch(slot) == c.chain.GetEpoch(peakReorgSlot)
}

func (c *peakChecker) checkStream(stream *recordedStream) error {
	checker := c.newClusterChecker(duty.SubscribeOptions{FromSlot: new(duty.Slot(peakFirstSlot)), ToSlot: &c.lastSlot},
		stream.members)
	checker.isReplay = true
	checker.allowsPartialExpiry = c.PeakServer == gatewayServer
	listExpected := checker.listExpected
	checker.listExpected = func(dutyType duty.Type, slot duty.Slot, root duty.Root) []duty.ValidatorIndex {
		if c.isAfterReorg(slot) {
			return nil
		}
		return listExpected(dutyType, slot, root)
	}
	var unchecked []duty.Event
	for data, receivedAt := range stream.listDataLines {
		event := decodeEvent(data)
		c.addEvent(event, receivedAt)
		err := error(nil)
		switch {
		case event.Kind == duty.SlotEvent:
			err = c.checkEvents(checker, unchecked)
			unchecked = append(unchecked[:0], *event)
		case c.isAfterReorg(event.Slot):
			err = c.checkAfterReorg(event, listExpected(event.Type, event.Slot, event.DependentRoot), receivedAt)
		default:
			unchecked = append(unchecked, *event)
		}
		if err := errors.Join(err, c.checkNoRepeat(event)); err != nil {
			return err
		}
	}
	if err := c.checkEvents(checker, unchecked); err != nil {
		return err
	}
	return checker.checkEnd()
}

// checkEvents checks the events of one slot.
func (c *peakChecker) checkEvents(checker *streamChecker, events []duty.Event) error {
	if c.PeakServer == gatewayServer {
		events = mergeEvents(events)
	}
	for index := range events {
		if err := checker.checkEvent(&events[index]); err != nil {
			return err
		}
	}
	return nil
}

func (c *peakChecker) checkNoRepeat(event *duty.Event) error {
	if event.Type != duty.Attester || event.Status != duty.Fired {
		return nil
	}
	for _, index := range event.Validators {
		key := attestationKey{index, event.Epoch}
		if c.attestations[key] {
			return fmt.Errorf("event %s repeats the attestation of validator %d in epoch %d", event.ID, index, event.Epoch)
		}
		c.attestations[key] = true
	}
	return nil
}

// checkAfterReorg requires a firing to have a canonical root, and only duties that this root assigns to the cluster.
func (c *peakChecker) checkAfterReorg(event *duty.Event, assigned []duty.ValidatorIndex, receivedAt time.Time) error {
	if event.Status != duty.Fired {
		return nil
	}
	for _, index := range event.Validators {
		if _, isAssigned := slices.BinarySearch(assigned, index); !isAssigned {
			return fmt.Errorf("event %s has validator %d, which has no such duty in the cluster", event.ID, index)
		}
	}
	firedAt := cmp.Or(event.FiredAt, event.DueAt) // A gateway sends no fired_at.
	if err := checkRoot(c.chain, event.Type, event.Slot, event.DependentRoot, firedAt, receivedAt); err != nil {
		return err
	}
	return checkDefinitions(c.chain, event.Type, event.Slot, event.DependentRoot, event.Validators, event.Definitions)
}

// addEvent judges the status at the subscriber, because a socket hides delay from the daemon. The lag of a duty that
// resolved after its due time counts from its firing, which at a gateway is the second replica's.
func (c *peakChecker) addEvent(event *duty.Event, receivedAt time.Time) {
	key, dueAt, status := broadcast{"slot", event.Slot}, c.getDueTime(duty.Proposer, event.Slot), event.Status
	if event.Kind == duty.DutyEvent {
		key.kind, dueAt = event.Type.String(), c.getDueTime(event.Type, event.Slot)
	}
	if event.Late && c.isAfterReorg(event.Slot) {
		dueAt = event.FiredAt
	}
	firedAt, isLate := c.lateQuorums[firingKey{event.Type, event.Slot, event.DependentRoot}]
	if isLate && event.Kind == duty.DutyEvent && c.isAfterReorg(event.Slot) {
		dueAt = firedAt
	}
	switch {
	case status == duty.OnTime && receivedAt.Sub(dueAt) > duty.LateThreshold:
		status = duty.Late
	case status == duty.Fired && receivedAt.After(event.Deadline):
		status = duty.Expired
	}
	if status == duty.Expired && event.Late && c.isAfterReorg(event.Slot) {
		status = "resolved_late_and_expired"
	}
	c.statusCounts[fmt.Sprintf("%s_%s", event.Kind, status)]++
	if event.Kind == duty.SlotEvent || status != duty.Missed {
		c.lags[key] = append(c.lags[key], receivedAt.Sub(dueAt).Seconds()*1000)
	}
}
