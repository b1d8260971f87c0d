package main

import (
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"bifrost.internal/dutyd/test/harness"
	"bifrost.internal/dutyd/test/knownbug"
	"bifrost.internal/dutyd/test/require"
)

// This test is not parallel, because its connections would delay the firings of other tests.
func TestExitWith10000SubscribersTakesAtMost100Milliseconds(t *testing.T) {
	const subscriberCount, requiredFileCount = 10_000, 16_800
	var limit syscall.Rlimit
	if require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)); limit.Max < requiredFileCount {
		t.Skipf("the open file limit is %d, expected at least %d", limit.Max, requiredFileCount)
	}
	knownbug.ExpectIntermittentFailure(t, "slow-exit", "the exit took")
	n := newNodeWithUpstream(t)
	n.runCommand("init")
	daemon, url := n.startDaemon("")
	harness.WaitForOK(t, url+"/readyz")
	for range subscriberCount {
		connection, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { _ = connection.Close() })
		_, err = fmt.Fprint(connection, "GET /v1/events HTTP/1.1\r\nHost: localhost\r\n\r\n")
		require.NoError(t, err)
		_, err = connection.Read(make([]byte, 1))
		require.NoError(t, err)
	}
	stoppedAt := time.Now()
	if daemon.Stop(syscall.SIGTERM); time.Since(stoppedAt) > 100*time.Millisecond {
		t.Errorf("the exit took %s, expected at most 100 ms", time.Since(stoppedAt))
	}
}
