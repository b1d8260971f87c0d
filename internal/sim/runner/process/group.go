// Package process starts child processes that cannot outlive their parent.
package process

import (
	"cmp"
	"fmt"
	"io"
	"os/exec"
	"syscall"
)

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
