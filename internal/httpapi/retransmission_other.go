//go:build !linux

package httpapi

func (s *stream) updateBackoffLimit() { s.isAcknowledged = true }
