//go:build upgrade

package upgrade

import (
	"flag"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

var releaseSourcePath = flag.String("release-source", "", "source directory of release 0.1.0")

const (
	modulePath     = "bifrost.internal/dutyd"
	hostModulePath = "example.test/host"
)

// createHostModule returns a module with the release's examples, in which the public packages are those of this
// version. The examples' tests use the release's internal simulator, so the module has a copy of that as well.
func createHostModule(t *testing.T) (directory string) {
	directory = t.TempDir()
	importReplacer := strings.NewReplacer(modulePath+"/internal/", hostModulePath+"/internal/", modulePath+"/test/",
		hostModulePath+"/test/")
	for _, root := range []string{"examples", "scheduler/example_test.go", "internal", "test", "go.mod", "go.sum"} {
		require.NoError(t,
			fs.WalkDir(os.DirFS(*releaseSourcePath), root, func(path string, entry fs.DirEntry, err error) error {
				if err != nil || entry.IsDir() {
					return err
				}
				require.NoError(t, os.MkdirAll(filepath.Join(directory, filepath.Dir(path)), 0o700))
				harness.WriteFile(t, directory, path,
					importReplacer.Replace(harness.ReadFile(t, filepath.Join(*releaseSourcePath, path))))
				return nil
			}))
	}
	repositoryPath, err := filepath.Abs("../..")
	require.NoError(t, err)
	harness.RunCommand(t, directory, "go", "mod", "edit", "-module="+hostModulePath, "-require="+modulePath+"@v0.0.0",
		"-replace="+modulePath+"="+repositoryPath)
	return directory
}

func TestExamplesOfTheReleasePassAgainstThisVersion(t *testing.T) {
	output := harness.RunCommand(t, createHostModule(t), "go", "test", "-mod=mod", "-count=1", "-v", "./examples/...",
		"./scheduler")
	harness.AssertContains(t, output, "--- PASS: TestEachDutyHasAQuorumWithThreeOfFourOperators", "--- PASS: Example ",
		"--- PASS: ExampleScheduler_WaitForChange", "--- PASS: ExampleScheduler_Subscribe",
		"--- PASS: ExampleScheduler_SetValidators")
}
