package store_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"bifrost.internal/dutyd/duty"
	"bifrost.internal/dutyd/internal/record"
	"bifrost.internal/dutyd/internal/store"
	"bifrost.internal/dutyd/internal/store/codec"
	"bifrost.internal/dutyd/internal/store/vfs"
	"bifrost.internal/dutyd/test/require"
)

func TestReleasedValidatorsAreReplacedAndTheirDamageIsReported(t *testing.T) {
	options := store.Options{DataDir: t.TempDir(), RuntimeDir: t.TempDir()}
	require.NoError(t, store.Init(options))
	s, err := store.Open(t.Context(), options)
	require.NoError(t, err)
	defer s.Close()
	expected := []duty.ValidatorIndex{7, 9}
	require.NoError(t, s.SaveReleased(&record.Fence{Indices: []duty.ValidatorIndex{1}}))
	require.NoError(t, s.SaveReleased(&record.Fence{Indices: expected}))
	released, damage, err := s.LoadReleased()
	require.NoError(t, errors.Join(damage, err))
	if !slices.Equal(released.Indices, expected) {
		t.Errorf("the released indices are %v, expected %v", released.Indices, expected)
	}
	require.NoError(t, store.Backup(vfs.OS{}, options.DataDir, t.TempDir()))

	paths, err := filepath.Glob(filepath.Join(options.DataDir, "*.released"))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(paths[0], []byte("damaged"), 0o600))
	if released, damage, err := s.LoadReleased(); released != nil || !errors.Is(damage, codec.ErrCorrupt) || err != nil {
		t.Errorf("LoadReleased returns %v, %v and %v, expected only the damage", released, damage, err)
	}
	if err := store.Backup(vfs.OS{}, options.DataDir, t.TempDir()); !errors.Is(err, codec.ErrCorrupt) {
		t.Errorf("the backup returns %v, expected the damage", err)
	}
}
