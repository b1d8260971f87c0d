package core

import (
	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/core/identity"
)

// ListUpstreamSpecs returns the spec that each upstream reports, or nil for one that has not shown this chain.
func (m *Machine) ListUpstreamSpecs() []*duty.ChainSpec {
	specs := make([]*duty.ChainSpec, len(m.upstreams))
	for index := range specs {
		if m.identity.GetState(index) == identity.Matching {
			specs[index] = m.identity.GetUpstreamSpec(index)
		}
	}
	return specs
}
