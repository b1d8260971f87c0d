//go:build linux

package main

import (
	"crypto/sha256"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"time"

	"bifrost.internal/dutyd/internal/fatal"
)

// stateBytesPerValidator holds a public key, an index, a cluster and two epochs.
const stateBytesPerValidator = 80

type startFloorConfig struct{ ListPath, StatePath string }

// measureStartFloor measures the least work of a start in a new process, from the exec until it reports.
func (w *worker) measureStartFloor(listPath string) {
	config := startFloorConfig{listPath, filepath.Join(w.Directory, "floor-state")}
	if _, err := os.Stat(config.StatePath); err != nil {
		fatal.ExitOnError(os.WriteFile(config.StatePath, make([]byte, stateBytesPerValidator*w.ValidatorCount), 0o600))
	}
	command := w.restrictProcessors(newRoleCommand(startFloorRole, config))
	output, start := fatal.RequireValue(command.StdoutPipe()), time.Now()
	fatal.ExitOnError(command.Start())
	fatal.RequireValue(output.Read(make([]byte, 1)))
	w.addDuration("floor", time.Since(start))
	fatal.ExitOnError(command.Wait())
}

// runStartFloor hashes the list, reads and checksums the state, and syncs a new file and its directory, on one
// goroutine.
func runStartFloor(config startFloorConfig) {
	hash := sha256.New()
	fatal.RequireValue(io.Copy(hash, fatal.RequireValue(os.Open(config.ListPath))))
	checksum := crc32.Checksum(fatal.RequireValue(os.ReadFile(config.StatePath)), crc32.MakeTable(crc32.Castagnoli))
	directory := filepath.Dir(config.StatePath)
	file := fatal.RequireValue(os.CreateTemp(directory, "floor-log-"))
	fatal.RequireValue(file.Write(hash.Sum(nil)))
	fatal.ExitOnError(file.Sync())
	fatal.ExitOnError(fatal.RequireValue(os.Open(directory)).Sync())
	fmt.Println(checksum)
}
