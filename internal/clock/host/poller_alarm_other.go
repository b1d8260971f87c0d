//go:build !linux

package host

import "time"

// pollerAlarm is needed only with epoll. The timeout of kqueue has nanosecond resolution.
type pollerAlarm struct{}

func newPollerAlarm() (pollerAlarm, error) { return pollerAlarm{}, nil }

func (pollerAlarm) setDelay(time.Duration) {}

func (pollerAlarm) close() {}
