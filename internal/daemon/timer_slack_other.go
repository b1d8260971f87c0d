//go:build !linux

package daemon

func increaseTimerSlack() {}
