package actor

import (
	"errors"
	"testing"

	"bifrost.internal/dutyd/internal/record/stored"
	"bifrost.internal/dutyd/internal/store"
	"bifrost.internal/dutyd/test/require"
)

func TestRecreatedDirectoryGetsTheStateAgain(t *testing.T) {
	h := newHost(t)
	h.runUntil(slotDuration)
	h.fileSystem.RestoreSnapshot(dataDirectory, nil)
	h.runUntil(3 * slotDuration)
	h.killProcess()
	start := h.loadStart()
	if start.Spec == nil || start.ListOrigin != stored.ListLoaded || len(start.Sets) != 2 {
		t.Fatalf("the store has spec %v, list origin %d and %d sets, expected a spec, a list and 2 sets",
			start.Spec, start.ListOrigin, len(start.Sets))
	}
}

// loadStart returns what the next process would load.
func (h *host) loadStart() stored.Start {
	opened, err := store.Open(h.t.Context(), h.options)
	require.NoError(h.t, err)
	start, err := opened.Load(h.t.Context())
	require.NoError(h.t, errors.Join(err, opened.Close()))
	return start
}
