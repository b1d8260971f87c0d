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
)

// stateBytesPerValidator holds a public key, an index, a cluster and two epochs.
const stateBytesPerValidator = 80

type startFloorConfig struct{ ListPath, StatePath string }

// measureStartFloor measures the least work of a start in a new process, from the exec until it reports.
func (w *worker) measureStartFloor(listPath string) {
	config := startFloorConfig{listPath, filepath.Join(w.Directory, "floor-state")}
	if _, err := os.Stat(config.StatePath); err != nil {
		exitOnError(os.WriteFile(config.StatePath, make([]byte, stateBytesPerValidator*w.ValidatorCount), 0o600))
	}
	command := w.restrictProcessors(newRoleCommand(startFloorRole, config))
	output, start := requireValue(command.StdoutPipe()), time.Now()
	exitOnError(command.Start())
	requireValue(output.Read(make([]byte, 1)))
	w.addDuration("floor", time.Since(start))
	exitOnError(command.Wait())
}

// runStartFloor hashes the list, reads and checksums the state, and syncs a new file and its directory, on one goroutine.
func runStartFloor(config startFloorConfig) {
	hash := sha256.New()
	requireValue(io.Copy(hash, requireValue(os.Open(config.ListPath))))
	checksum := crc32.Checksum(requireValue(os.ReadFile(config.StatePath)), crc32.MakeTable(crc32.Castagnoli))
	directory := filepath.Dir(config.StatePath)
	file := requireValue(os.CreateTemp(directory, "floor-log-"))
	requireValue(file.Write(hash.Sum(nil)))
	exitOnError(file.Sync())
	exitOnError(requireValue(os.Open(directory)).Sync())
	fmt.Println(checksum)
}
