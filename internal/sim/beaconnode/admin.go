package beaconnode

import (
	"encoding/json"
	"io"
	"net/http"
	"net/netip"

	"bifrost.internal/dutyd/internal/sim/chain"
)

const maxAdminBodyBytes = 64 << 10

func (n *Node) registerAdminRoutes() {
	n.registerAdminRoute("GET /admin/requests", func(io.Reader) (any, error) { return n.GetRequestCounts(), nil })
	n.registerAdminRoute("GET /admin/chain", func(io.Reader) (any, error) { return n.GetChain().GetConfig(), nil })
	n.registerAdminRoute("POST /admin/reorgs", func(body io.Reader) (any, error) {
		var reorg chain.Reorg
		if err := DecodeJSON(body, &reorg); err != nil {
			return nil, err
		}
		reorg.Time = n.clock.replaceZeroTime(reorg.Time)
		return reorg, n.InjectReorg(reorg)
	})
	n.registerAdminRoute("POST /admin/faults", func(body io.Reader) (any, error) {
		var fault Fault
		if err := DecodeJSON(body, &fault); err != nil {
			return nil, err
		}
		fault.Start = n.clock.replaceZeroTime(fault.Start)
		return fault, n.AddFault(fault)
	})
	n.registerAdminRoute("DELETE /admin/faults", func(io.Reader) (any, error) {
		n.ClearFaults()
		return struct{}{}, nil
	})
}

func (n *Node) registerAdminRoute(pattern string, handle func(body io.Reader) (any, error)) {
	n.mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		if peer, err := netip.ParseAddrPort(r.RemoteAddr); err != nil || !peer.Addr().IsLoopback() {
			writeError(w, newAPIError(http.StatusForbidden, "peer address %q is not a loopback address", r.RemoteAddr))
			return
		}
		response, err := handle(http.MaxBytesReader(w, r.Body, maxAdminBodyBytes))
		if err != nil {
			writeError(w, newAPIError(http.StatusBadRequest, "%v", err))
			return
		}
		writeJSON(w, http.StatusOK, response)
	})
}

// DecodeJSON decodes a Config, Fault or chain.Reorg into target. It rejects unknown keys and keeps absent fields.
func DecodeJSON[T Config | Fault | chain.Reorg](reader io.Reader, target *T) error {
	decoder := json.NewDecoder(reader)
	decoder.DisallowUnknownFields()
	return decoder.Decode(target)
}
