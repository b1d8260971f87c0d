//go:build !linux

package host

import (
	"errors"

	"bifrost.internal/dutyd/internal/clock"
)

// ReadKernelState reports that this system has no adjtimex.
func ReadKernelState() clock.KernelState {
	return clock.KernelState{Err: errors.New("the kernel source requires Linux")}
}
