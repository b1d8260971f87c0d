package validatorfile_test

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"bifrost.internal/dutyd/internal/validatorfile"
	"bifrost.internal/dutyd/test/require"
)

func TestDigestChangesWithTheFilesAndTheRelease(t *testing.T) {
	directory, seen := t.TempDir(), map[[32]byte]bool{{}: true}
	assertNewDigest := func(release string) {
		t.Helper()
		digest := validatorfile.ComputeDigest(context.Background(), directory, release)
		if seen[digest] || digest != validatorfile.ComputeDigest(context.Background(), directory, release) {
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
	if digest := validatorfile.ComputeDigest(
		context.Background(),
		filepath.Join(directory, "missing"),
		"1",
	); digest != [32]byte{} {
		t.Errorf("the digest of a missing file is %x, expected zero", digest)
	}
}

func TestLoadingYieldsTheDigestOfEveryFormat(t *testing.T) {
	directory := t.TempDir()
	for name, content := range map[string]string{
		"plain": "1\n2", "utf-16": "\xff\xfe3\x00\n\x00",
		"json": `["0x` + strings.Repeat("ab", 48) + `"]` + strings.Repeat("\n", 100_000),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600))
	}
	validators, digest, err := validatorfile.LoadWithDigest(
		context.Background(),
		directory,
		"1",
		slog.New(slog.DiscardHandler),
	)
	require.NoError(t, err)
	if expected := validatorfile.ComputeDigest(
		context.Background(),
		directory,
		"1",
	); len(validators) != 4 ||
		digest != expected {
		t.Errorf("%d validators with digest %x, expected 4 with %x", len(validators), digest, expected)
	}
}
