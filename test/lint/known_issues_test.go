package lint

import (
	"io/fs"
	"path/filepath"
	"regexp"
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

// issueHeadingPattern matches the heading of an entry, or of a group of entries.
var issueHeadingPattern = regexp.MustCompile(`(?m)^(#{3,4}) (.+)$`)

func TestReadmeHasARowForEachKnownIssue(t *testing.T) {
	_, rows, _ := strings.Cut(harness.ReadFile(t, "../../README.md"), "\n## Known issues\n")
	headings := issueHeadingPattern.FindAllStringSubmatch(harness.ReadFile(t, "../../docs/known-issues.md"), -1)
	for index, heading := range headings {
		isGroup := index+1 < len(headings) && len(headings[index+1][1]) > len(heading[1])
		if !isGroup && !strings.Contains(rows, "["+heading[2]+"](") {
			t.Errorf("the known issues of README.md lack the row %q", heading[2])
		}
	}
	if len(headings) == 0 {
		t.Error("docs/known-issues.md has no entry")
	}
}
