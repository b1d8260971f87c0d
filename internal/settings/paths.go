package settings

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/pflag"
)

// RequireFlagValues refuses a flag whose value would be the next flag, as an empty shell variable leaves it.
func RequireFlagValues(flags *pflag.FlagSet, arguments []string) error {
	for index := 1; index < len(arguments) && arguments[index-1] != "--"; index++ {
		name, isFlag := strings.CutPrefix(arguments[index-1], "--")
		if flag := flags.Lookup(name); isFlag && flag != nil && flag.NoOptDefVal == "" && strings.HasPrefix(arguments[index], "--") {
			return fmt.Errorf("--%s needs a value, but another flag follows it", name)
		}
	}
	return nil
}

// expandPathFlags expands each flag whose usage names its value DIR, FILE or PATH.
func expandPathFlags(flags *pflag.FlagSet) error {
	var errs []error
	flags.VisitAll(func(flag *pflag.Flag) {
		if kind, _ := pflag.UnquoteUsage(flag); flag.Changed && (kind == "DIR" || kind == "FILE" || kind == "PATH") {
			path, err := expandPath(flag.Value.String())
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

// expandPath replaces a leading ~, which no shell does in a YAML file, a unit file or --flag=~/path.
func expandPath(path string) (string, error) {
	first, rest, _ := strings.Cut(path, "/")
	if !strings.HasPrefix(first, "~") && !strings.HasPrefix(first, "$") {
		return path, nil
	}
	// Release 0.1.0 took such a path literally, and its store must not be left behind.
	if _, err := os.Lstat(path); err == nil {
		return "", fmt.Errorf("%q exists below the working directory; write %q to use it, or an absolute path", path, "./"+path)
	}
	if first != "~" {
		return "", fmt.Errorf("%q is not expanded; write an absolute path, or one that starts with ~/", first)
	}
	home, err := os.UserHomeDir()
	return filepath.Join(home, rest), err
}
