//go:build linux

package main

import (
	"errors"
	"slices"
	"testing"
	"time"

	"bifrost.internal/dutyd/beacontest"
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/fatal"
)

func listCorrectEvents(c *beacontest.Chain, slot duty.Slot) []duty.Event {
	events := []duty.Event{{Kind: duty.SlotEvent, Slot: slot}}
	for dutyType := range duty.PayloadAttester {
		root := getFinalRoot(c, dutyType, slot)
		event := duty.Event{
			Kind: duty.DutyEvent, Slot: slot, Type: dutyType, Status: duty.Fired, DependentRoot: root,
			Validators: listAssigned(c, dutyType, slot, root),
		}
		for _, index := range event.Validators {
			event.Definitions = append(event.Definitions,
				c.GetDuties(dutyType, c.GetEpoch(slot), root).GetDefinition(slot, index))
		}
		events = append(events, event)
	}
	return events
}

func TestStreamCheckerAcceptsOnlyTheCorrectStream(t *testing.T) {
	c := fatal.RequireValue(beacontest.NewChain(beacontest.NewChainConfig(1, time.Unix(1_700_000_000, 0), 640)))
	for name, modifyEvents := range map[string]func([]duty.Event) []duty.Event{
		"correct":          func(e []duty.Event) []duty.Event { return e },
		"missing event":    func(e []duty.Event) []duty.Event { return slices.Delete(e, 2, 3) },
		"repeated event":   func(e []duty.Event) []duty.Event { return append(e, e[2]) },
		"missing slot":     func([]duty.Event) []duty.Event { return nil },
		"missed":           func(e []duty.Event) []duty.Event { e[2].Status = duty.Missed; return e },
		"wrong root":       func(e []duty.Event) []duty.Event { e[2].DependentRoot[0]++; return e },
		"wrong definition": func(e []duty.Event) []duty.Event { e[2].Definitions[1].ValidatorCommitteeIndex++; return e },
	} {
		slot := duty.Slot(startSlot)
		checker := newStreamChecker(c, duty.SubscribeOptions{FromSlot: &slot, ToSlot: &slot})
		var err error
		for _, event := range modifyEvents(listCorrectEvents(c, slot)) {
			err = errors.Join(err, checker.checkEvent(&event))
		}
		if err = errors.Join(err, checker.checkEnd()); (err == nil) != (name == "correct") {
			t.Errorf("stream %q: error %v", name, err)
		}
	}
}

func TestStreamCheckerRequiresEveryDutyOfAPartlyExpiredBatch(t *testing.T) {
	c := fatal.RequireValue(beacontest.NewChain(beacontest.NewChainConfig(1, time.Unix(1_700_000_000, 0), 640)))
	const firedCount = 5
	for name, modifyRows := range map[string]func([]duty.Event) []duty.Event{
		"correct":             func(e []duty.Event) []duty.Event { return e },
		"no expired duty":     func(e []duty.Event) []duty.Event { return e[:firedCount] },
		"missing fired duty":  func(e []duty.Event) []duty.Event { return slices.Delete(e, firedCount-1, firedCount) },
		"missing last duty":   func(e []duty.Event) []duty.Event { return e[:len(e)-1] },
		"repeated duty":       func(e []duty.Event) []duty.Event { return slices.Insert(e, firedCount, e[firedCount]) },
		"fired after expired": func(e []duty.Event) []duty.Event { e[firedCount+1].Status = duty.Fired; return e },
		"wrong definition":    func(e []duty.Event) []duty.Event { e[1].Definitions[0].CommitteeIndex++; return e },
	} {
		slot := duty.Slot(startSlot)
		events := listCorrectEvents(c, slot)
		batch := events[1+duty.Aggregator]
		var rows []duty.Event
		for index := range batch.Validators {
			row := batch
			row.Validators = []duty.ValidatorIndex{batch.Validators[index]}
			row.Definitions = []duty.Definition{batch.Definitions[index]}
			if index >= firedCount {
				row.Status = duty.Expired
			}
			rows = append(rows, row)
		}
		checker := newStreamChecker(c, duty.SubscribeOptions{FromSlot: &slot, ToSlot: &slot})
		checker.isReplay, checker.allowsPartialExpiry = true, true
		var err error
		index := 1 + int(duty.Aggregator)
		for _, event := range slices.Replace(events, index, index+1, mergeEvents(modifyRows(rows))...) {
			err = errors.Join(err, checker.checkEvent(&event))
		}
		if err = errors.Join(err, checker.checkEnd()); (err == nil) != (name == "correct") {
			t.Errorf("stream %q: error %v", name, err)
		}
	}
}

func TestCheckResultRejectsWrongAndStaleAnswers(t *testing.T) {
	c := fatal.RequireValue(beacontest.NewChain(beacontest.NewChainConfig(1, time.Unix(1_700_000_000, 0), 640)))
	event := listCorrectEvents(c, startSlot)[1+duty.Attester]
	for index, result := range []duty.Result{
		{Status: duty.Assigned, DependentRoot: event.DependentRoot, Definition: event.Definitions[0]},
		{Status: duty.Assigned, DependentRoot: event.DependentRoot, Definition: event.Definitions[1]},
		{Status: duty.NotAssigned, DependentRoot: event.DependentRoot},
		{Status: duty.NotAssigned, DependentRoot: duty.Root{1}},
	} {
		if err := checkResult(c, startSlot, event.Validators[0], &result, time.Now()); (err == nil) != (index == 0) {
			t.Errorf("result %d: error %v", index, err)
		}
	}
}
