package gateway

import "context"

// YieldToFirings returns once long work of the host does not delay a firing or a query, after at most a slot and one
// delivery. It returns at once if ctx is cancelled.
func (g *Gateway) YieldToFirings(ctx context.Context) { g.log.WaitAtGate(ctx, 0) }
