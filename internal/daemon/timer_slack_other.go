//go:build !linux

package daemon

func increaseMonitorTimerSlack() {}
