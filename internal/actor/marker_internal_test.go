package actor

import (
	"testing"
	"time"

	"bifrost.internal/dutyd/internal/store"
	"bifrost.internal/dutyd/internal/store/vfs/memfs"
	"bifrost.internal/dutyd/test/require"
)

// readMarkerAge opens a copy of the host's files, as a start after a crash would.
func (h *host) readMarkerAge() time.Duration {
	options, fileSystem := h.options, memfs.New(2)
	options.FileSystem = fileSystem
	for _, directory := range []string{dataDirectory, runtimeDirectory} {
		fileSystem.RestoreSnapshot(directory, h.fileSystem.TakeSnapshot(directory))
	}
	opened, err := store.Open(h.t.Context(), options)
	require.NoError(h.t, err)
	defer opened.Close()
	start, err := opened.Load(h.t.Context())
	require.NoError(h.t, err)
	return h.now - h.bootedAt - start.Marker.Uptime
}

func TestMarkerIsAtMostAQuarterOfTheTakeoverDelayOld(t *testing.T) {
	for name, configure := range map[string]func(*host){"idle": func(*host) {}, "firing": enableProposals} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t, configure)
			h.runUntil(tick)
			for h.now < 12*slotDuration {
				h.isBlocked[CommitQueue] = h.now > 3*slotDuration && h.now < 6*slotDuration+tick/2
				h.advanceTo(h.now + tick/5)
				if age := h.readMarkerAge(); age > takeoverDelay/4 {
					t.Fatalf("the marker is %s old at %s, expected at most %s", age, h.now, takeoverDelay/4)
				}
			}
		})
	}
}
