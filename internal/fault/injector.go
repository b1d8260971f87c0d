// Package fault reads the fault file, which injects clock, timer and disk faults for tests.
package fault

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// Injector holds the current content of a fault file. It is safe for concurrent use.
// A nil Injector is valid and injects no fault.
type Injector struct {
	path        string
	reloadMutex sync.Mutex
	current     atomic.Pointer[generation]
}

// generation is the result of one read of the fault file.
type generation struct {
	settings Settings
	// superseded is closed when the next generation replaces this one.
	superseded chan struct{}
	loadedAt   time.Time
	// earlierSlew is the total slew of the earlier generations at loadedAt, so that a new rate causes no clock step.
	earlierSlew time.Duration
}

func (g *generation) getSlew(now time.Time) time.Duration {
	return g.earlierSlew + time.Duration(float64(now.Sub(g.loadedAt))*g.settings.ClockSlewPPM/1e6)
}

// Load reads the fault file at path. It returns nil if path is empty.
func Load(path string) (*Injector, error) {
	if path == "" {
		return nil, nil
	}
	injector := &Injector{path: path}
	if err := injector.Reload(); err != nil {
		return nil, err
	}
	return injector, nil
}

// Reload reads the fault file again. After an error the previous settings stay in effect.
func (i *Injector) Reload() error {
	if i == nil {
		return nil
	}
	i.reloadMutex.Lock()
	defer i.reloadMutex.Unlock()
	content, err := os.ReadFile(i.path)
	if err != nil {
		return fmt.Errorf("read fault file: %w", err)
	}
	settings, err := parseSettings(content)
	if err != nil {
		return fmt.Errorf("fault file %s: %w", i.path, err)
	}
	next := &generation{settings: settings, superseded: make(chan struct{}), loadedAt: time.Now()}
	if previous := i.current.Load(); previous != nil {
		next.earlierSlew = previous.getSlew(next.loadedAt)
		defer close(previous.superseded)
	}
	i.current.Store(next)
	return nil
}

// GetSlew returns the sum of what each value of clock_slew_ppm has added to the clocks until now.
func (i *Injector) GetSlew(now time.Time) time.Duration {
	if i == nil {
		return 0
	}
	return i.current.Load().getSlew(now)
}

// GetSettings returns the current settings. It does not block or allocate.
func (i *Injector) GetSettings() Settings {
	if i == nil {
		return Settings{}
	}
	return i.current.Load().settings
}

// GetReloadChannel returns a channel that the next successful Reload closes.
// Call it before GetSettings, so that a reload between the two calls is not missed.
func (i *Injector) GetReloadChannel() <-chan struct{} {
	if i == nil {
		return nil
	}
	return i.current.Load().superseded
}
