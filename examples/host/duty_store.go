package host

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"bifrost.internal/dutyd/duty"
)

// ErrPruned means that the duties are of a past epoch and will never resolve.
var ErrPruned = errors.New("duties are pruned")

// dutyKey identifies a duty in a host that, like Charon, runs one consensus instance per type and slot.
type dutyKey struct {
	dutyType duty.Type
	slot     duty.Slot
}

// DutyStore starts one instance per type and slot, and answers blocking queries.
type DutyStore struct {
	source duty.Source

	mutex   sync.Mutex
	started map[dutyKey]duty.Event
	// changed is closed and replaced at each event.
	changed chan struct{}
}

// NewDutyStore returns a store that is idle until Run is called.
func NewDutyStore(source duty.Source) *DutyStore {
	return &DutyStore{source: source, started: map[dutyKey]duty.Event{}, changed: make(chan struct{})}
}

// Run calls startDuty for the first fired event of each type and slot. After a reorg, a slot can have a second one,
// such as a proposal of another validator, which such a host cannot run.
func (s *DutyStore) Run(ctx context.Context, startDuty func(duty.Event)) error {
	options := duty.SubscribeOptions{Notices: []duty.EventKind{duty.EpochNotice}}
	return consumeEvents(ctx, s.source, options, func(event duty.Event) error {
		if s.addEvent(event) {
			startDuty(event)
		}
		return nil
	})
}

func (s *DutyStore) addEvent(event duty.Event) (isFirstFiring bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(s.changed)
	s.changed = make(chan struct{})
	if event.Kind == duty.SlotEvent {
		maps.DeleteFunc(s.started, func(_ dutyKey, started duty.Event) bool { return started.Epoch+1 < event.Epoch })
	}
	key := dutyKey{event.Type, event.Slot}
	if _, isStarted := s.started[key]; isStarted || event.Status != duty.Fired {
		return false
	}
	s.started[key] = event
	return true
}

// WaitForDefinitions returns the duties of a type and slot once they are known. The fired event takes precedence: a
// duty fires during an outage of the upstreams, while its query is unresolved.
func (s *DutyStore) WaitForDefinitions(ctx context.Context, dutyType duty.Type, slot duty.Slot) ([]duty.Definition, error) {
	for {
		s.mutex.Lock()
		event, isStarted := s.started[dutyKey{dutyType, slot}]
		changed := s.changed
		s.mutex.Unlock()
		if isStarted {
			return event.Definitions, nil
		}
		switch result, err := s.source.ReadDuties(ctx, dutyType, slot, ""); {
		case err != nil:
			return nil, err
		case result.Status != duty.Unresolved:
			return slices.Collect(result.Definitions.Values()), nil
		case result.Reason == duty.ReasonPruned:
			return nil, ErrPruned
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
