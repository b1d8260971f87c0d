package validatorfile_test

import (
	"os"
	"path/filepath"
	"testing"

	"bifrost.internal/dutyd/internal/validatorfile"
	"bifrost.internal/dutyd/test/require"
)

func TestDigestChangesWithTheFilesAndTheRelease(t *testing.T) {
	directory, seen := t.TempDir(), map[[32]byte]bool{{}: true}
	assertNewDigest := func(release string) {
		t.Helper()
		digest := validatorfile.ComputeDigest(directory, release)
		if seen[digest] || digest != validatorfile.ComputeDigest(directory, release) {
			t.Errorf("digest %x is zero, repeated or unstable", digest)
		}
		seen[digest] = true
	}
	for _, contents := range [][]string{{"1\n"}, {"2\n"}, {"2\n", "34\n"}, {"2\n3", "4\n"}} {
		for index, content := range contents {
			require.NoError(t, os.WriteFile(filepath.Join(directory, string(rune('a'+index))), []byte(content), 0o600))
		}
		assertNewDigest("1")
	}
	assertNewDigest("2")
	if digest := validatorfile.ComputeDigest(filepath.Join(directory, "missing"), "1"); digest != [32]byte{} {
		t.Errorf("the digest of a missing file is %x, expected zero", digest)
	}
}
