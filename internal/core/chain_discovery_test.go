package core_test

import (
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
)

func (h *host) assertSlots(t *testing.T, expected ...duty.Slot) {
	t.Helper()
	var actual []duty.Slot
	for _, r := range h.published {
		if r.Header.Kind == duty.SlotEvent {
			actual = append(actual, r.Header.Slot)
		}
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("the slots are %v, expected %v", actual, expected)
	}
}

// The wipe keeps the clock's record, so the clock is in use without an upstream.
func TestNamedNetworkDeliversSlotsWithoutAnUpstream(t *testing.T) {
	h := &host{}
	h.runLines("init 3 gloas=10 aggregator-offset=1s", "set 0,1,2 stream=refuse", "reject 0 all")
	h.runLines("start wiped named-network", "advance 342+1s", "expect payload_attester 10 unresolved")
	h.assertSlots(t, 340, 341, 342)
	if h.state.Spec != nil {
		t.Errorf("the stored spec is %+v, expected none", h.state.Spec)
	}
	h.runLines("reject 0 1,2:all", "advance 342+6s", "reset", "advance 343+1s", "expect-fired proposer 343=a287")
	h.runLines("expect-status chain .* gloas=10 aggregator-offset=1s")
	h.assertSlots(t, 343)
}

// A head that is over two epochs old also results from a wrong slot duration, so it allows slots but no duty.
func TestNewStoreDeliversSlotsBesideAnUpstreamThatIsFarBehind(t *testing.T) {
	h := &host{}
	h.runLines("init 2", "set 0 head=a200", "reject 0 1:all", "start wiped", "advance 343+1s")
	h.assertSlots(t, 341, 342, 343)
	h.runLines("expect-sent 0 duties", "start stored", "advance 344+1s", "expect-sent 0 duties")
	h.runLines("expect-status ready=false .*slot duration")
	h.runLines("head 0 a344", "advance 344+6s", "reset", "import 346 0:a", "expect-fired proposer 345..346=a287")
}

func TestOldHeadDoesNotBindASlotDurationThatAnotherHeadFitsBetter(t *testing.T) {
	h := &host{}
	h.runLines("init 2", "set 0 slot-duration=6s", "set 0,1 head=a335", "start wiped", "advance 343+1s")
	h.runLines("expect-status chain genesis=1 slot-duration=12s")
	h.assertSlots(t, 341, 342, 343)
}
