//go:build linux

package main

import (
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/history"
)

func TestAnswersAreComparedWithTheChain(t *testing.T) {
	for name, test := range map[string]struct {
		alterQuery func(*history.Query)
		isWrong    bool
	}{
		"the definition": {func(*history.Query) {}, false},
		"unresolved":     {func(q *history.Query) { q.Status, q.Digest = duty.Unresolved, 0 }, false},
		"a wrong digest": {func(q *history.Query) { q.Digest++ }, true},
		"not assigned":   {func(q *history.Query) { q.Status, q.Digest = duty.NotAssigned, 0 }, true},
		"a partial slot": {func(q *history.Query) { q.IsSlotQuery = true }, true},
	} {
		t.Run(name, func(t *testing.T) {
			run := newRunWithoutFaults(t)
			run.answers.unresolvedCounts = map[duty.Slot]int{}
			for _, event := range run.signerEvents[0] {
				if event.Type != duty.Attester {
					continue
				}
				query := &history.Query{
					Type: event.Type, Slot: event.Slot, Validator: event.Validators[0], SentAt: event.ReceivedAt,
					ReceivedAt: event.ReceivedAt, Status: duty.Assigned, DependentRoot: event.DependentRoot, Digest: event.Digest,
				}
				test.alterQuery(query)
				run.addQuery(query)
			}
			if err := run.answers.getError(); (err != nil) != test.isWrong {
				t.Errorf("the error is %v, expected one: %t", err, test.isWrong)
			}
		})
	}
}
