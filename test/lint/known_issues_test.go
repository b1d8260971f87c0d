package lint

import (
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

var bugNamePattern = regexp.MustCompile("`([a-z0-9-]+)`")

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
	section := harness.ReadFile(t, "../../docs/known-issues.md")
	nameCount := 0
	for line := range strings.Lines(section) {
		if cells := strings.Split(line, "|"); len(cells) > 2 {
			for _, match := range bugNamePattern.FindAllStringSubmatch(cells[len(cells)-2], -1) {
				if nameCount++; !strings.Contains(sources.String(), `"`+match[1]+`"`) {
					t.Errorf("no marked test names the known issue %s", match[1])
				}
			}
		}
	}
	if nameCount == 0 {
		t.Error("docs/known-issues.md names no known issue")
	}
}
