//go:build !linux

package httpapi

func (*stream) updateBackoffLimit() (isAcknowledged bool) { return true }
