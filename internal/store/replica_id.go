package store

import (
	"crypto/rand"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"bifrost.internal/dutyd/internal/record"
)

const replicaIDFileName = "replica-id"

// replicaIDPattern matches the output of record.NewReplicaID, and an ID of release 0.4.0.
var replicaIDPattern = regexp.MustCompile(`^[A-Z2-7]{26,64}(-[0-9]{1,19})?$`)

// LoadReplicaID returns the replica ID in dataDir, or a new random one if it has none that is readable. A new ID is
// always safe, because a gateway also counts each URL once. It needs no lock, so a daemon calls it before it listens.
func LoadReplicaID(dataDir string) string {
	content, err := os.ReadFile(filepath.Join(dataDir, replicaIDFileName))
	if id := strings.TrimSpace(string(content)); err == nil && replicaIDPattern.MatchString(id) {
		return id
	}
	return record.NewReplicaID(rand.Text(), time.Now())
}

// SaveReplicaID stores id in dataDir, whose store the caller has opened. It does not sync, because the ID may change.
func SaveReplicaID(dataDir, id string) error {
	if LoadReplicaID(dataDir) == id {
		return nil
	}
	return os.WriteFile(filepath.Join(dataDir, replicaIDFileName), []byte(id+"\n"), 0o600)
}
