// Package scenarios embeds the built-in scenarios of dutysim.
package scenarios

import (
	"embed"
	"fmt"
	"slices"
	"strings"
)

const extension = ".yaml"

//go:embed *.yaml
var files embed.FS

// ListNames returns the names of the built-in scenarios in alphabetical order.
func ListNames() []string {
	entries, _ := files.ReadDir(".") // The root of an embed.FS always exists.
	names := make([]string, len(entries))
	for index, entry := range entries {
		names[index] = strings.TrimSuffix(entry.Name(), extension)
	}
	slices.Sort(names)
	return names
}

// ReadDocument returns the YAML document of the built-in scenario with the given name.
func ReadDocument(name string) ([]byte, error) {
	document, err := files.ReadFile(name + extension)
	if err != nil {
		return nil, fmt.Errorf("unknown built-in scenario %q, expected one of %s", name, strings.Join(ListNames(), ", "))
	}
	return document, nil
}
