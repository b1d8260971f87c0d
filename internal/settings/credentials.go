package settings

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v3"
	"golang.org/x/net/http/httpguts"

	"bifrost.internal/dutyd/internal/textfile"
)

// ReadToken returns the bearer token in the file at path, without surrounding white space, or "" if path is empty.
func ReadToken(path string) (string, error) {
	if path == "" {
		return "", nil
	}
	content, err := textfile.Read(path, maxFileSize)
	if err != nil {
		return "", err
	}
	token := strings.TrimSpace(string(content))
	if !isVisibleASCII(token) {
		return "", fmt.Errorf("%s: expected one non-empty token of printable ASCII characters without spaces", path)
	}
	return token, nil
}

// ReadListedToken is ReadToken for an element of a list. It expands path, because a shell expands only the first ~ of
// "~/a,~/b".
func ReadListedToken(path string) (string, error) {
	path, err := ExpandPath(path)
	if err != nil {
		return "", err
	}
	return ReadToken(path)
}

// ReadHeaders reads a YAML mapping from upstreams to their request headers, and keys the result by the elements
// of beaconNodes. The file names an upstream by its URL, by SCHEME://HOST[:PORT] or by HOST[:PORT].
// An empty path gives no headers.
func ReadHeaders(path string, beaconNodes []string) (map[string]http.Header, error) {
	headers := map[string]http.Header{}
	if path == "" {
		return headers, nil
	}
	err := visitYAMLFile(path, func(key, value *yaml.Node) error {
		beaconNode, err := findUpstream(key.Value, beaconNodes)
		if err != nil {
			return err
		}
		if headers[beaconNode] != nil {
			return errors.New("an earlier key names the same upstream")
		}
		headers[beaconNode], err = decodeHeader(value)
		return err
	})
	return headers, err
}

func findUpstream(key string, beaconNodes []string) (string, error) {
	key = strings.TrimSuffix(key, "/")
	var matches []string
	for _, beaconNode := range beaconNodes {
		if key == strings.TrimSuffix(beaconNode, "/") {
			return beaconNode, nil
		}
		parsed, err := url.Parse(beaconNode)
		if err == nil && (strings.EqualFold(key, parsed.Host) || strings.EqualFold(key, parsed.Scheme+"://"+parsed.Host)) {
			matches = append(matches, beaconNode)
		}
	}
	if len(matches) != 1 {
		return "", fmt.Errorf("the key matches %d of --beacon-nodes, expected the URL or HOST[:PORT] of exactly one",
			len(matches))
	}
	return matches[0], nil
}

func decodeHeader(node *yaml.Node) (http.Header, error) {
	if node.Kind != yaml.MappingNode {
		return nil, errors.New(`expected indented "Header-Name: value" entries below the upstream`)
	}
	header := http.Header{}
	for index := 0; index < len(node.Content); index += 2 {
		name, value := node.Content[index], strings.TrimSpace(resolveAlias(node.Content[index+1]).Value)
		if !httpguts.ValidHeaderFieldName(name.Value) {
			return nil, fmt.Errorf("invalid header name on line %d", name.Line)
		}
		if value == "" || strings.ContainsFunc(value, unicode.IsControl) {
			return nil, fmt.Errorf("header on line %d: expected one non-empty line of text as the value", name.Line)
		}
		header.Add(name.Value, value)
	}
	return header, nil
}

func isVisibleASCII(text string) bool {
	return text != "" &&
		!strings.ContainsFunc(text, func(character rune) bool { return character <= ' ' || character > '~' })
}
