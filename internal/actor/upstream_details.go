package actor

import "bifrost.internal/dutyd/internal/core"

// ListUpstreamDetails is parallel to the upstreams of GetStatus.
func (a *Actor) ListUpstreamDetails() []core.UpstreamDetails { return a.machine.ListUpstreamDetails() }
