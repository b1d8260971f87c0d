package main

import (
	"net"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/require"
)

// listenAsServiceManager directs the node's notifications to a socket. The returned function reads one, or "".
func (n *node) listenAsServiceManager() (readNotification func(timeout time.Duration) string) {
	path := filepath.Join(n.t.TempDir(), "s")
	socket, err := net.ListenPacket("unixgram", path)
	require.NoError(n.t, err)
	n.t.Cleanup(func() { socket.Close() })
	n.environment = append(n.environment, "NOTIFY_SOCKET="+path)
	return func(timeout time.Duration) string {
		require.NoError(n.t, socket.SetReadDeadline(time.Now().Add(timeout)))
		message := make([]byte, 64)
		length, _, _ := socket.ReadFrom(message) // A timeout has length 0.
		return string(message[:max(length, 0)])
	}
}

func TestServiceStartsOnlyWithValidSettings(t *testing.T) {
	t.Parallel()
	n := newNode(t, "http://"+harness.FindFreeAddress(t))
	readNotification := n.listenAsServiceManager()
	daemon, url := n.startDaemon("")
	if notification := readNotification(time.Minute); notification != "READY=1" {
		t.Fatalf("notification without an upstream is %q, expected READY=1", notification)
	}
	// Status 78 prevents a restart. A store or a port can become free, so those errors must not.
	for arguments, expectedStatus := range map[string]int{
		"run --max-drift 500":    78,
		"run --config absent":    78,
		"run --time-sources gps": 78,
		"run --validators absent --data-dir other --runtime-dir other-runtime": 78,
		"run": 1,
		"run --data-dir other --listen " + strings.TrimPrefix(url, "http://"): 1,
	} {
		command := n.newCommand(arguments)
		output, _ := command.CombinedOutput()
		if status, notification := command.ProcessState.ExitCode(), readNotification(10*time.Millisecond); status != expectedStatus || notification != "" {
			t.Errorf("dutyd %s: exit status %d and notification %q, expected %d and none\n%s", arguments, status, notification, expectedStatus, output)
		}
	}
	daemon.Stop(syscall.SIGTERM)
}

func TestServiceIsNotRestartedWithTheStoreOfAnotherNetwork(t *testing.T) {
	t.Parallel()
	n := newNodeWithUpstream(t)
	n.runCommand("init")
	daemon, _ := n.startDaemon("")
	daemon.WaitForOutput(`"proposal fired"`)
	daemon.Stop(syscall.SIGTERM)
	n.listenAsServiceManager()
	command := n.newCommand("run --network mainnet")
	if output, err := command.CombinedOutput(); command.ProcessState.ExitCode() != 78 {
		t.Errorf("%v, expected exit status 78\n%s", err, output)
	}
}

func TestMemoryIsLockedOnlyWithoutALimit(t *testing.T) {
	t.Parallel()
	var hostLimit unix.Rlimit
	require.NoError(t, unix.Getrlimit(unix.RLIMIT_MEMLOCK, &hostLimit))
	for limit, expectsLock := range map[string]bool{"64": false, "unlimited": true} {
		t.Run(limit, func(t *testing.T) {
			if expectsLock && hostLimit.Max != unix.RLIM_INFINITY {
				t.Skipf("the hard memlock limit is %d bytes", hostLimit.Max)
			}
			n := newNodeWithUpstream(t)
			run := n.newCommand("run")
			command := exec.Command("sh", "-c", `ulimit -l "$1" && exec "$2" run`, "sh", limit, run.Path)
			command.Dir, command.Env = run.Dir, run.Env
			harness.StartProcess(t, command).WaitForOutput(`"proposal fired"`)
			status := harness.ReadFile(t, "/proc/"+strconv.Itoa(command.Process.Pid)+"/status")
			if isLocked := regexp.MustCompile(`VmLck:\s+[1-9]`).MatchString(status); isLocked != expectsLock {
				t.Errorf("memory is locked: %t, expected %t\n%s", isLocked, expectsLock, status)
			}
		})
	}
}
