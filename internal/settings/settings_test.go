package settings

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/test/require"
)

func writeFile(t *testing.T, content string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// resolveSettings returns "DIRECTORY DRIFT NODES OFFSETS".
func resolveSettings(t *testing.T, config string, environment map[string]string, arguments ...string) (string, error) {
	var drift time.Duration
	var nodes []string
	offsets, flags := map[duty.Type]time.Duration{}, pflag.NewFlagSet("", pflag.ContinueOnError)
	directory := flags.String("data-dir", "default", "")
	flags.Var(NewDurationValue(&drift, time.Second), "max-drift", "")
	flags.Var(NewStringsValue(&nodes), "beacon-nodes", "")
	flags.Var(NewOffsetsValue(offsets), "duty-offsets", "")
	if err := flags.Parse(arguments); err != nil {
		return "", err
	}
	keys := map[string]bool{
		"data-dir": true, "max-drift": true, "beacon-nodes": true, "duty-offsets": true, "other-command": true,
	}
	sources, err := LoadSources(keys, writeFile(t, config), func(name string) string { return environment[name] })
	if err == nil {
		err = sources.SetFlags(flags)
	}
	return fmt.Sprint(*directory, " ", drift, nodes, offsets), err
}

func assertError(t *testing.T, input string, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) || strings.Contains(err.Error(), "secret") {
		t.Errorf("%q: error %v, expected %q and no credential", input, err, expected)
	}
}

func TestFlagOverridesEnvironmentOverridesFile(t *testing.T) {
	config, environment := "data-dir: file\nbeacon-nodes: [f1, f2]\nother-command: x\n", map[string]string{
		"DUTYD_DATA_DIR": "variable", "DUTYD_BEACON_NODES": "v1, v2",
	}
	for _, test := range []struct {
		config      string
		environment map[string]string
		arguments   []string
		expected    string
	}{
		{"# empty\ndata-dir:\n", nil, nil, "default 1s [] map[]"},
		{config, nil, nil, "file 1s [f1 f2] map[]"},
		{config, environment, nil, "variable 1s [v1 v2] map[]"},
		{config, environment, []string{"--data-dir=flag", "--beacon-nodes=a", "--beacon-nodes=b"}, "flag 1s [a b] map[]"},
		{
			"\ufeff---\r\nmax-drift: 250ms\r\nduty-offsets: {attester: 3s, proposer: 0}\r\n---\r\n", nil, nil,
			"default 250ms [] map[proposer:0s attester:3s]",
		},
	} {
		actual, err := resolveSettings(t, test.config, test.environment, test.arguments...)
		if err != nil || actual != test.expected {
			t.Errorf("settings = %q, %v; expected %q", actual, err, test.expected)
		}
	}
}

func TestEmptyValueIsUnset(t *testing.T) {
	for _, test := range []struct {
		config    string
		arguments []string
		expected  string
	}{
		{"data-dir: ''\nmax-drift: \" \"\n", nil, "default 1s [] map[]"},
		{"", []string{"--data-dir="}, "default 1s [] map[]"},
		{"data-dir: file", []string{"--data-dir", ""}, "file 1s [] map[]"},
		{"beacon-nodes: a", []string{"--beacon-nodes=", "--max-drift="}, "default 1s [a] map[]"},
	} {
		if actual, err := resolveSettings(t, test.config, nil, test.arguments...); err != nil || actual != test.expected {
			t.Errorf("config %q, arguments %q: settings = %q, %v; expected %q",
				test.config, test.arguments, actual, err, test.expected)
		}
	}
}

func TestVariableInAnyPathComponentIsRefusedUnlessItExists(t *testing.T) {
	directory := t.TempDir()
	for _, path := range []string{
		"$USER/data", directory + "/$USER/data", directory + "/node-${INDEX}", "~/$DUTYD_UNSET/data",
	} {
		_, err := ExpandPath(path)
		assertError(t, path, err, "is not expanded")
	}
	require.NoError(t, os.Mkdir(directory+"/$USER", 0o700))
	for _, path := range []string{directory + "/$USER/data", directory + "/share$/data"} {
		if actual, err := ExpandPath(path); err != nil || actual != path {
			t.Errorf("ExpandPath(%q) = %q, %v; expected the same path", path, actual, err)
		}
	}
}

