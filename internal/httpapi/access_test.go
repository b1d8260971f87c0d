package httpapi

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"bifrost.internal/dutyd/internal/access"
)

// Adding a route to either list needs a reader's decision. cmd/dutyd checks what scopedPatterns return.
var (
	scopedPatterns = []string{
		"/v1/duties/{type}/{slot}/{validator}", "/v1/duties/{type}/{slot}", "/v1/events", "/v1/validators", "/v1/status",
	}
	unscopedReadPatterns = []string{"/metrics"}
)

func (f *fixture) setTenantPolicy() {
	f.Guard.SetPolicy(access.NewPolicy(map[string]*access.Grant{
		"admin":        {Role: access.Admin},
		"reader":       {Role: access.Read},
		"tenant":       {Role: access.Read, Clusters: []string{"alpha", "gamma"}},
		"tenant-admin": {Role: access.Admin, Clusters: []string{"alpha"}},
	}))
}

func TestEveryRouteChecksRoleAndScope(t *testing.T) {
	f := newFixture(t)
	f.setTenantPolicy()
	for _, route := range f.startServer().listRoutes() {
		if route.pattern == "/livez" || route.pattern == "/readyz" {
			continue
		}
		isScoped := slices.Contains(scopedPatterns, route.pattern)
		isRead := isScoped || slices.Contains(unscopedReadPatterns, route.pattern)
		// The unknown parameter makes an admitted request fail before it opens a stream or changes anything.
		target := route.pattern + "?unknown=1"
		for token, isAdmitted := range map[string]bool{
			"admin": true, "reader": isRead, "tenant": isScoped, "tenant-admin": isScoped,
		} {
			response := f.sendRequest(route.methods[0], target, "Authorization", "Bearer "+token)
			if response.Code == http.StatusUnauthorized || (response.Code != http.StatusForbidden) != isAdmitted {
				t.Errorf("%s with token %s = %d, expected admission to be %t", route.pattern, token, response.Code, isAdmitted)
			}
		}
		if route.acceptsForm() {
			target = strings.NewReplacer("{type}", "attester", "{slot}", "100", "{validator}", "1").Replace(route.pattern)
			response := f.sendRequest(http.MethodGet, target+"?cluster=alpha&cluster=beta", "Authorization", "Bearer tenant")
			f.expectError(response, http.StatusForbidden, `cluster "beta"`)
		}
	}
}

func TestRouteWithoutARoleNeedsAnUnscopedAdmin(t *testing.T) {
	var added route
	for _, grant := range []access.Grant{{Role: access.Read}, {Role: access.Admin, Clusters: []string{"alpha"}}} {
		if grant.CheckRoute(added.role, added.appliesScope) == nil {
			t.Errorf("grant %+v is admitted", grant)
		}
	}
}
