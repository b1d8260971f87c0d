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
		"run --data-dir other --runtime-dir other/runtime":                     78,
		"run --data-dir dutyd.yaml":                                            78,
		"run":                                                                  1,
		"run --data-dir other --listen " + strings.TrimPrefix(url, "http://"): 1,
	} {
		command := n.newCommand(arguments)
		output, _ := command.CombinedOutput()
		status, notification := command.ProcessState.ExitCode(), readNotification(10*time.Millisecond)
		if status != expectedStatus || notification != "" {
			t.Errorf("dutyd %s: exit status %d and notification %q, expected %d and none\n%s",
				arguments, status, notification, expectedStatus, output)
		}
	}
	daemon.Stop(syscall.SIGTERM)
}

func TestServiceIsRestartedAfterAReadErrorOfASettingsFile(t *testing.T) {
	t.Parallel()
	for _, flag := range []string{
		"--config", "--auth-token-file", "--beacon-headers-file", "--fault-file", "--validators",
	} {
		n := newNodeWithUpstream(t)
		n.listenAsServiceManager()
		// Address 0 is not mapped, so the first read fails with EIO.
		command := n.newCommand("run " + flag + " /proc/self/mem")
		output, err := command.CombinedOutput()
		if command.ProcessState.ExitCode() != 1 || !strings.Contains(string(output), syscall.EIO.Error()) {
			t.Errorf("%s: %v, expected exit status 1 for EIO\n%s", flag, err, output)
		}
	}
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
	var capabilities [2]unix.CapUserData
	require.NoError(t, unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, &capabilities[0]))
	// In a user namespace, which maps fewer user IDs, the capability does not lift the limit.
	isExempt := capabilities[0].Effective&(1<<unix.CAP_IPC_LOCK) != 0 &&
		strings.Contains(harness.ReadFile(t, "/proc/self/uid_map"), "4294967295")
	for _, test := range []struct {
		name, limit, wrapper    string
		isPossible, expectsLock bool
	}{
		{"finite", "64", "", true, isExempt},
		{"finite without the capability", "64", "setpriv --bounding-set -ipc_lock", isExempt, false},
		{"unlimited", "unlimited", "", hostLimit.Max == unix.RLIM_INFINITY, true},
	} {
		t.Run(test.name, func(t *testing.T) {
			if !test.isPossible {
				t.Skipf("the hard memlock limit is %d bytes, and CAP_IPC_LOCK is effective: %t", hostLimit.Max, isExempt)
			}
			n := newNodeWithUpstream(t)
			run := n.newCommand("run")
			command := exec.Command("sh", "-c", `ulimit -l "$1" && exec $2 "$3" run`, "sh", test.limit, test.wrapper, run.Path)
			command.Dir, command.Env = run.Dir, run.Env
			harness.StartProcess(t, command).WaitForOutput(`"proposal fired"`)
			status := harness.ReadFile(t, "/proc/"+strconv.Itoa(command.Process.Pid)+"/status")
			if isLocked := regexp.MustCompile(`VmLck:\s+[1-9]`).MatchString(status); isLocked != test.expectsLock {
				t.Errorf("memory is locked: %t, expected %t\n%s", isLocked, test.expectsLock, status)
			}
		})
	}
}
