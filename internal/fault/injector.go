// Package fault reads the fault file, which injects clock, timer and disk faults for tests.
package fault

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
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
	changed  chan struct{}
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
	if previous := i.current.Swap(&generation{settings, make(chan struct{})}); previous != nil {
		close(previous.changed)
	}
	return nil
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
	return i.current.Load().changed
}
