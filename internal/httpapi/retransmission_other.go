//go:build !linux

package httpapi

import "math"

const backoffCheckInterval = math.MaxInt64

func (*stream) updateBackoffLimit() {}
