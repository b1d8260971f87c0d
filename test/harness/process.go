package harness

import (
	"cmp"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"syscall"
	"testing"
	"time"

	"bifrost.internal/dutyd/test/require"
)

const maxLoggedBytes = 8 << 10

// Process is a running command. It is killed when the test ends.
type Process struct {
	t          testing.TB
	command    *exec.Cmd
	outputPath string
	// exitErr is set before exited is closed.
	exitErr error
	exited  chan struct{}
}

// RunCommand runs a command in directory, requires exit status 0, and returns its stdout and stderr.
func RunCommand(t testing.TB, directory, name string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Dir = directory
	output, err := command.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", command, err, output)
	}
	return string(output)
}

// StartProcess starts command. It records each of stdout and stderr unless command sets it.
func StartProcess(t testing.TB, command *exec.Cmd) *Process {
	t.Helper()
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer output.Close()
	command.Stdout, command.Stderr = cmp.Or[io.Writer](command.Stdout, output), cmp.Or[io.Writer](command.Stderr, output)
	require.NoError(t, command.Start())
	process := &Process{t: t, command: command, outputPath: output.Name(), exited: make(chan struct{})}
	go func() {
		defer close(process.exited)
		process.exitErr = command.Wait()
	}()
	t.Cleanup(func() {
		process.Kill()
		if t.Failed() {
			text := process.ReadOutput()
			t.Logf("output of %s ends with:\n%s", command, text[max(len(text)-maxLoggedBytes, 0):])
		}
	})
	return process
}

// Done returns a channel that is closed when the process has exited.
func (p *Process) Done() <-chan struct{} { return p.exited }

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() {
	_ = p.command.Process.Kill() // The process can have exited already.
	<-p.exited
}

// ReadOutput returns the output so far.
func (p *Process) ReadOutput() string { return ReadFile(p.t, p.outputPath) }

// WaitForOutput waits until the output matches pattern, and returns the last submatch.
func (p *Process) WaitForOutput(pattern string) string {
	p.t.Helper()
	var matches []string
	WaitUntil(p.t, pattern, func() bool {
		matches = regexp.MustCompile(pattern).FindStringSubmatch(p.ReadOutput())
		return matches != nil
	})
	return matches[len(matches)-1]
}

// WaitForURL returns the URL that a dutyd process logs at start, in either log format.
func (p *Process) WaitForURL() string {
	p.t.Helper()
	return p.WaitForOutput(`dutyd started.*(https?://[0-9.:]+)`)
}

// SendSignal sends signal to the process.
func (p *Process) SendSignal(signal syscall.Signal) {
	p.t.Helper()
	require.NoError(p.t, p.command.Process.Signal(signal))
}

// Stop sends signal and requires exit status 0.
func (p *Process) Stop(signal syscall.Signal) {
	p.t.Helper()
	p.SendSignal(signal)
	defer time.AfterFunc(waitTimeout, p.Kill).Stop()
	<-p.exited
	if p.exitErr != nil {
		p.t.Fatalf("exit after signal %q: %v, expected status 0", signal, p.exitErr)
	}
}
