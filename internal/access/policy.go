package access

import (
	"crypto/sha256"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
)

// TokenDigest identifies a token. Looking up digests makes the time independent of a common prefix and of the length.
type TokenDigest [sha256.Size]byte

// Policy holds the valid tokens. A nil Policy has none and permits every local request; an empty one permits nothing.
type Policy map[TokenDigest]*Grant

// localGrant is the grant of a request under a nil Policy.
var localGrant = &Grant{Role: Admin}

// NewPolicy returns the policy with the given grant for each token.
func NewPolicy(grantsByToken map[string]*Grant) Policy {
	policy := Policy{}
	for token, grant := range grantsByToken {
		policy[sha256.Sum256([]byte(token))] = grant
	}
	return policy
}

// ReadToken returns the digest of the request's bearer token, or zero if it has none.
func ReadToken(request *http.Request) TokenDigest {
	scheme, token, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return TokenDigest{}
	}
	return sha256.Sum256([]byte(strings.TrimLeft(token, " ")))
}

// FindGrant returns nil if token is not valid.
func (p Policy) FindGrant(token TokenDigest) *Grant {
	if p == nil {
		return localGrant
	}
	return p[token]
}

// CheckRequest returns the grant of the request's token, or a *Refusal.
func (p Policy) CheckRequest(request *http.Request) (*Grant, error) {
	if p == nil {
		return localGrant, checkLocalOrigin(request)
	}
	if grant := p[ReadToken(request)]; grant != nil {
		return grant, nil
	}
	return nil, newRefusal(http.StatusUnauthorized, "the Authorization header has no valid bearer token")
}

// checkLocalOrigin refuses what a web page can send to a loopback address: a cross-origin request, or a request
// under the page's own host name after DNS rebinding.
func checkLocalOrigin(request *http.Request) error {
	if !isLocalHost(request.Host) {
		return newRefusal(http.StatusForbidden,
			"Host %.100q needs an auth token: without one, use localhost or an IP address", request.Host)
	}
	if origin := request.Header.Get("Origin"); origin != "" && origin != "http://"+request.Host {
		return newRefusal(http.StatusForbidden, "requests from Origin %.100q are refused without an auth token", origin)
	}
	if site := request.Header.Get("Sec-Fetch-Site"); site != "" && site != "none" && site != "same-origin" {
		return newRefusal(http.StatusForbidden,
			"requests with Sec-Fetch-Site %.40q are refused without an auth token", site)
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
