package lint

import (
	"io/fs"
	"path/filepath"
	"strings"
	"testing"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
)

// Package knownbug checks the reverse: that docs/known-issues.md lists each marked test.
func TestEachKnownIssueHasAMarkedTest(t *testing.T) {
	var sources strings.Builder
	require.NoError(t, filepath.WalkDir("../..", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && (entry.Name() == "bin" || entry.Name() == "node_modules") && entry.IsDir() {
			return fs.SkipDir
		}
		if err == nil && strings.HasSuffix(path, "_test.go") {
			if source := harness.ReadFile(t, path); strings.Contains(source, "knownbug.Expect") {
				sources.WriteString(source)
			}
		}
		return err
	}))
	names, err := knownbug.ReadListedNames()
	require.NoError(t, err)
	for _, name := range names {
		if !strings.Contains(sources.String(), `"`+name+`"`) {
			t.Errorf("no marked test names the known issue %s", name)
		}
	}
	if len(names) == 0 {
		t.Error("docs/known-issues.md names no known issue")
	}
}
