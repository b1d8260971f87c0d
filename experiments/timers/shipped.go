//go:build linux

package main

import (
	"context"
	"time"

	"bifrost.internal/dutyd/internal/clock/host"
	"bifrost.internal/dutyd/internal/fatal"
)

// newShippedWait uses the production timer.
func newShippedWait() waitFunc {
	timer, err := host.New(nil).NewTimer()
	fatal.ExitOnError(err)
	return func(deadline time.Time) {
		timer.Reset(time.Until(deadline))
		host.ReceiveInput[struct{}](context.Background(), timer, nil)
	}
}
