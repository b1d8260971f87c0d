//go:build lodestar

package lodestar

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os/exec"
	"strconv"
	"testing"
	"time"
)

const maxLogBytes = 16 << 10

// startProcess runs command until the test ends, and logs the end of its output if the test fails. It uses SIGKILL,
// because Lodestar hangs on SIGTERM. An earlier exit calls cancel.
func startProcess(t *testing.T, command *exec.Cmd, cancel context.CancelCauseFunc) {
	t.Helper()
	var output bytes.Buffer
	command.Stdout, command.Stderr, command.WaitDelay = &output, &output, time.Second
	if err := command.Start(); err != nil {
		t.Fatal(err)
	}
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		_ = command.Wait()
		cancel(fmt.Errorf("%s ended: %s", command.Path, command.ProcessState))
	}()
	t.Cleanup(func() {
		_ = command.Process.Kill()
		<-exited
		if t.Failed() {
			t.Logf("output of %s:\n%s", command.Path, output.Bytes()[max(output.Len()-maxLogBytes, 0):])
		}
	})
}

func findFreePort(t *testing.T) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	return strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)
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
