package daemon

import (
	"errors"
	"net"
	"os"
	"slices"
	"syscall"
)

const (
	notifySocketVariable = "NOTIFY_SOCKET"
	// exitInvalidSettings is EX_CONFIG of sysexits.h, which the unit names in RestartPreventExitStatus.
	exitInvalidSettings = 78
)

// notifyReady completes the start of a systemd service of Type=notify. It does nothing in any other process.
func notifyReady() error {
	address := os.Getenv(notifySocketVariable)
	if address == "" {
		return nil
	}
	connection, err := net.Dial("unixgram", address)
	if err != nil {
		return err
	}
	_, err = connection.Write([]byte("READY=1"))
	return errors.Join(err, connection.Close())
}

// transientError is a failure that can end without a change of the settings, such as a port or a store in use.
type transientError struct{ error }

func (e transientError) Unwrap() error { return e.error }

func markTransient(err error) error {
	if err == nil {
		return nil
	}
	return transientError{err}
}

// invalidPathErrors show that a setting names a wrong path.
var invalidPathErrors = []syscall.Errno{
	syscall.ENOENT, syscall.EEXIST, syscall.EACCES, syscall.EPERM, syscall.EISDIR, syscall.ENOTDIR, syscall.ELOOP,
	syscall.ENAMETOOLONG, syscall.EINVAL,
}

// isFileSystemFault reports whether err is a fault of the host, which can end, and not of a path or a file's content.
func isFileSystemFault(err error) bool {
	errno, hasErrno := errors.AsType[syscall.Errno](err)
	return hasErrno && !slices.Contains(invalidPathErrors, errno)
}

// GetExitStatus returns the exit status for an error of a command. It is 1, except that a service of Type=notify
// tells systemd not to restart it with the same invalid settings.
func GetExitStatus(err error) int {
	_, isTransient := errors.AsType[transientError](err)
	if isTransient || isFileSystemFault(err) || os.Getenv(notifySocketVariable) == "" {
		return 1
	}
	return exitInvalidSettings
}
