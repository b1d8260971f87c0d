package process

import (
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// Process is a started child process.
type Process struct {
	command *exec.Cmd
	exited  chan struct{}
}

// Start runs command in the background and appends its output to the file at logPath.
func Start(command *exec.Cmd, logPath string) (*Process, error) {
	logFile, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return nil, err
	}
	defer logFile.Close()
	command.Stdout, command.Stderr = logFile, logFile
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start %s: %w", command.Path, err)
	}
	process := &Process{command: command, exited: make(chan struct{})}
	go func() {
		_ = command.Wait() // Process.Wait returns the outcome.
		close(process.exited)
	}()
	return process, nil
}

// GetID returns the process ID.
func (p *Process) GetID() int { return p.command.Process.Pid }

// SendSignal sends signal, unless the process has exited.
func (p *Process) SendSignal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

// Done returns a channel that is closed when the process has exited.
func (p *Process) Done() <-chan struct{} { return p.exited }

// Wait blocks until the process has exited and returns its final state.
func (p *Process) Wait() *os.ProcessState {
	<-p.exited
	return p.command.ProcessState
}

// Kill sends SIGKILL and waits for the exit.
func (p *Process) Kill() {
	p.SendSignal(syscall.SIGKILL)
	<-p.exited
}
