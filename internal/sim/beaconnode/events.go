package beaconnode

import (
	"math/rand/v2"
	"net/http"
	"slices"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/sim/chain"
)

const (
	topicHead       = "head"
	topicHeadV2     = "head_v2"
	topicChainReorg = "chain_reorg"
)

// eventStream is one subscription. It derives its events from the timeline, so streams share no queue and a slow
// reader delays only itself.
type eventStream struct {
	encoder
	View
	topics    []string
	generator *rand.Rand
}

func (n *Node) serveEvents(w http.ResponseWriter, r *http.Request) (err error) {
	stream := eventStream{encoder: encoder{writer: w}, topics: getQueryList(r, "topics"), generator: n.newGenerator()}
	if stream.View, err = n.waitForView(r.Context(), EndpointEvents); err != nil {
		return err
	}
	if err := n.validateTopics(stream.topics); err != nil {
		return err
	}
	w.Header().Set("Content-Type", "text/event-stream")
	w.Header().Set("Cache-Control", "no-cache")
	controller := http.NewResponseController(w)
	for instant := n.clock.getTime(); ; {
		schedule := n.timeline.Load()
		isOpen := stream.advanceView(schedule.getView(EndpointEvents, instant))
		stream.flushBuffer()
		if err := controller.Flush(); err != nil || !isOpen {
			return err
		}
		if instant, err = schedule.waitForChange(r.Context(), &stream.View, instant); err != nil {
			return err
		}
	}
}

func (n *Node) validateTopics(topics []string) error {
	if len(topics) == 0 {
		return newAPIError(http.StatusBadRequest, "query parameter topics is missing")
	}
	for _, topic := range topics {
		if topic != topicHead && topic != topicChainReorg && (topic != topicHeadV2 || n.config.V1Only) {
			return newAPIError(http.StatusBadRequest, "unknown topic %.40q", topic)
		}
	}
	return nil
}

// advanceView appends the events that lead from the stream's view to next, and reports whether the stream stays open.
func (s *eventStream) advanceView(next View) bool {
	if next.HasFault(FaultCutOff, FaultStreamDropped) || next.HasFault(FaultOtherChain) != s.HasFault(FaultOtherChain) {
		return false
	}
	oldHead := s.Head
	s.View = next
	if s.Head.Root == oldHead.Root || s.HasFault(FaultStreamStalled, FaultHang) {
		return true
	}
	depth := oldHead.Slot - s.Chain.GetCommonAncestor(oldHead, s.Head).Slot
	if depth > 0 && s.beginEvent(topicChainReorg) {
		s.encodeReorg(oldHead, depth)
	}
	if depth > 0 && s.HasFault(FaultReorgWithoutHead) {
		return true
	}
	if s.beginEvent(topicHead) {
		s.encodeHead(`,"previous_duty_dependent_root":`, `,"current_duty_dependent_root":`)
		s.appendText("}\n\n")
	}
	if s.beginEvent(topicHeadV2) {
		s.appendString(`{"version":`, s.getForkName())
		s.appendText(`,"data":`)
		s.encodeHead(`,"current_epoch_dependent_root":`, `,"next_epoch_dependent_root":`)
		s.appendText(`,"payload_status":"full"}}` + "\n\n")
	}
	return true
}

// beginEvent appends the start of an event and reports true, unless the topic is not subscribed or the event is lost.
func (s *eventStream) beginEvent(topic string) bool {
	fault := s.FindFault(FaultStreamLossy)
	if !slices.Contains(s.topics, topic) || fault != nil && s.generator.Float64() < fault.Probability {
		return false
	}
	s.appendText("event: " + topic + "\ndata: ")
	return true
}

// encodeHead appends an unterminated object with the fields that both head topics have.
func (s *eventStream) encodeHead(previousRootPrefix, currentRootPrefix string) {
	epoch := s.Chain.GetEpoch(s.Head.Slot)
	s.appendUint(`{"slot":`, uint64(s.Head.Slot))
	s.appendRoot(`,"block":`, s.Head.Root)
	s.appendRoot(`,"state":`, s.Head.Root)
	s.appendBool(`,"epoch_transition":`, s.Head.Slot == s.Chain.GetFirstSlot(epoch))
	s.appendRoot(previousRootPrefix, s.Chain.GetBoundaryRoot(s.Head, max(epoch, 1)-1))
	s.appendRoot(currentRootPrefix, s.Chain.GetBoundaryRoot(s.Head, epoch))
	s.appendText(`,"execution_optimistic":false`)
}

func (s *eventStream) encodeReorg(oldHead chain.Block, depth duty.Slot) {
	s.appendUint(`{"slot":`, uint64(s.Head.Slot))
	s.appendUint(`,"depth":`, uint64(depth))
	s.appendRoot(`,"old_head_block":`, oldHead.Root)
	s.appendRoot(`,"new_head_block":`, s.Head.Root)
	s.appendRoot(`,"old_head_state":`, oldHead.Root)
	s.appendRoot(`,"new_head_state":`, s.Head.Root)
	s.appendUint(`,"epoch":`, uint64(s.Chain.GetEpoch(s.Head.Slot)))
	s.appendText(`,"execution_optimistic":false}` + "\n\n")
}

func (s *eventStream) getForkName() string {
	switch config, epoch := s.Chain.GetConfig(), s.Chain.GetEpoch(s.Head.Slot); {
	case epoch >= config.GloasEpoch:
		return "gloas"
	case epoch >= config.FuluEpoch:
		return "fulu"
	case epoch >= config.AltairEpoch:
		return "altair"
	}
	return "phase0"
}
