package beacontest

import (
	"encoding/json"
	"net/http"
	"net/netip"
	"time"
)

const maxAdminBodyBytes = 64 << 10

// addAdminRoutes adds the routes that change a running node. Their bodies can give times in RFC 3339.
func (n *Node) addAdminRoutes(mux *http.ServeMux) {
	convertTime := func(instant time.Time, fallback time.Duration) time.Duration {
		if instant.IsZero() {
			return fallback
		}
		return instant.Sub(n.genesisTime)
	}
	addAdminRoute(mux, "GET /admin/requests", func(*json.Decoder) (any, error) { return n.GetRequestCounts(), nil })
	addAdminRoute(mux, "GET /admin/chain", func(*json.Decoder) (any, error) { return n.GetChain().config, nil })
	addAdminRoute(mux, "POST /admin/reorgs", func(decoder *json.Decoder) (any, error) {
		body := struct {
			Reorg
			Time time.Time `json:"time"`
		}{Reorg: Reorg{At: n.Now()}}
		if err := decoder.Decode(&body); err != nil {
			return nil, err
		}
		body.At = convertTime(body.Time, body.At)
		body.Time = n.genesisTime.Add(body.At)
		return body, n.InjectReorg(body.Reorg)
	})
	addAdminRoute(mux, "POST /admin/faults", func(decoder *json.Decoder) (any, error) {
		body := struct {
			Fault
			StartTime time.Time `json:"start"`
			EndTime   time.Time `json:"end,omitzero"`
		}{Fault: Fault{Start: max(n.Now(), 0)}}
		if err := decoder.Decode(&body); err != nil {
			return nil, err
		}
		body.Start, body.End = convertTime(body.StartTime, body.Start), convertTime(body.EndTime, body.End)
		body.StartTime = n.genesisTime.Add(body.Start)
		return body, n.AddFault(body.Fault)
	})
	addAdminRoute(mux, "DELETE /admin/faults", func(*json.Decoder) (any, error) {
		n.ClearFaults()
		return object{}, nil
	})
}

func addAdminRoute(mux *http.ServeMux, pattern string, handle func(*json.Decoder) (any, error)) {
	mux.HandleFunc(pattern, func(w http.ResponseWriter, r *http.Request) {
		decoder := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxAdminBodyBytes))
		decoder.DisallowUnknownFields()
		if peer, err := netip.ParseAddrPort(r.RemoteAddr); err != nil || !peer.Addr().IsLoopback() {
			writeError(w, newStatusError(http.StatusForbidden, "peer address %q is not a loopback address", r.RemoteAddr))
		} else if response, err := handle(decoder); err != nil {
			writeError(w, newStatusError(http.StatusBadRequest, "%v", err))
		} else {
			writeJSON(w, http.StatusOK, response)
		}
	})
}
