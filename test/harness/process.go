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
)

// Process is a running command. It is killed when the test ends.
type Process struct {
	t          testing.TB
	command    *exec.Cmd
	outputPath string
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

// StartProcess starts command. It records stdout, and stderr unless command sets it.
func StartProcess(t testing.TB, command *exec.Cmd) *Process {
	t.Helper()
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	CheckError(t, err)
	defer output.Close()
	command.Stdout, command.Stderr = output, cmp.Or[io.Writer](command.Stderr, output)
	CheckError(t, command.Start())
	process := &Process{t, command, output.Name()}
	t.Cleanup(func() {
		_, _ = command.Process.Kill(), command.Wait() // Both fail if the test has stopped the process.
		if t.Failed() {
			t.Logf("output of %s:\n%s", command, process.ReadOutput())
		}
	})
	return process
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
	return p.WaitForOutput(`dutyd started.*(http://[0-9.:]+)`)
}

// SendSignal sends signal to the process.
func (p *Process) SendSignal(signal syscall.Signal) {
	p.t.Helper()
	CheckError(p.t, p.command.Process.Signal(signal))
}

// Stop sends signal and requires exit status 0.
func (p *Process) Stop(signal syscall.Signal) {
	p.t.Helper()
	p.SendSignal(signal)
	defer time.AfterFunc(waitTimeout, func() { _ = p.command.Process.Kill() }).Stop()
	if err := p.command.Wait(); err != nil {
		p.t.Fatalf("exit after signal %q: %v, expected status 0", signal, err)
	}
}
