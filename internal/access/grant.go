// Package access decides what a request may do, from its bearer token, and holds the TLS certificate of the listeners.
// docs/access.md describes the rules.
package access

import (
	"fmt"
	"net/http"
	"slices"
)

// Role says which routes a token can use. The zero value is Admin, so a route that names no role needs the most.
type Role uint8

// The roles.
const (
	Admin Role = iota
	Read
)

// Grant is what one token permits. It is immutable.
type Grant struct {
	Role Role
	// Clusters is sorted. It is nil if the token has all validators, and otherwise not empty.
	Clusters []string
}

// IsScoped reports whether the token has only some clusters.
func (g *Grant) IsScoped() bool { return g.Clusters != nil }

// HasCluster reports whether the token can read a cluster.
func (g *Grant) HasCluster(clusterID string) bool {
	_, found := slices.BinarySearch(g.Clusters, clusterID)
	return found || !g.IsScoped()
}

// CoversClusters reports whether the token can read all of clusterIDs, where none stands for all validators.
func (g *Grant) CoversClusters(clusterIDs []string) bool {
	if len(clusterIDs) == 0 {
		return !g.IsScoped()
	}
	return !slices.ContainsFunc(clusterIDs, func(id string) bool { return !g.HasCluster(id) })
}

// Intersect returns what both grants permit, or nil if they share no cluster.
func (g *Grant) Intersect(other *Grant) *Grant {
	shared := &Grant{Role: max(g.Role, other.Role), Clusters: other.Clusters}
	if g.IsScoped() {
		shared.Clusters = slices.DeleteFunc(slices.Clone(g.Clusters), func(id string) bool { return !other.HasCluster(id) })
		if len(shared.Clusters) == 0 {
			return nil
		}
	}
	return shared
}

// SelectClusters returns requested, or the token's clusters if that is empty. Its error does not depend on whether a
// cluster exists.
func (g *Grant) SelectClusters(requested []string) ([]string, error) {
	for _, id := range requested {
		if !g.HasCluster(id) {
			return nil, newRefusal(http.StatusForbidden, "cluster %.80q is not among the token's clusters", id)
		}
	}
	if len(requested) == 0 {
		return g.Clusters, nil
	}
	return requested, nil
}

// CheckRoute refuses a token with a lower role than the route's, and a scoped token unless the route applies its scope.
func (g *Grant) CheckRoute(role Role, appliesScope bool) error {
	if role == Admin && g.Role != Admin {
		return newRefusal(http.StatusForbidden, "the token has the role read, and this route needs admin")
	}
	if g.IsScoped() && !appliesScope {
		return newRefusal(http.StatusForbidden, "this route concerns all clusters, and needs a token without clusters")
	}
	return nil
}

// Refusal is the error of a request that must not be served.
type Refusal struct {
	// StatusCode is 401 or 403.
	StatusCode int
	message    string
}

func newRefusal(statusCode int, format string, arguments ...any) error {
	return &Refusal{statusCode, fmt.Sprintf(format, arguments...)}
}

func (r *Refusal) Error() string { return r.message }
