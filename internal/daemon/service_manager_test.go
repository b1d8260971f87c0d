package daemon

import (
	"io/fs"
	"syscall"
	"testing"
)

func TestOnlyAnInvalidPathPreventsARestart(t *testing.T) {
	t.Setenv(notifySocketVariable, "notify")
	for errno, expected := range map[syscall.Errno]int{
		syscall.ETIMEDOUT: 1, syscall.ENOTCONN: 1, syscall.ENFILE: 1, syscall.ENOMEM: 1,
		syscall.ENOENT: exitInvalidSettings, syscall.EACCES: exitInvalidSettings, syscall.EISDIR: exitInvalidSettings,
	} {
		if actual := GetExitStatus(&fs.PathError{Op: "open", Path: "dutyd.yaml", Err: errno}); actual != expected {
			t.Errorf("the exit status for %q is %d, expected %d", errno, actual, expected)
		}
	}
}
