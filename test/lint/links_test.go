package lint

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

var (
	codeBlockPattern   = regexp.MustCompile("(?s)```.*?```")
	linkPattern        = regexp.MustCompile(`\]\(([^):]+)\)`)
	anchorPattern      = regexp.MustCompile(`(?m)^#+ (.+)$|<a id="(.+?)">`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

func readProse(t *testing.T, path string) string {
	return codeBlockPattern.ReplaceAllString(harness.ReadFile(t, path), "")
}

// listAnchors returns the explicit anchors of a page, and those that GitHub derives from its headings.
func listAnchors(t *testing.T, path string) (anchors []string) {
	for _, match := range anchorPattern.FindAllStringSubmatch(readProse(t, path), -1) {
		anchors = append(
			anchors,
			strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]+match[2]), ""), " ", "-"),
		)
	}
	return anchors
}

func listPages(t *testing.T, directory string) []string {
	paths, err := filepath.Glob(filepath.Join("../..", directory, "*.md"))
	require.NoError(t, err)
	if len(paths) == 0 {
		t.Fatalf("directory %q has no pages", directory)
	}
	return paths
}

func TestRelativeLinksResolve(t *testing.T) {
	for _, path := range slices.Concat(listPages(t, "."), listPages(t, "docs"), listPages(t, "journal"),
		listPages(t, "journal/bugs")) {
		for _, match := range linkPattern.FindAllStringSubmatch(readProse(t, path), -1) {
			name, anchor, hasAnchor := strings.Cut(match[1], "#")
			targetPath := path
			if name != "" {
				targetPath = filepath.Join(filepath.Dir(path), name)
			}
			if _, err := os.Stat(targetPath); err != nil {
				t.Errorf("%s: link %s: %v", path, match[1], err)
			} else if hasAnchor && !slices.Contains(listAnchors(t, targetPath), anchor) {
				t.Errorf("%s: link %s: the page has no such anchor", path, match[1])
			}
		}
	}
}

func TestIndexesListEveryPage(t *testing.T) {
	for directory, indexPath := range map[string]string{"docs": "../../README.md", "journal": "../../journal/README.md"} {
		index := harness.ReadFile(t, indexPath)
		for _, path := range listPages(t, directory) {
			link, err := filepath.Rel(filepath.Dir(indexPath), path)
			require.NoError(t, err)
			if path != indexPath && !strings.Contains(index, "("+link+")") {
				t.Errorf("%s has no link to %s", indexPath, link)
			}
		}
	}
}
