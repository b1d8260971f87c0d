package actor

import "bifrost.internal/dutyd/duty"

// ListUpstreamSpecs is parallel to the upstreams of GetStatus. An upstream that has not shown this chain has nil.
func (a *Actor) ListUpstreamSpecs() []*duty.ChainSpec { return a.machine.ListUpstreamSpecs() }
