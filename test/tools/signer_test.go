//go:build !race

package tools_test

import (
	"context"
	"sync"
	"time"

	"bifrost.internal/dutyd/duty"
)

// assignment is one validator's duty under one dependent root.
type assignment struct {
	dutyType  duty.Type
	slot      duty.Slot
	validator duty.ValidatorIndex
	root      duty.Root
}

// signer subscribes to one endpoint, and records the firings that arrive inside their slot in true time.
type signer struct {
	process
	source *endpoint

	mutex    sync.Mutex
	received map[assignment]bool
}

func (f *fleet) addSigner(source *endpoint) {
	s := &signer{source: source, received: map[assignment]bool{}}
	s.startProcess()
	f.signers = append(f.signers, s)
}

// startProcess does nothing if the signer is up.
func (s *signer) startProcess() {
	if s.stop != nil {
		return
	}
	s.startTasks(func(ctx context.Context) {
		for ; ctx.Err() == nil; time.Sleep(250 * time.Millisecond) {
			s.recordFirings(ctx)
		}
	})
}

// recordFirings returns if ctx ends, or if the first connection fails.
func (s *signer) recordFirings(ctx context.Context) {
	subscription, err := s.source.client.Subscribe(ctx, duty.SubscribeOptions{Name: "signer"})
	if err != nil {
		return
	}
	defer subscription.Close()
	for event, err := subscription.Next(ctx); err == nil; event, err = subscription.Next(ctx) {
		if event.Kind != duty.DutyEvent || event.Status != duty.Fired || !time.Now().Before(event.SlotEnd) {
			continue
		}
		s.mutex.Lock()
		for _, validator := range event.Validators {
			s.received[assignment{event.Type, event.Slot, validator, event.DependentRoot}] = true
		}
		s.mutex.Unlock()
	}
}

func (s *signer) hasReceived(assigned assignment) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.received[assigned]
}

// listReceived returns the firings from firstSlot until before endSlot.
func (s *signer) listReceived(firstSlot, endSlot duty.Slot) (firings []assignment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for assigned := range s.received {
		if firstSlot <= assigned.slot && assigned.slot < endSlot {
			firings = append(firings, assigned)
		}
	}
	return firings
}
