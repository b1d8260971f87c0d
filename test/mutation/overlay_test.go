package mutation

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"bifrost.internal/dutyd/test/require"
)

const moduleDirectory = "../.."

// applyReplacements returns the modified content of each file, by its path in the module.
func applyReplacements(replacements []replacement) (map[string]string, error) {
	sources := map[string]string{}
	for _, change := range replacements {
		if _, isLoaded := sources[change.path]; !isLoaded {
			content, err := os.ReadFile(filepath.Join(moduleDirectory, change.path))
			if err != nil {
				return nil, err
			}
			sources[change.path] = string(content)
		}
		if count := strings.Count(sources[change.path], change.original); count != 1 {
			return nil, fmt.Errorf("%s contains %q %d times, expected once: update test/mutation/catalog_test.go",
				change.path, change.original, count)
		}
		sources[change.path] = strings.Replace(sources[change.path], change.original, change.modified, 1)
	}
	return sources, nil
}

// writeOverlay writes the modified files into directory and returns the path for the go command's -overlay flag.
func writeOverlay(t *testing.T, directory string, replacements []replacement) string {
	t.Helper()
	sources, err := applyReplacements(replacements)
	require.NoError(t, err)
	return writeSources(t, directory, sources)
}

// writeSources is writeOverlay for whole files, by their path in the module.
func writeSources(t *testing.T, directory string, sources map[string]string) string {
	t.Helper()
	paths := map[string]string{}
	for path, content := range sources {
		paths[path] = filepath.Join(directory, strings.ReplaceAll(path, "/", "_"))
		require.NoError(t, os.WriteFile(paths[path], []byte(content), 0o600))
	}
	document, err := json.Marshal(map[string]any{"Replace": paths})
	require.NoError(t, err)
	overlayPath := filepath.Join(directory, "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, document, 0o600))
	return overlayPath
}

func TestEveryReplacementMatchesItsSource(t *testing.T) {
	for _, defect := range listMutants() {
		if _, err := applyReplacements(defect.replacements); err != nil {
			t.Errorf("mutant %q: %v", defect.name, err)
		}
	}
}

func TestReplacementMustMatchOnce(t *testing.T) {
	for _, original := range []string{"text that go.mod lacks", "github.com"} {
		if _, err := applyReplacements([]replacement{{"go.mod", original, ""}}); err == nil {
			t.Errorf("replacing %q succeeded, expected an error", original)
		}
	}
}
