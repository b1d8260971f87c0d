package harness

import (
	"os"
	"strings"
	"testing"

	"bifrost.internal/dutyd/test/require"
)

// CheckGeneratedSection checks that the Markdown file at path has expected between its generation markers.
// If UPDATE_DOCS is set, it rewrites that section instead.
func CheckGeneratedSection(t testing.TB, path, expected string) {
	t.Helper()
	const startMarker, endMarker = "<!-- generated: start -->\n\n", "\n<!-- generated: end -->"
	prefix, rest, _ := strings.Cut(ReadFile(t, path), startMarker)
	switch actual, suffix, found := strings.Cut(rest, endMarker); {
	case !found:
		t.Fatalf("%s has no generated section", path)
	case os.Getenv("UPDATE_DOCS") != "":
		require.NoError(t, os.WriteFile(path, []byte(prefix+startMarker+expected+endMarker+suffix), 0o644))
	case actual != expected:
		t.Errorf("%s differs from the code; run this test with UPDATE_DOCS=1. Expected:\n%s", path, expected)
	}
}
