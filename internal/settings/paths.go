package settings

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

// variablePattern matches from a shell variable to the end of its path component.
var variablePattern = regexp.MustCompile(`\$[{A-Za-z_][^/]*`)

// expandPathFlags expands each flag whose usage names its value DIR, FILE or PATH.
func expandPathFlags(flags *pflag.FlagSet) error {
	var errs []error
	flags.VisitAll(func(flag *pflag.Flag) {
		valueName, _ := pflag.UnquoteUsage(flag)
		if flag.Changed && slices.Contains([]string{"DIR", "FILE", "PATH"}, valueName) {
			path, err := ExpandPath(flag.Value.String())
			if err == nil && path != flag.Value.String() {
				err = flag.Value.Set(path)
			}
			if err != nil {
				errs = append(errs, fmt.Errorf("--%s: %w", flag.Name, err))
			}
		}
	})
	return errors.Join(errs...)
}

// ExpandPath replaces a leading ~, which no shell does in a YAML file, a unit file or --flag=~/path.
// It refuses a $VARIABLE, unless a file has that literal name.
func ExpandPath(path string) (string, error) {
	if strings.Contains(path, "://") { // --validators can be a URL, whose password can contain a $.
		return path, nil
	}
	path, err := expandHomeDirectory(path)
	if err != nil {
		return "", err
	}
	for _, bounds := range variablePattern.FindAllStringIndex(path, -1) {
		if _, err := os.Lstat(path[:bounds[1]]); err != nil {
			return "", fmt.Errorf("%q is not expanded; write the variable's value, or create a file of that name",
				path[bounds[0]:bounds[1]])
		}
	}
	return path, nil
}

func expandHomeDirectory(path string) (string, error) {
	first, rest, _ := strings.Cut(path, "/")
	if !strings.HasPrefix(first, "~") && !strings.HasPrefix(first, "$") {
		return path, nil
	}
	// Release 0.1.0 did not expand "~/data" and created "./~/data". Expanding it now would start with an empty store.
	if _, err := os.Lstat(path); err == nil {
		return "", fmt.Errorf("%q exists below the working directory; write %q to use it, or an absolute path",
			path, "./"+path)
	}
	if first != "~" {
		return "", fmt.Errorf("%q is not expanded; write an absolute path, or one that starts with ~/", first)
	}
	home, err := os.UserHomeDir()
	return filepath.Join(home, rest), err
}
