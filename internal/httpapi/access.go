package httpapi

import (
	"net/http"
	"net/netip"
	"net/url"
	"strings"
)

func (s *server) checkAccess(writer http.ResponseWriter, request *http.Request) error {
	err := s.Token.checkRequest(request)
	if err == nil || s.Token.getValue() == "" {
		return err
	}
	// "dutyd reload" reads the token file, so after a replacement it sends the token that it is about to install.
	if request.Pattern == reloadPath && s.hasNextToken(request) {
		return nil
	}
	writer.Header().Set("WWW-Authenticate", `Bearer realm="dutyd"`)
	return err
}

// hasNextToken reads the files for one request at a time, because the caller is not authenticated.
func (s *server) hasNextToken(request *http.Request) bool {
	if s.ReadNextToken == nil {
		return false
	}
	select {
	case s.tokenSemaphore <- struct{}{}:
		defer func() { <-s.tokenSemaphore }()
	case <-request.Context().Done():
		return false
	}
	token, err := s.ReadNextToken()
	return err == nil && token != "" && hasBearerToken(request, token)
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
