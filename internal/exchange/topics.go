package exchange

// TopicNegotiation selects the head topic of one upstream's event stream. The zero value selects head, which every
// current server has.
type TopicNegotiation struct {
	isFallback, joinsTopics bool
	// hasDeliveredHead is true if the upstream has sent a head event since the subscription last changed.
	hasDeliveredHead bool
}

// GetSubscription returns the next connection attempt.
func (n *TopicNegotiation) GetSubscription(upstreamIndex int) Subscription {
	return Subscription{Upstream: upstreamIndex, IsFallback: n.isFallback, JoinsTopics: n.joinsTopics}
}

// ObserveEvent selects the other topic if the upstream has rejected this one. After another refusal of head_v2, or an
// error status for a variant that has delivered no head, it returns to the zero value.
func (n *TopicNegotiation) ObserveEvent(event *Event) {
	switch {
	case event.Kind == Head:
		n.hasDeliveredHead = true
	case event.Kind != StreamClosed || event.StatusCode < StatusBadRequest:
	case event.StatusCode == StatusBadRequest:
		*n = TopicNegotiation{isFallback: !n.isFallback}
	case !n.hasDeliveredHead || n.isFallback && (&Response{StatusCode: event.StatusCode}).IsUnsupported():
		*n = TopicNegotiation{}
	}
}

// ObserveSilence records that the caller closes a subscription, open or not, because probes show heads that it has not
// announced. A server can ignore a repeated parameter or an unknown topic, so the next variant is selected, unless this
// one has delivered a head since the last silence: then the connection has stalled.
func (n *TopicNegotiation) ObserveSilence() {
	if !n.hasDeliveredHead {
		n.isFallback, n.joinsTopics = n.joinsTopics, !n.joinsTopics && !n.isFallback
	}
	n.hasDeliveredHead = false
}
