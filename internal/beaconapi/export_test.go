package beaconapi

import "net/http"

// SetFileLimit replaces the limit of an unused result of NewHandler.
func SetFileLimit(api http.Handler, limit uint64) { api.(*handler).fileLimit = limit }
