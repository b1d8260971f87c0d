package httpapi

import (
	"crypto/sha256"
	"crypto/subtle"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
)

func (s *server) checkAccess(writer http.ResponseWriter, request *http.Request) error {
	if s.AuthToken == "" {
		return checkLocalOrigin(request)
	}
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	// Comparing digests makes the time independent of the common prefix and of a length mismatch.
	actual, expected := sha256.Sum256([]byte(strings.TrimLeft(token, " "))), sha256.Sum256([]byte(s.AuthToken))
	if subtle.ConstantTimeCompare(actual[:], expected[:]) == 1 && strings.EqualFold(scheme, "Bearer") {
		return nil
	}
	writer.Header().Set("WWW-Authenticate", `Bearer realm="dutyd"`)
	return newError(http.StatusUnauthorized, "the Authorization header has no valid bearer token")
}

// checkLocalOrigin refuses what a web page can send to a loopback address: a cross-origin request, or a request
// under the page's own host name after DNS rebinding.
func checkLocalOrigin(request *http.Request) error {
	if !isLocalHost(request.Host) {
		return newError(http.StatusForbidden, "Host %.100q needs an auth token: without one, use localhost or an IP address", request.Host)
	}
	if origin := request.Header.Get("Origin"); origin != "" && origin != "http://"+request.Host {
		return newError(http.StatusForbidden, "requests from Origin %.100q are refused without an auth token", origin)
	}
	if site := request.Header.Get("Sec-Fetch-Site"); site != "" && site != "none" && site != "same-origin" {
		return newError(http.StatusForbidden, "requests with Sec-Fetch-Site %.40q are refused without an auth token", site)
	}
	return nil
}

// isLocalHost accepts the hosts that a browser does not resolve through DNS.
func isLocalHost(host string) bool {
	name := (&url.URL{Host: host}).Hostname()
	if name == "" || strings.EqualFold(name, "localhost") {
		return true
	}
	_, err := netip.ParseAddr(name)
	return err == nil
}