func TestInvalidSettingIsNamed(t *testing.T) {
	for config, expected := range map[string]string{
		"\nretension: 1h":                      `file:2: unknown key "retension"`,
		"DATA_DIR: x":                          `did you mean "data-dir"`,
		"max-drift: 500":                       `file:1: max-drift: "500" is not a positive duration`,
		"max-drift: 0s":                        `file:1: max-drift: "0s" is not a positive duration`,
		"data-dir: [a, b]":                     "file:1: data-dir: expected one value",
		"data-dir: a\ndata-dir: b":             "file:2: duplicate of the key on line 1",
		"data-dir: a\n---\nmax-drift: 1s":      "line 3: expected one YAML document",
		"beacon-nodes: [{url: http://secret}]": "file:1: beacon-nodes: nested value",
		"beacon-nodes: &a [*a]":                "nested value",
		"http://user:secret@a: b":              "file:1: unknown key",
		"duty-offsets: attestor=3s":            `unknown duty type "attestor"`,
		"duty-offsets: attester":               "TYPE=DURATION",
		"duty-offsets: proposer=1s,proposer=0": "proposer has two offsets",
		strings.Repeat("#", maxFileSize+1):     "limit of 1 MiB",
	} {
		_, err := resolveSettings(t, config, nil)
		assertError(t, config[:min(len(config), 60)], err, expected)
	}
	_, err := resolveSettings(t, "", map[string]string{"DUTYD_MAX_DRIFT": "soon"})
	assertError(t, "environment", err, `DUTYD_MAX_DRIFT (--max-drift): "soon"`)
}

func TestTokenFileHoldsOneTrimmedToken(t *testing.T) {
	if token, err := ReadToken(writeFile(t, "\ufeff abc=\r\n")); err != nil || token != "abc=" {
		t.Errorf("ReadToken = %q, %v; expected abc=", token, err)
	}
	for _, content := range []string{"", " \n", "Bearer secret", "secret\nsecret"} {
		_, err := ReadToken(writeFile(t, content))
		assertError(t, content, err, "file: expected one non-empty token")
	}
}

func listBeaconNodes() []string {
	return []string{"https://user:secret@a/secret", "http://b:5052/1", "http://b:5052/2/"}
}

func TestHeadersAreKeyedByTheMatchingBeaconNode(t *testing.T) {
	headers, err := ReadHeaders(writeFile(t, "A:\n  x-key: 012\nhttp://b:5052/2:\n  Authorization: Bearer t\n"),
		listBeaconNodes())
	if expected := "map[http://b:5052/2/:map[Authorization:[Bearer t]] https://user:secret@a/secret:map[X-Key:[012]]]"; err != nil ||
		fmt.Sprint(headers) != expected {
		t.Errorf("ReadHeaders = %v, %v; expected %s", headers, err, expected)
	}
	for content, expected := range map[string]string{
		"https://c/secret: {K: v}":        "file:1: the key matches 0",
		"http://b:5052: {K: v}":           "file:1: the key matches 2",
		"Authorization: secret":           "file:1: the key matches 0",
		"a: secret":                       "expected indented",
		"a: {Bearer secret: v}":           "invalid header name",
		`a: {K: "secret\r\nOther: v"}`:    "one non-empty line",
		"a: {K: v}\nhttps://a: {K: v}":    "file:2: an earlier key",
		"https://a/secret Authorization=": "expected one YAML document",
	} {
		_, err := ReadHeaders(writeFile(t, content), listBeaconNodes())
		assertError(t, content, err, expected)
	}
}

// FuzzYAMLFiles checks that every error names the file, and that no accepted header can split a request.
func FuzzYAMLFiles(f *testing.F) {
	f.Add("beacon-nodes: &n [a, b]\nduty-offsets: {attester: 3s}\n---\n")
	f.Add("a: &h\n  Key: value\nhttp://b:5052/1: *h\n")
	f.Fuzz(func(t *testing.T, content string) {
		_, settingsErr := resolveSettings(t, content, nil)
		headers, headersErr := ReadHeaders(writeFile(t, content), listBeaconNodes())
		for _, err := range []error{settingsErr, headersErr} {
			if err != nil && !strings.Contains(err.Error(), "file:") {
				t.Errorf("error %q does not name the file", err)
			}
		}
		if strings.ContainsAny(fmt.Sprint(headers), "\r\n\x00") {
			t.Errorf("accepted headers %q", headers)
		}
	})
}
