package deliveries

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/clock"
	"bifrost.internal/dutyd/internal/clusterset"
)

// Tracker records the deliveries of one subscription. Only Close and SetClusters are safe to call concurrently with its
// other methods. A nil Tracker records nothing.
type Tracker struct {
	history    *History
	subscriber atomic.Pointer[subscriber]
	// isReplay is true if the subscription has a last slot. It reads expired events on purpose, so they are not late.
	isReplay bool

	// The next write has the firings of expired, and then those of fired. The latter are in a slot that ends at
	// slotEnd.
	expired, fired run
	slotEnd        time.Time
	// slotEvent is the last staged slot event, unless a firing has followed it.
	slotEvent duty.EventID

	// mutex guards current. Whoever needs history.mutex too takes that first.
	mutex   sync.Mutex
	current run
}

// OpenTracker returns the tracker of a new subscription, which the caller must close. It returns nil for an observer,
// which performs no duty, and for the gate, which records its own answers.
func (h *History) OpenTracker(options *duty.SubscribeOptions, clusters *clusterset.Set) *Tracker {
	if duty.IsObserver(options.Name) || options.Name == GateName {
		return nil
	}
	t := &Tracker{history: h, isReplay: options.ToSlot != nil}
	t.subscriber.Store(&subscriber{name: options.Name, types: slices.Clone(options.Types), clusters: clusters})
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.trackers == nil {
		h.trackers = map[*Tracker]struct{}{}
	}
	h.trackers[t] = struct{}{}
	return t
}

// SetClusters applies to the events that are staged afterwards, which start a new run.
func (t *Tracker) SetClusters(clusters *clusterset.Set) {
	if t != nil {
		previous := t.subscriber.Load()
		t.subscriber.Store(&subscriber{name: previous.name, types: previous.types, clusters: clusters})
	}
}

// StageEvent declares that the next write has event. Call it for each event, in the order of the subscription.
func (t *Tracker) StageEvent(event *duty.Event) {
	switch {
	case t == nil:
	case event.Kind == duty.SlotEvent:
		t.slotEvent = event.ID
	case event.Status == duty.Fired:
		t.extendStagedRun(&t.fired, event.ID)
		t.slotEnd = event.SlotEnd
	case event.Status == duty.Expired:
		t.extendStagedRun(&t.expired, event.ID)
	}
}

func (t *Tracker) extendStagedRun(staged *run, id duty.EventID) {
	if staged.subscriber == nil {
		*staged = run{subscriber: t.subscriber.Load(), first: id}
		if t.slotEvent.Slot == id.Slot && !t.slotEvent.IsZero() {
			staged.first = t.slotEvent
		}
	}
	staged.last = id
	t.slotEvent = duty.EventID{}
}

// DiscardStagedEvents is called after a read whose events are not written.
func (t *Tracker) DiscardStagedEvents() {
	if t != nil {
		t.expired = run{}
		t.fired = run{}
		t.slotEvent = duty.EventID{}
	}
}

// ConfirmWrite declares that the subscriber has the staged events. A write can block, so it calls readClock if one of
// them had status duty.Fired.
func (t *Tracker) ConfirmWrite(readClock func() clock.Reading) {
	if t == nil {
		return
	}
	switch {
	case t.expired.subscriber == nil:
	case !t.isReplay:
		t.expired.isLate = true
		t.appendRun(t.expired)
	case t.getRun().subscriber != nil:
		t.replaceRun(run{}) // No later event may extend the run across the expired ones.
	}
	if t.fired.subscriber != nil {
		t.fired.isLate = !readClock().Latest.Before(t.slotEnd)
		t.appendRun(t.fired)
	}
	t.expired = run{}
	t.fired = run{}
	if !t.slotEvent.IsZero() {
		t.mutex.Lock()
		t.current.last = t.slotEvent
		t.mutex.Unlock()
	}
}

func (t *Tracker) appendRun(next run) {
	t.mutex.Lock()
	isContinued := t.current.subscriber == next.subscriber && t.current.isLate == next.isLate
	if isContinued {
		t.current.last = next.last
	}
	t.mutex.Unlock()
	if !isContinued {
		t.replaceRun(next)
	}
}

// replaceRun moves the current run to the history. After Close, which can overtake a write, next goes there too.
func (t *Tracker) replaceRun(next run) {
	t.history.mutex.Lock()
	defer t.history.mutex.Unlock()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.history.addEndedRun(t.current)
	t.current = next
	if _, isOpen := t.history.trackers[t]; !isOpen {
		t.history.addEndedRun(next)
		t.current = run{}
	}
}

func (t *Tracker) getRun() run {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.current
}

// Close ends the current run. It is idempotent.
func (t *Tracker) Close() {
	if t == nil {
		return
	}
	t.history.mutex.Lock()
	defer t.history.mutex.Unlock()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.history.addEndedRun(t.current)
	t.current = run{}
	delete(t.history.trackers, t)
}
