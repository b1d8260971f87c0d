package daemon

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"bifrost.internal/dutyd/internal/access"
	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

const (
	signerEntry   = "- {token-file: signer, role: read}\n"
	tenantEntry   = "- {token-file: tenant, role: read, clusters: [alpha, beta]}\n"
	addedEntry    = "- {token-file: added, role: read}\n"
	initialGrants = "admin:admin[] signer:read[] tenant:read[alpha beta]"
	withoutTenant = "admin:admin[] signer:read[]"
)

var tokenNames = []string{"added", "admin", "signer", "tenant"}

// newLoadedCredentials has initialGrants. Each of tokenNames is in the file of its name.
func newLoadedCredentials(t *testing.T) (current *credentials, directory string) {
	directory = t.TempDir()
	for _, name := range tokenNames {
		harness.WriteFile(t, directory, name, name)
	}
	current = &credentials{logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, current.loadFiles(&AccessOptions{
		AuthTokenFile: filepath.Join(directory, "admin"), AccessPollInterval: time.Minute,
		AccessFile: harness.WriteFile(t, directory, "access.yaml", signerEntry+tenantEntry),
	}))
	return current, directory
}

func formatGrants(current *credentials) string {
	roles := map[access.Role]string{access.Admin: "admin", access.Read: "read"}
	var grants []string
	for _, name := range tokenNames {
		if grant := current.GetPolicy().FindGrant(sha256.Sum256([]byte(name))); grant != nil {
			grants = append(grants, fmt.Sprintf("%s:%s%v", name, roles[grant.Role], grant.Clusters))
		}
	}
	return strings.Join(grants, " ")
}

func TestFailedReloadOnlyRevokes(t *testing.T) {
	const deleted, missingEntry = "(deleted)", "- {token-file: missing, role: read}\n"
	type files = map[string]string
	for name, test := range map[string]struct {
		changes  files
		expected string
	}{
		"removed entry":   {files{"access.yaml": signerEntry + addedEntry + missingEntry}, withoutTenant},
		"misspelled role": {files{"access.yaml": "- {token-file: signer, role: raed}\n"}, withoutTenant},
		"misspelled key":  {files{"access.yaml": "- {tokenfile: signer, role: read}\n" + tenantEntry}, initialGrants},
		"syntax error":    {files{"access.yaml": "- {token-file: signer, role: read\n#" + tenantEntry}, withoutTenant},
		"missing dash":    {files{"access.yaml": signerEntry + tenantEntry[2:]}, initialGrants},
		"syntax error beside changed clusters": {
			files{"access.yaml": "- {token-file: signer\n- {token-file: tenant, role: admin, clusters: [beta, gamma]}\n"},
			withoutTenant + " tenant:read[beta]",
		},
		"only other clusters": {
			files{"access.yaml": signerEntry + missingEntry + "- {token-file: tenant, role: read, clusters: [gamma]}\n"},
			withoutTenant,
		},
		"new scope": {
			files{"access.yaml": "- {token-file: signer, role: read, clusters: [gamma]}\n" + missingEntry},
			"admin:admin[] signer:read[gamma]",
		},
		"half-written entry":  {files{"access.yaml": signerEntry + "- token-file: tenant\n  role: read\n"}, initialGrants},
		"deleted token file":  {files{"tenant": deleted}, withoutTenant},
		"emptied token file":  {files{"tenant": ""}, withoutTenant},
		"comment in a token":  {files{"tenant": "tenant # Alpha", "admin": "admin # root"}, initialGrants},
		"empty access file":   {files{"access.yaml": ""}, initialGrants},
		"deleted access file": {files{"access.yaml": deleted, "tenant": "added"}, withoutTenant},
		"deleted admin token": {files{"admin": deleted, "access.yaml": signerEntry + addedEntry}, "signer:read[]"},
	} {
		t.Run(name, func(t *testing.T) {
			current, directory := newLoadedCredentials(t)
			for fileName, content := range test.changes {
				if path := harness.WriteFile(t, directory, fileName, content); content == deleted {
					require.NoError(t, os.Remove(path))
				}
			}
			for range 2 {
				if err := current.switchFiles(current.files); err == nil || formatGrants(current) != test.expected {
					t.Errorf("grants %q and error %v, expected %q and an error", formatGrants(current), err, test.expected)
				}
			}
		})
	}
}

func TestInvalidSettingsDelayNoRevocation(t *testing.T) {
	current, directory := newLoadedCredentials(t)
	harness.WriteFile(t, directory, "access.yaml", signerEntry+addedEntry)
	settingsErr := errors.New("unknown key")
	err := current.revokeAfterSettingsError(settingsErr)
	if !errors.Is(err, settingsErr) || formatGrants(current) != withoutTenant {
		t.Errorf("grants %q and error %v, expected %q and the settings' error", formatGrants(current), err, withoutTenant)
	}
}

func TestPollIgnoresAnAccessFileThatIsBeingWritten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		current, directory := newLoadedCredentials(t)
		prefix := "- token-file: tenant\n  role: read\n  clusters:\n    - al"
		harness.WriteFile(t, directory, "access.yaml", prefix)
		time.AfterFunc(
			time.Millisecond,
			func() { harness.WriteFile(t, directory, "access.yaml", prefix+"pha\n"+signerEntry) },
		)
		if err := current.pollFiles(); err == nil || formatGrants(current) != initialGrants {
			t.Errorf("grants %q and error %v, expected %q and an error", formatGrants(current), err, initialGrants)
		}
		require.NoError(t, current.pollFiles())
		if expected := withoutTenant + " tenant:read[alpha]"; formatGrants(current) != expected {
			t.Errorf("grants %q, expected %q", formatGrants(current), expected)
		}
	})
}

func TestMistypedPathStopsNeitherRevocationsNorPolls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		current, directory := newLoadedCredentials(t)
		harness.WriteFile(t, directory, "access.yaml", signerEntry+addedEntry)
		mistyped := *current.files
		mistyped.AccessFile += "x"
		mistyped.AuthTokenFile += "x"
		if err := current.switchFiles(&mistyped); err == nil || formatGrants(current) != withoutTenant {
			t.Errorf("grants %q and error %v, expected %q and an error", formatGrants(current), err, withoutTenant)
		}
		harness.WriteFile(t, directory, "access.yaml", "[]")
		if err := current.pollFiles(); err != nil || formatGrants(current) != "admin:admin[]" {
			t.Errorf("the poll has left the grants %q with error %v, expected only the admin", formatGrants(current), err)
		}
	})
}
