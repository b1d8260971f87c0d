package core

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/chainview"
	"bifrost.internal/dutyd/internal/core/identity"
)

// UpstreamDetails is what forwarding needs to know of an upstream beyond its status.
type UpstreamDetails struct {
	// Spec is the spec that the upstream reports, or nil unless it has shown this chain.
	Spec *duty.ChainSpec
	// HasOptimisticFlag is true from the first event or probe with that flag, which precedes duty.UpstreamSyncing.
	HasOptimisticFlag bool
	// HasLiveHead is true while the event stream is open, once the head has been observed since it opened. Otherwise
	// the upstream can have restarted at an older head.
	HasLiveHead bool
}

// ListUpstreamDetails is parallel to the upstreams of GetStatus.
func (m *Machine) ListUpstreamDetails() []UpstreamDetails {
	details := make([]UpstreamDetails, len(m.upstreams))
	for index := range details {
		if m.identity.GetState(index) == identity.Matching {
			details[index].Spec = m.identity.GetUpstreamSpec(index)
		}
		details[index].HasOptimisticFlag = m.getAttesterRoot(index).Optimism != chainview.Validated
		isOpen := m.upstreams[index].stream.state == streamOpen
		details[index].HasLiveHead = isOpen && m.views != nil && m.views.HasHeadSinceStreamChange(index)
	}
	return details
}
