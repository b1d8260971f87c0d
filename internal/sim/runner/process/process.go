// Package process starts child processes that cannot outlive their parent.
package process

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"
)

const maxLogTailSize = 1000

// Process is a started child process.
type Process struct {
	command    *exec.Cmd
	isStopping atomic.Bool
	exited     chan struct{}
}

// ExitHandler receives a process's exit code, which is -1 after a fatal signal. If Stop did not cause
// the exit, unexpectedExit describes it, with the end of the log.
type ExitHandler func(exitCode int, unexpectedExit error)

// Start runs command in the background and appends its output to the file at logPath.
func Start(command *exec.Cmd, logPath string, handleExit ExitHandler) (*Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", command.Path, err)
	}
	p := &Process{command: command, exited: make(chan struct{})}
	go func() {
		defer close(p.exited)
		var unexpectedExit error
		if _ = command.Wait(); !p.isStopping.Load() { // ProcessState has the outcome.
			log, _ := os.ReadFile(logPath)
			unexpectedExit = fmt.Errorf("unexpected exit (%v); %s ends with:\n%s",
				command.ProcessState, logPath, bytes.TrimSpace(log[max(0, len(log)-maxLogTailSize):]))
		}
		handleExit(command.ProcessState.ExitCode(), unexpectedExit)
	}()
	return p, nil
}

// GetID returns the process ID.
func (p *Process) GetID() int { return p.command.Process.Pid }

// SendSignal sends signal, unless the process has exited.
func (p *Process) SendSignal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

// HasExited reports whether the process has exited and its ExitHandler has returned.
func (p *Process) HasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// Stop sends signal, resumes the process if it is paused, and waits for the exit. After timeout it sends SIGKILL.
func (p *Process) Stop(signal syscall.Signal, timeout time.Duration) {
	p.isStopping.Store(true)
	p.SendSignal(signal)
	p.SendSignal(syscall.SIGCONT)
	defer time.AfterFunc(timeout, func() { p.SendSignal(syscall.SIGKILL) }).Stop()
	<-p.exited
}

// watchdogScript blocks until its standard input closes and then kills its own process group.
const watchdogScript = "trap '' HUP; read line; kill -KILL 0"

// Group is a process group that is killed when Close is called or the parent exits for any reason, SIGKILL
// included. Its leader is a watchdog that reads a pipe whose write end only the parent holds.
type Group struct {
	watchdog *exec.Cmd
	pipe     io.Closer
}

// NewGroup starts the watchdog of an empty group.
func NewGroup() (*Group, error) {
	watchdog := exec.Command("/bin/sh", "-c", watchdogScript)
	watchdog.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	pipe, err := watchdog.StdinPipe()
	if err := cmp.Or(err, watchdog.Start()); err != nil {
		return nil, fmt.Errorf("start the watchdog: %w", err)
	}
	return &Group{watchdog: watchdog, pipe: pipe}, nil
}

// NewCommand returns a command that joins the group when it starts.
func (g *Group) NewCommand(path string, arguments ...string) *exec.Cmd {
	command := exec.Command(path, arguments...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: g.watchdog.Process.Pid}
	return command
}

// NewLowPriorityCommand is NewCommand for a process that yields the CPU to the daemons under test.
func (g *Group) NewLowPriorityCommand(path string, arguments ...string) *exec.Cmd {
	return g.NewCommand("nice", append([]string{path}, arguments...)...)
}

// Close kills every process of the group.
func (g *Group) Close() {
	_ = g.pipe.Close()
	_ = g.watchdog.Wait() // Always reports the watchdog's own SIGKILL.
}
