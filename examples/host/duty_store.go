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
	// addedIDs holds the events of the current slot that started has, because a gateway repeats them after a reconnect.
	addedIDs map[duty.EventID]bool
	// runError is the result of Run, or nil until it returns.
	runError error
	// changed is closed and replaced at each batch, slot and epoch notice, and when runError changes.
	changed chan struct{}
}

// NewDutyStore returns a store that is idle until Run is called.
func NewDutyStore(source duty.Source) *DutyStore {
	return &DutyStore{
		source: source, started: map[dutyKey]duty.Event{}, addedIDs: map[duty.EventID]bool{},
		changed: make(chan struct{}),
	}
}

// Run calls startDuty for each fired event of a type and slot that has the first one's dependent root. A later event
// has further validators, whose duties resolved late. One of another root, such as another validator's proposal after a
// reorg, would need a second instance, which such a host cannot run. startDuty must pass the event to
// [StartLog.RecordStart], or a restart repeats it. It is called once all events of that instant have arrived, because a
// gateway sends one per validator.
func (s *DutyStore) Run(ctx context.Context, startDuty func(duty.Event)) error {
	s.setRunError(nil)
	options := duty.SubscribeOptions{Notices: []duty.EventKind{duty.EpochNotice, duty.BatchEndNotice}}
	var batch []duty.Event
	err := consumeEvents(ctx, s.source, options, func(event duty.Event) error {
		batch = append(batch, event)
		switch event.Kind {
		case duty.BatchEndNotice, duty.SlotEvent:
			for _, fired := range s.addEvents(batch) {
				startDuty(fired)
			}
			batch = nil
		case duty.EpochNotice:
			s.addEvents(nil)
		}
		return nil
	})
	s.setRunError(err)
	return err
}

func (s *DutyStore) setRunError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.runError = err
	s.wakeWaiters()
}

// wakeWaiters requires the mutex.
func (s *DutyStore) wakeWaiters() {
	close(s.changed)
	s.changed = make(chan struct{})
}

// addEvents wakes the waiters, and returns the events that may start.
func (s *DutyStore) addEvents(events []duty.Event) []duty.Event {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.wakeWaiters()
	return slices.DeleteFunc(events, func(event duty.Event) bool { return !s.addEvent(event) })
}

// addEvent requires the mutex.
func (s *DutyStore) addEvent(event duty.Event) (mayStart bool) {
	if event.Kind == duty.SlotEvent {
		maps.DeleteFunc(s.started, func(_ dutyKey, started duty.Event) bool { return started.Epoch+1 < event.Epoch })
		maps.DeleteFunc(s.addedIDs, func(id duty.EventID, _ bool) bool { return id.Slot < event.Slot })
	}
	key := dutyKey{event.Type, event.Slot}
	started, isStarted := s.started[key]
	if event.Status != duty.Fired || (isStarted && started.DependentRoot != event.DependentRoot) {
		return false
	}
	if s.addedIDs[event.ID] {
		return false
	}
	s.addedIDs[event.ID] = true
	event.Definitions = append(started.Definitions, event.Definitions...)
	s.started[key] = event
	return true
}

// WaitForDefinitions returns the duties of a type and slot once they are known. The fired event takes precedence: a
// duty fires during an outage of the upstreams, while its query is unresolved. It waits through a restart of the
// daemon, and fails once Run has returned.
func (s *DutyStore) WaitForDefinitions(
	ctx context.Context, dutyType duty.Type, slot duty.Slot,
) ([]duty.Definition, error) {
	for {
		s.mutex.Lock()
		event, isStarted := s.started[dutyKey{dutyType, slot}]
		changed, runError := s.changed, s.runError
		s.mutex.Unlock()
		if isStarted {
			return slices.Clip(event.Definitions), nil
		}
		switch result, err := readDuties(ctx, s.source, dutyType, slot); {
		case errors.Is(err, duty.ErrUnavailable):
		case err != nil:
			return nil, err
		case result.Status != duty.Unresolved:
			return slices.Collect(result.Definitions.Values()), nil
		case result.Reason == duty.ReasonPruned:
			return nil, ErrPruned
		}
		if runError != nil {
			return nil, runError
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
