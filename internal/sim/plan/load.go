package plan

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"bifrost.internal/dutyd/scenarios"
)

const maxFileSize = 1 << 20

// Load reads the built-in scenario or YAML file named by source, applies overrides of the form
// "topology.operator_count=8", and validates the result.
func Load(source string, overrides ...string) (*Scenario, error) {
	document, err := readSource(source)
	if err != nil {
		return nil, err
	}
	scenario, err := Parse(document, overrides...)
	if err != nil {
		return nil, fmt.Errorf("scenario %s: %w", source, err)
	}
	scenario.Name = cmp.Or(scenario.Name, strings.TrimSuffix(filepath.Base(source), filepath.Ext(source)))
	return scenario, nil
}

// Parse decodes a YAML document, applies overrides as Load does, and validates the result.
// An unknown key is an error.
func Parse(document []byte, overrides ...string) (*Scenario, error) {
	scenario := newDefaultScenario()
	if err := scenario.mergeDocument(document); err != nil {
		return nil, err
	}
	return scenario, scenario.ApplyOverrides(overrides...)
}

// ApplyOverrides applies overrides as Load does, and validates the result.
func (s *Scenario) ApplyOverrides(overrides ...string) error {
	for _, override := range overrides {
		if err := s.mergeOverride(override); err != nil {
			return fmt.Errorf("override %q: %w", override, err)
		}
	}
	return s.validate()
}

// Marshal returns a YAML document with every value resolved, from which Parse restores the scenario.
// Each section and each element of a list takes one line.
func (s *Scenario) Marshal() ([]byte, error) {
	var document yaml.Node
	if err := document.Encode(s); err != nil {
		return nil, err
	}
	for _, section := range document.Content {
		if section.Kind == yaml.MappingNode {
			section.Style = yaml.FlowStyle
		}
		for _, element := range section.Content {
			element.Style |= yaml.FlowStyle
		}
	}
	return yaml.Marshal(&document)
}

func readSource(source string) ([]byte, error) {
	if slices.Contains(scenarios.ListNames(), source) {
		return scenarios.ReadDocument(source)
	}
	file, err := os.Open(source)
	if err != nil {
		return nil, fmt.Errorf("scenario %q is neither built in (%s) nor a readable file: %w",
			source, strings.Join(scenarios.ListNames(), ", "), err)
	}
	defer file.Close()
	document, err := io.ReadAll(io.LimitReader(file, maxFileSize+1))
	if len(document) > maxFileSize {
		return nil, fmt.Errorf("scenario %s exceeds %d bytes", source, maxFileSize)
	}
	return document, err
}

// mergeDocument applies the document's base and then the document. Mappings merge; lists are replaced.
func (s *Scenario) mergeDocument(document []byte) error {
	var content struct {
		Base     string `yaml:"base"`
		Scenario `yaml:",inline"`
	}
	if err := decodeStrictly(document, &content); err != nil {
		return err
	}
	if content.Base != "" {
		base, err := scenarios.ReadDocument(content.Base)
		if err := cmp.Or(err, s.mergeDocument(base)); err != nil {
			return fmt.Errorf("base %s: %w", content.Base, err)
		}
	}
	content.Scenario = *s
	err := decodeStrictly(document, &content)
	*s = content.Scenario
	return err
}

func (s *Scenario) mergeOverride(override string) error {
	path, document, found := strings.Cut(override, "=")
	if !found || document == "" {
		return errors.New("expected KEY=VALUE")
	}
	for _, key := range slices.Backward(strings.Split(path, ".")) {
		document = fmt.Sprintf("{%q: %s}", key, document)
	}
	return decodeStrictly([]byte(document), s)
}

func decodeStrictly(document []byte, target any) error {
	decoder := yaml.NewDecoder(bytes.NewReader(document))
	decoder.KnownFields(true)
	if err := decoder.Decode(target); errors.Is(err, io.EOF) {
		return errors.New("the YAML document is empty")
	} else if err != nil {
		return err
	}
	if err := decoder.Decode(new(yaml.Node)); !errors.Is(err, io.EOF) {
		return errors.New("expected exactly one YAML document")
	}
	return nil
}
