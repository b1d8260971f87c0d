// Package settings reads dutyd's settings: flags, then the environment, then a YAML file. It also reads the files
// that hold credentials. No error quotes a value that can contain one.
package settings

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

// Sources holds the values that apply to flags which the command line does not set.
type Sources struct {
	values map[string]sourcedValue
}

type sourcedValue struct {
	text string
	// origin names the variable, or the file, line and key.
	origin string
	// isCollection is true for a YAML sequence or mapping.
	isCollection bool
}

// GetVariableName returns the environment variable of a flag: DUTYD_DATA_DIR for data-dir.
func GetVariableName(flagName string) string {
	return "DUTYD_" + strings.ToUpper(strings.ReplaceAll(flagName, "-", "_"))
}

// LoadSources reads the values of keys from getenv and from the YAML file at configPath, which may be empty.
// A key of the file that is not in keys is an error. An empty value counts as unset.
func LoadSources(keys map[string]bool, configPath string, getenv func(string) string) (*Sources, error) {
	sources := &Sources{map[string]sourcedValue{}}
	if configPath != "" {
		if err := sources.loadFile(keys, configPath); err != nil {
			return nil, err
		}
	}
	for key := range keys {
		if name := GetVariableName(key); getenv(name) != "" {
			sources.values[key] = sourcedValue{getenv(name), fmt.Sprintf("%s (--%s)", name, key), false}
		}
	}
	return sources, nil
}

func (s *Sources) loadFile(keys map[string]bool, path string) error {
	path, err := ExpandPath(path)
	if err != nil {
		return fmt.Errorf("--config: %w", err)
	}
	return visitYAMLFile(path, func(key, value *yaml.Node) error {
		if !keys[key.Value] {
			return newUnknownKeyError(keys, key.Value)
		}
		text, err := flattenValue(value)
		if err != nil {
			return fmt.Errorf("%s: %w", key.Value, err)
		}
		if value.ShortTag() != "!!null" && text != "" {
			s.values[key.Value] = sourcedValue{
				text, fmt.Sprintf("%s:%d: %s", path, key.Line, key.Value), value.Kind != yaml.ScalarNode,
			}
		}
		return nil
	})
}

func newUnknownKeyError(keys map[string]bool, key string) error {
	if strings.Contains(key, "://") {
		return errors.New("unknown key: a URL belongs in the value of beacon-nodes")
	}
	if suggestion := strings.ToLower(strings.ReplaceAll(strings.TrimLeft(key, "-"), "_", "-")); keys[suggestion] {
		return fmt.Errorf("unknown key %q, did you mean %q?", key, suggestion)
	}
	return fmt.Errorf("unknown key %.60q", key)
}

// flattenValue returns a YAML value in the syntax of a flag: "a,b" for a sequence and "k=v,l=w" for a mapping.
func flattenValue(node *yaml.Node) (string, error) {
	var text strings.Builder
	text.WriteString(strings.TrimSpace(node.Value))
	for index, child := range node.Content {
		if child = resolveAlias(child); child.Kind != yaml.ScalarNode {
			return "", errors.New("nested value, expected a scalar, a list of scalars or a mapping of scalars")
		}
		if node.Kind == yaml.MappingNode && index%2 == 1 {
			text.WriteByte('=')
		} else if index > 0 {
			text.WriteByte(',')
		}
		text.WriteString(child.Value)
	}
	return text.String(), nil
}

// GetValue returns the text of key, or "" if no source sets it.
func (s *Sources) GetValue(key string) string { return s.values[key].text }

// SetFlags sets each of flags that the command line has not set and a source has. It then expands ~ in paths.
// An empty string on the command line counts as unset.
func (s *Sources) SetFlags(flags *pflag.FlagSet) error {
	var errs []error
	flags.VisitAll(func(flag *pflag.Flag) {
		if IsEmpty(flag) {
			flag.Changed = false
			if flag.Value.Type() == "string" {
				errs = append(errs, flag.Value.Set(flag.DefValue))
			}
		}
		if value, found := s.values[flag.Name]; found && !flag.Changed {
			if err := value.setFlag(flag); err != nil {
				errs = append(errs, fmt.Errorf("%s: %w", value.origin, err))
			}
		}
	})
	return errors.Join(append(errs, expandPathFlags(flags))...)
}

func (v sourcedValue) setFlag(flag *pflag.Flag) error {
	if v.isCollection && flag.Value.Type() != listType {
		return errors.New("expected one value, not a list or a mapping")
	}
	flag.Changed = true
	return flag.Value.Set(v.text)
}

// CheckFlagValues returns an error for a flag whose value would be the next flag. With an empty shell variable,
// "--data-dir $DIR --json" would otherwise name the directory "--json".
func CheckFlagValues(flags *pflag.FlagSet, arguments []string) error {
	for index := 1; index < len(arguments) && arguments[index-1] != "--"; index++ {
		name, isFlag := strings.CutPrefix(arguments[index-1], "--")
		flag := flags.Lookup(name)
		needsValue := isFlag && flag != nil && flag.NoOptDefVal == ""
		if needsValue && strings.HasPrefix(arguments[index], "--") {
			return fmt.Errorf("--%s needs a value, but another flag follows it", name)
		}
	}
	return nil
}
