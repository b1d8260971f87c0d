package settings

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"go.yaml.in/yaml/v3"

	"bifrost.internal/dutyd/internal/textfile"
)

// maxFileSize bounds the configuration, token and header files.
const maxFileSize = 1 << 20

// visitYAMLFile calls visit for each entry of the file's top-level mapping. Errors name the file and the line.
func visitYAMLFile(path string, visit func(key, value *yaml.Node) error) error {
	content, err := textfile.Read(path, maxFileSize)
	if err != nil {
		return err
	}
	root, err := decodeDocument(bytes.NewReader(content), yaml.MappingNode, `"key: value"`)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	linesByKey := map[string]int{}
	for index := 0; index < len(root.Content); index += 2 {
		key := root.Content[index]
		if line, found := linesByKey[key.Value]; found {
			return fmt.Errorf("%s:%d: duplicate of the key on line %d", path, key.Line, line)
		}
		linesByKey[key.Value] = key.Line
		if err := visit(key, resolveAlias(root.Content[index+1])); err != nil {
			return fmt.Errorf("%s:%d: %w", path, key.Line, err)
		}
	}
	return nil
}

// decodeDocument returns the only non-empty document of content, which must be of kind, or an empty node.
func decodeDocument(content io.Reader, kind yaml.Kind, entrySyntax string) (*yaml.Node, error) {
	root := &yaml.Node{}
	for decoder := yaml.NewDecoder(content); ; {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF):
			return root, nil
		case err != nil && strings.Contains(err.Error(), "anchor"):
			// The decoder reads "*secret" as an alias and quotes it in the error, which has no type of its own.
			return nil, errors.New("a value that starts with * needs quotes")
		case err != nil:
			return nil, err
		}
		switch node := document.Content[0]; {
		case node.ShortTag() == "!!null":
		case node.Kind != kind || !root.IsZero():
			return nil, fmt.Errorf("line %d: expected one YAML document of %s entries", node.Line, entrySyntax)
		default:
			root = node
		}
	}
}

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}
