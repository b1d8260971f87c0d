package actor

import "bifrost.internal/dutyd/internal/core"

// Snapshot is the immutable state that answers queries.
type Snapshot struct {
	*core.Snapshot
	// Superseded is closed once a snapshot with another Version has replaced this one.
	Superseded chan struct{}
}

// GetSnapshot returns the snapshot of the last step.
func (a *Actor) GetSnapshot() *Snapshot { return a.snapshot.Load() }

func (a *Actor) publishSnapshot(snapshot *core.Snapshot) {
	previous := a.snapshot.Load()
	if previous != nil && previous.Version == snapshot.Version {
		a.snapshot.Store(&Snapshot{snapshot, previous.Superseded})
		return
	}
	a.snapshot.Store(&Snapshot{snapshot, make(chan struct{})})
	if previous != nil {
		close(previous.Superseded)
	}
}
