package harness

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"bifrost.internal/dutyd/test/require"
)

// SwapVolume replaces the files in directory as the kubelet does in a ConfigMap or Secret volume. It writes a hidden
// directory, renames the link ..data to it, and only then adds and removes the links of the files.
func SwapVolume(t testing.TB, directory string, contentByName map[string]string) {
	t.Helper()
	version, err := os.MkdirTemp(directory, "..version")
	require.NoError(t, err)
	for name, content := range contentByName {
		WriteFile(t, version, name, content)
	}
	require.NoError(t, os.Symlink(filepath.Base(version), filepath.Join(directory, "..data_tmp")))
	require.NoError(t, os.Rename(filepath.Join(directory, "..data_tmp"), filepath.Join(directory, "..data")))
	for name := range contentByName {
		if err := os.Symlink(filepath.Join("..data", name), filepath.Join(directory, name)); !os.IsExist(err) {
			require.NoError(t, err)
		}
	}
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	for _, entry := range entries {
		_, isListed := contentByName[entry.Name()]
		isInUse := isListed || entry.Name() == "..data" || strings.HasSuffix(version, entry.Name())
		if !isInUse {
			require.NoError(t, os.RemoveAll(filepath.Join(directory, entry.Name())))
		}
	}
}
