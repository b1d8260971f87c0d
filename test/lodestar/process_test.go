//go:build lodestar

package lodestar

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"strings"
	"syscall"
	"testing"
	"time"

	"bifrost.internal/dutyd/test/harness"
)

// newRunContexts returns the contexts of a run of slotCount slots and of its start. A signal or cancel ends both.
func newRunContexts(
	t *testing.T, slotCount time.Duration,
) (ctx, startCtx context.Context, cancel context.CancelCauseFunc) {
	ctx, stopSignals := signal.NotifyContext(t.Context(), os.Interrupt, syscall.SIGTERM)
	t.Cleanup(stopSignals)
	ctx, cancelTimeout := context.WithTimeout(ctx, startTimeout+2*slotCount*slotDuration)
	t.Cleanup(cancelTimeout)
	ctx, cancel = context.WithCancelCause(ctx)
	startCtx, cancelStart := context.WithTimeout(ctx, startTimeout)
	t.Cleanup(cancelStart)
	return ctx, startCtx, cancel
}

// startMonitoredProcess runs command until the test ends. An earlier exit calls cancel.
func startMonitoredProcess(t *testing.T, command *exec.Cmd, cancel context.CancelCauseFunc) *harness.Process {
	t.Helper()
	process := harness.StartProcess(t, command)
	go func() {
		<-process.Done()
		cancel(fmt.Errorf("%s ended: %s", command.Path, command.ProcessState))
	}()
	return process
}

func getPort(address string) string {
	_, port, _ := strings.Cut(address, ":")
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
