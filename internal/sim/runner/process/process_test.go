package process

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.uber.org/goleak"

	"bifrost.internal/dutyd/test/require"
)

const parentModeVariable = "PROCESS_TEST_PARENT"

func TestMain(m *testing.M) {
	if os.Getenv(parentModeVariable) != "" {
		runParent()
	}
	goleak.VerifyTestMain(m)
}

// runParent starts a running and a stopped child, which both inherit standard output.
func runParent() {
	group, err := NewGroup()
	if err != nil {
		panic(err)
	}
	defer group.Close()
	for _, signal := range []syscall.Signal{syscall.SIGCONT, syscall.SIGSTOP} {
		child := group.NewCommand("sleep", "120")
		child.Stdout = os.Stdout
		if err := child.Start(); err != nil {
			panic(err)
		}
		_ = child.Process.Signal(signal)
	}
	fmt.Println("started")
	time.Sleep(2 * time.Minute)
	panic("the test did not kill the parent")
}

func TestChildrenExitWhenParentIsKilled(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	parent := exec.Command(os.Args[0])
	parent.Env, parent.Stdout = append(os.Environ(), parentModeVariable+"=1"), writer
	require.NoError(t, parent.Start())
	writer.Close()
	if _, err := bufio.NewReader(reader).ReadString('\n'); err != nil {
		t.Fatal(err)
	}
	_ = parent.Process.Kill()
	_ = parent.Wait()

	_ = reader.SetReadDeadline(time.Now().Add(30 * time.Second))
	if _, err := io.ReadAll(reader); err != nil {
		t.Fatalf("a child still holds the pipe: %v", err)
	}
}

func TestCloseKillsChildren(t *testing.T) {
	group, err := NewGroup()
	require.NoError(t, err)
	exits := make(chan error)
	_, err = Start(group.NewCommand("sleep", "120"), filepath.Join(t.TempDir(), "log"), func(_ int, err error) {
		exits <- err
	})
	require.NoError(t, err)
	group.Close()
	if err := <-exits; err == nil || !strings.Contains(err.Error(), "signal: killed") {
		t.Fatalf("the exit handler received %v, expected an exit by SIGKILL", err)
	}
}
