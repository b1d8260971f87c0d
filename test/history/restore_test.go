//go:build history

package history

import (
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"bifrost.internal/dutyd/test/require"
)

// backup describes the copy that `dutyd backup` made of a plain node's store.
type backup struct {
	Start    time.Time
	FiredIDs map[string]bool
}

// restoreScenarios restore a store that lacks firings which the node could repeat.
var restoreScenarios = map[string]func(o *operator){
	"restore_in_slot": func(o *operator) {
		o.addOutage(faultSlot, nextEpochSlot-1)
		o.waitUntil(faultSlot, 2*time.Second)
		o.nodes[0].saveBackup()
		o.nodes[0].waitUntilDue(faultSlot, 200*time.Millisecond)
		o.interruptNode(o.nodes[0].restoreBackup)
	},
	// The reorg moves attestations that fired after the backup into the epoch's remaining slots.
	"restore_after_reorg": func(o *operator) {
		o.addOutage(recoverySlot, nextEpochSlot-1)
		o.nodes[0].waitUntilDue(faultSlot, rand.N(10*time.Millisecond))
		o.nodes[0].saveBackup()
		o.waitUntil(recoverySlot, 2*time.Second)
		o.interruptNode(func() {
			o.injectReorg()
			o.nodes[0].restoreBackup()
		})
	},
}

// interruptNode kills the node that serves the clients, and calls start, which must start it again.
func (o *operator) interruptNode(start func()) {
	killTime := time.Now()
	o.nodes[0].Kill()
	start()
	o.waitForOK("/livez")
	o.Downtimes = append(o.Downtimes, interval{killTime, time.Now()})
}

func (n *node) saveBackup() {
	o, saved := n.operator, backup{time.Now(), map[string]bool{}}
	o.runCommand("backup", "--data-dir", n.name, "--output-dir", "backup")
	if o.gateway != nil {
		return // The signer has the gateway's IDs, which are in no store.
	}
	for line := range strings.Lines(o.runCommand("records", "--data-dir", "backup", "--status", "fired")) {
		var stored event
		if json.Unmarshal([]byte(line), &stored) == nil { // Other lines are warnings.
			saved.FiredIDs[stored.ID] = true
		}
	}
	o.Backups = append(o.Backups, saved)
}

// restoreBackup replaces the stopped node's store, and starts the node.
func (n *node) restoreBackup() {
	t, directory := n.operator.t, n.operator.directory
	require.NoError(t, os.RemoveAll(filepath.Join(directory, n.name)))
	require.NoError(t, os.Rename(filepath.Join(directory, "backup"), filepath.Join(directory, n.name)))
	n.start()
}

// checkBackups checks that a backup has each firing that the signer had received before it.
func (c *checker) checkBackups() {
	for _, saved := range c.Backups {
		for _, e := range c.Streams[0].Events {
			if e.isFiring() && e.ReceivedAt.Before(saved.Start) {
				c.expect(saved.FiredIDs[e.ID], "P2/not_in_backup", "%s", e.ID)
			}
		}
	}
}
