//go:build !linux

package host

import "time"

// readSuspendTotal reports no value, so each forward step counts as a possible suspend.
func readSuspendTotal() (time.Duration, bool) { return 0, false }
