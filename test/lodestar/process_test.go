//go:build lodestar

package lodestar

import (
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"bifrost.internal/dutyd/test/harness"
)

// startMonitoredProcess runs command until the test ends. An earlier exit calls cancel.
func startMonitoredProcess(t *testing.T, command *exec.Cmd, cancel context.CancelCauseFunc) {
	t.Helper()
	process := harness.StartProcess(t, command)
	go func() {
		<-process.Done()
		cancel(fmt.Errorf("%s ended: %s", command.Path, command.ProcessState))
	}()
}

func findFreePort(t *testing.T) string {
	_, port, _ := strings.Cut(harness.FindFreeAddress(t), ":")
	return port
}

// waitUntil polls check until it returns nil.
func waitUntil(ctx context.Context, t *testing.T, check func() error) {
	t.Helper()
	for err := check(); err != nil; err = check() {
		select {
		case <-ctx.Done():
			t.Fatalf("%v; last result: %v", context.Cause(ctx), err)
		case <-time.After(200 * time.Millisecond):
		}
	}
}
