package httpapi

import (
	"strings"
	"testing"

	"go.yaml.in/yaml/v3"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// The module test/conformance checks the responses of the documented routes.
func TestOpenAPIListsEveryRoute(t *testing.T) {
	var document struct{ Paths map[string]map[string]any }
	require.NoError(t, yaml.Unmarshal([]byte(harness.ReadFile(t, "../../docs/openapi.yaml")), &document))
	for _, route := range newFixture(t).listRoutes() {
		if document.Paths[route.pattern][strings.ToLower(route.methods[0])] == nil {
			t.Errorf("%s %s is not documented", route.methods[0], route.pattern)
		}
	}
}
