package settings

import (
	"context"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"bifrost.internal/dutyd/internal/access"
	"bifrost.internal/dutyd/test/harness"
)

func readAccessFile(t *testing.T, content string) (map[string]*access.Grant, error) {
	directory := t.TempDir()
	harness.WriteFile(t, directory, "first", "secret-1\r\n")
	harness.WriteFile(t, directory, "second", "secret-2")
	list, err := ReadAccessFile(context.Background(), harness.WriteFile(t, directory, "access.yaml", content))
	grants := map[string]*access.Grant{}
	for _, entry := range list.Entries {
		grants[entry.Token] = entry.Grant
	}
	return grants, err
}

func TestAccessFileGivesEachTokenItsGrant(t *testing.T) {
	for content, expected := range map[string]map[string]*access.Grant{
		"[]": {}, "# nobody\n": {},
		"\ufeff- token-file: first\r\n  role: Admin\r\n  clusters: All\r\n" +
			"- {token-file: second, role: read, clusters: [b, 007, 0x1F, 'a,b', b]}\r\n": {
			"secret-1": {Role: access.Admin},
			"secret-2": {Role: access.Read, Clusters: []string{"007", "0x1F", "a,b", "b"}},
		},
	} {
		if actual, err := readAccessFile(t, content); err != nil || !reflect.DeepEqual(actual, expected) {
			t.Errorf("%q gives %v, %v; expected %v", content, actual, err, expected)
		}
	}
}

func TestInvalidAccessEntryGrantsNothing(t *testing.T) {
	const entry = "- token-file: first\n  role: read\n"
	for content, messagePart := range map[string]string{
		"":                                   "the file is empty",
		"token-file: first\n":                "line 1: expected one YAML document",
		"- first\n":                          "expected an entry",
		"- token-file: first\n":              "access.yaml:1: the entry lacks the key role",
		"- role: read\n":                     "lacks the key token-file",
		"- {token-file: '', role: read}":     "expected the path of one file",
		"- {token-file: absent, role: read}": "no such file",
		"- {token-file: first, role: write}": `"write", expected read or admin`,
		"- {token: secret-1, role: read}":    `unknown key "token"`,
		entry + "  cluster: [alpha]\n":       `unknown key "cluster"`,
		entry + "  clusters: []\n":           "at least one ID",
		entry + "  clusters:\n":              "at least one ID",
		entry + "  clusters: alpha, beta\n":  "such as [alpha]",
		entry + "  clusters: [alpha, '']\n":  "element 2",
		entry + "  token-file: second\n":     "start each entry with a dash",
		entry:                                `write "clusters: all"`,
		entry + "---\n  clusters: [alpha]\n": "expected one YAML document",
	} {
		grants, err := readAccessFile(t, content)
		if len(grants) > 0 || err == nil || !strings.Contains(err.Error(), messagePart) ||
			strings.Contains(err.Error(), "secret") {
			t.Errorf("%q gives %v, %v; expected an error with %q and without a token", content, grants, err, messagePart)
		}
	}
}

func TestRepeatedTokenIsAnError(t *testing.T) {
	_, err := readAccessFile(t, "- {token-file: first, role: read}\n- {token-file: first, role: admin}\n")
	harness.AssertContains(t, fmt.Sprint(err), "access.yaml:2: the token is the same as on line 1")
}

func TestNoPrefixOfAScopedEntryGrantsAllValidators(t *testing.T) {
	for _, content := range []string{
		"- token-file: first\n  role: read\n  clusters: [allianz]\n",
		"- role: read\n  token-file: first\n  clusters:\n    - allianz\n",
		"- {token-file: first, role: read, clusters: [allianz]}\n",
	} {
		for length := range len(content) + 1 {
			grants, _ := readAccessFile(t, content[:length])
			if grant := grants["secret-1"]; grant != nil && !grant.IsScoped() {
				t.Errorf("%q grants all validators", content[:length])
			}
		}
	}
}
